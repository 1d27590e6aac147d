package io.shunt.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.LongSupplier;

/** Sheds sweeps at a coordinator by the queueing delay that the join workers report on their responses. */
final class SweepShedder {
    /** Weights about the last ten responses. */
    private static final double SMOOTHING_FACTOR = 0.1;
    /** Without responses the estimate decays with this time constant, so that shedding cannot last for ever. */
    private static final double DECAY_NANOS = (double) MILLISECONDS.toNanos(500);

    private final LongSupplier clock;
    private final long maxWaitNanos;
    private double meanWaitNanos;
    private long recordedAtNanos;

    SweepShedder(LongSupplier clock, long maxWaitNanos) {
        this.clock = clock;
        this.maxWaitNanos = maxWaitNanos;
    }

    void recordWait(long waitNanos) {
        // The cap keeps one slow worker from counting as an overload of all.
        meanWaitNanos = (1 - SMOOTHING_FACTOR) * estimateWaitNanos()
                + SMOOTHING_FACTOR * (double) Math.min(waitNanos, 3 * maxWaitNanos);
        recordedAtNanos = clock.getAsLong();
    }

    boolean isShedding() {
        return estimateWaitNanos() > (double) maxWaitNanos;
    }

    private double estimateWaitNanos() {
        return meanWaitNanos * Math.exp((double) (recordedAtNanos - clock.getAsLong()) / DECAY_NANOS);
    }
}
