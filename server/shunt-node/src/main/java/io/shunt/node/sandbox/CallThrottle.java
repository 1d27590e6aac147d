package io.shunt.node.sandbox;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.worker.SuspendableThread;
import io.shunt.worker.ThreadThrottle;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * In a scorer process, keeps calls that spin from taking the CPU time of the others. Of the long calls that a query waits
 * for, those with the least CPU time run, one for each processor. A call that only blocks is never suspended.
 * It samples the calls only while the worker has found one overdue, so a healthy process has no timer.
 */
final class CallThrottle {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final long INTERVAL_MILLIS = 20;
    private static final long LONG_CALL_CPU_NANOS = MILLISECONDS.toNanos(10);

    private final ThreadThrottle throttle = new ThreadThrottle();
    private final Map<Integer, Entry> entryBySlot = new ConcurrentHashMap<>();

    /** Has a permit if a batch has become overdue since the last sample. No thread that can be suspended uses it. */
    private final Semaphore wakeUps = new Semaphore(0);

    /** One batch. Its calls before the running one take far less than {@link #LONG_CALL_CPU_NANOS}. */
    final class Entry {
        private final ThreadThrottle.Lease lease = throttle.new Lease();
        private volatile @Nullable SuspendableThread thread;
        private long startCpuNanos;

        /** Whether no query waits for the running call. */
        private volatile boolean isAbandoned;

        private volatile boolean isOverdue;

        /** The batch's thread calls it with its CPU time. */
        void open(long cpuNanos) {
            var currentThread = (SuspendableThread) Thread.currentThread();
            lease.open(currentThread);
            startCpuNanos = cpuNanos;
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
        return entry;
    }

    void removeEntry(int slotIndex) {
        requireNonNull(entryBySlot.remove(slotIndex)).lease.close();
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
                Thread.sleep(INTERVAL_MILLIS);
            }
        }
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
