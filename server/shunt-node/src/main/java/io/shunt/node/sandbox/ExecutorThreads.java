package io.shunt.node.sandbox;

import io.shunt.worker.SuspendableThread;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The threads of a scorer's own executors. A call that waits for a future is only as far as the task that one of them runs for it, and
 * that task may wait in a queue or for a core. One thread at a time takes samples.
 */
final class ExecutorThreads {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private static final Set<String> TASK_RUNNER_METHODS = Set.of(
            "java.util.concurrent.ThreadPoolExecutor.runWorker",
            "java.util.concurrent.ForkJoinTask.doExec",
            "java.util.concurrent.FutureTask.run",
            "java.util.concurrent.CompletableFuture$AsyncSupply.run",
            "java.util.concurrent.CompletableFuture$AsyncRun.run");

    private static final String IDLE_METHOD = "java.util.concurrent.ThreadPoolExecutor.getTask";

    private Map<Long, Long> cpuNanosByThreadId = Map.of();
    private volatile Map<Long, String> backgroundTaskByThreadId = Map.of();

    /**
     * The threads that run a task. {@code cpuNanos} is the most that one of them has computed since the previous sample, and
     * {@code isComputing} tells whether one needs a core.
     */
    record Sample(int busyCount, long cpuNanos, boolean isComputing) {
        static final Sample IDLE = new Sample(0, 0, false);
    }

    /** Takes the tasks that ran while no call did. They serve no call, so later samples omit them. */
    void setBackgroundTasks(Map<Long, String> taskByThreadId) {
        backgroundTaskByThreadId = taskByThreadId;
    }

    /** It pauses the process briefly. */
    Sample takeSample() {
        Map<Long, Long> previousCpuNanos = cpuNanosByThreadId;
        cpuNanosByThreadId = new HashMap<>();
        long maxCpuNanos = 0;
        boolean isComputing = false;
        for (Map.Entry<Long, String> task : listTasksByThreadId().entrySet()) {
            long threadId = task.getKey();
            ThreadInfo info =
                    backgroundTaskByThreadId.entrySet().contains(task) ? null : THREADS.getThreadInfo(threadId);
            if (info != null) {
                long cpuNanos = THREADS.getThreadCpuTime(threadId);
                cpuNanosByThreadId.put(threadId, cpuNanos);
                maxCpuNanos = Math.max(maxCpuNanos, cpuNanos - previousCpuNanos.getOrDefault(threadId, cpuNanos));
                isComputing |= info.getThreadState() == Thread.State.RUNNABLE && !info.isInNative();
            }
        }
        return new Sample(cpuNanosByThreadId.size(), maxCpuNanos, isComputing);
    }

    /** Returns the task that each thread of an executor runs, as its outermost method outside the JDK. */
    static Map<Long, String> listTasksByThreadId() {
        Map<Long, String> taskByThreadId = new HashMap<>();
        Thread.getAllStackTraces().forEach((thread, stack) -> {
            List<StackTraceElement> frames = List.of(stack).reversed();
            if (!(thread instanceof SuspendableThread) && runsTask(frames)) {
                taskByThreadId.put(
                        thread.threadId(),
                        frames.stream()
                                .filter(frame -> !"java.base".equals(frame.getModuleName()))
                                .map(ExecutorThreads::formatMethod)
                                .findFirst()
                                .orElse(""));
            }
        });
        return taskByThreadId;
    }

    private static boolean runsTask(List<StackTraceElement> frames) {
        List<String> methods =
                frames.stream().map(ExecutorThreads::formatMethod).toList();
        return methods.stream().anyMatch(TASK_RUNNER_METHODS::contains) && !methods.contains(IDLE_METHOD);
    }

    private static String formatMethod(StackTraceElement frame) {
        return frame.getClassName() + "." + frame.getMethodName();
    }
}
