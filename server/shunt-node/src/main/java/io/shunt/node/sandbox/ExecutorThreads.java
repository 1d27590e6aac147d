package io.shunt.node.sandbox;

import io.shunt.worker.SuspendableThread;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * The threads of a scorer's own executors. A call that waits for a future is only as far as the task that one of them runs for it, and
 * that task may wait in a queue or for a core. One thread at a time uses it.
 */
final class ExecutorThreads {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private Map<Long, Long> cpuNanosByThreadId = Map.of();

    /**
     * The threads that run a task. {@code cpuNanos} is the most that one of them has computed since the previous sample, and
     * {@code isComputing} tells whether one needs a core.
     */
    record Sample(int busyCount, long cpuNanos, boolean isComputing) {
        static final Sample IDLE = new Sample(0, 0, false);
    }

    /** It pauses the process briefly. */
    Sample takeSample() {
        Map<Long, Long> previousCpuNanos = cpuNanosByThreadId;
        cpuNanosByThreadId = new HashMap<>();
        long maxCpuNanos = 0;
        boolean isComputing = false;
        for (Map.Entry<Thread, StackTraceElement[]> entry :
                Thread.getAllStackTraces().entrySet()) {
            long threadId = entry.getKey().threadId();
            ThreadInfo info = entry.getKey() instanceof SuspendableThread || !runsTask(entry.getValue())
                    ? null
                    : THREADS.getThreadInfo(threadId);
            if (info != null) {
                long cpuNanos = THREADS.getThreadCpuTime(threadId);
                cpuNanosByThreadId.put(threadId, cpuNanos);
                maxCpuNanos = Math.max(maxCpuNanos, cpuNanos - previousCpuNanos.getOrDefault(threadId, cpuNanos));
                isComputing |= info.getThreadState() == Thread.State.RUNNABLE && !info.isInNative();
            }
        }
        return new Sample(cpuNanosByThreadId.size(), maxCpuNanos, isComputing);
    }

    /** A thread that only serves a loop, such as a selector's, runs neither a future nor a fork-join task. */
    private static boolean runsTask(StackTraceElement[] stack) {
        return Arrays.stream(stack).anyMatch(frame -> switch (frame.getClassName()) {
            case "java.util.concurrent.FutureTask" -> frame.getMethodName().equals("run");
            case "java.util.concurrent.ForkJoinTask" -> frame.getMethodName().equals("doExec");
            case "java.util.concurrent.CompletableFuture$AsyncSupply",
                    "java.util.concurrent.CompletableFuture$AsyncRun" -> true;
            default -> false;
        });
    }
}
