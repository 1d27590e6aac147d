package io.shunt.query.cost;

/** Every tunable of the query engine. journal/query-engine.md has the measurements behind the defaults. */
public final class SchedulerConfig {
    /** How often running tasks are reviewed, and a busy coordinator reads its sockets. A wake-up costs more than a packet. */
    public final long tickNanos;
    /** The longest that a query waits to share its pin, write and batch with later ones. */
    public final long maxBatchDelayNanos;
    /** The share of its timeout that a query may wait for the same purpose. */
    public final double batchDelayShare;
    /** The wait for each other running query. Sharing gains in proportion to them, so a lone caller never waits. */
    public final long batchDelayPerQueryNanos;

    /** The longest running time of a batch. It bounds what a slow worker can hold, and how unevenly a sweep's rows finish. */
    public final long maxBatchNanos;
    /** The same bound as a share of the query's timeout, which leaves time for several replacements in turn. */
    public final double batchTimeoutShare;
    /** A worker returns the rest of a batch that has run this much longer than predicted. A replica scores for as long. */
    public final long batchOverrunNanos;
    /** Bounds the size of a message when rows cost almost nothing. */
    public final int maxBatchRowCount;
    /** A worker gets another batch while less than this many precede it there. Above 0, it hides the round trip. */
    public final double windowBatchCount;
    /** The CPU time of a request and its reply, at both ends, with cold caches. */
    public final long exchangeCpuNanos;
    /** The price of CPU time rises with a pool's utilization up to this one. */
    public final double maxPricedUtilization;
    /** A batch goes to the best of this many random workers. Coordinators have alike, stale views, so the best of all is a herd. */
    public final int sampleSize;
    /** A worker that takes this many times as long as a typical one gets only rows that would wait that long anyway. */
    public final double maxSlowdown;
    /** On a worker a screen is due after this share of its timeout. */
    public final double screenDueShare;
    /** A sweep is due this long before its deadline, so only one that is about to miss overtakes screens. */
    public final long sweepLeadNanos;

    /** How long a probe may go unanswered, beyond two round trips. It covers a worker's slice and a young collection. */
    public final long silenceNanos;
    /** The least time between two probes that ask whether an avoided node has recovered. */
    public final long refreshNanos;
    /** A task is overdue after this share of its slack at the latest, however long such tasks usually take. */
    public final double overdueSlackShare;
    /** A silent node may keep a task for this share of its slack, so that a brief pause does not discard long work. */
    public final double silenceSlackShare;
    /** A task on a node that answers is duplicated once it has used this share of the time that it had. */
    public final double duplicateTimeShare;
    /** Such duplicates may add this share to the dispatched work. Without a bound, a backlog doubles itself. */
    public final double duplicateBudget;

    /** A query is admitted if the queue leaves it this share of its timeout, for its last batch and one replacement. */
    public final double admissionMarginShare;
    /** A lane is assumed to get this share of the workers at least, which is also what workers reserve for sweeps. */
    public final double minLaneShare;
    /** The memory of a lane's measured throughput. A queue takes longer than this to grow to a deadline. */
    public final long throughputMemoryNanos;

    /** A coordinator reads this many replica groups for each sweep within a few milliseconds. */
    public final int groupsPerShard;
    /** A coordinator keeps this many join workers busy with a fraction of a core. */
    public final int joinWorkersPerShard;
    /** More shards on a worker even out more skew, but move the queue from the coordinators back to the worker. */
    public final int shardsPerWorker;
    /** A part reads this many further pages at once, so that a large sweep leaves the event loop to other queries too. */
    public final int maxPageReadCount;
    /** A part stops reading while this many of its rows are unfinished. They fit into a survivor space. */
    public final int maxUnfinishedRowCount;

    public SchedulerConfig(Tuning tuning) {
        tickNanos = tuning.takeNanos("tick_ms", 2, 0.1);
        maxBatchDelayNanos = tuning.takeNanos("batch_ms", 20, 0);
        batchDelayShare = tuning.takeNumber("batch_delay_share", 0.125, 0);
        batchDelayPerQueryNanos = tuning.takeNanos("batch_delay_per_query_ms", 3, 0);
        maxBatchNanos = tuning.takeNanos("max_batch_ms", 15, 1);
        batchTimeoutShare = tuning.takeNumber("batch_timeout_share", 0.1, 0.001);
        batchOverrunNanos = tuning.takeNanos("batch_overrun_ms", 20, 1);
        maxBatchRowCount = tuning.takeCount("max_batch_rows", 512);
        windowBatchCount = tuning.takeNumber("window_batches", 0.5, 0.01);
        exchangeCpuNanos = tuning.takeNanos("exchange_cpu_ms", 0.6, 0.001);
        maxPricedUtilization = Math.min(0.99, tuning.takeNumber("max_priced_utilization", 0.9, 0));
        sampleSize = tuning.takeCount("sample_size", 3);
        maxSlowdown = tuning.takeNumber("max_slowdown", 2.5, 1);
        screenDueShare = tuning.takeNumber("screen_due_share", 0.15, 0);
        sweepLeadNanos = tuning.takeNanos("sweep_lead_ms", 30, 0);
        silenceNanos = tuning.takeNanos("silence_ms", 10, 0);
        refreshNanos = tuning.takeNanos("refresh_ms", 200, 1);
        overdueSlackShare = tuning.takeNumber("overdue_slack_share", 0.17, 0);
        silenceSlackShare = tuning.takeNumber("silence_slack_share", 0.025, 0);
        duplicateTimeShare = tuning.takeNumber("duplicate_time_share", 0.33, 0);
        duplicateBudget = tuning.takeNumber("duplicate_budget", 0.02, 0);
        admissionMarginShare = tuning.takeNumber("admission_margin_share", 0.1, 0);
        minLaneShare = tuning.takeNumber("min_lane_share", 0.125, 0.001);
        throughputMemoryNanos = tuning.takeNanos("throughput_memory_ms", 100, 1);
        groupsPerShard = tuning.takeCount("groups_per_shard", 8);
        joinWorkersPerShard = tuning.takeCount("join_workers_per_shard", 24);
        shardsPerWorker = tuning.takeCount("shards_per_worker", 3);
        maxPageReadCount = tuning.takeCount("max_page_reads", 4);
        maxUnfinishedRowCount = tuning.takeCount("max_unfinished_rows", 8_192);
    }

    /** Returns the longest running time of a batch for a query with this timeout. */
    public long getMaxBatchNanos(long timeoutNanos) {
        return Math.min(maxBatchNanos, (long) (batchTimeoutShare * timeoutNanos));
    }
}
