package io.shunt.protocol.runtime;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;

/**
 * Lets few large requests be decoded at a time, earliest deadline first. Decoded rows are many small objects, which lengthen every
 * garbage collection, while a request that waits is a few arrays. See journal/bugs/many-large-requests.md. Thread-safe.
 */
public final class LargeRequestQueue {
    private static final int HEAP_TO_RUNNING_RATIO = 32;

    /** A request does not wait for those that have this many times its remaining time. */
    private static final int URGENCY_RATIO = 2;

    /** If no request has started for this share of the next one's timeout, the running ones wait for something else, and stop counting. */
    private static final int TIMEOUT_TO_STALL_RATIO = 16;

    private record Entry(long deadlineNanos, long sequence, long timeoutNanos, long heapBytes, Runnable onStart) {}

    private final LongSupplier clock;
    private final BiFunction<Long, Runnable, Cancellable> scheduler;
    private final long maxRunningBytes;
    private final Queue<Entry> waitingEntries =
            new PriorityQueue<>(Comparator.comparingLong(Entry::deadlineNanos).thenComparingLong(Entry::sequence));
    private final List<Entry> runningEntries = new ArrayList<>();
    private long nextSequence;
    private long lastStartNanos;
    private Cancellable timer = () -> {};

    /** {@code scheduler} runs a task after a delay in nanoseconds. */
    public LargeRequestQueue(LongSupplier clock, BiFunction<Long, Runnable, Cancellable> scheduler, long maxHeapBytes) {
        this.clock = clock;
        this.scheduler = scheduler;
        this.maxRunningBytes = maxHeapBytes / HEAP_TO_RUNNING_RATIO;
    }

    /** Returns whether a request with this deadline would have to wait. */
    public synchronized boolean isFull(long deadlineNanos) {
        return runningEntries.stream()
                        .filter(entry -> holdsBack(entry, deadlineNanos))
                        .mapToLong(Entry::heapBytes)
                        .sum()
                >= maxRunningBytes;
    }

    private boolean holdsBack(Entry running, long deadlineNanos) {
        long nowNanos = clock.getAsLong();
        return running.deadlineNanos() - nowNanos <= URGENCY_RATIO * (deadlineNanos - nowNanos);
    }

    /**
     * Runs {@code onStart} now or later. It must only schedule the work. The request counts as running from then until the result is cancelled.
     *
     * @param heapBytes the size of the decoded request
     */
    public synchronized Cancellable addRequest(long heapBytes, long deadlineNanos, Runnable onStart) {
        var entry = new Entry(deadlineNanos, nextSequence++, deadlineNanos - clock.getAsLong(), heapBytes, onStart);
        waitingEntries.add(entry);
        startRequests();
        return () -> removeEntry(entry);
    }

    private synchronized void removeEntry(Entry entry) {
        if (runningEntries.remove(entry) || waitingEntries.remove(entry)) {
            startRequests();
        }
    }

    private synchronized void startRequests() {
        timer.cancel();
        while (!waitingEntries.isEmpty()) {
            Entry next = waitingEntries.element();
            long stallDelayNanos = lastStartNanos + next.timeoutNanos() / TIMEOUT_TO_STALL_RATIO - clock.getAsLong();
            if (isFull(next.deadlineNanos())) {
                if (stallDelayNanos > 0) {
                    timer = scheduler.apply(stallDelayNanos, this::startRequests);
                    return;
                }
                runningEntries.removeIf(entry -> holdsBack(entry, next.deadlineNanos()));
            }
            runningEntries.add(waitingEntries.remove());
            lastStartNanos = clock.getAsLong();
            next.onStart().run();
        }
    }
}
