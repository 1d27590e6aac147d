package io.shunt.query.execution.pipeline;

import static java.util.Objects.requireNonNull;

import io.shunt.protocol.ScorerDemand;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.wire.ScoreFailure;
import io.shunt.query.cost.CostModel;
import io.shunt.query.execution.delta.VerdictRebaser;
import io.shunt.query.execution.result.MatchPool;
import io.shunt.query.execution.task.RowResults;
import io.shunt.query.plan.Snapshot;
import io.shunt.rules.DeltaIndex;

/** Commits the scores and verdicts that tasks return to the rows of one {@link RowPipeline}, and records what they cost. */
public final class ResultCommitter {
    private final RowPipeline pipeline;
    private final RowScheduler scheduler;
    private final RowLedger ledger;
    private final MatchPool matches;
    private final VerdictRebaser rebaser;
    private long lastScoredNanos;

    ResultCommitter(RowPipeline pipeline, RowScheduler scheduler, MatchPool matches, VerdictRebaser rebaser) {
        this.pipeline = pipeline;
        this.scheduler = scheduler;
        this.ledger = pipeline.getLedger();
        this.matches = matches;
        this.rebaser = rebaser;
    }

    /** Commits what no other attempt has. The attempt's rows start at {@code firstRowIndex} of its task. */
    void commitResults(Attempt attempt, RowResults results, int firstRowIndex, long nowNanos) {
        pipeline.runStep(nowNanos, () -> {
            results.checkVersion(attempt.snapshot);
            for (int index = 0; index < attempt.rows.size(); index++) {
                commitRow(attempt, attempt.rows.get(index), results, firstRowIndex + index, nowNanos);
            }
        });
    }

    public void commitRow(Attempt attempt, Row row, RowResults results, int rowIndex, long nowNanos) {
        ScoreFailure failure = results.findFailure(rowIndex);
        if (failure != null) {
            pipeline.getScoreFailures().recordOverdueCall(row, attempt, failure);
            // The fault of one worker only moves a batch.
            if (!RowResults.isScorerFault(failure) || failure.getCause() == ScoreFailure.Cause.QUERY_PAUSED) {
                pipeline.getReuse().releaseClaims();
            }
            pipeline.getScoreFailures().onFailure(row, attempt, failure, nowNanos);
            return;
        }
        ScorerSet scorers =
                results.isScored(rowIndex) ? attempt.task.getFragment().scorers() : ScorerSet.NONE;
        recordCosts(attempt, row, scorers, results, rowIndex);
        if (row.isFinished()) {
            return;
        }
        // An attempt that has kept its row through a rebase delivers a verdict of its own version.
        boolean isJoined = results.isJoined(rowIndex) && (row.isOwnedBy(attempt) || isCurrent(attempt));
        ScorerDemand demand = isJoined ? results.getDemand(rowIndex) : ScorerDemand.NONE;
        boolean hasVerdict = isJoined
                && attempt.givesVerdict(row, demand)
                && row.knownScorers.plus(scorers).containsAll(row.comparedScorers);
        boolean hasNewScores = !row.knownScorers.containsAll(scorers);
        for (int position = 0; position < scorers.size(); position++) {
            // A result reports the scores from which its verdict was computed, even if a scorer is not deterministic.
            if (hasVerdict || !row.knownScorers.contains(scorers.get(position))) {
                row.scores[scorers.get(position)] = results.getScore(rowIndex, position);
            }
        }
        boolean hasNewDemand = isJoined && row.demand == null && isCurrent(attempt);
        if (hasNewDemand) {
            pipeline.getAdaptivePlan().recordDemand(row, demand.scorers(), nowNanos);
            row.demand = demand;
        }
        if (hasVerdict) {
            ledger.addKnownScorers(row, scorers);
            commitVerdict(
                    attempt,
                    row,
                    matches.decodeMatch(results.findMatch(rowIndex))
                            .withDemand(demand)
                            .withScoreRanges(results.findScoreRanges(rowIndex)));
        } else if (isJoined && row.state != Row.State.PARKED && (hasNewDemand || row.isOwnedBy(attempt))) {
            // The join has shown that the row needs another score.
            ledger.addKnownScorers(row, scorers);
            ledger.holdRow(row);
            pipeline.startRow(row, nowNanos);
        } else if (hasNewScores) {
            ledger.advanceRow(row, scorers, nowNanos);
            lastScoredNanos = nowNanos;
            if (!attempt.task.getFragment().hasJoin()) {
                attempt.history.commitRow(row);
            }
            if (row.defersJoin && pipeline.getReuse().finishWithEarlierVerdict(row)) {
                scheduler.getAdmission().recordFinishedRow();
            }
        }
    }

    private boolean isCurrent(Attempt attempt) {
        return attempt.snapshot.equals(pipeline.getPlan().getSnapshot());
    }

    private void commitVerdict(Attempt attempt, Row row, DeltaIndex.CountedMatch match) {
        if (row.visibleScorers == null
                || row.visibleScorers.equals(match.demand().scorers())) {
            pipeline.getReuse().onRowJoined(row, attempt.snapshot, match);
        }
        finishRow(row, match, attempt.snapshot);
        scheduler.getAdmission().recordFinishedRow();
        if (row.reopenedDiscardCount != pipeline.getHistory().getDiscardCount()) {
            attempt.history.commitRow(row);
        }
    }

    public void setMatch(Row row, DeltaIndex.CountedMatch match) {
        row.match = matches.replaceMatch(row.match, match.match());
        row.blockingRuleCount = match.blockingRuleCount();
        row.demand = match.demand();
    }

    private void recordCosts(Attempt attempt, Row row, ScorerSet scorers, RowResults results, int rowIndex) {
        CostModel model = scheduler.getCostModel();
        if (!scorers.isEmpty()) {
            long cpuNanos = results.getScoreCpuNanos(rowIndex);
            // A row that is costly to score is probably as costly to join.
            row.costRatio = (float) RowResults.computeCostRatio(
                    (double) cpuNanos, pipeline.getScorerCosts().estimateScoreNanos(scorers, row.streamHash));
            for (int position = 0; position < scorers.size(); position++) {
                pipeline.getScorerCosts()
                        .recordScoreNanos(
                                scorers.get(position), row.streamHash, results.getScoreCpuNanos(rowIndex, position));
            }
            attempt.history.actualCpuNanos += cpuNanos;
        }
        if (results.isJoined(rowIndex)) {
            model.getJoinCosts().record(row.streamHash, results.getJoinCpuNanos(rowIndex));
            model.recordRowBytes(row.payload.size());
            attempt.history.actualCpuNanos += results.getJoinCpuNanos(rowIndex);
        }
    }

    /** Gives an unfinished row its verdict under {@code snapshot}. */
    public void finishRow(Row row, DeltaIndex.CountedMatch match, Snapshot snapshot) {
        setMatch(row, match);
        ledger.finishRow(row, requireNonNull(row.match));
        rebaser.addRow(row, snapshot);
    }

    /** Returns when the last row left a task that only scores. */
    long getLastScoredNanos() {
        return lastScoredNanos;
    }
}
