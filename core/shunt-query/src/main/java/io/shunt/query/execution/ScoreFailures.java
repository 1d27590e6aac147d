package io.shunt.query.execution;

import static java.util.Objects.requireNonNull;

import io.shunt.api.FailedRow;
import io.shunt.protocol.Cancellable;
import io.shunt.protocol.FailedRows;
import io.shunt.protocol.ScoreStage;
import io.shunt.protocol.wire.FailedRowRecord;
import io.shunt.protocol.wire.ScoreFailure;
import io.shunt.query.cost.NodeModel;
import io.shunt.query.scoring.ScoreRecovery;
import io.shunt.query.scoring.UnscoredRow;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The rows of one query that a worker could not score. Each returns to the pipeline with scores, or fails. */
final class ScoreFailures {

    /** Rows leave a worker with a broken scorer in batches this often, and after that one by one. */
    private static final int MAX_BATCH_MOVE_COUNT = 2;

    /** A record, its five strings and its map entry. */
    private static final int FAILED_ROW_OVERHEAD_BYTES = 320;

    private final ScoreRecovery recovery;
    private final RowPipeline pipeline;
    private final boolean listsFailedRows;
    private final Map<Row, Cancellable> recoveryByRow = new LinkedHashMap<>();
    private final Map<Row, FailedRowRecord> recordByFailedRow = new HashMap<>();

    ScoreFailures(ScoreRecovery recovery, RowPipeline pipeline, boolean listsFailedRows) {
        this.recovery = recovery;
        this.pipeline = pipeline;
        this.listsFailedRows = listsFailedRows;
    }

    /** Fails a row if it is quarantined, and returns whether it is. */
    boolean failIfQuarantined(Row row, long nowNanos) {
        ScoreFailure failure = recovery.findQuarantinedFailure(
                getScorerDigest(), row.getKey(), pipeline.getDeadlineNanos(row) - nowNanos);
        if (failure != null) {
            failRow(row, failure);
        }
        return failure != null;
    }

    /** Takes a row from its owner after {@code attempt} could not score it, unless the row should move with its batch. */
    void onFailure(Row row, Attempt attempt, ScoreFailure failure, long nowNanos) {
        NodeModel node = attempt.task.getNode();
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
        recoveryByRow.put(
                row,
                recovery.recoverRow(
                        describeRow(row),
                        node.getId(),
                        failure,
                        pipeline.getDeadlineNanos(row),
                        new RowRecovery(row, row.stageIndex)));
    }

    /** An earlier attempt can still score the row first. */
    private final class RowRecovery implements ScoreRecovery.Listener {
        private final Row row;
        private final int stageIndex;

        RowRecovery(Row row, int stageIndex) {
            this.row = row;
            this.stageIndex = stageIndex;
        }

        @Override
        public void onScores(int[] scores, long nowNanos) {
            pipeline.runStep(nowNanos, () -> {
                if (row.state == Row.State.HELD) {
                    System.arraycopy(scores, 0, row.scores, stageIndex, scores.length);
                    pipeline.getLedger().advanceRow(row, row.scores.length, nowNanos);
                }
            });
        }

        @Override
        public void onFailure(ScoreFailure failure, long nowNanos) {
            pipeline.runStep(nowNanos, () -> {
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
                new ScoreStage(getScorerDigest(), row.stageIndex, row.scores.length - row.stageIndex),
                row.getKey(),
                row.payload);
    }

    private long getScorerDigest() {
        return pipeline.getPlan().getSnapshot().scorerDigest();
    }

    boolean isRecovering(Row row) {
        return !recoveryByRow.isEmpty() && row.state == Row.State.HELD && recoveryByRow.containsKey(row);
    }

    /** Throws the error of the first of {@code rows} that has failed. A shared pipeline leaves that to each screen. */
    void requireNoFailure(List<Row> rows) {
        for (int index = 0; !recordByFailedRow.isEmpty() && index < rows.size(); index++) {
            if (rows.get(index).state == Row.State.FAILED) {
                throw FailedRows.toException(FailedRows.decode(getFailure(rows.get(index))));
            }
        }
    }

    FailedRowRecord getFailure(Row row) {
        return requireNonNull(recordByFailedRow.get(row));
    }

    void cancelRecoveries() {
        recoveryByRow.forEach((_, rowRecovery) -> rowRecovery.cancel());
    }
}
