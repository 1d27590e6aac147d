package io.shunt.coordinator;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.FailedRow;
import io.shunt.coordinator.scoring.ScoreRecovery;
import io.shunt.coordinator.scoring.UnscoredRow;
import io.shunt.planner.NodeModel;
import io.shunt.protocol.Cancellable;
import io.shunt.protocol.FailedRows;
import io.shunt.protocol.ScoreStage;
import io.shunt.protocol.wire.FailedRowRecord;
import io.shunt.protocol.wire.ScoreFailure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The rows of one query that a worker could not score. Each returns to the pipeline with scores, or fails. */
final class ScoreFailures {
    /** The failed rows of a result travel in one message. */
    private static final int MAX_LISTED_BYTES = 4 << 20;

    private final Engine engine;
    private final Query query;
    private final List<Cancellable> recoveries = new ArrayList<>(0);
    private final Map<Row, FailedRowRecord> recordByFailedRow = new HashMap<>();
    private long listedBytes;
    private @Nullable FailedRow fatalFailure;

    ScoreFailures(Engine engine, Query query) {
        this.engine = engine;
        this.query = query;
    }

    /** Fails a pending row if it is quarantined, and returns whether it is. */
    boolean failIfQuarantined(Row row, long slackNanos) {
        ScoreFailure failure =
                engine.scoreRecovery.findQuarantinedFailure(query.getScorerDigest(), row.getKey(), slackNanos);
        if (failure != null) {
            failRow(row, failure);
        }
        return failure != null;
    }

    /** Takes a row from its owner after {@code attempt} could not score it. */
    void recoverRow(Row row, Attempt attempt, ScoreFailure failure, long nowNanos) {
        if (query.isShared() && failure.getCause() == ScoreFailure.Cause.OVERDUE) {
            // The other requests must not wait for this row. A shared query that fails runs each of them again alone.
            fatalFailure = describeRow(row).toFailedRow(failure, query.scorerTopology);
            return;
        }
        row.release();
        row.isRecovering = true;
        NodeModel node = attempt.link.node;
        recoveries.add(engine.scoreRecovery.recoverRow(
                describeRow(row),
                node.getId(),
                failure,
                nowNanos + query.getSlackNanos(nowNanos),
                new ScoreRecovery.Listener() {
                    @Override
                    public void onScores(int[] scores) {
                        query.runStep(engine.loop.nanoTime(), () -> {
                            row.isRecovering = false;
                            row.scores = scores;
                            query.pipeline.addPending(row, engine.loop.nanoTime());
                        });
                    }

                    @Override
                    public void onFailure(ScoreFailure finalFailure) {
                        query.runStep(engine.loop.nanoTime(), () -> failRow(row, finalFailure));
                    }
                }));
        if (engine.scoreRecovery.isAvoided(node.getId(), query.getScorerDigest())) {
            node.markUnableToScoreUntil(nowNanos + SECONDS.toNanos(1));
        }
    }

    private void failRow(Row row, ScoreFailure failure) {
        row.isRecovering = true;
        FailedRow failedRow = describeRow(row).toFailedRow(failure, query.scorerTopology);
        FailedRowRecord record = FailedRows.encode(failedRow);
        listedBytes += record.getSerializedSize();
        if (query.isShared() || !query.getRequests().getFirst().listsFailedRows || listedBytes > MAX_LISTED_BYTES) {
            fatalFailure = failedRow;
        } else {
            recordByFailedRow.put(row, record);
        }
    }

    private UnscoredRow describeRow(Row row) {
        return new UnscoredRow(ScoreStage.ofAllScorers(query.scorerTopology), row.getKey(), row.payload);
    }

    /** The error waits for the pin, which may have other scorers. */
    void requireNoFatalFailure() {
        if (fatalFailure != null && (query.getPin() != null || query.isShared())) {
            throw FailedRows.toException(fatalFailure);
        }
    }

    int getFailedCount() {
        return recordByFailedRow.size();
    }

    @Nullable
    FailedRowRecord findFailure(Row row) {
        return recordByFailedRow.get(row);
    }

    void cancelRecoveries() {
        recoveries.forEach(Cancellable::cancel);
    }
}
