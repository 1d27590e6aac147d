package io.shunt.query.execution.pipeline;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.wire.Task;
import io.shunt.protocol.wire.TaskOutput;
import io.shunt.query.cost.Lane;
import io.shunt.query.cost.NodeModel;
import io.shunt.query.cost.Work;
import io.shunt.query.execution.task.RowResults;
import io.shunt.query.execution.task.TaskTracker;
import io.shunt.query.execution.task.WorkerTask;
import io.shunt.query.plan.Fragment;
import io.shunt.query.plan.Snapshot;
import io.shunt.query.replan.Revision;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rows of one or more queries, shipped to one worker for the same stages. */
public final class BatchTask extends WorkerTask {
    /**
     * Batches that are due within this time of each other share a worker's window. If each more urgent one had its own, a
     * backlog would move to the workers. A much more urgent one does, so that a long sweep cannot hold the window.
     */
    static final long SAME_URGENCY_NANOS = MILLISECONDS.toNanos(250);

    private final Snapshot snapshot;
    private final ScorerSet knownScorers;
    private final @Nullable ScorerSet visibleScorers;
    private final long dueNanos;
    private final long urgencyNanos;
    private final List<Attempt> attempts = new ArrayList<>();
    private int rowCount;
    private double scoreWorkNanos;
    private double joinWorkNanos;
    private double filledNanos;
    private boolean hadCostlyRows;

    BatchTask(TaskTracker tracker, Fragment fragment, NodeModel node, StageExecution head, long nowNanos) {
        super(tracker, fragment, head.pipeline.getLane(), node, nowNanos);
        snapshot = head.pipeline.getPlan().getSnapshot();
        knownScorers = head.knownScorers;
        visibleScorers = head.visibleScorers;
        dueNanos = head.pipeline.getTiming().getDueNanos(nowNanos);
        urgencyNanos = head.pipeline.getTiming().getUrgencyNanos(nowNanos);
    }

    /** Takes the leading rows of {@code stage} up to a running time of {@code batchNanos}, and returns whether more would fit. */
    boolean takeRows(StageExecution stage, double batchNanos, int maxRowCount) {
        // Urgent rows would wait for the reply, and much less urgent ones can cost far more than estimated.
        if (stage.pipeline.getTiming().getUrgencyNanos(sentNanos) - urgencyNanos > SAME_URGENCY_NANOS) {
            return false;
        }
        Attempt attempt = null;
        while (!stage.getRows().isEmpty()) {
            Row row = stage.getRows().getFirst();
            var work = new Work(
                    stage.estimateScoreNanos(row, getFragment().scorers()),
                    getFragment().hasJoin() ? row.joinWorkNanos : 0);
            // A row may have moved because it is costly, so each move halves its batch.
            double rowNanos = Math.scalb(getNode().predictRunNanos(work), row.getMoveCount());
            if (rowCount > 0 && (filledNanos + rowNanos / 2 > batchNanos || rowCount == maxRowCount)) {
                return false;
            }
            if (attempt == null) {
                attempt = stage.pipeline.startAttempt(this, knownScorers, row.attempt);
                attempt.visibleScorers = visibleScorers;
                attempts.add(attempt);
                stage.recordDispatch(sentNanos);
            }
            attempt.takeRow(row, work.getTotalNanos());
            rowCount++;
            filledNanos += rowNanos;
            scoreWorkNanos += work.scoreNanos();
            joinWorkNanos += work.joinNanos();
        }
        return true;
    }

    /** The worker returns the unfinished rows once it has run for {@code overrunNanos} more than predicted. */
    void send(long overrunNanos, long scoreWaitNanos) {
        double runNanos = getRunNanos();
        Task.Builder task = getFragment()
                .createTask()
                .setTimeLimitNanos((long) runNanos + scoreWaitNanos + overrunNanos)
                .setScorersWait(scoreWaitNanos > 0)
                .setRowScoreWorkNanos((long) (scoreWorkNanos / rowCount))
                .setRowJoinWorkNanos((long) (joinWorkNanos / rowCount));
        ScorerSet shippedScorers = getFragment().hasJoin() ? knownScorers : ScorerSet.NONE;
        task.addAllShippedScorerIndexes(shippedScorers.indexes());
        if (getFragment().hasJoin()) {
            task.addAllOnDemandScorerIndexes(snapshot.onDemandScorers().indexes());
            if (visibleScorers != null) {
                task.setHasVisibleScorers(true).addAllVisibleScorerIndexes(visibleScorers.indexes());
            }
        }
        long deadlineNanos = 0;
        for (Attempt attempt : attempts) {
            deadlineNanos =
                    Math.max(deadlineNanos, attempt.pipeline.getDeadlines().getLatestNanos());
            for (Row row : attempt.rows) {
                task.addPayloads(row.payload);
                for (int position = 0; position < shippedScorers.size(); position++) {
                    task.addScores(row.scores[shippedScorers.get(position)]);
                }
            }
        }
        for (int index = 0; getFragment().getScorerCount() > 0 && index < attempts.size(); index++) {
            task.addQueryHashes(attempts.get(index).pipeline.queryHash);
            if (index < attempts.size() - 1) {
                task.addQueryRowCounts(attempts.get(index).rows.size());
            }
        }
        tracker.getHealth().recordRuleVersion(snapshot.ruleVersion());
        if (getFragment().hasJoin()) {
            getNode().extendJoinBacklog(runNanos, sentNanos);
        }
        sendTask(task, dueNanos, deadlineNanos, runNanos);
    }

