package io.shunt.http.spool;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.shunt.protocol.file.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One gateway's numbered, locked subdirectory of the spool's root. Gateways of several clusters and roles can share a root, so each
 * subdirectory lists its gateway's keys: the coordinators' addresses, and last a hash of the token.
 */
record SpoolDirectory(Path path, FileChannel lock) implements Closeable {
    private static final String KEYS_FILE_NAME = "cluster";

    /** How the gateway that wrote a directory relates to another. */
    enum Owner {
        SAME_TOKEN,
        /** They have an address in common, or the directory has no keys. */
        SAME_CLUSTER,
        OTHER_CLUSTER
    }

    /** Locks the first subdirectory that is empty or has the scans of the same token. */
    static SpoolDirectory open(Path root, List<String> clusterKeys) throws IOException {
        for (int index = 0; ; index++) {
            SpoolDirectory directory = tryLock(root.resolve(Integer.toString(index)));
            if (directory == null) {
                continue;
            }
            if (directory.findOwner(clusterKeys) != Owner.SAME_TOKEN
                    && !SpoolFile.listFiles(directory.path).isEmpty()) {
                directory.close();
                continue;
            }
            if (!Set.copyOf(clusterKeys).equals(Set.copyOf(directory.readClusterKeys()))) {
                DurableFiles.replace(directory.path.resolve(KEYS_FILE_NAME), String.join("\n", clusterKeys) + "\n");
            }
            return directory;
        }
    }

    /** Returns the other gateways' subdirectories. Closing a second channel of the own lock file would release the lock. */
    List<Path> listSiblings() throws IOException {
        try (Stream<Path> paths = Files.list(path.resolveSibling(""))) {
            return paths.filter(sibling -> sibling.getFileName().toString().matches("\\d+") && !sibling.equals(path))
                    .toList();
        }
    }

    /** Returns null if another gateway has locked {@code path}. */
    static @Nullable SpoolDirectory tryLock(Path path) throws IOException {
        Files.createDirectories(
                path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        var directory = new SpoolDirectory(path, FileChannel.open(path.resolve("lock"), CREATE, WRITE));
        try {
            if (directory.lock.tryLock() != null) {
                return directory;
            }
        } catch (OverlappingFileLockException _) {
            // A spool of this process has it.
        }
        directory.close();
        return null;
    }

    Owner findOwner(List<String> clusterKeys) throws IOException {
        List<String> ownerKeys = readClusterKeys();
        if (ownerKeys.contains(clusterKeys.getLast())) {
            return Owner.SAME_TOKEN;
        }
        return ownerKeys.isEmpty() || !Collections.disjoint(ownerKeys, clusterKeys)
                ? Owner.SAME_CLUSTER
                : Owner.OTHER_CLUSTER;
    }

    private List<String> readClusterKeys() throws IOException {
        Path file = path.resolve(KEYS_FILE_NAME);
        return Files.exists(file) ? Files.readAllLines(file, StandardCharsets.ISO_8859_1) : List.of();
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}
