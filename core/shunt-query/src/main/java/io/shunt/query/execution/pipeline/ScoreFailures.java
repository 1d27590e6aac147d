package io.shunt.query.execution.pipeline;

import static java.util.Objects.requireNonNull;

import io.shunt.api.FailedRow;
import io.shunt.protocol.ScoreStage;
import io.shunt.protocol.codec.FailedRows;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.FailedRowRecord;
import io.shunt.protocol.wire.ScoreFailure;
import io.shunt.query.cost.NodeModel;
import io.shunt.query.execution.task.RowResults;
import io.shunt.query.scoring.ScoreRecovery;
import io.shunt.query.scoring.SuspectedRows;
import io.shunt.query.scoring.UnscoredRow;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.stream.IntStream;

/**
 * The rows of one query that a worker could not score. Each returns to the pipeline with scores, or fails. A query with
 * several {@linkplain SuspectedRows suspected rows} probably has more, so all of its unscored rows then run in isolation.
 */
public final class ScoreFailures {

    /** Rows leave a worker with a broken scorer in batches this often, and after that one by one. */
    private static final int MAX_BATCH_MOVE_COUNT = 2;

    /** A record, its five strings and its map entry. */
    private static final int FAILED_ROW_OVERHEAD_BYTES = 320;

    /** The suspected rows from which a query is isolated, if they failed in a shared process during this query. */
    private static final int MAX_NEW_SUSPECT_COUNT = 2;

    /** The same for rows that earlier queries found, which cost no shared process. */
    private static final int MAX_KNOWN_SUSPECT_COUNT = 16;

    private static final int MAX_ISOLATED_REQUEST_COUNT = 32;

    private final ScoreRecovery recovery;
    private final RowPipeline pipeline;
    private final boolean listsFailedRows;
    private final Map<Row, Cancellable> recoveryByRow = new LinkedHashMap<>();
    private final Map<Row, FailedRowRecord> recordByFailedRow = new HashMap<>();

    /** The workers that score only other queries for now. */
    private final Map<String, Long> pauseEndNanosByNodeId = new HashMap<>();

    /** Held rows that wait for one of the isolated requests. */
    private final SequencedSet<Row> isolationQueue = new LinkedHashSet<>();

    private int isolatedRequestCount;
    private int newSuspectCount;
    private int knownSuspectCount;

    ScoreFailures(ScoreRecovery recovery, RowPipeline pipeline, boolean listsFailedRows) {
        this.recovery = recovery;
        this.pipeline = pipeline;
        this.listsFailedRows = listsFailedRows;
    }

    /** Takes a new row if an earlier query's failure keeps it from the shared processes, and returns whether it did. */
    boolean interceptRow(Row row, long nowNanos) {
        boolean isSuspected = recovery.getSuspectedRows().containsRow(row.getKey());
        knownSuspectCount += isSuspected ? 1 : 0;
        if (failIfQuarantined(row, nowNanos)) {
            return true;
        }
        if (isSuspected) {
            isolationQueue.add(row);
        }
        return isSuspected;
    }

    /** Returns false if a replica that scores what it reads could meet a suspected row. */
    public boolean allowsScoringAtReplica() {
        return recovery.getSuspectedRows().isEmpty();
    }

    /** Returns whether {@code node} would refuse to score this query's rows. */
    public boolean isPausedOn(NodeModel node, long nowNanos) {
        return !pauseEndNanosByNodeId.isEmpty()
                && nowNanos < pauseEndNanosByNodeId.getOrDefault(node.getId(), Long.MIN_VALUE);
    }

    /** Takes the rows that must run in isolation from the scoring stages among {@code stages}, and starts the next of them. */
    void dispatchIsolatedRows(List<StageExecution> stages, long nowNanos) {
        boolean isolatesAll = newSuspectCount >= MAX_NEW_SUSPECT_COUNT || knownSuspectCount >= MAX_KNOWN_SUSPECT_COUNT;
        for (int stageIndex = 0; isolatesAll && stageIndex < stages.size() - 1; stageIndex++) {
            for (Row row : List.copyOf(stages.get(stageIndex).getRows())) {
                pipeline.getLedger().holdRow(row);
                isolationQueue.add(row);
            }
        }
        while (!isolationQueue.isEmpty() && isolatedRequestCount < MAX_ISOLATED_REQUEST_COUNT) {
            Row row = isolationQueue.removeFirst();
            if (row.state != Row.State.HELD) {
                continue;
            }
            if (isolatesAll || recovery.getSuspectedRows().containsRow(row.getKey())) {
                var listener = new RowRecovery(row, /* isNewSuspect= */ false);
                listener.isCounted = true;
                isolatedRequestCount++;
                recoveryByRow.put(
                        row,
                        recovery.isolateRow(
                                describeRow(row), pipeline.getDeadlines().getRowDeadlineNanos(row), listener));
            } else {
                pipeline.getLedger().queueRow(row, null, nowNanos);
            }
        }
    }

    /** Fails a row if it is quarantined, and returns whether it is. */
    private boolean failIfQuarantined(Row row, long nowNanos) {
        ScoreFailure failure = recovery.findQuarantinedFailure(
                getScorerDigest(), row.getKey(), pipeline.getDeadlines().getRowDeadlineNanos(row) - nowNanos);
        if (failure != null) {
            failRow(row, failure);
        }
        return failure != null;
    }

