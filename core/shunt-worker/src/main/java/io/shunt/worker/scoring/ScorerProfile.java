package io.shunt.worker.scoring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.shunt.api.BatchScorer;
import io.shunt.api.Scan;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.wire.ScorerStatistics;
import java.time.Instant;
import java.util.Arrays;

/** What one scorer has cost on this worker, and the size, number and timeout of batches that follow from it. Only the event loop calls it. */
final class ScorerProfile {
    /** Longer than a scheduling delay or a CPU quota's period, and short enough for the other rows of a screen. */
    private static final long MIN_OVERDUE_NANOS = MILLISECONDS.toNanos(20);

    private static final int OVERDUE_MEAN_MULTIPLE = 4;
    private static final int MEAN_BATCH_COUNT = 16;
    private static final int WINDOW_BATCH_COUNT = 32;
    private static final int MAX_AUTOMATIC_CONCURRENCY_PER_CORE = 64;

    /** All of them may wait for a small pool inside the scorer, where urgent rows cannot overtake them. */
    private static final int MAX_SMALL_BATCH_COUNT_PER_CORE = 16;

    private static final int PERCENTILE_INTERVAL_BATCH_COUNT = 4;

    /** No batch is added for the last part of the cores, since no measured share of a core is quite 1. */
    private static final double TARGET_UTILIZATION = 0.9;

    static final ByteString INITIAL_CONTROL_PAYLOAD =
            ScanCodec.encode(Scan.builder("intake-0", "0", Instant.EPOCH, "CONTROL")
                    .scanner("control")
                    .shipper("Control")
                    .consignee("Control")
                    .origin("GB")
                    .destination("FR")
                    .hsCode("490199")
                    .description("books")
                    .weightG(1_000L)
                    .valueCents(1_000L)
                    .build());

    private final ScorerLimits limits;
    private final double cpuCores;
    private final ConcurrencyLimit concurrencyLimit;
    private final double[] recentCpuShares = new double[WINDOW_BATCH_COUNT];
    private final long[] recentWaitNanos = new long[WINDOW_BATCH_COUNT];
    private long batchCount;

    /** By the binary logarithm of a call's row count, since a large call may take far longer than the usual one. */
    private final double[] meanCallWallNanos = new double[getSizeClass(BatchScorer.BATCH_SIZE_LIMIT) + 1];

    private final int[] sampleCounts = new int[meanCallWallNanos.length];

    /** The highest share of a core that a recent batch used. Waiting for a core lowers only some of them. */
    private double cpuShare = 1;

    private double meanRowCpuNanos;

    private double meanBatchCpuNanos;
    private double failureShare;

    /** The 90th percentile of {@link #recentWaitNanos}. */
    private long tailWaitNanos;

    ScorerProfile(ScorerLimits limits, double cpuCores) {
        this.limits = limits;
        this.cpuCores = cpuCores;
        concurrencyLimit = new ConcurrencyLimit(getMaxAutomaticConcurrency());
    }

    private int getMaxAutomaticConcurrency() {
        return (int) Math.min(BatchScorer.CONCURRENCY_LIMIT, MAX_AUTOMATIC_CONCURRENCY_PER_CORE * Math.ceil(cpuCores));
    }

    /** Records the latency of a successful batch at whose start {@code concurrency} batches were running. */
    void recordLatency(int concurrency, int rowCount, long wallNanos, long nowNanos) {
        if (limits.maxConcurrency() == ScorerLimits.AUTOMATIC_CONCURRENCY) {
            concurrencyLimit.recordCall(concurrency, wallNanos / rowCount, nowNanos);
        }
    }

    /** Records a batch whose last call succeeded. A scorer that throws at once does not show its cost. */
    void recordCost(int rowCount, long cpuNanos, long wallNanos) {
        int batchIndex = (int) (batchCount++ % WINDOW_BATCH_COUNT);
        recentCpuShares[batchIndex] = Math.min(1, (cpuNanos + 1.0) / (wallNanos + 1.0));
        recentWaitNanos[batchIndex] = Math.clamp(wallNanos - cpuNanos, 0, getOverdueNanos(rowCount));
        if (batchCount % PERCENTILE_INTERVAL_BATCH_COUNT == 0) {
            updateTailWait();
        }
        cpuShare = 0;
        for (double share : recentCpuShares) {
            cpuShare = Math.max(cpuShare, share);
        }
        double weight = 1.0 / (double) Math.min(batchCount, MEAN_BATCH_COUNT);
        // One call that took seconds says little about the next.
        double maxSampleNanos = (double) getOverdueNanos(rowCount);
        int callCount = hasBatchCalls() ? 1 : rowCount;
        meanRowCpuNanos += weight * (Math.min(maxSampleNanos, (double) cpuNanos / rowCount) - meanRowCpuNanos);
        meanBatchCpuNanos += weight * (Math.min(maxSampleNanos, (double) cpuNanos) - meanBatchCpuNanos);
        int sizeClass = getSizeClass(rowCount / callCount);
        sampleCounts[sizeClass] = Math.min(sampleCounts[sizeClass] + 1, MEAN_BATCH_COUNT);
        meanCallWallNanos[sizeClass] +=
                (Math.min(maxSampleNanos, (double) wallNanos / callCount) - meanCallWallNanos[sizeClass])
                        / sampleCounts[sizeClass];
    }

