package io.shunt.query.execution.pipeline;

import io.shunt.query.execution.task.RemoteTask;
import io.shunt.query.execution.trace.PlanHistory;
import io.shunt.query.execution.trace.RequestTimeline;
import java.util.List;

/** Explains where the queries of a {@link RowPipeline} have spent their time. */
public final class PipelineDiagnostics {
    private PipelineDiagnostics() {}

    /** Names what the query is waiting for. */
    public static String describeDelay(RowPipeline pipeline) {
        int rowCount = pipeline.getLedger().getRows().size();
        return describeDelay(pipeline, rowCount - pipeline.getLedger().getUnfinishedCount(), rowCount);
    }

    /** Like {@link #describeDelay(RowPipeline)}, but it counts only {@code queryRows}, which are all the rows of one screen. */
    public static String describeDelay(RowPipeline pipeline, List<Row> queryRows) {
        return describeDelay(
                pipeline, queryRows.stream().filter(Row::isFinished).count(), queryRows.size());
    }

    private static String describeDelay(RowPipeline pipeline, long finishedRowCount, int rowCount) {
        PlanHistory history = pipeline.getHistory();
        RemoteTask task = history.findAwaitedTask();
        RemoteTask silentTask = history.findSilentTask();
        String cause;
        if (task != null) {
            cause = (task.getNode().isSuspect() ? "silence" : "queue") + ": waiting for " + task;
        } else if (!pipeline.getRebaser().isCurrent()) {
            cause = "version: the verdicts were being rebased to rule_version="
                    + pipeline.getPlan().getSnapshot().ruleVersion();
        } else if (pipeline.getLedger().getParkedCount() > 0) {
            cause = "capacity: row_count=%d wait for the queries that compute them"
                    .formatted(pipeline.getLedger().getParkedCount());
        } else if (silentTask != null) {
            cause = "silence: waiting for " + silentTask + ", and no other suitable worker was free";
        } else {
            cause = "capacity: no suitable worker was free" + history.describeLastOutcome();
        }
        return "cause=%s; joined_rows=%d of %d, replan_count=%d"
                .formatted(cause, finishedRowCount, rowCount, history.getReplanCount());
    }

    /** Returns when the last row left separate scoring, or {@link RequestTimeline#NOT_REACHED} if the query waits for that. */
    public static long getScoredNanos(RowPipeline pipeline) {
        RemoteTask task = pipeline.getHistory().findAwaitedTask();
        return !pipeline.isFinished() && task != null && !task.getFragment().hasJoin()
                ? RequestTimeline.NOT_REACHED
                : Math.max(
                        pipeline.getInputKnownNanos(), pipeline.getCommitter().getLastScoredNanos());
    }
}
