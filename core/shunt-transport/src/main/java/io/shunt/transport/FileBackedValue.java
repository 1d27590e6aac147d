package io.shunt.transport;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A value that is loaded from files, and loaded again when their size or modification time has changed. Thread-safe. */
public final class FileBackedValue<T> implements Supplier<T> {
    private static final Logger LOG = LoggerFactory.getLogger(FileBackedValue.class);

    private record FileVersion(long modificationMillis, long byteCount) {}

    /** A failure can end without a change of size or modification time, for example by chmod. */
    private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final LongSupplier clock;
    private final List<Path> files;
    private final Supplier<T> loader;
    private List<FileVersion> loadedVersions;
    private List<FileVersion> failedVersions = List.of();
    private long failedAtNanos;
    private T value;

    /** Throws what {@code loader} throws. A later failure keeps the previous value, since a file may be half written. */
    public FileBackedValue(List<Path> files, Supplier<T> loader) {
        this(files, loader, System::nanoTime);
    }

    FileBackedValue(List<Path> files, Supplier<T> loader, LongSupplier clock) {
        this.clock = clock;
        this.files = files;
        this.loader = loader;
        loadedVersions = readVersions(files);
        value = loader.get();
    }

    @Override
    public synchronized T get() {
        List<FileVersion> versions = readVersions(files);
        boolean isRepeat = versions.equals(failedVersions);
        if (versions.equals(loadedVersions) || (isRepeat && clock.getAsLong() - failedAtNanos < RETRY_DELAY_NANOS)) {
            return value;
        }
        try {
            value = loader.get();
            loadedVersions = versions;
        } catch (RuntimeException e) {
            failedVersions = versions;
            failedAtNanos = clock.getAsLong();
            if (!isRepeat) {
                LOG.warn("Cannot load files={}, so their previous content stays in use: {}", files, e.toString());
            }
        }
        return value;
    }

    private static List<FileVersion> readVersions(List<Path> files) {
        return files.stream()
                .map(Path::toFile)
                .map(file -> new FileVersion(file.lastModified(), file.length()))
                .toList();
    }
}