    private static int getSizeClass(int callRowCount) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(callRowCount - 1);
    }

    private void updateTailWait() {
        // One row for each core leaves no call to run during a wait.
        if (hasBatchCalls() || limits.maxConcurrency() != (int) Math.ceil(cpuCores)) {
            long[] waitNanos = recentWaitNanos.clone();
            Arrays.sort(waitNanos);
            tailWaitNanos = waitNanos[(int) Math.ceil(0.9 * WINDOW_BATCH_COUNT)];
        }
    }

    boolean hasSamples() {
        return batchCount > 0;
    }

    void recordOutcome(boolean hasFailed) {
        failureShare += ((hasFailed ? 1 : 0) - failureShare) / MEAN_BATCH_COUNT;
    }

    /** Returns whether all rows of a batch share one call. */
    boolean hasBatchCalls() {
        return limits.maxCallRowCount() > 1;
    }

    /** Returns the CPU time after which a batch makes no further call. */
    long getMaxBatchCpuNanos() {
        return (long) (ScoreRun.MAX_WALL_NANOS * Math.min(0.5, cpuCores));
    }

    int getMaxBatchRowCount() {
        return hasBatchCalls()
                ? limits.maxCallRowCount()
                : (int) Math.min(
                        BatchScorer.BATCH_SIZE_LIMIT,
                        Math.ceil(Math.min(
                                getMaxBatchCpuNanos() / (meanRowCpuNanos + 1),
                                ScoreRun.MAX_WALL_NANOS / (meanCallWallNanos[0] + 1))));
    }

    /**
     * Returns how many batches may run at once, if each takes {@code batchCpuNanos}. Unless that is declared, they may fill the
     * cores, and small ones may always add up to one full batch for each core, which covers a scorer that waits on only some rows.
     */
    private int computeConcurrency(double batchCpuNanos) {
        if (limits.maxConcurrency() != ScorerLimits.AUTOMATIC_CONCURRENCY) {
            return limits.maxConcurrency();
        }
        double fillingCount = Math.ceil((cpuCores - (1 - TARGET_UTILIZATION) * Math.min(1, cpuCores)) / cpuShare);
        double smallCount = batchCount == 0
                ? 0
                : Math.ceil(cpuCores)
                        * Math.min(MAX_SMALL_BATCH_COUNT_PER_CORE, getMaxBatchCpuNanos() / (batchCpuNanos + 1));
        return (int) Math.min(
                Math.max(fillingCount, smallCount),
                Math.min(getMaxAutomaticConcurrency(), concurrencyLimit.getLimit()));
    }

    boolean allowsAnotherBatch(int runningBatchCount, int runningRowCount) {
        return runningBatchCount == 0
                || runningBatchCount < computeConcurrency(meanRowCpuNanos * runningRowCount / runningBatchCount);
    }

    /** Returns the share of the scorer's concurrent capacity that a batch of {@code rowCount} rows takes. */
    double computeCapacityShare(int rowCount) {
        return (hasBatchCalls() ? (double) rowCount / limits.maxCallRowCount() : 1)
                / computeConcurrency(meanBatchCpuNanos);
    }

    /** Returns the part of a batch's wait that every recent batch had too, which is no wait for a core. */
    long estimateUsualWaitNanos(long cpuNanos, long wallNanos) {
        return (long) Math.max(0, Math.min((double) wallNanos, cpuNanos / cpuShare) - cpuNanos);
    }

    /** Returns how long one call for a batch of {@code rowCount} rows may delay other rows. */
    long getOverdueNanos(int rowCount) {
        double usualNanos = Math.max(meanCallWallNanos[0], (double) tailWaitNanos);
        for (int sizeClass = hasBatchCalls() ? getSizeClass(rowCount) : 0; sizeClass > 0; sizeClass--) {
            usualNanos = Math.max(usualNanos, Math.max(meanCallWallNanos[sizeClass], rowCount * meanRowCpuNanos));
        }
        return MIN_OVERDUE_NANOS + (long) (OVERDUE_MEAN_MULTIPLE * usualNanos);
    }

    ScorerStatistics describeStatistics(int scorerIndex) {

        return ScorerStatistics.newBuilder()
                .setScorerIndex(scorerIndex)
                .setRowCpuNanos((long) meanRowCpuNanos)
                .setWaitNanos(tailWaitNanos)
                .setRowWaitNanos((long) (tailWaitNanos * computeCapacityShare(1)))
                .setFailureShare((float) failureShare)
                .build();
    }
}
