package io.shunt.launcher;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;

/** Mutual exclusion between the threads of this process and with other processes. */
final class FileLocks {
    /** A file lock belongs to the whole process, so its threads must exclude each other first. */
    private static final Map<Path, ReentrantLock> THREAD_LOCKS = new ConcurrentHashMap<>();

    private FileLocks() {}

    @FunctionalInterface
    interface IoCallable<T> {
        T call() throws IOException;
    }

    static <T> T callLocked(Path lockFile, IoCallable<T> action) throws IOException {
        ReentrantLock threadLock = THREAD_LOCKS.computeIfAbsent(lockFile, _ -> new ReentrantLock());
        threadLock.lock();
        try (FileChannel channel = FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                FileLock _ = channel.lock()) {
            return action.call();
        } finally {
            threadLock.unlock();
        }
    }
}
