package io.shunt.query.cost;

import static java.util.concurrent.TimeUnit.SECONDS;

/** What one coordinator has learned about one scorer. */
public final class ScorerModel {
    /** A scorer that crashes on such a row costs a process, so it must not meet one again soon. */
    private static final long UNNEEDED_FAILURE_MEMORY_NANOS = SECONDS.toNanos(60);

    private final RowCostModel costs = new RowCostModel();

    // A sweep can cover other scans than the screens do.
    private double screenNeededShare;
    private double sweepNeededShare;
    private double neededShare;
    private long waitNanos;
    private long rowWaitNanos;
    private long unneededFailureEndNanos = Long.MIN_VALUE;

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
        if (lane == Lane.SCREEN) {
            screenNeededShare = Estimates.updateShare(screenNeededShare, isNeeded);
        } else {
            sweepNeededShare = Estimates.updateShare(sweepNeededShare, isNeeded);
        }
        neededShare = Estimates.updateShare(neededShare, isNeeded);
    }

    public double getNeededShare(Lane lane) {
        return lane == Lane.SCREEN ? screenNeededShare : sweepNeededShare;
    }

    /** Returns the needed share of both lanes together. */
    double getNeededShare() {
        return neededShare;
    }

    /** Records that the scorer ran before the join, and failed on a row that did not need it. */
    public void recordUnneededFailure(long nowNanos) {
        unneededFailureEndNanos = nowNanos + UNNEEDED_FAILURE_MEMORY_NANOS;
    }

    public boolean hasUnneededFailure(long nowNanos) {
        return nowNanos < unneededFailureEndNanos;
    }
}
