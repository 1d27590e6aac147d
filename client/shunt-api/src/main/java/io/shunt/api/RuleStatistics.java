package io.shunt.api;

import java.util.List;
import java.util.Map;

/**
 * How many distinct scans each rule matched in the screens of a time span.
 *
 * @param ruleCounts by the id of an enforcing rule, in order of id; a rule without a match is absent
 * @param shadowRuleCounts the same for shadow rules
 * @param isEstimated whether some counts used a sample to find the scans that several replicas or groups recorded
 * @param gaps the parts of the span whose screens may be missing from the counts
 */
public record RuleStatistics(
        Map<String, Long> ruleCounts,
        Map<String, Long> shadowRuleCounts,
        boolean isEstimated,
        List<DecisionHistory.Gap> gaps) {
    /** Returns whether the rule with {@code ruleId} matched a scan in either mode. */
    public boolean hasMatch(String ruleId) {
        return ruleCounts.containsKey(ruleId) || shadowRuleCounts.containsKey(ruleId);
    }
}
