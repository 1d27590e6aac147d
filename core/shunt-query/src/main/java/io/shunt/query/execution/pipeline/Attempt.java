package io.shunt.query.execution.pipeline;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.ScorerDemand;
import io.shunt.protocol.ScorerSet;
import io.shunt.query.execution.task.WorkerTask;
import io.shunt.query.execution.trace.PlanHistory;
import io.shunt.query.plan.Snapshot;
import io.shunt.query.replan.Revision;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One query's rows in one task. */
public final class Attempt {
    private static final int MAX_MOVE_COUNT = 24;
    public final RowPipeline pipeline;
    public final WorkerTask task;
    final Snapshot snapshot;
    /** The scorers whose scores its rows have once it has scored them. */
    final ScorerSet outputScorers;
    /** How many attempts the rows have left since their last checkpoint. */
    public final int moveCount;

    final ArrayList<Row> rows = new ArrayList<>(4);
    public final PlanHistory.Entry history;

    /** The {@link Row#visibleScorers} of its rows when it took them. */
    @Nullable
    ScorerSet visibleScorers;

    private int firstOpenIndex;

    Attempt(RowPipeline pipeline, WorkerTask task, ScorerSet knownScorers, @Nullable Attempt replacedAttempt) {
        this.pipeline = pipeline;
        this.task = task;
        this.snapshot = pipeline.getPlan().getSnapshot();
        this.outputScorers = knownScorers.plus(task.getFragment().scorers());
        this.moveCount = replacedAttempt == null ? 0 : replacedAttempt.moveCount + 1;
        this.history = pipeline.getHistory().addEntry(task, replacedAttempt == null ? null : replacedAttempt.history);
        if (pipeline.isShared()) {
            history.trackRowIndexes();
        }
    }

    /** Returns whether the attempt may still deliver a score or a verdict that {@code row} lacks. */
    boolean canAdvance(Row row) {
        if (!task.getFragment().hasJoin()) {
            return !row.knownScorers.containsAll(outputScorers);
        }
        return row.isOwnedBy(this) || row.demand == null || givesVerdict(row, row.demand);
    }

    /** Returns whether its join of {@code row}, which has {@code demand}, sees the scores that the row's verdict must be of. */
    boolean givesVerdict(Row row, ScorerDemand demand) {
        return Objects.equals(visibleScorers, row.visibleScorers)
                && outputScorers.containsAll(visibleScorers == null ? demand.scorers() : visibleScorers);
    }

    void takeRow(Row row, double workNanos) {
        pipeline.getLedger().assignRow(row, this);
        rows.add(row);
        history.addRow(row);
        history.estimatedCpuNanos += (long) workNanos;
    }

    /** Queues exactly the rows that this attempt owns again. */
    void replace(Revision revision, long nowNanos) {
        List<Row> ownedRows = rows.stream().filter(row -> row.isOwnedBy(this)).toList();
        if (ownedRows.isEmpty()) {
            return;
        }
        if (moveCount == MAX_MOVE_COUNT) {
            throw new ShuntException(
                    ErrorCode.DEADLINE_EXCEEDED,
                    "cause=%s: %s, after move_count=%d"
                            .formatted(revision.getTrigger().getLabel(), revision.getReason(), MAX_MOVE_COUNT));
        }
        pipeline.getAdaptivePlan().recordMove(revision, history, nowNanos);
        ownedRows.forEach(row -> pipeline.getLedger().queueRow(row, this, nowNanos));
        if (task.getEndNanos() >= 0) {
            releaseRows();
        }
        pipeline.getLedger().checkCoverage();
    }

    /** The query's history retains this attempt after its task has ended, and must not retain the rows that it has passed on. */
    void releaseRows() {
        rows.removeIf(row -> !row.isOwnedBy(this));
        rows.trimToSize();
        firstOpenIndex = 0;
    }

    /** Returns whether the query has ended, or other attempts have committed all that this one would. */
    boolean isObsolete() {
        while (firstOpenIndex < rows.size()
                && (rows.get(firstOpenIndex).isFinished() || !canAdvance(rows.get(firstOpenIndex)))) {
            firstOpenIndex++;
        }
        return pipeline.isClosed() || firstOpenIndex == rows.size();
    }
}
