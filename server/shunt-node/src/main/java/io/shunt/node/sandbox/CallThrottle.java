package io.shunt.node.sandbox;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.protocol.runtime.OwnTime;
import io.shunt.worker.SuspendableThread;
import io.shunt.worker.ThreadThrottle;
import io.shunt.worker.scoring.BatchRunner.CallState;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * In a scorer process, keeps calls that spin from taking the CPU time of the others. Of the long calls that a query waits
 * for, those with the least CPU time run, one for each processor. A call that only blocks is never suspended.
 * It samples the calls only while the worker has found one overdue, so a healthy process has no timer.
 * Each sample also publishes the {@link CallState} of every call, and the {@link OwnTime} of an overdue one.
 */
final class CallThrottle {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final long LONG_CALL_CPU_NANOS = MILLISECONDS.toNanos(10);

    /** A process that is not idle for the time of one thread dump by then stops looking for background tasks. */
    private static final int MAX_SAMPLED_BATCH_COUNT = 10;

    private final ThreadThrottle throttle = new ThreadThrottle();
    private final AtomicLong startedBatchCount = new AtomicLong();
    private volatile boolean knowsBackgroundTasks;
    private final ExecutorThreads executorThreads = new ExecutorThreads();
    private final Map<Integer, Entry> entryBySlot = new ConcurrentHashMap<>();

    /** Has a permit if a batch has become overdue since the last sample. No thread that can be suspended uses it. */
    private final Semaphore wakeUps = new Semaphore(0);

    private final ProgressTable progress;

    CallThrottle(ProgressTable progress) {
        this.progress = progress;
    }

    /** One batch. Its calls before the running one take far less than {@link #LONG_CALL_CPU_NANOS}. */
    final class Entry {
        private final ThreadThrottle.Lease lease = throttle.new Lease();
        private volatile @Nullable SuspendableThread thread;
        private final OwnTime ownTime = new OwnTime();
        private volatile @Nullable Path statusFile;
        private long startCpuNanos;
        private long sampledCpuNanos = -1;
        private final long createdAtNanos = System.nanoTime();

        /** The CPU time of the executor tasks for which the call has waited. */
        private long taskCpuNanos;

        /** Whether no query waits for the running call. */
        private volatile boolean isAbandoned;

        private volatile boolean isOverdue;

        /** The batch's thread calls it with its CPU time. */
        void open(long cpuNanos) {
            var currentThread = (SuspendableThread) Thread.currentThread();
            lease.open(currentThread);
            startCpuNanos = cpuNanos;
            statusFile = CallWaits.locateStatusFile();
            thread = currentThread;
        }

        /** Returns the CPU time of the batch, or 0 if its thread is not runnable. */
        private long getRunnableCpuNanos() {
            Thread batchThread = thread;
            return batchThread != null && batchThread.getState() == Thread.State.RUNNABLE
                    ? THREADS.getThreadCpuTime(batchThread.threadId()) - startCpuNanos
                    : 0;
        }
    }

    private record Sample(Entry entry, long cpuNanos) {}

    Entry addEntry(int slotIndex) {
        var entry = new Entry();
        entryBySlot.put(slotIndex, entry);
        startedBatchCount.incrementAndGet();
        return entry;
    }

    void removeEntry(int slotIndex) {
        requireNonNull(entryBySlot.remove(slotIndex)).lease.close();
        findBackgroundTasks();
    }

    /** Either value also marks the batch as overdue. */
    void setAbandoned(int slotIndex, boolean isAbandoned) {
        Entry entry = entryBySlot.get(slotIndex);
        if (entry != null) {
            entry.isAbandoned = isAbandoned;
            entry.isOverdue = true;
            wakeUps.release();
        }
    }

    /** Never returns. */
    void throttleCalls() throws InterruptedException {
        int processorCount = Runtime.getRuntime().availableProcessors();
        while (true) {
            wakeUps.acquire();
            wakeUps.drainPermits();
            while (entryBySlot.values().stream().anyMatch(entry -> entry.isOverdue)) {
                throttleLongCalls(processorCount);
                publishCallStates();
                Thread.sleep(Duration.ofNanos(OwnTime.INTERVAL_NANOS));
            }
        }
    }

