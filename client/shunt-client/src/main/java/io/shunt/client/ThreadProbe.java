package io.shunt.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Tells another thread whether a platform thread waits or computes. */
final class ThreadProbe {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final long threadId;
    private final @Nullable Path statFile;

    private ThreadProbe(long threadId, @Nullable Path statFile) {
        this.threadId = threadId;
        this.statFile = statFile;
    }

    static ThreadProbe createForCurrentThread() {
        long threadId = Thread.currentThread().threadId();
        try {
            return new ThreadProbe(threadId, Path.of("/proc/thread-self/stat").toRealPath());
        } catch (IOException _) {
            return new ThreadProbe(threadId, null);
        }
    }

    long getCpuNanos() {
        return THREADS.getThreadCpuTime(threadId);
    }

    /** Only Linux can tell a system call that waits from one whose thread lacks a CPU. Elsewhere both count as waiting. */
    boolean isWaiting() {
        if (statFile == null) {
            return isWaitingInJvm();
        }
        try {
            String stat = Files.readString(statFile, ISO_8859_1);
            // The state follows the thread's name, which is in parentheses.
            return stat.charAt(stat.lastIndexOf(')') + 2) != 'R';
        } catch (IOException _) {
            return isWaitingInJvm();
        }
    }

    private boolean isWaitingInJvm() {
        ThreadInfo info = THREADS.getThreadInfo(threadId);
        return info != null && (info.getThreadState() != Thread.State.RUNNABLE || info.isInNative());
    }
}
