package io.shunt.worker.scoring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Estimates for how long the scorers block, which delays a batch however few rows it has.
 *
 * <p>Only uncontended runs raise the estimate: those that start alone, and during which no other blocked run ends. The
 * others may wait for a lock or a connection of the scorer, and larger batches would lengthen that. A busy worker has no
 * uncontended runs, so if only the others block for long, it probes: it briefly starts one run at a time.
 */
final class ScorerWaitMeter {
    /** A shorter wait fits into an ordinary batch. */
    private static final long LONG_WAIT_NANOS = MILLISECONDS.toNanos(10);

    /** One call that took seconds says little about the next. */
    private static final long MAX_SAMPLE_NANOS = MILLISECONDS.toNanos(200);

    private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(500);
    private static final int PROBE_TIMEOUT_WAIT_MULTIPLE = 4;

    private final WeightedMean allRuns = new WeightedMean();
    private final WeightedMean uncontendedRuns = new WeightedMean();
    private long blockedRunEndNanos = Long.MIN_VALUE;
    private long remainingProbeNanos;
    private long probeDeadlineNanos = Long.MIN_VALUE;

    /** Records a run that has ended. It is weighted by the time for which it delayed its batch, at most {@code overdueNanos}. */
    void recordRun(long wallNanos, long blockedNanos, long overdueNanos, boolean startedAlone, long nowNanos) {
        long waitNanos = Math.min(blockedNanos, MAX_SAMPLE_NANOS);
        long weight = Math.min(wallNanos, overdueNanos);
        allRuns.addSample(waitNanos, weight);
        if (startedAlone && blockedRunEndNanos <= nowNanos - wallNanos) {
            uncontendedRuns.addSample(waitNanos, weight);
            remainingProbeNanos -= wallNanos;
        }
        if (blockedNanos > 0) {
            blockedRunEndNanos = nowNanos;
        }
        long probeNanos = Math.min(waitNanos, allRuns.getMean());
        if (probeNanos > LONG_WAIT_NANOS
                && wallNanos < overdueNanos
                && uncontendedRuns.getMean() < LONG_WAIT_NANOS
                && nowNanos >= probeDeadlineNanos + PROBE_INTERVAL_NANOS) {
            remainingProbeNanos = probeNanos;
            probeDeadlineNanos = nowNanos + PROBE_TIMEOUT_WAIT_MULTIPLE * probeNanos;
            uncontendedRuns.limitWeight(probeNanos / 8);
        }
    }

    /** Returns whether a run may start only while no other is in progress. */
    boolean isProbing(long nowNanos) {
        return remainingProbeNanos > 0 && nowNanos < probeDeadlineNanos;
    }

    long getWaitNanos() {
        return Math.min(allRuns.getMean(), uncontendedRuns.getMean());
    }

    private static final class WeightedMean {
        private static final double RETAINED_SHARE = 31.0 / 32;

        private double mean;
        private double totalWeight;

        void addSample(long value, long weight) {
            totalWeight = RETAINED_SHARE * totalWeight + (double) weight;
            mean += ((double) value - mean) * (double) weight / Math.max(1, totalWeight);
        }

        /** Makes all earlier samples count for at most {@code maxWeight}. */
        void limitWeight(long maxWeight) {
            totalWeight = Math.min(totalWeight, (double) maxWeight);
        }

        long getMean() {
            return (long) mean;
        }
    }
}
