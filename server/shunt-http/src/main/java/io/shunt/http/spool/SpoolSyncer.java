package io.shunt.http.spool;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes new spool files durable in batches. Most are deleted before their batch starts. Thread-safe. */
final class SpoolSyncer {
    private static final Logger LOG = LoggerFactory.getLogger(SpoolSyncer.class);

    /** Concurrent calls of {@code fsync} share a commit of the file system's journal. */
    private static final int THREAD_COUNT = 32;

    /** Syncs one file or directory. */
    interface PathSync {
        void syncPath(Path path) throws IOException;
    }

    private final Path directory;
    private final PathSync sync;
    private final Queue<Path> unsyncedFiles = new ConcurrentLinkedQueue<>();

    SpoolSyncer(Path directory, PathSync sync) {
        this.directory = directory;
        this.sync = sync;
    }

    void addFile(Path file) {
        unsyncedFiles.add(file);
    }

    void syncFiles() {
        int fileCount = unsyncedFiles.size();
        if (fileCount == 0) {
            return;
        }
        try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
            for (int index = 0; index < fileCount; index++) {
                Path file = unsyncedFiles.remove();
                executor.execute(() -> syncPath(file));
            }
        }
        syncPath(directory);
    }

    private void syncPath(Path path) {
        try {
            sync.syncPath(path);
        } catch (NoSuchFileException _) {
            // The cluster has confirmed its scans.
        } catch (IOException e) {
            LOG.error("Cannot sync {}, so a power loss may lose its scans: {}", path, e.toString());
        }
    }
}
