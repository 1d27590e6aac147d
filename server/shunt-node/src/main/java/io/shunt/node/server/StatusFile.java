package io.shunt.node.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** The status file of a starting node: one line that says what the node waits for, or {@link #READY}. */
public final class StatusFile {
    public static final String READY = "ready";

    private StatusFile() {}

    public static String read(Path statusFile) throws IOException {
        try {
            return Files.readString(statusFile).strip();
        } catch (NoSuchFileException _) {
            return "starting";
        }
    }

    public static void write(Path statusFile, String status) throws IOException {
        RuntimeFiles.replace(statusFile, status + "\n");
    }
}
