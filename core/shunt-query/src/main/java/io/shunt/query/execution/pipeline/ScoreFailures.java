package io.shunt.query.execution.pipeline;

import static java.util.Objects.requireNonNull;

import io.shunt.api.ErrorCode;
import io.shunt.api.FailedRow;
import io.shunt.api.ShuntException;
import io.shunt.protocol.ScoreStage;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.codec.FailedRows;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.FailedRowRecord;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.ScoreFailure;
import io.shunt.query.cost.NodeModel;
import io.shunt.query.execution.ClientRequest;
import io.shunt.query.execution.task.RowResults;
import io.shunt.query.plan.Snapshot;
import io.shunt.query.scoring.ScoreRecovery;
import io.shunt.query.scoring.SuspectedRows;
import io.shunt.query.scoring.UnscoredRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Function;

/**
 * The rows of one query that a worker could not score. Each returns to the pipeline with scores, or fails. A query with
 * several {@linkplain SuspectedRows suspected rows} probably has more, so all of its unscored rows then run in isolation.
 *
 * <p>A plan may run an {@code on_demand} scorer before it knows that a row needs it. Such a failure is dropped, and the row is joined without
 * that score.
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
    private final UnscoredRow.FailureEffect failureEffect;
    private final Map<Row, RowRecovery> recoveryByRow = new LinkedHashMap<>();
    private final Map<Row, FailedRowRecord> recordByFailedRow = new LinkedHashMap<>();

    /** The workers that score only other queries for now. */
    private final Map<String, Long> pauseEndNanosByNodeId = new HashMap<>();

    /** Held rows that wait for one of the isolated requests. */
    private final SequencedSet<Row> isolationQueue = new LinkedHashSet<>();

    /** The scorers whose processes a row of this query may have harmed. */
    private ScorerSet suspectedScorers = ScorerSet.NONE;

    private int isolatedRequestCount;
    private int newSuspectCount;
    private int knownSuspectCount;

    ScoreFailures(ScoreRecovery recovery, RowPipeline pipeline, Request request) {
        this.recovery = recovery;
        this.pipeline = pipeline;
        this.listsFailedRows =
                request.getScreen().getListFailedRows() || request.getSweep().getListFailedRows();
        this.failureEffect = UnscoredRow.FailureEffect.of(request);
    }

    /** Takes a held row if an earlier failure keeps it out of batches, and returns whether it did. */
    boolean interceptRow(Row row, long nowNanos) {
        checkScorersExist(row, nowNanos);
        ScorerSet rowSuspectedScorers = recovery.getSuspectedRows().findScorers(getScorerDigest(), row.getKey());
        row.failedScorers = row.failedScorers.plus(rowSuspectedScorers);
        boolean isSuspected = rowSuspectedScorers.containsAny(listMissingScorers(row));
        if (isSuspected) {
            knownSuspectCount++;
            suspectedScorers = suspectedScorers.plus(rowSuspectedScorers);
        }
        if (failIfQuarantined(row)) {
            return true;
        }
        if (isSuspected) {
            isolationQueue.add(row);
        }
        return isSuspected || awaitIfOverdue(row);
    }

    /** Throws {@code INPUT_UNAVAILABLE} if {@code row} needs scorers that no worker has, because only an operator ends that. */
    private void checkScorersExist(Row row, long nowNanos) {
        if (pipeline.getScheduler().getCostModel().isMissingOnAllWorkers(getScorerDigest(), nowNanos)
                && !listMissingScorers(row).isEmpty()) {
            throw new ShuntException(
                    ErrorCode.INPUT_UNAVAILABLE,
                    "cause=scorers: no worker of this coordinator has scorer_digest=%016x; run shunt scorers publish with its files, or activate another version"
                            .formatted(getScorerDigest()));
        }
    }

    /** Lets a row wait for its overdue calls if it needs their scorer, and returns whether it does. */
    private boolean awaitIfOverdue(Row row) {
        ScorerSet overdueScorers = recovery.getOverdueRows().findScorers(getScorerDigest(), row.getKey());
        row.failedScorers = row.failedScorers.plus(overdueScorers);
        if (!overdueScorers.containsAny(listMissingScorers(row)) || !suspectedScorers.isEmpty()) {
            return false;
        }
        RowRecovery rowRecovery = createRecovery(row, /* isNewSuspect= */ false);
        rowRecovery.request = recovery.awaitOverdueRow(
                describeRow(row), pipeline.getDeadlines().getRowDeadlineNanos(row), rowRecovery);
        return true;
    }

    /** Returns the scorers that the row is known to need, and whose scores it lacks. */
    private ScorerSet listMissingScorers(Row row) {
        return row.listRequiredScorers(pipeline.getPlan()).minus(row.knownScorers);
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

    /** Takes the rows that must run in isolation from {@code stages}, and starts the next of them. */
    void dispatchIsolatedRows(List<StageExecution> stages, long nowNanos) {
        boolean isolatesAll = newSuspectCount >= MAX_NEW_SUSPECT_COUNT || knownSuspectCount >= MAX_KNOWN_SUSPECT_COUNT;
        ScorerSet isolatedScorers = isolatesAll ? suspectedScorers : ScorerSet.NONE;
        for (int index = 0; isolatesAll && index < stages.size(); index++) {
            if (stages.get(index).pendingScorers.containsAny(isolatedScorers)) {
                for (Row row : List.copyOf(stages.get(index).getRows())) {
                    pipeline.getLedger().holdRow(row);
                    isolationQueue.add(row);
                }
            }
        }
        while (!isolationQueue.isEmpty() && isolatedRequestCount < MAX_ISOLATED_REQUEST_COUNT) {
            Row row = isolationQueue.removeFirst();
            if (row.state != Row.State.HELD) {
                continue;
            }
            ScorerSet unsafeScorers =
                    isolatedScorers.plus(recovery.getSuspectedRows().findScorers(getScorerDigest(), row.getKey()));
            if (unsafeScorers.containsAny(listMissingScorers(row))) {
                RowRecovery rowRecovery = createRecovery(row, /* isNewSuspect= */ false);
                rowRecovery.isCounted = true;
                isolatedRequestCount++;
                rowRecovery.request = recovery.isolateRow(
                        describeRow(row), pipeline.getDeadlines().getRowDeadlineNanos(row), rowRecovery);
            } else {
                row.failedScorers = row.failedScorers.plus(unsafeScorers);
                pipeline.getLedger().queueRow(row, null, nowNanos);
            }
        }
    }

    /** Fails a row if it is quarantined for a scorer that it needs, and returns whether it did. */
    private boolean failIfQuarantined(Row row) {
        ScoreFailure failure = recovery.findQuarantinedFailure(
                getScorerDigest(), row.getKey(), pipeline.getDeadlines().getRowTimeoutNanos(row));
        if (failure == null) {
            return false;
        }
        row.failedScorers = row.failedScorers.plus(ScorerSet.of(failure.getScorerIndex()));
        boolean isNeeded = listMissingScorers(row).contains(failure.getScorerIndex());
        if (isNeeded) {
            failRow(row, failure);
        }
        return isNeeded;
    }

    /** It must precede the release of the row's subscribers, which then wait for the same call. */
    void recordOverdueCall(Row row, Attempt attempt, ScoreFailure failure) {
        if (failure.getCause() != ScoreFailure.Cause.OVERDUE || row.isFinished()) {
            return;
        }
        int scorerIndex = failure.getScorerIndex();
        // A copy of the late task may have started a call too.
        Attempt owner = row.state == Row.State.RUNNING ? requireNonNull(row.attempt) : attempt;
        for (Attempt caller : List.of(attempt, owner)) {
            if (caller.task.getFragment().scorers().contains(scorerIndex)) {
                recovery.getOverdueRows()
                        .addCall(
                                getScorerDigest(),
                                row.getKey(),
                                scorerIndex,
                                caller.task.getNode().getId());
            }
        }
    }

    /** Takes a row from its owner after {@code attempt} could not score it, unless the row should move with its batch. */
    void onFailure(Row row, Attempt attempt, ScoreFailure failure, long nowNanos) {
        NodeModel node = attempt.task.getNode();
        recordNodeFault(node, attempt, failure, nowNanos);
        if (!row.listRequiredScorers(pipeline.getPlan()).contains(failure.getScorerIndex())) {
            dropFailure(row, attempt, failure, nowNanos);
            return;
        }
        if (failure.getCause() == ScoreFailure.Cause.OTHER_SCORERS) {
            pipeline.getScheduler().recordMissingScorers(getScorerDigest(), nowNanos);
            checkScorersExist(row, nowNanos);
        }
        boolean isQueryPaused = failure.getCause() == ScoreFailure.Cause.QUERY_PAUSED;
        if (isQueryPaused || failure.getCause() == ScoreFailure.Cause.SUSPECTED) {
            pauseEndNanosByNodeId.put(node.getId(), nowNanos + NodeModel.SCORER_PAUSE_NANOS);
        }
        if (isQueryPaused || failure.getCause() == ScoreFailure.Cause.UNAVAILABLE) {

            if (attempt.moveCount >= MAX_BATCH_MOVE_COUNT && row.isOwnedBy(attempt)) {
                // The row waits for a worker until its deadline, so these moves must not reach their limit.
                pipeline.getLedger().queueRow(row, null, nowNanos);
            }
            return;
        }
        if (RowResults.isScorerFault(failure) && attempt.moveCount < MAX_BATCH_MOVE_COUNT) {
            return;
        }
        if (row.isFinished() || row.knownScorers.contains(failure.getScorerIndex()) || isRecovering(row)) {
            if (row.isOwnedBy(attempt)) {
                // Another attempt has scored the row, and its owner will not run the later stages.
                pipeline.getLedger().queueRow(row, null, nowNanos);
            }
            return;
        }
        pipeline.getLedger().holdRow(row);
        boolean isNewSuspect = failure.getCause() == ScoreFailure.Cause.SUSPECTED;
        if (isNewSuspect) {
            newSuspectCount++;
            suspectedScorers = suspectedScorers.plus(ScorerSet.of(failure.getScorerIndex()));
        }
        RowRecovery rowRecovery = createRecovery(row, isNewSuspect);
        rowRecovery.request = recovery.recoverRow(
                describeRow(row), node.getId(), failure, pipeline.getDeadlines().getRowDeadlineNanos(row), rowRecovery);
    }

    private void recordNodeFault(NodeModel node, Attempt attempt, ScoreFailure failure, long nowNanos) {
        ScorerSet scorer = ScorerSet.of(failure.getScorerIndex());
        switch (failure.getCause()) {
            case UNAVAILABLE -> node.recordScorerPause(getScorerDigest(), scorer, nowNanos);
            case BROKEN -> node.recordScorerFault(getScorerDigest(), scorer, nowNanos);
            case OTHER_SCORERS ->
                node.recordScorerFault(
                        getScorerDigest(), attempt.task.getFragment().scorers(), nowNanos);
            default -> {}
        }
    }

    /** Lets a row continue without a scorer that it is not known to need. */
    private void dropFailure(Row row, Attempt attempt, ScoreFailure failure, long nowNanos) {
        row.failedScorers = row.failedScorers.plus(ScorerSet.of(failure.getScorerIndex()));
        if (row.isOwnedBy(attempt)) {
            pipeline.getLedger().queueRow(row, null, nowNanos);
        }
    }

    /** Starts again each row that has failed, or is being recovered, for an {@code on_demand} scorer. The new rule version may not need it. */
    void retryOnDemandFailures(long nowNanos) {
        Snapshot snapshot = pipeline.getPlan().getSnapshot();
        List<Row> rows = new ArrayList<>();
        for (RowRecovery rowRecovery : List.copyOf(recoveryByRow.values())) {
            if (rowRecovery.scorers.containsAny(snapshot.onDemandScorers())) {
                rowRecovery.cancel();
                rows.add(rowRecovery.row);
            }
        }
        List<String> onDemandNames = snapshot.onDemandScorers().selectNames(snapshot.scorerNames());
        for (Row row : List.copyOf(recordByFailedRow.keySet())) {
            if (onDemandNames.contains(getFailure(row).getScorer())) {
                recordByFailedRow.remove(row);
                pipeline.getLedger().holdRow(row);
                rows.add(row);
            }
        }
        rows.forEach(row -> pipeline.startRow(row, nowNanos));
    }

    /** Replaces any earlier recovery of {@code row}, which another attempt has overtaken. */
    private RowRecovery createRecovery(Row row, boolean isNewSuspect) {
        RowRecovery previous = recoveryByRow.get(row);
        if (previous != null) {
            previous.cancel();
        }
        var rowRecovery = new RowRecovery(row, isNewSuspect);
        recoveryByRow.put(row, rowRecovery);
        return rowRecovery;
    }

    /** An earlier attempt can still score the row first. */
    private final class RowRecovery implements ScoreRecovery.Listener {
        private final Row row;
        private final ScorerSet scorers;

        private final boolean isNewSuspect;

        /** Whether the row counts in {@link #isolatedRequestCount}. */
        private boolean isCounted;

        private Cancellable request = () -> {};

        RowRecovery(Row row, boolean isNewSuspect) {
            this.row = row;
            this.scorers = listMissingScorers(row);
            this.isNewSuspect = isNewSuspect;
        }

        void cancel() {
            request.cancel();
            releaseRequest();
            recoveryByRow.remove(row);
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
                    for (int position = 0; position < scorers.size(); position++) {
                        if (!row.knownScorers.contains(scorers.get(position))) {
                            row.scores[scorers.get(position)] = scores[position];
                        }
                    }
                    pipeline.getLedger().advanceRow(row, scorers, nowNanos);
                }
            });
        }

        @Override
        public void onFailure(ScoreFailure failure, long nowNanos) {
            pipeline.runStep(nowNanos, () -> {
                releaseRequest();
                recoveryByRow.remove(row);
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
        pipeline.listener.checkFailedRow(failedRow, failure.getCause());
        pipeline.reserveMemory((long) record.getSerializedSize() + FAILED_ROW_OVERHEAD_BYTES);
        pipeline.getLedger().failRow(row);
        recordByFailedRow.put(row, record);
    }

    private UnscoredRow describeRow(Row row) {
        Function<Row, ClientRequest> rowRequests = pipeline.getDeadlines().findRowRequests();
        return new UnscoredRow(
                new ScoreStage(getScorerDigest(), listMissingScorers(row).indexes()),
                row.getKey(),
                row.payload,
                pipeline.queryHash,
                pipeline.getDeadlines().getRowTimeoutNanos(row),
                rowRequests == null
                        ? failureEffect
                        : UnscoredRow.FailureEffect.of(rowRequests.apply(row).message()));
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
        recoveryByRow.forEach((_, rowRecovery) -> rowRecovery.request.cancel());
    }
}