    /** Samples the executors after the first batch, by which a scorer has started its background tasks. */
    private void findBackgroundTasks() {
        long batchCount = startedBatchCount.get();
        if (!knowsBackgroundTasks && entryBySlot.isEmpty()) {
            Map<Long, String> taskByThreadId = ExecutorThreads.listTasksByThreadId();
            knowsBackgroundTasks = startedBatchCount.get() == batchCount || batchCount > MAX_SAMPLED_BATCH_COUNT;
            if (startedBatchCount.get() == batchCount) {
                executorThreads.setBackgroundTasks(taskByThreadId);
            }
        }
    }

    private void publishCallStates() {
        Map<Integer, ThreadInfo> threadBySlot = new HashMap<>();
        Map<Integer, Entry> entries = Map.copyOf(entryBySlot);
        entries.forEach((slotIndex, entry) -> {
            Thread thread = entry.thread;
            ThreadInfo info = thread == null ? null : THREADS.getThreadInfo(thread.threadId());
            if (info != null) {
                threadBySlot.put(slotIndex, info);
            }
        });
        Set<Long> lockOwnerIds =
                threadBySlot.values().stream().map(ThreadInfo::getLockOwnerId).collect(Collectors.toSet());
        // An executor serves the oldest calls first.
        List<Entry> taskWaiters = threadBySlot.entrySet().stream()
                .filter(call -> CallWaits.awaitsTask(call.getValue()))
                .map(call -> requireNonNull(entries.get(call.getKey())))
                .sorted(Comparator.comparingLong(entry -> entry.createdAtNanos))
                .toList();
        ExecutorThreads.Sample tasks = taskWaiters.stream().anyMatch(entry -> entry.isOverdue && !entry.isAbandoned)
                ? executorThreads.takeSample()
                : ExecutorThreads.Sample.IDLE;
        threadBySlot.forEach((slotIndex, info) -> {
            Entry entry = requireNonNull(entries.get(slotIndex));
            long cpuNanos = THREADS.getThreadCpuTime(info.getThreadId());
            // A thread that is blocked in native code has the state RUNNABLE.
            boolean waits = cpuNanos == entry.sampledCpuNanos
                    && (info.getThreadState() != Thread.State.RUNNABLE || info.isInNative());
            entry.sampledCpuNanos = cpuNanos;
            int waiterIndex = tasks.busyCount() == 0 ? -1 : taskWaiters.indexOf(entry);
            boolean isBlocked =
                    waiterIndex >= tasks.busyCount() || CallWaits.isBlockedByCall(info, threadBySlot.values());
            boolean isTaskComputing = waiterIndex >= 0 && !isBlocked && tasks.isComputing();
            entry.taskCpuNanos += isTaskComputing ? tasks.cpuNanos() : 0;
            // A call that polls is rarely runnable, although it uses CPU time in each interval.
            boolean waitsByChoice = !isBlocked
                    && !isTaskComputing
                    && !(entry.isAbandoned && taskWaiters.contains(entry))
                    && (waits || CallWaits.isSleeping(info, entry.statusFile));
            long ownNanos = entry.isOverdue
                    ? entry.ownTime.addSample(System.nanoTime(), cpuNanos + entry.taskCpuNanos, waitsByChoice)
                    : 0;
            CallState state = lockOwnerIds.contains(info.getThreadId())
                    ? CallState.HOLDS_AWAITED_LOCK
                    : isBlocked ? CallState.BLOCKED : waits ? CallState.WAITING : CallState.RUNNABLE;
            // The slot passes to another batch only after the removal of its entry.
            entryBySlot.computeIfPresent(slotIndex, (_, current) -> {
                if (current.equals(entry)) {
                    progress.setCallState(slotIndex, state);
                    progress.setOwnNanos(slotIndex, ownNanos);
                }
                return current;
            });
        });
    }

    private void throttleLongCalls(int processorCount) {
        List<Sample> samples = entryBySlot.values().stream()
                .filter(entry -> entry.isOverdue)
                .map(entry -> new Sample(entry, entry.getRunnableCpuNanos()))
                .sorted(Comparator.comparingLong(Sample::cpuNanos))
                .toList();
        int awaitedCallCount = 0;
        for (Sample sample : samples) {
            sample.entry()
                    .lease
                    .setThrottled(sample.cpuNanos() >= LONG_CALL_CPU_NANOS
                            && (sample.entry().isAbandoned || ++awaitedCallCount > processorCount));
        }
    }
}
