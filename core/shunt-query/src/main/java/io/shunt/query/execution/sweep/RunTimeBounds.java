package io.shunt.query.execution.sweep;

/**
 * Bounds the time for which a coordinator has computed a part, which is the root's measure of its progress. A suspect
 * coordinator counts as paused, and its pause may have begun at any time after its last report.
 */
final class RunTimeBounds {
    private long minNanos;
    private long maxNanos;
    /** The value of {@link #minNanos} at the last report. */
    private long confirmedNanos;

    private long updatedAtNanos;
    private boolean isReportedSinceSilence = true;

    RunTimeBounds(long startNanos) {
        updatedAtNanos = startNanos;
    }

    /** Accounts for the time since the last update. */
    void update(boolean isSuspect, long reportedAtNanos, long nowNanos) {
        if (isSuspect) {
            minNanos = confirmedNanos;
            isReportedSinceSilence = false;
        } else {
            if (reportedAtNanos >= updatedAtNanos) {
                isReportedSinceSilence = true;
                confirmedNanos = minNanos + reportedAtNanos - updatedAtNanos;
            }
            minNanos += nowNanos - updatedAtNanos;
            maxNanos += nowNanos - updatedAtNanos;
        }
        updatedAtNanos = nowNanos;
    }

    /** Adds the run time of an earlier task on the same coordinator, whose part may be gone if {@code isLost}. */
    void inheritFrom(RunTimeBounds earlier, boolean isLost) {
        minNanos = isLost ? 0 : earlier.minNanos;
        confirmedNanos = minNanos;
        maxNanos = earlier.maxNanos;
    }

    boolean isAheadOf(RunTimeBounds other) {
        return minNanos >= other.maxNanos;
    }

    boolean isReportedSinceSilence() {
        return isReportedSinceSilence;
    }

    long getMinNanos() {
        return minNanos;
    }
}
