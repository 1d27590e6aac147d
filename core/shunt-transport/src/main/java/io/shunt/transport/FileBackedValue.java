package io.shunt.transport;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A value that is loaded from files, and loaded again when their size or modification time has changed. Thread-safe. */
public final class FileBackedValue<T> implements Supplier<T> {
    private static final Logger LOG = LoggerFactory.getLogger(FileBackedValue.class);

    private record FileVersion(long modificationMillis, long byteCount) {}

    private final List<Path> files;
    private final Supplier<T> loader;
    private List<FileVersion> loadedVersions;
    private T value;

    /** Throws what {@code loader} throws. A later failure keeps the previous value, since a file may be half written. */
    public FileBackedValue(List<Path> files, Supplier<T> loader) {
        this.files = files;
        this.loader = loader;
        loadedVersions = readVersions(files);
        value = loader.get();
    }

    @Override
    public synchronized T get() {
        List<FileVersion> versions = readVersions(files);
        if (!versions.equals(loadedVersions)) {
            loadedVersions = versions;
            try {
                value = loader.get();
            } catch (RuntimeException e) {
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
