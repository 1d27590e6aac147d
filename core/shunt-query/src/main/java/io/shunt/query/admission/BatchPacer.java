package io.shunt.query.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.query.cost.CostModel;
import io.shunt.query.cost.SchedulerConfig;

/**
 * Computes the shortest interval between writes that this coordinator can afford. Its messages have a budget of CPU time: a
 * share of the work of the rows that they carry, and a share of one core for the whole cluster. Both shrink
 * as the workers or this event loop fill up. See journal/decisions/batch-timers.md.
 */
final class BatchPacer {
    private static final double MAX_WORK_SHARE = 0.15;
    private static final double CLUSTER_BUDGET_CORES = 1;
    /** The share of the rows' work shrinks once the workers, or this event loop, are idle for less of the time. */
    private static final double MIN_WORKER_IDLE_SHARE = 0.1;

    private static final double MIN_LOOP_IDLE_SHARE = 0.4;
    /** It shrinks no further, because a moment of full load would otherwise delay every screen to its limit. */
    private static final double MIN_HEADROOM = 0.4;

    private static final double MEMORY_NANOS = MILLISECONDS.toNanos(200);

    private static final int MAX_UNPACED_QUERY_COUNT = 4;

    private final SchedulerConfig config;
    private final CostModel model;
    private int intakeNodeCount = 1;
    private double messagesPerWrite = 1;
    private long unsampledRowCount;
    private long sampledAtNanos;
    private long sampledBusyNanos;
    private double rowsPerNano;
    private double busyShare;
    /** The present count is least just after a write, when the next one is scheduled. */
    private double meanQueryCount;

    private long intervalNanos;

    BatchPacer(SchedulerConfig config, CostModel model) {
        this.config = config;
        this.model = model;
    }

    void setIntakeNodeCount(int count) {
        intakeNodeCount = Math.max(1, count);
    }

    void recordScreenedRows(int rowCount) {
        unsampledRowCount += rowCount;
    }

    void recordWrite(int messageCount) {
        if (messageCount > 0) {
            messagesPerWrite += (messageCount - messagesPerWrite) / 4;
        }
    }

    /** {@code busyNanos} is the total time for which the event loop has been busy. */
    void refresh(int queryCount, long busyNanos, long nowNanos) {
        double retainedShare = MEMORY_NANOS / (MEMORY_NANOS + (double) (nowNanos - sampledAtNanos));
        rowsPerNano = retainedShare * (rowsPerNano + unsampledRowCount / MEMORY_NANOS);
        busyShare = retainedShare * (busyShare + (busyNanos - sampledBusyNanos) / MEMORY_NANOS);
        meanQueryCount = retainedShare * meanQueryCount + (1 - retainedShare) * queryCount;
        unsampledRowCount = 0;
        sampledAtNanos = nowNanos;
        sampledBusyNanos = busyNanos;

        double utilization = Math.max(
                model.getIntakePool().getUtilization(), model.getJoinPool().getUtilization());
        double idleShare = Math.max(0.01, 1 - Math.max(utilization, busyShare));

        double headroom = Math.clamp(
                Math.min((1 - utilization) / MIN_WORKER_IDLE_SHARE, (1 - busyShare) / MIN_LOOP_IDLE_SHARE),
                MIN_HEADROOM,
                1);
        double workCores = rowsPerNano
                * (model.predictNeededScoreNanos() + model.getJoinCosts().getMeanCpuNanos());
        double coresPerReplica = CLUSTER_BUDGET_CORES * idleShare * idleShare / intakeNodeCount
                + MAX_WORK_SHARE * headroom * workCores / messagesPerWrite;
        double affordableNanos = Math.max((double) config.tickNanos, config.exchangeCpuNanos / coresPerReplica);
        // With few queries, a wait would find none to share it.
        intervalNanos = (long) Math.min(affordableNanos, 2 * config.tickNanos * Math.max(0, meanQueryCount - 1));
    }

    /** Returns whether enough queries run at once for every batch to serve several. */
    boolean isPaced() {
        return meanQueryCount > MAX_UNPACED_QUERY_COUNT;
    }

    /** Returns how many rows of screens are expected within {@code durationNanos}. */
    double predictRowCount(double durationNanos) {
        return rowsPerNano * durationNanos;
    }

    /** Returns the recent utilization of the event loop. */
    double getBusyShare() {
        return busyShare;
    }

    long getIntervalNanos() {
        return intervalNanos;
    }
}
