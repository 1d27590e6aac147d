package io.shunt.protocol.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;

/** Writes files and directories that survive power loss once a call returns. Calls block. */
public final class DurableFiles {
    /** The limit of Linux for one path. */
    private static final int MAX_LINK_COUNT = 40;

    private DurableFiles() {}

    /** Produces the content of a file. */
    @FunctionalInterface
    public interface ContentWriter {
        /** Fills {@code temporaryFile}, which is empty and has mode 0600. */
        void writeContent(Path temporaryFile) throws IOException;
    }

    /** Replaces {@code file} atomically with one that only its owner can read. */
    public static void replace(Path file, String content) throws IOException {
        replace(file, content.getBytes(UTF_8));
    }

    /** Replaces {@code file} atomically with one that only its owner can read. */
    public static void replace(Path file, byte[] content) throws IOException {
        replace(file, temporaryFile -> Files.write(temporaryFile, content));
    }

    /** Replaces {@code file} atomically. If {@code writer} throws, {@code file} is unchanged. */
    public static void replace(Path file, ContentWriter writer) throws IOException {
        Path directory = getParent(file);
        Path temporaryFile = Files.createTempFile(directory, ".", ".tmp");
        try {
            writer.writeContent(temporaryFile);
            sync(temporaryFile);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
        sync(directory);
    }

    /**
     * Returns the file to which a user's {@code path} leads, which need not exist. {@link #replace} would replace a symbolic link, a
     * FIFO or a device itself.
     */
    public static Path resolveOutputFile(Path path) throws IOException {
        Path file = path;
        for (int linkCount = 0; linkCount < MAX_LINK_COUNT && Files.isSymbolicLink(file); linkCount++) {
            file = file.resolveSibling(Files.readSymbolicLink(file));
        }
        if (Files.isSymbolicLink(file) || (Files.exists(path) && !Files.isRegularFile(file))) {
            throw new IOException(path + " is not a regular file");
        }
        return file;
    }

    /** Creates {@code directory} and its missing ancestors with mode 0700. */
    public static void createDirectories(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            createDirectories(getParent(directory));
            Files.createDirectories(
                    directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            sync(getParent(directory));
        }
    }

    /** Makes the content of a file, or the entries of a directory, durable. */
    public static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    private static Path getParent(Path path) {
        return requireNonNull(path.toAbsolutePath().getParent());
    }
}
