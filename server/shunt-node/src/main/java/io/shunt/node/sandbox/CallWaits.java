package io.shunt.node.sandbox;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.LockInfo;
import java.lang.management.ThreadInfo;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Tells what the thread of a scorer's call waits for. */
final class CallWaits {
    /** These have holders, but name none. */
    private static final Pattern OWNERLESS_LOCK_CLASS =
            Pattern.compile("java\\.util\\.concurrent\\.(Semaphore|locks\\.(ReentrantReadWriteLock|StampedLock))\\b.*");

    private static final Pattern FUTURE_CLASS = Pattern.compile(
            "java\\.util\\.concurrent\\.(FutureTask|CompletableFuture|ForkJoinTask|CountDownLatch)\\b.*");

    private static final ThreadLocal<Path> STATUS_FILE = ThreadLocal.withInitial(() -> {
        try {
            return Path.of("/proc/thread-self").toRealPath().resolve("stat");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    });

    private CallWaits() {}

    /** Returns the kernel's status file of the calling thread. */
    static Path locateStatusFile() {
        return STATUS_FILE.get();
    }

    /** Returns whether {@code thread} waits for something that another of {@code calls} holds, may hold, or competes for. */
    static boolean isBlockedByCall(ThreadInfo thread, Collection<ThreadInfo> calls) {
        LockInfo lock = thread.getLockInfo();
        if (lock == null) {
            return false;
        }
        boolean isOwnerless = OWNERLESS_LOCK_CLASS.matcher(lock.getClassName()).matches();
        return calls.stream()
                .filter(other -> other.getThreadId() != thread.getThreadId())
                .anyMatch(other -> isOwnerless
                        || other.getThreadId() == thread.getLockOwnerId()
                        || thread.getLockName().equals(other.getLockName()));
    }

    /** Returns whether {@code thread} waits for the completion of a task. */
    static boolean awaitsTask(ThreadInfo thread) {
        LockInfo lock = thread.getLockInfo();
        return lock != null && FUTURE_CLASS.matcher(lock.getClassName()).matches();
    }

    /** The JVM calls a thread in native code runnable, so the kernel must say whether that sleeps. */
    static boolean isSleeping(ThreadInfo thread, @Nullable Path statusFile) {
        if (thread.getThreadState() != Thread.State.RUNNABLE) {
            return true;
        }
        if (!thread.isInNative() || thread.isSuspended() || statusFile == null) {
            return false;
        }
        try {
            String status = Files.readString(statusFile, StandardCharsets.ISO_8859_1);
            // The state follows the thread's name, which is in parentheses.
            return status.startsWith(") S", status.lastIndexOf(')'));
        } catch (IOException _) {
            // The thread has ended.
            return false;
        }
    }
}
