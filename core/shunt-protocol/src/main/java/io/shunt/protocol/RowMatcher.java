package io.shunt.protocol;

import io.shunt.api.RuleMatcher;
import io.shunt.api.Scan;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.codec.ScanFields;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A {@link RuleMatcher} that reads a scan's encoding directly, so that a join decodes no row. */
public interface RowMatcher extends RuleMatcher {
    Match match(ScanFields scan, int[] scores);

    /**
     * Like {@link #match}, but it may give up and return null once over {@code maxMatchCount} rules have matched.
     *
     * @param onRanges gets the scores for which the match is the same
     */
    @Nullable
    Match tryMatch(ScanFields scan, int[] scores, int maxMatchCount, Consumer<ScoreRanges> onRanges, StepCounter steps);

    /** Returns how many of the rules with these distinct ids block. */
    int countBlockingRules(List<String> ruleIds);

    /** Returns which of {@code onDemandScorers} the verdict of {@code scan} depends on. */
    ScorerDemand findDemand(ScanFields scan, ScorerSet onDemandScorers, StepCounter steps);

    default ScorerDemand findDemand(ScanFields scan, ScorerSet onDemandScorers) {
        return findDemand(scan, onDemandScorers, StepCounter.UNLIMITED);
    }

    @Override
    default Match match(Scan scan, int[] scores) {
        return match(ScanCodec.locateFields(ScanCodec.encode(scan)), scores);
    }
}
