package io.shunt.protocol;

import io.shunt.api.RuleMatcher;
import io.shunt.api.Scan;
import java.util.List;

/** A {@link RuleMatcher} that reads a scan's encoding directly, so that a join decodes no row. */
public interface RowMatcher extends RuleMatcher {
    /** Raise it when a rule and a scan can get another verdict than before. The decision log records it. */
    int MATCHING_VERSION = 3;

    Match match(ScanFields scan, int[] scores);

    /** Returns how many of the rules with these distinct ids block. */
    int countBlockingRules(List<String> ruleIds);

    @Override
    default Match match(Scan scan, int[] scores) {
        return match(ScanCodec.locateFields(ScanCodec.encode(scan)), scores);
    }
}
