package io.shunt.testkit;

import io.shunt.protocol.runtime.Cancellable;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A virtual clock and its event queue. Events with equal times run in order of submission. Not thread-safe. */
public final class VirtualScheduler {
    /** The wall-clock time at virtual time 0: 2027-01-01T00:00:00Z. */
    public static final long START_EPOCH_MILLIS = 1_798_761_600_000L;

    private static final int HEAP_ARITY = 4;

    private final SplittableRandom random;

    // A min-heap. The times are in their own array, so that a comparison rarely dereferences an event.
    private long[] times = new long[256];
    private Event[] events = new Event[256];
    private int size;
    private int cancelledCount;
    private long nextSequence;
    private long nowNanos;

    public VirtualScheduler(long seed) {
        random = new SplittableRandom(seed);
    }

    public long nanoTime() {
        return nowNanos;
    }

    /** Returns a new generator that depends only on the seed and on the number of earlier calls. */
    public SplittableRandom splitRandom() {
        return random.split();
    }

    public Cancellable schedule(long delayNanos, Runnable task) {
        return scheduleAt(nowNanos + Math.min(delayNanos, Long.MAX_VALUE - nowNanos), task);
    }

    /** Schedules {@code task} at {@code timeNanos}, or at the current time if that is later. */
    public Cancellable scheduleAt(long timeNanos, Runnable task) {
        if (size == times.length) {
            ensureCapacity();
        }
        Event event = new Event(nextSequence++, task);
        insert(Math.max(timeNanos, nowNanos), event);
        return event;
    }

    /** Runs every event that is due within {@code duration}, and advances the clock by it. */
    public void runFor(Duration duration) {
        runUntil(() -> false, nowNanos + duration.toNanos());
    }

    /** Runs events until {@code condition} holds, and throws {@link AssertionError} after {@code timeout}. */
    public void runUntil(BooleanSupplier condition, Duration timeout) {
        if (!runUntil(condition, nowNanos + timeout.toNanos())) {
            throw new AssertionError("condition is still false after timeout=" + timeout + " of virtual time");
        }
    }

    /** Runs events until {@code condition} holds or the clock reaches {@code endNanos}, and returns the condition. */
    public boolean runUntil(BooleanSupplier condition, long endNanos) {
        while (!condition.getAsBoolean()) {
            if (size == 0 || times[0] > endNanos) {
                nowNanos = Math.max(nowNanos, endNanos);
                return condition.getAsBoolean();
            }
            runFirstEvent();
        }
        return true;
    }

    private void runFirstEvent() {
        long time = times[0];
        Event event = events[0];
        removeFirst();
        Runnable task = event.task;
        if (task == null) {
            cancelledCount--;
            return;
        }
        event.task = null;
        nowNanos = time;
        task.run();
    }

    /** Drops the cancelled events if they fill half of the heap, and otherwise doubles its capacity. */
    private void ensureCapacity() {
        if (cancelledCount < size / 2) {
            times = Arrays.copyOf(times, size * 2);
            events = Arrays.copyOf(events, size * 2);
            return;
        }
        int previousSize = size;
        size = 0;
        cancelledCount = 0;
        for (int index = 0; index < previousSize; index++) {
            if (events[index].task != null) {
                insert(times[index], events[index]);
            }
        }
    }

    private void insert(long time, Event event) {
        int index = size++;
        while (index > 0) {
            int parent = (index - 1) / HEAP_ARITY;
            if (precedes(parent, time, event)) {
                break;
            }
            times[index] = times[parent];
            events[index] = events[parent];
            index = parent;
        }
        times[index] = time;
        events[index] = event;
    }

    private void removeFirst() {
        long time = times[--size];
        Event event = events[size];
        int index = 0;
        for (int child = 1; child < size; child = index * HEAP_ARITY + 1) {
            int end = Math.min(child + HEAP_ARITY, size);
            for (int sibling = child + 1; sibling < end; sibling++) {
                if (precedes(sibling, times[child], events[child])) {
                    child = sibling;
                }
            }
            if (!precedes(child, time, event)) {
                break;
            }
            times[index] = times[child];
            events[index] = events[child];
            index = child;
        }
        times[index] = time;
        events[index] = event;
    }

    private boolean precedes(int index, long time, Event event) {
        return times[index] < time || (times[index] == time && events[index].sequence < event.sequence);
    }

    private final class Event implements Cancellable {
        private final long sequence;
        private @Nullable Runnable task;

        private Event(long sequence, Runnable task) {
            this.sequence = sequence;
            this.task = task;
        }

        @Override
        public void cancel() {
            if (task != null) {
                task = null;
                cancelledCount++;
            }
        }
    }
}
