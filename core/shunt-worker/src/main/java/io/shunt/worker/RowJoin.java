package io.shunt.worker;

import static java.util.Objects.requireNonNull;

import io.shunt.api.RuleMatcher;
import io.shunt.api.Verdict;
import io.shunt.protocol.RowMatcher;
import io.shunt.protocol.ScoreRanges;
import io.shunt.protocol.ScorerDemand;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.StepCounter;
import io.shunt.protocol.codec.MatchCodec;
import io.shunt.protocol.codec.ScanFields;
import io.shunt.protocol.wire.TaskOutput;
import org.jspecify.annotations.Nullable;

/** Joins single rows with the rules and the scorer sets of one task. It reads no mutable state of that task. Not thread-safe. */
final class RowJoin {
    /**
     * @param match lacks its row index, and is null if the output omits the row
     * @param matchCount the number of matching rules
     */
    record Result(TaskOutput.@Nullable RowMatch match, int matchCount) {
        static final Result CLEAR = new Result(null, 0);
    }

    private final RowMatcher matcher;
    private final ScorerSet onDemandScorers;
    private final ScorerSet knownScorers;
    private final @Nullable ScorerSet fixedVisibleScorers;

    /** Those of the last row. */
    private ScoreRanges scoreRanges = ScoreRanges.UNBOUNDED;

    RowJoin(ActiveTask task) {
        matcher = requireNonNull(task.matcher);
        onDemandScorers = task.onDemandScorers;
        knownScorers = task.knownScorers;
        fixedVisibleScorers = task.visibleScorers;
    }

    /** Throws {@link StepCounter.AbortException} if {@code steps} does, or if over {@code maxMatchCount} rules match. */
    Result joinRow(ScanFields scan, int[] scores, int maxMatchCount, StepCounter steps) {
        ScorerDemand demand = matcher.findDemand(scan, onDemandScorers, steps);
        ScorerSet visibleScorers = fixedVisibleScorers == null ? demand.scorers() : fixedVisibleScorers;
        scoreRanges = ScoreRanges.UNBOUNDED;
        // A row that lacks a score returns only its demand, and is joined again with that score.
        RuleMatcher.Match match = knownScorers.containsAll(visibleScorers)
                ? matcher.tryMatch(
                        scan,
                        onDemandScorers.minus(visibleScorers).maskScores(scores),
                        maxMatchCount,
                        ranges -> scoreRanges = ranges,
                        steps)
                : RuleMatcher.Match.CLEAR;
        if (match == null) {
            throw new StepCounter.AbortException();
        }
        if (match.isEmpty()
                && demand.scorers().isEmpty()
                && scoreRanges.ranges().isEmpty()) {
            return Result.CLEAR;
        }
        TaskOutput.Match encodedMatch = MatchCodec.encode(
                match, match.verdict() == Verdict.BLOCK ? matcher.countBlockingRules(match.ruleIds()) : 0);
        return new Result(
                TaskOutput.RowMatch.newBuilder()
                        .setMatch(encodedMatch.toByteString())
                        .addAllNeededScorerIndexes(demand.scorers().indexes())
                        .addAllNeedingRuleCounts(demand.ruleCounts())
                        .addAllScoreRanges(MatchCodec.encodeScoreRanges(scoreRanges))
                        .build(),
                match.ruleIds().size() + match.shadowRuleIds().size());
    }
}
