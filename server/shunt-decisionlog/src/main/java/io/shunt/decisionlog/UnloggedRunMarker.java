package io.shunt.decisionlog;

import io.shunt.protocol.file.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * An empty file beside the log's directory, which exists from a coordinator's start until its log records its stop. Without
 * it, a run that can write no file, or whose files are deleted, would leave the previous run's {@code stop} as the last line.
 */
public final class UnloggedRunMarker {
    private UnloggedRunMarker() {}

    /** Throws {@link UncheckedIOException} if it cannot, because the run's verdicts could then vanish without a gap. */
    public static void createMarker(Path logDirectory) {
        Path marker = locateMarker(logDirectory);
        try {
            if (!Files.exists(marker)) {
                Files.createFile(marker);
                DurableFiles.sync(marker.resolveSibling("."));
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot create file=" + marker, e);
        }
    }

    static boolean hasMarker(Path logDirectory) {
        return Files.exists(locateMarker(logDirectory));
    }

    static void deleteMarker(Path logDirectory) throws IOException {
        Files.deleteIfExists(locateMarker(logDirectory));
    }

    private static Path locateMarker(Path logDirectory) {
        return Path.of(logDirectory.toAbsolutePath().normalize() + ".unlogged");
    }
}
