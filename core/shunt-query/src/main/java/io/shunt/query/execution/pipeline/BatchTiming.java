package io.shunt.query.execution.pipeline;

import io.shunt.query.cost.Lane;
import io.shunt.query.cost.SchedulerConfig;

/** Decides when the batches of one {@link RowPipeline} leave, and when they are due on their workers. */
public final class BatchTiming {
    /** A long screen's batch is never due sooner, so screens with deadlines of up to 500 ms go first. Most sweeps are due later. */
    private static final long MIN_LONG_SCREEN_DELAY_NANOS = 125_000_000;

    /** A long screen yields to sweeps for at most this multiple of its own running time. */
    private static final double MAX_YIELD_RATIO = 4;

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

    /** Returns the time by which workers order a task of {@code nowNanos}. A sweep is due at its deadline, and a small screen after one batch or step. */
    public long getDueNanos(long nowNanos) {
        if (scheduler.getLane() == Lane.SWEEP) {
            return deadlines.getFirstNanos();
        }
        SchedulerConfig config = scheduler.getConfig();
        long startNanos = deadlines.getFirstNanos() - deadlines.getTimeoutNanos();
        long stepNanos = config.getStepNanos(deadlines.getTimeoutNanos());
        if (stepNanos <= BatchTask.SAME_URGENCY_NANOS
                && pipeline.getLedger().getRows().size() <= config.maxBatchRowCount) {
            // Screens with short timeouts run in order of arrival, as they leave a short queue.
            boolean isShort = deadlines.getTimeoutNanos() <= QueryDeadlines.MAX_SHORT_TIMEOUT_NANOS;
            return startNanos + (isShort ? deadlines.getMaxBatchNanos() : stepNanos);
        }
        return Math.max(
                startNanos + computeScheduledNanos(),
                Math.min(nowNanos + MIN_LONG_SCREEN_DELAY_NANOS, getUrgencyNanos(nowNanos)));
    }

    /**
     * Returns when a long screen's next batch should run, counted from its start: after the rows that it has finished, plus the
     * time that it gives to sweeps. That is half of the slack that it and the screens behind it have.
     */
    private long computeScheduledNanos() {
        double rowNanos = scheduler.getCostModel().predictBottleneckRowNanos();
        int rowCount = pipeline.getLedger().getRows().size();
        double slackNanos = deadlines.getTimeoutNanos() - rowNanos * (rowCount + scheduler.countLaterRows(pipeline));
        double yieldNanos = Math.min(slackNanos / 2, MAX_YIELD_RATIO * rowNanos * rowCount);
        return (long) (rowNanos * (rowCount - pipeline.getLedger().getUnfinishedCount()) + yieldNanos);
    }

    /** Returns the time by which the query needs its next reply. Rows share a task only if theirs are close. */
    long getUrgencyNanos(long nowNanos) {
        return scheduler.getLane() == Lane.SWEEP
                ? deadlines.getFirstNanos()
                : nowNanos + scheduler.getConfig().getStepNanos(deadlines.getFirstNanos() - nowNanos);
    }
}
