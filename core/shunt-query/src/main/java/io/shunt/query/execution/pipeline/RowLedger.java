package io.shunt.query.execution.pipeline;

import static java.util.Objects.requireNonNull;

import io.shunt.api.RowKey;
import io.shunt.api.RuleMatcher;
import io.shunt.protocol.ScorerSet;
import io.shunt.query.cost.Lane;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one query, and who is responsible for each. An unfinished row is held, queued once, or owned by one
 * attempt, and the first result for a stage wins. So every row counts once, whatever is moved or repeated.
 */
public final class RowLedger {
    private final List<Row> rows;
    private final PipelineStages stages;

    /** The archived rows whose verdicts were discarded. They count as held until they are queued again. */
    private @Nullable BitSet staleIndexes;

    private int staleCount;
    private int heldCount;
    private int runningCount;
    private int parkedCount;
    private int finishedCount;
    private int checkpointedCount;

    RowLedger(PipelineStages stages, Lane lane) {
        // The decision log can read a screen's rows on its own thread, so they stay on the heap.
        this.rows = lane == Lane.SWEEP ? new RowArchive() : new ArrayList<>(4);
        this.stages = stages;
    }

    public List<Row> getRows() {
        return rows;
    }

    public int getUnfinishedCount() {
        return rows.size() - finishedCount;
    }

    int getParkedCount() {
        return parkedCount;
    }

    /** Returns how many rows have a score. */
    public int getCheckpointedCount() {
        return checkpointedCount;
    }

    /** Adds a row that the caller holds. */
    void addRow(Row row) {
        row.index = rows.size();
        rows.add(row);
        heldCount++;
    }

    /** Queues a row for its next stage. {@code replacedAttempt} is the one from which it moves. */
    void queueRow(Row row, @Nullable Attempt replacedAttempt, long nowNanos) {
        setState(row, Row.State.QUEUED, replacedAttempt);
        StageExecution stage = stages.getOrCreateStage(row);
        row.stage = stage;
        stage.addRow(row, nowNanos);
    }

    /** Moves each queued row to its stage under the current plan. */
    void requeueWaitingRows(long nowNanos) {
        for (StageExecution stage : List.copyOf(stages.getAll())) {
            for (Row row : List.copyOf(stage.getRows())) {
                StageExecution newStage = stages.getOrCreateStage(row);
                if (!newStage.equals(stage)) {
                    queueRow(row, row.attempt, nowNanos);
                    newStage.continueWaitOf(stage);
                }
            }
        }
    }

    void assignRow(Row row, Attempt attempt) {
        if (row.state != Row.State.QUEUED) {
            throw new IllegalStateException(
                    "row_key=%s has state=%s, expected QUEUED".formatted(row.getKey(), row.state));
        }
        setState(row, Row.State.RUNNING, attempt);
    }

    void holdRow(Row row) {
        setState(row, Row.State.HELD, null);
    }

    void parkRow(Row row) {
        setState(row, Row.State.PARKED, null);
    }

    void failRow(Row row) {
        setState(row, Row.State.FAILED, null);
    }

    /** Records that the row has the scores of {@code scorers} too, and queues it unless its owner has more to run. */
    void advanceRow(Row row, ScorerSet scorers, long nowNanos) {
        addKnownScorers(row, scorers);
        boolean keepsOwner = row.state == Row.State.PARKED
                || (row.state == Row.State.RUNNING
                        && requireNonNull(row.attempt).canAdvance(row));
        if (!keepsOwner) {
            queueRow(row, null, nowNanos);
        }
    }

    /** Like {@link #advanceRow}, for a row that the caller queues or finishes next. */
    void addKnownScorers(Row row, ScorerSet scorers) {
        checkpointedCount += row.knownScorers.isEmpty() && !scorers.isEmpty() ? 1 : 0;
        row.knownScorers = row.knownScorers.plus(scorers);
    }

    void finishRow(Row row, RuleMatcher.Match match) {
        if (row.isFinished()) {
            throw new IllegalStateException("row_key=" + row.getKey() + " is joined twice");
        }
        setState(row, Row.State.JOINED, null);

        row.match = match;
        saveVerdict(row);
    }

    /** Must follow a change to the verdict of a joined row, which may be a copy. */
    public void saveVerdict(Row row) {
        if (rows instanceof RowArchive archive) {
            archive.archiveRow(row);
        }
    }

    /** Has every row that is joined, or is being joined, joined again. Archived ones wait for {@link #queueStaleRows}. */
    void discardVerdicts(long nowNanos) {
        BitSet archivedIndexes = rows instanceof RowArchive archive ? archive.getArchivedIndexes() : new BitSet(0);
        int addedCount = archivedIndexes.cardinality() - staleCount;
        staleIndexes = (BitSet) archivedIndexes.clone();
        staleCount += addedCount;
        heldCount += addedCount;
        finishedCount -= addedCount;
        for (int index = archivedIndexes.nextClearBit(0);
                index < rows.size();
                index = archivedIndexes.nextClearBit(index + 1)) {
            Row row = rows.get(index);
            if (row.state == Row.State.JOINED
                    || (row.state == Row.State.RUNNING
                            && requireNonNull(row.attempt).task.getFragment().hasJoin())) {
                row.demand = null;
                queueRow(row, null, nowNanos);
            }
        }
    }

