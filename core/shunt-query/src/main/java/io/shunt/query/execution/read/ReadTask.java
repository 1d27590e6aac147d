package io.shunt.query.execution.read;

import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.ScanRange;
import io.shunt.protocol.wire.Task;
import io.shunt.protocol.wire.TaskOutput;
import io.shunt.query.cost.Lane;
import io.shunt.query.execution.pipeline.Attempt;
import io.shunt.query.execution.pipeline.RowPipeline;
import io.shunt.query.execution.task.RowResults;
import io.shunt.query.execution.task.TaskTracker;
import io.shunt.query.execution.task.WorkerTask;
import io.shunt.query.replan.Revision;
import org.jspecify.annotations.Nullable;

/** The read of one page from one replica, which may also score as many of its rows as fit into a batch. */
public final class ReadTask extends WorkerTask {
    final Attempt attempt;
    private final GroupRead.Replica replica;

    ReadTask(
            TaskTracker tracker,
            RowPipeline pipeline,
            GroupRead.Replica replica,
            boolean scores,
            @Nullable Attempt replacedAttempt,
            long nowNanos) {
        super(
                tracker,
                pipeline.getPlan()
                        .createReadFragment(
                                scores ? pipeline.getPhysicalPlan().shape().scorersBeforeJoin() : ScorerSet.NONE),
                Lane.SWEEP,
                replica.node,
                nowNanos);
        this.replica = replica;
        this.attempt = pipeline.startAttempt(this, ScorerSet.NONE, replacedAttempt);
    }

    void send(ScanRange range, long timeLimitNanos, double rowWorkNanos, long scoreWaitNanos) {
        Task.Builder task = getFragment()
                .createTask()
                .setRange(range)
                .setTimeLimitNanos(timeLimitNanos + scoreWaitNanos)
                .setScorersWait(scoreWaitNanos > 0)
                .setRowScoreWorkNanos((long) rowWorkNanos);
        if (getFragment().getScorerCount() > 0) {
            task.addQueryHashes(attempt.pipeline.queryHash);
        }
        if (replica.whereId != 0 && !range.getCursor().isEmpty()) {
            task.clearWhere().setWhereId(replica.whereId);
        }
        sendTask(task, attempt.pipeline.getTiming().getDueNanos(sentNanos), attempt.pipeline.getDeadlineNanos(), 0);
    }

    @Override
    protected State commitOutput(TaskOutput output, long nowNanos) {
        ScanPage page = output.getPage();
        if (page.getStatus() != ScanPage.Status.PARTIAL && page.getStatus() != ScanPage.Status.COMPLETE) {
            attempt.pipeline.runStep(nowNanos, () -> replica.onRefusal(getRefusal(page.getStatus()), nowNanos));
            return State.REJECTED;
        }
        var results = new RowResults(output, getFragment().getScorerCount());
        attempt.history.rowCount = page.getRowsCount();
        attempt.pipeline.runStep(nowNanos, () -> replica.onPage(attempt, page, results, nowNanos));
        return results.getScorerCount() > 0 && output.getScoredRowCount() < page.getRowsCount()
                ? State.RETURNED
                : State.COMPLETED;
    }

    @Override
    protected void onReplaced(Revision revision, long nowNanos) {
        RowPipeline pipeline = attempt.pipeline;
        pipeline.runStep(nowNanos, () -> {
            pipeline.getAdaptivePlan().recordMove(revision, attempt.history, nowNanos);
            // The unscored rows of a returned page are queued already.
            if (getState() != State.RETURNED) {
                replica.onReplaced(attempt, nowNanos);
            }
        });
    }

    @Override
    protected boolean isObsolete() {
        return attempt.pipeline.isClosed() || replica.isObsolete();
    }

    @Override
    public long getSlackNanos(long nowNanos) {
        return attempt.pipeline.getDeadlineNanos() - nowNanos;
    }

    @Override
    public boolean isReplacement() {
        return attempt.moveCount > 0;
    }

    @Override
    public boolean exceededEstimate() {
        return true;
    }
}
