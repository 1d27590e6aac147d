package io.shunt.node;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/** Compares the resources of a class path with the checksums that they had at construction. Thread-safe. */
final class ClassPathVerifier {
    /**
     * A resource is not read again for this time unless its file's ctime changes, which limits the cost for a scorer that looks
     * up a large one in each call. The previous verification has put it in the page cache.
     */
    private static final long INTERVAL_NANOS_PER_BYTE = 100;

    /** The periodic verification of a larger resource would delay the scorer's call, so it runs in the background. */
    static final int MAX_INLINE_BYTE_COUNT = 256 * 1024;

    private final LongSupplier nanoClock;
    private final Executor backgroundExecutor;
    private final Consumer<IOException> backgroundFailureHandler;
    private final Map<Path, RecordedFile> fileByPath = new HashMap<>();
    private final List<Path> directories = new ArrayList<>();
    private final Map<String, List<Path>> dataFilesByName = new HashMap<>();

    /** These stay open, so that the JDK keeps their central directories, with each entry's CRC, in memory. */
    private final Map<Path, JarFile> jarByPath = new HashMap<>();

    ClassPathVerifier(
            List<Path> classPath,
            LongSupplier nanoClock,
            Executor backgroundExecutor,
            Consumer<IOException> backgroundFailureHandler)
            throws IOException {
        this.nanoClock = nanoClock;
        this.backgroundExecutor = backgroundExecutor;
        this.backgroundFailureHandler = backgroundFailureHandler;
        for (Path entry : classPath) {
            for (Path file : ScorerDigests.listFiles(entry)) {
                fileByPath.put(file.normalize(), new RecordedFile(file));
            }
            Path key = entry.normalize();
            String resourceName = ScorerDigests.findResourceName(entry);
            if (Files.isDirectory(entry)) {
                directories.add(key);
            } else if (resourceName != null) {
                dataFilesByName
                        .computeIfAbsent(resourceName, _ -> new ArrayList<>())
                        .add(key);
            } else {
                try {
                    jarByPath.put(
                            key,
                            new JarFile(
                                    entry.toFile(), /* verify= */ false, ZipFile.OPEN_READ, JarFile.runtimeVersion()));
                } catch (ZipException _) {
                    // A data file has the name of a jar in a copy from release 0.2.0. The class loader ignores it too.
                }
            }
        }
    }

    /** Throws if a file that had the resource {@code name} has changed or is unreadable, unless it is verified in the background. */
    void verifyResource(String name) throws IOException {
        for (Path path : dataFilesByName.getOrDefault(name, List.of())) {
            verifyFile(path, null);
        }
        for (Path directory : directories) {
            try {
                verifyFile(directory.resolve(name).normalize(), null);
            } catch (InvalidPathException _) {
                // No file has that name.
            }
        }
        for (Map.Entry<Path, JarFile> jar : jarByPath.entrySet()) {
            JarEntry entry = jar.getValue().getJarEntry(name);
            if (entry != null) {
                verifyFile(jar.getKey(), new JarResource(jar.getValue(), entry));
            }
        }
    }

    private void verifyFile(Path path, @Nullable JarResource jarResource) throws IOException {
        RecordedFile file = fileByPath.get(path);
        if (file != null) {
            file.verifyContents(jarResource);
        }
    }

    /** Closes {@code input}. */
    private static long computeChecksum(InputStream input) throws IOException {
        try (var checkedInput = new CheckedInputStream(input, new CRC32())) {
            checkedInput.transferTo(OutputStream.nullOutputStream());
            return checkedInput.getChecksum().getValue();
        }
    }

    private record JarResource(JarFile jar, JarEntry entry) {
        boolean matchesChecksum() {
            try {
                return computeChecksum(jar.getInputStream(entry)) == entry.getCrc();
            } catch (IOException _) {
                return false;
            }
        }
    }

    private final class RecordedFile {
        private final Path path;
        private final long size;
        private final long checksum;

        /** The key of a file that is no jar is the empty string. */
        private final Map<String, Long> dueNanosByEntryName = new ConcurrentHashMap<>();

        private final Set<String> pendingEntryNames = ConcurrentHashMap.newKeySet();
        private volatile FileTime verifiedChangeTime;

        RecordedFile(Path path) throws IOException {
            this.path = path;
            verifiedChangeTime = readChangeTime(path);
            size = Files.size(path);
            checksum = computeChecksum(Files.newInputStream(path));
        }

        private static FileTime readChangeTime(Path path) throws IOException {
            return (FileTime) Files.getAttribute(path, "unix:ctime");
        }

        void verifyContents(@Nullable JarResource jarResource) throws IOException {
            String entryName = getEntryName(jarResource);
            FileTime changeTime = readChangeTime(path);
            Long dueNanos = dueNanosByEntryName.get(entryName);
            boolean isPeriodic = dueNanos != null && changeTime.equals(verifiedChangeTime);
            if (dueNanos != null && isPeriodic && nanoClock.getAsLong() - dueNanos < 0) {
                return;
            }
            if (!isPeriodic || getByteCount(jarResource) <= MAX_INLINE_BYTE_COUNT) {
                verifyChecksum(jarResource, changeTime);
            } else if (pendingEntryNames.add(entryName)) {
                backgroundExecutor.execute(() -> {
                    try {
                        verifyChecksum(jarResource, readChangeTime(path));
                    } catch (IOException e) {
                        backgroundFailureHandler.accept(e);
                    } finally {
                        pendingEntryNames.remove(entryName);
                    }
                });
            }
        }

        private void verifyChecksum(@Nullable JarResource jarResource, FileTime changeTime) throws IOException {
            long byteCount = getByteCount(jarResource);
            // A jar can be large, but reading all of it is faster than inflating most of it.
            boolean isEntryVerified = jarResource != null
                    && byteCount < size / 2
                    && changeTime.equals(verifiedChangeTime)
                    && jarResource.matchesChecksum();
            if (!isEntryVerified && computeChecksum(Files.newInputStream(path)) != checksum) {
                throw new IOException("file=" + path + " has changed since the scorer process started");
            }
            verifiedChangeTime = changeTime;
            dueNanosByEntryName.put(
                    getEntryName(jarResource), nanoClock.getAsLong() + byteCount * INTERVAL_NANOS_PER_BYTE);
        }

        private static String getEntryName(@Nullable JarResource jarResource) {
            return jarResource == null ? "" : jarResource.entry().getName();
        }

        private long getByteCount(@Nullable JarResource jarResource) {
            return jarResource == null ? size : jarResource.entry().getSize();
        }
    }
}