    private double getRunNanos() {
        return getNode().predictRunNanos(getWork());
    }

    @Override
    protected State commitOutput(TaskOutput output, long nowNanos) {
        if (output.getRejection() != TaskOutput.Rejection.NONE) {
            onRejected(output, nowNanos);
            return State.REJECTED;
        }
        var results = new RowResults(output, getFragment().getScorerCount());
        hadCostlyRows = results.hasCostlyRow((scoreWorkNanos + joinWorkNanos) / rowCount);
        int firstRowIndex = 0;
        for (Attempt attempt : attempts) {
            attempt.pipeline.getCommitter().commitResults(attempt, results, firstRowIndex, nowNanos);
            firstRowIndex += attempt.rows.size();
            attempt.releaseRows();
        }
        if (results.hasScorerFault()) {
            return State.REJECTED;
        }
        return (getFragment().hasJoin() ? output.getJoinedRowCount() : output.getScoredRowCount()) == rowCount
                ? State.COMPLETED
                : State.RETURNED;
    }

    private void onRejected(TaskOutput output, long nowNanos) {
        if (output.getRejection() == TaskOutput.Rejection.FAILED) {
            // Moves separate the queries of a batch until the one with the failing row is alone.
            if (attempts.size() == 1) {
                attempts.getFirst()
                        .pipeline
                        .fail(Failures.create(ErrorCode.INTERNAL, this + " failed: " + output.getFailureMessage()));
            }
        } else if (getNode().isUsable()
                && !(getFragment().hasJoin() && getNode().lacksVersion(snapshot.ruleVersion()))) {
            // The node's report does not explain the rejection, so it would get the rows again at once.
            tracker.getHealth().markSuspect(getNode(), nowNanos);
        }
    }

    @Override
    protected void onReplaced(Revision revision, long nowNanos) {
        attempts.forEach(attempt -> attempt.pipeline.runStep(nowNanos, () -> attempt.replace(revision, nowNanos)));
    }

    @Override
    protected boolean isObsolete() {
        for (Attempt attempt : attempts) {
            if (!attempt.isObsolete()) {
                return false;
            }
        }
        return true;
    }

    @Override
    public long getSlackNanos(long nowNanos) {
        for (Attempt attempt : attempts) {
            if (!attempt.pipeline.isClosed()) {
                return attempt.pipeline.getDeadlineNanos() - nowNanos;
            }
        }
        return 0;
    }

    @Override
    public boolean isReplacement() {
        return attempts.stream().anyMatch(attempt -> attempt.moveCount > 0);
    }

    @Override
    public double getLongCallWorkNanos() {
        return scoreWorkNanos > (double) rowCount * tracker.getConfig().exchangeCpuNanos ? scoreWorkNanos : 0;
    }

    @Override
    protected Work getWork() {
        return new Work(scoreWorkNanos, joinWorkNanos);
    }

    @Override
    public boolean exceededEstimate() {
        return hadCostlyRows;
    }

    /**
     * The worker runs the earliest due task first, and each lane has a window of its own. A replaced task closes both
     * windows, except to much more urgent rows: it may be late only because such rows keep overtaking it.
     */
    @Override
    public double getDelayNanos(Lane otherLane, long otherDueNanos, long nowNanos) {
        if (dueNanos - otherDueNanos > SAME_URGENCY_NANOS) {
            return 0;
        }
        boolean precedes = otherLane == getLane();
        return isReplaced() || (precedes && isOverdue(nowNanos))
                ? Double.POSITIVE_INFINITY
                : precedes ? getRunNanos() : 0;
    }
}