    /** Takes a row from its owner after {@code attempt} could not score it, unless the row should move with its batch. */
    void onFailure(Row row, Attempt attempt, ScoreFailure failure, long nowNanos) {
        NodeModel node = attempt.task.getNode();
        boolean isQueryPaused = failure.getCause() == ScoreFailure.Cause.QUERY_PAUSED;
        if (isQueryPaused || failure.getCause() == ScoreFailure.Cause.SUSPECTED) {
            pauseEndNanosByNodeId.put(node.getId(), nowNanos + NodeModel.SCORER_PAUSE_NANOS);
        }
        if (isQueryPaused || failure.getCause() == ScoreFailure.Cause.UNAVAILABLE) {
            if (!isQueryPaused) {
                node.recordScorerPause(nowNanos);
            }
            if (attempt.moveCount >= MAX_BATCH_MOVE_COUNT && row.isOwnedBy(attempt)) {
                // The row waits for a worker until its deadline, so these moves must not reach their limit.
                pipeline.getLedger().queueRow(row, null, nowNanos);
            }
            return;
        }
        if (RowResults.isScorerFault(failure)) {
            node.recordScorerFault(getScorerDigest(), nowNanos);
            if (attempt.moveCount < MAX_BATCH_MOVE_COUNT) {
                return;
            }
        }
        if (row.isFinished() || row.stageIndex != attempt.stageIndex || isRecovering(row)) {
            if (row.isOwnedBy(attempt)) {
                // Another attempt has scored the row, and its owner will not run the later stages.
                pipeline.getLedger().queueRow(row, null, nowNanos);
            }
            return;
        }
        pipeline.getLedger().holdRow(row);
        boolean isNewSuspect = failure.getCause() == ScoreFailure.Cause.SUSPECTED;
        newSuspectCount += isNewSuspect ? 1 : 0;
        recoveryByRow.put(
                row,
                recovery.recoverRow(
                        describeRow(row),
                        node.getId(),
                        failure,
                        pipeline.getDeadlines().getRowDeadlineNanos(row),
                        new RowRecovery(row, isNewSuspect)));
    }

    /** An earlier attempt can still score the row first. */
    private final class RowRecovery implements ScoreRecovery.Listener {
        private final Row row;
        private final int stageIndex;

        private final boolean isNewSuspect;

        /** Whether the row counts in {@link #isolatedRequestCount}. */
        private boolean isCounted;

        RowRecovery(Row row, boolean isNewSuspect) {
            this.row = row;
            this.stageIndex = row.stageIndex;
            this.isNewSuspect = isNewSuspect;
        }

        private void releaseRequest() {
            isolatedRequestCount -= isCounted ? 1 : 0;
            isCounted = false;
        }

        @Override
        public void onOverdue(long nowNanos) {
            pipeline.runStep(nowNanos, this::releaseRequest);
        }

        @Override
        public void onScores(int[] scores, long nowNanos) {
            pipeline.runStep(nowNanos, () -> {
                releaseRequest();
                recoveryByRow.remove(row);
                newSuspectCount -= isNewSuspect ? 1 : 0;
                if (row.state == Row.State.HELD) {
                    System.arraycopy(scores, 0, row.scores, stageIndex, scores.length);
                    pipeline.getLedger().advanceRow(row, row.scores.length, nowNanos);
                }
            });
        }

        @Override
        public void onFailure(ScoreFailure failure, long nowNanos) {
            pipeline.runStep(nowNanos, () -> {
                releaseRequest();
                if (row.state == Row.State.HELD) {
                    failRow(row, failure);
                }
            });
        }
    }

    private void failRow(Row row, ScoreFailure failure) {
        FailedRow failedRow = describeRow(row)
                .toFailedRow(failure, pipeline.getPlan().getSnapshot().scorerNames());
        FailedRowRecord record = FailedRows.encode(failedRow);

        if (!(listsFailedRows || pipeline.isShared())) {
            throw FailedRows.toException(failedRow);
        }
        pipeline.reserveMemory((long) record.getSerializedSize() + FAILED_ROW_OVERHEAD_BYTES);
        pipeline.getLedger().failRow(row);
        recordByFailedRow.put(row, record);
    }

    private UnscoredRow describeRow(Row row) {
        return new UnscoredRow(
                new ScoreStage(
                        getScorerDigest(),
                        IntStream.range(row.stageIndex, row.scores.length)
                                .boxed()
                                .toList()),
                row.getKey(),
                row.payload,
                pipeline.queryHash);
    }

    private long getScorerDigest() {
        return pipeline.getPlan().getSnapshot().scorerDigest();
    }

    public boolean isRecovering(Row row) {
        return row.state == Row.State.HELD
                && ((!recoveryByRow.isEmpty() && recoveryByRow.containsKey(row))
                        || (!isolationQueue.isEmpty() && isolationQueue.contains(row)));
    }

    /** Throws the error of the first of {@code rows} that has failed. A shared pipeline leaves that to each screen. */
    public void requireNoFailure(List<Row> rows) {
        for (int index = 0; !recordByFailedRow.isEmpty() && index < rows.size(); index++) {
            if (rows.get(index).state == Row.State.FAILED) {
                throw FailedRows.toException(FailedRows.decode(getFailure(rows.get(index))));
            }
        }
    }

    public FailedRowRecord getFailure(Row row) {
        return requireNonNull(recordByFailedRow.get(row));
    }

    void cancelRecoveries() {
        recoveryByRow.forEach((_, rowRecovery) -> rowRecovery.cancel());
    }
}
