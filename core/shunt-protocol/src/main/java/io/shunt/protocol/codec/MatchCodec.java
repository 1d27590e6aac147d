package io.shunt.protocol.codec;

import io.shunt.api.RuleMatcher;
import io.shunt.api.Verdict;
import io.shunt.protocol.ScoreRanges;
import io.shunt.protocol.wire.TaskOutput;
import java.util.ArrayList;
import java.util.List;

/** Converts a match to and from the form in which a worker returns it. */
public final class MatchCodec {
    private MatchCodec() {}

    public static TaskOutput.Match encode(RuleMatcher.Match match, int blockingRuleCount) {
        return TaskOutput.Match.newBuilder()
                .setBlocked(match.verdict() == Verdict.BLOCK)
                .setBlockingRuleCount(blockingRuleCount)
                .addAllRuleIds(match.ruleIds())
                .addAllShadowRuleIds(match.shadowRuleIds())
                .setIsShadowTruncated(match.isShadowTruncated())
                .build();
    }

    public static List<TaskOutput.ScoreRange> encodeScoreRanges(ScoreRanges ranges) {
        List<TaskOutput.ScoreRange> encodedRanges =
                new ArrayList<>(ranges.ranges().size());
        for (ScoreRanges.Range range : ranges.ranges()) {
            encodedRanges.add(TaskOutput.ScoreRange.newBuilder()
                    .setScorerIndex(range.scorerIndex())
                    .setMinScore(range.minScore())
                    .setMaxScore(range.maxScore())
                    .build());
        }
        return encodedRanges;
    }

    public static ScoreRanges decodeScoreRanges(List<TaskOutput.ScoreRange> encodedRanges) {
        var ranges = new ScoreRanges.Range[encodedRanges.size()];
        for (int position = 0; position < ranges.length; position++) {
            TaskOutput.ScoreRange range = encodedRanges.get(position);
            ranges[position] = new ScoreRanges.Range(range.getScorerIndex(), range.getMinScore(), range.getMaxScore());
        }
        return new ScoreRanges(List.of(ranges));
    }

    /** Takes the enforcing rules from {@code ruleIds}, so that a caller can keep many of them encoded. */
    public static RuleMatcher.Match decode(TaskOutput.MatchOrBuilder match, List<String> ruleIds) {
        Verdict flaggedVerdict = match.getBlocked() ? Verdict.BLOCK : Verdict.INSPECT;
        return new RuleMatcher.Match(
                ruleIds.isEmpty() ? Verdict.CLEAR : flaggedVerdict,
                ruleIds,
                List.copyOf(match.getShadowRuleIdsList()),
                match.getIsShadowTruncated());
    }
}
