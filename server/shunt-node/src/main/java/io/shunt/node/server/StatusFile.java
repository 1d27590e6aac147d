package io.shunt.node.server;

import io.shunt.protocol.runtime.Component;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** The status file of a starting node: one line that says what the node waits for, or {@link #READY}. */
public final class StatusFile {
    public static final String READY = "ready";

    private StatusFile() {}

    /** Returns whether the node serves. It may still be verifying its disk, which can take minutes. */
    public static boolean isServing(String status) {
        return status.equals(READY) || status.startsWith(Component.VERIFYING_PREFIX);
    }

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
