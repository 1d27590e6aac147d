package io.shunt.query.execution.pipeline;

import static java.util.Objects.requireNonNull;

import io.shunt.protocol.wire.ScoreFailure;
import io.shunt.query.cost.CostModel;
import io.shunt.query.execution.delta.VerdictRebaser;
import io.shunt.query.execution.result.MatchPool;
import io.shunt.query.execution.task.RowResults;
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
            pipeline.getReuse().releaseClaims();
            pipeline.getScoreFailures().onFailure(row, attempt, failure, nowNanos);
            return;
        }
        recordCosts(attempt, row, results, rowIndex);
        if (row.isFinished()) {
            return;
        }
        // An attempt that has kept its row through a rebase delivers a verdict of its own version.
        boolean hasVerdict = results.isJoined(rowIndex)
                && (row.isOwnedBy(attempt)
                        || attempt.snapshot.equals(pipeline.getPlan().getSnapshot()));
        int scoredStageIndex = attempt.stageIndex + (results.isScored(rowIndex) ? results.getScorerCount() : 0);
        // A result reports the scores from which its verdict was computed, even if a scorer is not deterministic.
        for (int stageIndex = hasVerdict ? attempt.stageIndex : row.stageIndex;
                stageIndex < scoredStageIndex;
                stageIndex++) {
            row.scores[stageIndex] = results.getScore(rowIndex, stageIndex - attempt.stageIndex);
        }
        if (hasVerdict) {
            DeltaIndex.CountedMatch match = matches.decodeMatch(results.findMatch(rowIndex));
            pipeline.getReuse().onRowJoined(row, attempt.snapshot, match);
            finishRow(row, match, attempt.snapshot.ruleVersion());
            scheduler.getAdmission().recordFinishedRow();
            attempt.history.commitRow(row);
        } else if (scoredStageIndex > row.stageIndex) {
            ledger.advanceRow(row, scoredStageIndex, nowNanos);
            lastScoredNanos = nowNanos;
            if (!attempt.task.getFragment().hasJoin()) {
                attempt.history.commitRow(row);
            }
        }
    }

    public void setMatch(Row row, DeltaIndex.CountedMatch match) {
        row.match = matches.replaceMatch(row.match, match.match());
        row.blockingRuleCount = match.blockingRuleCount();
    }

    private void recordCosts(Attempt attempt, Row row, RowResults results, int rowIndex) {
        CostModel model = scheduler.getCostModel();
        if (results.isScored(rowIndex)) {
            long scorerCpuNanos = results.getScoreCpuNanos(rowIndex) / results.getScorerCount();
            // A row that is costly to score is probably as costly to join.
            row.costRatio = (float) RowResults.computeCostRatio(
                    (double) scorerCpuNanos, model.getScoreCosts().estimateCpuNanos(row.streamHash));
            model.getScoreCosts().record(row.streamHash, scorerCpuNanos);
            attempt.history.actualCpuNanos += results.getScoreCpuNanos(rowIndex);
        }
        if (results.isJoined(rowIndex)) {
            model.getJoinCosts().record(row.streamHash, results.getJoinCpuNanos(rowIndex));
            attempt.history.actualCpuNanos += results.getJoinCpuNanos(rowIndex);
        }
    }

    /** Gives an unfinished row its verdict under {@code ruleVersion}. */
    public void finishRow(Row row, DeltaIndex.CountedMatch match, long ruleVersion) {
        setMatch(row, match);
        ledger.finishRow(row, requireNonNull(row.match));
        rebaser.addRow(row, ruleVersion);
    }

    /** Returns when the last row left a task that only scores. */
    long getLastScoredNanos() {
        return lastScoredNanos;
    }
}
