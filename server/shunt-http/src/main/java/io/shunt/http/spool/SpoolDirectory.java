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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One gateway's numbered, locked subdirectory of the spool's root. Gateways of several clusters can share a root, so each
 * subdirectory lists the keys that identify its cluster.
 */
record SpoolDirectory(Path path, FileChannel lock) implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(SpoolDirectory.class);
    private static final String KEYS_FILE_NAME = "cluster";

    /** Locks a subdirectory, and moves into it the files of each stopped gateway that had one of {@code clusterKeys}. */
    static SpoolDirectory open(Path root, List<String> clusterKeys) throws IOException {
        SpoolDirectory own = null;
        for (int index = 0; own == null; index++) {
            own = tryOpen(root.resolve(Integer.toString(index)), clusterKeys);
        }
        List<Path> siblings;
        try (Stream<Path> paths = Files.list(root)) {
            siblings = paths.filter(path -> path.getFileName().toString().matches("\\d+"))
                    .toList();
        }
        if (!clusterKeys.equals(own.readClusterKeys())) {
            DurableFiles.replace(own.path.resolve(KEYS_FILE_NAME), String.join("\n", clusterKeys) + "\n");
        }
        for (Path sibling : siblings) {
            // Closing a second channel of the own lock file would release the lock.
            if (!sibling.equals(own.path)) {
                own.adoptFiles(sibling, clusterKeys);
            }
        }
        return own;
    }

    private void adoptFiles(Path sibling, List<String> clusterKeys) throws IOException {
        try (SpoolDirectory other = tryOpen(sibling, clusterKeys)) {
            for (Path file : other == null ? List.<Path>of() : SpoolFile.listFiles(sibling)) {
                Files.move(file, path.resolve(file.getFileName()));
            }
        }
    }

    /** Returns null if another gateway has locked {@code path}, or if it holds the scans of another cluster. */
    private static @Nullable SpoolDirectory tryOpen(Path path, List<String> clusterKeys) throws IOException {
        Files.createDirectories(
                path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        var directory = new SpoolDirectory(path, FileChannel.open(path.resolve("lock"), CREATE, WRITE));
        if (directory.tryLock()) {
            List<String> ownerKeys = directory.readClusterKeys();
            if (ownerKeys == null
                    || !Collections.disjoint(ownerKeys, clusterKeys)
                    || SpoolFile.listFiles(path).isEmpty()) {
                return directory;
            }
            LOG.warn(
                    "{} holds unconfirmed scans for other coordinators and another token. To send them to this cluster, delete its file \"{}\" and restart",
                    path,
                    KEYS_FILE_NAME);
        }
        directory.close();
        return null;
    }

    private boolean tryLock() throws IOException {
        try {
            return lock.tryLock() != null;
        } catch (OverlappingFileLockException _) {
            return false;
        }
    }

    private @Nullable List<String> readClusterKeys() throws IOException {
        Path file = path.resolve(KEYS_FILE_NAME);
        return Files.exists(file) ? Files.readAllLines(file, StandardCharsets.ISO_8859_1) : null;
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}
