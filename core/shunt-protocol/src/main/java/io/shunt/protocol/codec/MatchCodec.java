package io.shunt.protocol.codec;

import io.shunt.api.RuleMatcher;
import io.shunt.api.Verdict;
import io.shunt.protocol.wire.TaskOutput;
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
