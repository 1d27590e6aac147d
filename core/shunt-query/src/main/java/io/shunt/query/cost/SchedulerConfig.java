package io.shunt.query.cost;

/** Every tunable of the query engine. journal/decisions/query-engine.md has the measurements behind the defaults. */
public final class SchedulerConfig {
    /** How often running tasks are reviewed, and a busy coordinator reads its sockets. A wake-up costs more than a packet. */
    public final long tickNanos;
    /** The longest that a query waits to share its write or reads with later ones. Its pin and rows wait for less. */
    public final long maxBatchDelayNanos;
    /** How long a measurement of a node or of a queue is trusted. Most pauses are shorter, and most slowdowns longer. */
    public final long memoryNanos;

    /**
     * The share of its time that a query allows for one step: a wait, a batch, a probe or its response. A query has four or
     * five steps, which leaves time to repeat several.
     */
    public final double stepShare;
    /** The longest running time of a batch. It bounds what a slow worker can hold, and how unevenly a sweep's rows finish. */
    public final long maxBatchNanos;
    /** A worker returns the rest of a batch that has run this much longer than predicted. A replica scores for as long. */
    public final long batchOverrunNanos;
    /** Bounds the size of a message when rows cost almost nothing. */
    public final int maxBatchRowCount;
    /** A worker gets another batch while it has fewer than this many, from all its shards. Above 1, it hides the round trip. */
    public final double windowBatchCount;
    /** The CPU time of a request and its reply, at both ends, with cold caches. */
    public final long exchangeCpuNanos;
    /** The price of CPU time rises with a pool's utilization up to this one. */
    public final double maxPricedUtilization;
    /** A batch goes to the best of this many random workers. Coordinators have alike, stale views, so the best of all is a herd. */
    public final int sampleSize;

    /** How long a probe may go unanswered, beyond two round trips. It covers a worker's slice and a young collection. */
    public final long silenceNanos;
    /** Duplicates of running tasks may add this share to the work of a busy pool. Without a bound, a backlog doubles itself. */
    public final double duplicateBudget;
    /** A lane is assumed to get this share of the workers at least, which is also what workers reserve for sweeps. */
    public final double minLaneShare;

    /** A shard has at least this many workers of each kind, so that a slow rack leaves it most of them. */
    public final int workersPerShard;
    /** More shards on a worker even out more skew, but move the queue from the coordinators back to the worker. */
    public final int shardsPerWorker;

    /** Further replicas are asked for a first page that has taken this many times the median. */
    public final double readHedgeRatio;
    /** A part reads this many further pages at once, so that a large sweep leaves the event loop to other queries too. */
    public final int maxPageReadCount;
    /** A part stops reading while this many of its rows are unfinished. They fit into a survivor space. */
    public final int maxUnfinishedRowCount;

    public SchedulerConfig(Tuning tuning) {
        tickNanos = tuning.takeNanos("tick_ms", 2, 0.1);
        maxBatchDelayNanos = tuning.takeNanos("batch_ms", 25, 0);
        memoryNanos = tuning.takeNanos("memory_ms", 250, 1);
        stepShare = tuning.takeNumber("step_share", 0.125, 0.001);
        maxBatchNanos = tuning.takeNanos("max_batch_ms", 15, 1);
        batchOverrunNanos = tuning.takeNanos("batch_overrun_ms", 20, 1);
        maxBatchRowCount = tuning.takeCount("max_batch_rows", 512);
        windowBatchCount = tuning.takeNumber("window_batches", 1.5, 0.01);
        exchangeCpuNanos = tuning.takeNanos("exchange_cpu_ms", 0.6, 0.001);
        maxPricedUtilization = Math.min(0.99, tuning.takeNumber("max_priced_utilization", 0.9, 0));
        sampleSize = tuning.takeCount("sample_size", 3);
        silenceNanos = tuning.takeNanos("silence_ms", 10, 0);
        duplicateBudget = tuning.takeNumber("duplicate_budget", 0.01, 0);
        minLaneShare = tuning.takeNumber("min_lane_share", 0.125, 0.001);

        workersPerShard = tuning.takeCount("workers_per_shard", 24);
        shardsPerWorker = tuning.takeCount("shards_per_worker", 3);
        readHedgeRatio = tuning.takeNumber("read_hedge_ratio", 2, 0);
        maxPageReadCount = tuning.takeCount("max_page_reads", 4);
        maxUnfinishedRowCount = tuning.takeCount("max_unfinished_rows", 8_192);
    }

    /** Returns the time for one step of a query that has {@code remainingNanos}. */
    public long getStepNanos(long remainingNanos) {
        return (long) (stepShare * Math.max(0, remainingNanos));
    }

    /** Returns whether a query that has waited since {@code startNanos} must fail now, for the cause to reach its caller in time. */
    public boolean isFailureDue(long startNanos, long deadlineNanos, long nowNanos) {
        return deadlineNanos - nowNanos < Math.min(memoryNanos, getStepNanos(nowNanos - startNanos));
    }

    /** Returns the longest running time of a batch for a query with this timeout. */
    public long getMaxBatchNanos(long timeoutNanos) {
        return Math.min(maxBatchNanos, getStepNanos(timeoutNanos));
    }
}
