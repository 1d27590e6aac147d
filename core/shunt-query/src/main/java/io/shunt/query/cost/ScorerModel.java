package io.shunt.query.cost;

import static java.util.concurrent.TimeUnit.SECONDS;

/** What one coordinator has learned about one scorer. */
public final class ScorerModel {
    /** A scorer that crashes on such a row costs a process, so it must not meet one again soon. */
    private static final long UNNEEDED_FAILURE_MEMORY_NANOS = SECONDS.toNanos(60);

    private final RowCostModel costs = new RowCostModel();

    // A sweep can cover other scans than the screens do.
    private final NeededShare screenNeeds = new NeededShare();
    private final NeededShare sweepNeeds = new NeededShare();
    private final NeededShare allNeeds = new NeededShare();
    private long waitNanos;
    private long rowWaitNanos;
    private long unneededFailureEndNanos = Long.MIN_VALUE;

    /** The moving average takes 300 rows to reach 0.9, so a long run of rows that need the scorer raises it at once. */
    private static final class NeededShare {
        private static final int MIN_RUN_LENGTH = 32;

        private double share;
        private long runLength;

        void record(boolean isNeeded) {
            runLength = isNeeded ? runLength + 1 : 0;
            share = Estimates.updateShare(share, isNeeded);
            if (runLength >= MIN_RUN_LENGTH) {
                share = Math.max(share, runLength / (runLength + 1.0));
            }
        }
    }

    public RowCostModel getCosts() {
        return costs;
    }

    /** Returns for how long a batch waits for this scorer on most workers, whatever its size, or 0 if that is short. */
    long getWaitNanos() {
        return waitNanos;
    }

    /** Returns for how long one row takes all of this scorer's concurrency on a worker, or 0 if its wait is short. */
    long getRowWaitNanos() {
        return rowWaitNanos;
    }

    void setWaitNanos(long newWaitNanos, long newRowWaitNanos) {
        waitNanos = newWaitNanos;
        rowWaitNanos = newRowWaitNanos;
    }

    /** Records whether a row needs this {@code on_demand} scorer. */
    public void recordNeed(Lane lane, boolean isNeeded) {
        (lane == Lane.SCREEN ? screenNeeds : sweepNeeds).record(isNeeded);
        allNeeds.record(isNeeded);
    }

    public double getNeededShare(Lane lane) {
        return (lane == Lane.SCREEN ? screenNeeds : sweepNeeds).share;
    }

    /** Returns the needed share of both lanes together. */
    double getNeededShare() {
        return allNeeds.share;
    }

    /** Records that the scorer ran before the join, and failed on a row that did not need it. */
    public void recordUnneededFailure(long nowNanos) {
        unneededFailureEndNanos = nowNanos + UNNEEDED_FAILURE_MEMORY_NANOS;
    }

    public boolean hasUnneededFailure(long nowNanos) {
        return nowNanos < unneededFailureEndNanos;
    }
}
