package io.shunt.node.server;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Writes the files through which running processes communicate. They mean nothing after a reboot, so none is synced. */
final class RuntimeFiles {
    private RuntimeFiles() {}

    /** Replaces {@code file} atomically, so that a reader sees the old or the new content. */
    static void replace(Path file, String content) throws IOException {
        Path temporaryFile =
                Files.createTempFile(requireNonNull(file.toAbsolutePath().getParent()), ".", ".tmp");
        Files.move(Files.writeString(temporaryFile, content), file, StandardCopyOption.ATOMIC_MOVE);
    }
}
