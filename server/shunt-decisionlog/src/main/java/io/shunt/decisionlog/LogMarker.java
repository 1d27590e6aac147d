package io.shunt.decisionlog;

import io.shunt.protocol.file.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;

/** An empty file beside the log's directory, which says that the log may lack verdicts. */
public enum LogMarker {
    /**
     * Exists from a coordinator's start until its log records its stop. Without it, a run that can write no file, or whose
     * files are deleted, would leave the previous run's {@code stop} as the last line.
     */
    UNLOGGED,

    /**
     * Exists from a start on an empty disk until the coordinator sees a catalog without rules. If it never does, it may have
     * sent verdicts from a disk that is lost.
     */
    LATE;

    /** Throws {@link UncheckedIOException} if it cannot, because verdicts could then vanish without a gap. */
    public void create(Path logDirectory) {
        Path marker = locateFile(logDirectory);
        try {
            if (!Files.exists(marker)) {
                Files.createFile(marker);
                DurableFiles.sync(marker.resolveSibling("."));
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot create file=" + marker, e);
        }
    }

    boolean exists(Path logDirectory) {
        return Files.exists(locateFile(logDirectory));
    }

    boolean delete(Path logDirectory) throws IOException {
        return Files.deleteIfExists(locateFile(logDirectory));
    }

    private Path locateFile(Path logDirectory) {
        return Path.of(logDirectory.toAbsolutePath().normalize() + "." + name().toLowerCase(Locale.ROOT));
    }
}
