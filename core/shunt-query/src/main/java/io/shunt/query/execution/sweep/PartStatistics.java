package io.shunt.query.execution.sweep;

/** The finished parts of one sweep, which predict its other parts better than earlier sweeps of other sizes do. */
final class PartStatistics {
    private int partCount;
    private int finishedCount;
    private long rowCount;
    private long medianLatencyNanos = -1;
    /** The part of {@link #medianLatencyNanos} in which the root itself stalled. */
    private long medianStallNanos;

    void addPart() {
        partCount++;
    }

    void recordResult(long latencyNanos, long ownStallNanos, long partRowCount) {
        finishedCount++;
        rowCount += partRowCount;
        if (!hasMedian() && 2 * finishedCount >= partCount) {
            medianLatencyNanos = latencyNanos;
            medianStallNanos = Math.min(latencyNanos, ownStallNanos);
        }
    }

    /** Returns whether few parts are left. If many are late, the cause is general, and their copies would add to it. */
    boolean awaitsOnlyStragglers() {
        return hasMedian() && partCount - finishedCount <= Math.max(1, partCount / 4);
    }

    private boolean hasMedian() {
        return medianLatencyNanos >= 0;
    }

    /** Returns the latency of a part while its root does not stall. */
    long getTypicalLatencyNanos() {
        return medianLatencyNanos - medianStallNanos;
    }

    /** Returns the latency that a healthy coordinator's part of this sweep seldom exceeds. */
    long getUsualLatencyNanos() {
        return medianLatencyNanos + getTypicalLatencyNanos() / 2;
    }

    double getMeanRowCount() {
        return (double) rowCount / Math.max(1, finishedCount);
    }
}
