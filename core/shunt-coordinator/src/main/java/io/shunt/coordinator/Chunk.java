package io.shunt.coordinator;

import static java.util.Objects.requireNonNull;

import io.shunt.api.RuleMatcher;
import io.shunt.api.Verdict;
import io.shunt.planner.CostModel;
import io.shunt.protocol.Pin;
import io.shunt.protocol.wire.ScoreFailure;
import io.shunt.protocol.wire.TaskOutput;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The rows of one {@link TaskOutput}. Construction verifies that they were joined with the pinned version. */
final class Chunk {
    private final Attempt attempt;
    private final TaskOutput output;
    private final int scorerCount;
    /** The index of the first row that the worker scored itself. */
    private final int firstScoredIndex;

    private final RuleMatcher.@Nullable Match[] matches;
    private final Map<Integer, ScoreFailure> failureByIndex = new HashMap<>();

    Chunk(Attempt attempt, TaskOutput output, @Nullable Pin pin, int scorerCount) {
        this.attempt = attempt;
        this.output = output;
        this.scorerCount = scorerCount;
        this.firstScoredIndex =
                Math.clamp((long) attempt.shippedScoreCount - output.getFirstRowIndex(), 0, output.getRowCount());
        if (attempt.joins()
                && (pin == null
                        || output.getRuleVersion() != pin.ruleVersion()
                        || !output.getContentHash().equals(pin.contentHash()))) {
            throw new IllegalStateException("%s joined with rule_version=%d, which is not the pinned content"
                    .formatted(attempt.describe(), output.getRuleVersion()));
        }
        output.getScoreFailuresList().forEach(row -> failureByIndex.put(row.getRowIndex(), row.getFailure()));
        this.matches = new RuleMatcher.Match[output.getRowCount()];
        for (TaskOutput.RowMatch match : output.getMatchesList()) {
            matches[match.getRowIndex()] =
                    new RuleMatcher.Match(match.getBlocked() ? Verdict.BLOCK : Verdict.INSPECT, match.getRuleIdsList());
        }
    }

    @Nullable
    ScoreFailure findFailure(int index) {
        return failureByIndex.isEmpty() ? null : failureByIndex.get(index);
    }

    Row getRow(int index) {
        return attempt.rows.get(output.getFirstRowIndex() + index);
    }

    /** Returns the scores that the worker computed, or those that were shipped to it. */
    int[] getScores(int index) {
        if (index < firstScoredIndex) {
            return requireNonNull(getRow(index).scores);
        }
        int[] scores = new int[scorerCount];
        for (int scorerIndex = 0; scorerIndex < scorerCount; scorerIndex++) {
            scores[scorerIndex] = output.getScores((index - firstScoredIndex) * scorerCount + scorerIndex);
        }
        return scores;
    }

    RuleMatcher.Match getMatch(int index) {
        RuleMatcher.Match match = matches[index];
        return match == null ? RuleMatcher.Match.CLEAR : match;
    }

    void recordCosts(CostModel model) {
        for (int index = 0; index < output.getScoreCpuNanosCount(); index++) {
            Row row = getRow(firstScoredIndex + index);
            // A row that is costly to score is probably as costly to join.
            row.setCostRatio(
                    model.getScoreCosts().getOutlierRatio(row.getStreamHash(), output.getScoreCpuNanos(index)));
            model.getScoreCosts().record(row.getStreamHash(), output.getScoreCpuNanos(index));
            attempt.actualCpuNanos += output.getScoreCpuNanos(index);
        }
        for (int index = 0; index < output.getJoinCpuNanosCount(); index++) {
            model.getJoinCosts().record(getRow(index).getStreamHash(), output.getJoinCpuNanos(index));
            attempt.actualCpuNanos += output.getJoinCpuNanos(index);
        }
    }
}