    /** Queues stale rows until {@code maxActiveCount} unfinished rows are on the heap. */
    public void queueStaleRows(int maxActiveCount, long nowNanos) {
        while (staleCount > 0 && getUnfinishedCount() - staleCount < maxActiveCount) {
            int index = requireNonNull(staleIndexes).length() - 1;
            staleIndexes.clear(index);
            staleCount--;
            Row row = ((RowArchive) rows).restoreRow(index);
            row.state = Row.State.HELD;
            row.demand = null;
            queueRow(row, null, nowNanos);
        }
    }

    /** Discards the verdict of one joined row, and returns the row, which the caller then holds. */
    Row reopenRow(int index) {
        Row row = rows instanceof RowArchive archive ? archive.restoreRow(index) : rows.get(index);
        if (row.state != Row.State.JOINED) {
            throw new IllegalStateException(
                    "row_key=%s has state=%s, expected JOINED".formatted(row.getKey(), row.state));
        }
        holdRow(row);
        return row;
    }

    /** Forgets the demands of the rows that are not joined, because they were found under another rule version. */
    void discardDemands(long nowNanos) {
        BitSet archivedIndexes = rows instanceof RowArchive archive ? archive.getArchivedIndexes() : new BitSet(0);
        for (int index = archivedIndexes.nextClearBit(0);
                index < rows.size();
                index = archivedIndexes.nextClearBit(index + 1)) {
            Row row = rows.get(index);
            if (row.state != Row.State.JOINED) {
                row.demand = null;
                row.comparedScorers = ScorerSet.NONE;
                row.visibleScorers = row.visibleScorers == null ? null : ScorerSet.NONE;
            }
        }
        requeueWaitingRows(nowNanos);
    }

    /** Throws {@link ClassCastException} unless this is the ledger of a sweep's part. */
    public RowArchive getArchive() {
        return (RowArchive) rows;
    }

    private void setState(Row row, Row.State state, @Nullable Attempt attempt) {
        if (row.state == Row.State.QUEUED) {
            requireNonNull(row.stage).removeRow(row);
            row.stage = null;
        }
        addToCount(row.state, -1);
        addToCount(state, 1);
        row.state = state;
        row.attempt = attempt;
    }

    private void addToCount(Row.State state, int change) {
        switch (state) {
            case HELD -> heldCount += change;
            case RUNNING -> runningCount += change;
            case PARKED -> parkedCount += change;
            case JOINED, FAILED -> finishedCount += change;
            case QUEUED -> {}
        }
    }

    /** Throws {@link IllegalStateException} unless the queues and owners account for every row. It follows each rewrite. */
    void checkCoverage() {
        int coveredCount = heldCount + runningCount + parkedCount + finishedCount;
        for (StageExecution stage : stages.getAll()) {
            coveredCount += stage.getRows().size();
        }
        if (coveredCount != rows.size()) {
            throw new IllegalStateException("the plan covers row_count=" + coveredCount + ", expected " + rows.size());
        }
    }

    /** Like {@link #checkCoverage}, but it visits every row. All rows belong to one query. */
    void checkEveryRow() {
        checkEveryRow(_ -> this);
    }

    /** {@code findQuery} tells apart the screens that share a ledger, which can have equal rows. */
    void checkEveryRow(Function<Row, Object> findQuery) {
        checkCoverage();
        List<Set<Row>> queuedRows = stages.getAll().stream()
                .map(stage -> Set.copyOf(stage.getRows()))
                .toList();
        record QueryRow(Object query, RowKey key) {}
        Set<QueryRow> runningRows = new HashSet<>();
        for (Row row : rows) {
            if (row.state == Row.State.RUNNING
                    && (!runningRows.add(new QueryRow(findQuery.apply(row), row.getKey()))
                            || Collections.frequency(requireNonNull(row.attempt).rows, row) > 1)) {
                throw new IllegalStateException("the query's tasks have row_key=" + row.getKey() + " twice");
            }
            boolean isCovered = switch (row.state) {
                case QUEUED -> queuedRows.get(requireNonNull(row.stage).index).contains(row);
                case RUNNING ->
                    row.attempt != null && row.attempt.task.isResponsible() && row.attempt.rows.contains(row);
                case JOINED -> row.match != null;
                case HELD, PARKED, FAILED -> true;
            };
            if (!isCovered) {
                throw new IllegalStateException(
                        "nothing is responsible for row_key=%s with state=%s".formatted(row.getKey(), row.state));
            }
        }
    }
}
