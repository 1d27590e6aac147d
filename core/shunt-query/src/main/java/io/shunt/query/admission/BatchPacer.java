package io.shunt.query.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.protocol.CoordinatorRouting;
import io.shunt.query.cost.CostModel;
import io.shunt.query.cost.SchedulerConfig;

/**
 * Computes the shortest interval between writes that this coordinator can afford. The messages to one replica have a
 * budget of CPU time: the spare time of this event loop, its workers or its replicas, whichever is least, and a share of the work of
 * the rows that they carry. See journal/decisions/spare-time-batching.md.
 */
final class BatchPacer {
    /** The event loop has no spare time from this share of its core or quota on, which is just below {@link CoordinatorRouting#BUSY_LOAD}. */
    private static final double MAX_SPARE_LOOP_LOAD = 0.6;

    /** Workers and replicas have none from this utilization on. It stands for the load of the machines, which other nodes share. */
    private static final double MAX_SPARE_WORKER_UTILIZATION = 0.45;

    /** The cores that each unit of spare load adds to the budget. A higher gain would make the interval oscillate. */
    private static final double SPARE_GAIN = 1.5;

    private static final double MAX_WORK_SHARE = 0.15;
    /** The share of the rows' work shrinks once the workers, or this event loop, are idle for less of the time. */
    private static final double MIN_WORKER_IDLE_SHARE = 0.1;

    private static final double MIN_LOOP_IDLE_SHARE = 0.4;
    /** It shrinks no further, because a moment of full load would otherwise delay every screen to its limit. */
    private static final double MIN_HEADROOM = 0.4;

    private static final double MEMORY_NANOS = MILLISECONDS.toNanos(200);

    private static final int MAX_UNPACED_QUERY_COUNT = 4;

    private final SchedulerConfig config;
    private final CostModel model;
    private double loopCores = 1;
    private double messagesPerWrite = 1;
    private long unsampledRowCount;
    private long unsampledMessageCount;
    private long sampledAtNanos;
    private double rowsPerNano;
    private double messagesPerNano;
    /** The present count is least just after a write, when the next one is scheduled. */
    private double meanQueryCount;

    private double elasticLoad;
    private long intervalNanos;

    BatchPacer(SchedulerConfig config, CostModel model) {
        this.config = config;
        this.model = model;
    }

    void setCpuCores(double cores) {
        loopCores = Math.min(1, cores);
    }

    void recordScreenedRows(int rowCount) {
        unsampledRowCount += rowCount;
    }

    void recordWrite(int messageCount) {
        unsampledMessageCount += messageCount;
        if (messageCount > 0) {
            messagesPerWrite += (messageCount - messagesPerWrite) / 4;
        }
    }

    /** {@code loopLoad} is {@link LoadMeter#getTotalLoad}, which also rises while the loop waits for a core. */
    void refresh(int queryCount, double loopLoad, double replicaUtilization, long nowNanos) {
        double retainedShare = MEMORY_NANOS / (MEMORY_NANOS + (double) (nowNanos - sampledAtNanos));
        rowsPerNano = retainedShare * (rowsPerNano + unsampledRowCount / MEMORY_NANOS);
        messagesPerNano = retainedShare * (messagesPerNano + unsampledMessageCount / MEMORY_NANOS);
        meanQueryCount = retainedShare * meanQueryCount + (1 - retainedShare) * queryCount;
        unsampledRowCount = 0;
        unsampledMessageCount = 0;
        sampledAtNanos = nowNanos;

        double utilization = Math.max(
                model.getIntakePool().getUtilization(), model.getJoinPool().getUtilization());
        double spareLoad = Math.min(
                MAX_SPARE_LOOP_LOAD * loopCores - loopLoad,
                MAX_SPARE_WORKER_UTILIZATION - Math.max(utilization, replicaUtilization));
        double spareCores = SPARE_GAIN * Math.max(0, spareLoad);
        double headroom = Math.clamp(
                Math.min((1 - utilization) / MIN_WORKER_IDLE_SHARE, (1 - loopLoad) / MIN_LOOP_IDLE_SHARE),
                MIN_HEADROOM,
                1);
        double workCores = rowsPerNano
                * (model.predictNeededScoreNanos() + model.getJoinCosts().getMeanCpuNanos());
        double coresPerReplica = spareCores + MAX_WORK_SHARE * headroom * workCores / messagesPerWrite;
        double affordableNanos = Math.max((double) config.tickNanos, config.exchangeCpuNanos / coresPerReplica);
        // With few queries, a wait would find none to share it.
        intervalNanos = (long) Math.min(affordableNanos, 2 * config.tickNanos * Math.max(0, meanQueryCount - 1));

        // This loop pays half of each exchange, and messages are at most half of its work.
        double messageLoad = Math.min(loopLoad, messagesPerNano * config.exchangeCpuNanos) / 2;
        elasticLoad = spareCores == 0 ? 0 : messageLoad * spareCores / coresPerReplica;
    }

    /** Estimates the part of the event loop's load that longer intervals would remove if it got more queries. */
    double getElasticLoad() {
        return elasticLoad;
    }

    /** Returns whether enough queries run at once for every batch to serve several. */
    boolean isPaced() {
        return meanQueryCount > MAX_UNPACED_QUERY_COUNT;
    }

    /** Returns how many rows of screens are expected within {@code durationNanos}. */
    double predictRowCount(double durationNanos) {
        return rowsPerNano * durationNanos;
    }

    long getIntervalNanos() {
        return intervalNanos;
    }
}
