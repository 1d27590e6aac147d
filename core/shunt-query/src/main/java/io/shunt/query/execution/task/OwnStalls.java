package io.shunt.query.execution.task;

import java.util.ArrayDeque;
import java.util.Deque;

/** The recent stalls of this event loop, which lengthen every latency that it measures. */
final class OwnStalls {
    private static final int MAX_STALL_COUNT = 128;

    /** The newest is first. */
    private final Deque<Stall> stalls = new ArrayDeque<>();

    private record Stall(long durationNanos, long endNanos) {}

    void recordStall(long durationNanos, long endNanos) {
        if (stalls.size() == MAX_STALL_COUNT) {
            stalls.removeLast();
        }
        stalls.addFirst(new Stall(durationNanos, endNanos));
    }

    /** Returns for how long the loop has stalled after {@code startNanos}. */
    long sumNanosSince(long startNanos) {
        long sumNanos = 0;
        for (Stall stall : stalls) {
            if (stall.endNanos() <= startNanos) {
                break;
            }
            sumNanos += Math.min(stall.durationNanos(), stall.endNanos() - startNanos);
        }
        return sumNanos;
    }
}
