package io.shunt.query.execution.pipeline;

import io.shunt.query.cost.Lane;
import io.shunt.query.cost.SchedulerConfig;

/** Decides when the batches of one {@link RowPipeline} leave, and when they are due on their workers. */
public final class BatchTiming {
    /** The batch of a long screen that is behind schedule is due after those of screens with deadlines of up to 500 ms, and before most sweeps' tasks. */
    private static final long MAX_SCREEN_BATCH_DELAY_NANOS = 125_000_000;

    private final RowPipeline pipeline;
    private final RowScheduler scheduler;
    private final QueryDeadlines deadlines;
    private long batchDueNanos;

    BatchTiming(RowPipeline pipeline, RowScheduler scheduler, QueryDeadlines deadlines) {
        this.pipeline = pipeline;
        this.scheduler = scheduler;
        this.deadlines = deadlines;
    }

    /** Lets the rows wait until {@code dueNanos} for those of later queries to fill their batch. */
    public void setBatchDueNanos(long dueNanos) {
        batchDueNanos = dueNanos;
    }

    /** Returns whether the rows of {@code stage} should wait for those of later queries, or for this query's earlier stages. */
    boolean awaitsMoreRows(StageExecution stage, long nowNanos) {
        boolean hasEarlierRows = !pipeline.isInputKnown()
                || (!stage.knownScorers.isEmpty()
                        && pipeline.getLedger().getCheckpointedCount()
                                < pipeline.getLedger().getRows().size());
        return stage.getRows().getFirst().attempt == null
                && stage.getRows().size() < scheduler.getConfig().maxBatchRowCount
                && (nowNanos < batchDueNanos
                        || (hasEarlierRows && stage.getWaitNanos(nowNanos) < deadlines.getMaxBatchNanos() / 4));
    }

    /** Returns the time by which workers order a task of {@code nowNanos}. Only a sweep that is about to miss overtakes screens. */
    public long getDueNanos(long nowNanos) {
        long boundedNanos = computeDueNanos(nowNanos, MAX_SCREEN_BATCH_DELAY_NANOS);
        long unboundedNanos = getUnboundedDueNanos(nowNanos);
        return unboundedNanos > boundedNanos && isAheadOfSchedule(nowNanos) ? unboundedNanos : boundedNanos;
    }

    /** Returns whether the rate so far finishes all rows, and those that wait behind them, within half of the timeout. */
    private boolean isAheadOfSchedule(long nowNanos) {
        int rowCount = pipeline.getLedger().getRows().size();
        double elapsedShare = 1 - (double) (deadlines.getFirstNanos() - nowNanos) / deadlines.getTimeoutNanos();
        int finishedCount = rowCount - pipeline.getLedger().getUnfinishedCount();
        return finishedCount > 0 && finishedCount > 2 * elapsedShare * (rowCount + scheduler.countLaterRows(pipeline));
    }

    /** Returns the due time without the bound for long screens. It decides which rows may share a task. */
    long getUnboundedDueNanos(long nowNanos) {
        return computeDueNanos(nowNanos, Long.MAX_VALUE);
    }

    private long computeDueNanos(long nowNanos, long maxDelayNanos) {
        if (scheduler.getLane() == Lane.SWEEP) {
            return deadlines.getFirstNanos();
        }
        SchedulerConfig config = scheduler.getConfig();
        long stepNanos = config.getStepNanos(deadlines.getTimeoutNanos());
        // Once a fixed due time had passed, all further batches of such a screen would overtake every newer screen.
        boolean isLongRunning = stepNanos > BatchTask.SAME_URGENCY_NANOS
                || pipeline.getLedger().getRows().size() > config.maxBatchRowCount;
        return isLongRunning
                ? nowNanos + Math.min(maxDelayNanos, config.getStepNanos(deadlines.getFirstNanos() - nowNanos))
                : deadlines.getFirstNanos() - deadlines.getTimeoutNanos() + stepNanos;
    }
}
