package io.shunt.api;

import java.util.List;

/** Matches scans against one immutable rule version. Thread-safe. */
@FunctionalInterface
public interface RuleMatcher {
    /** Returns the verdict of a scan whose {@code scores} are in the order of the cluster's scorers. */
    Match match(Scan scan, int[] scores);

    /**
     * A verdict with every matching enforcing rule, in order of id.
     *
     * @param shadowRuleIds at most {@link Limits#MAX_SHADOW_RULES_PER_ROW} matching shadow rules, in order of id
     * @param isShadowTruncated whether further shadow rules may match
     */
    record Match(Verdict verdict, List<String> ruleIds, List<String> shadowRuleIds, boolean isShadowTruncated) {
        public static final Match CLEAR = new Match(Verdict.CLEAR, List.of());

        /** Creates a match without shadow rules. */
        public Match(Verdict verdict, List<String> ruleIds) {
            this(verdict, ruleIds, List.of(), false);
        }

        /** Returns whether this equals {@link #CLEAR}. A clear verdict can have shadow rules. */
        public boolean isEmpty() {
            return ruleIds.isEmpty() && shadowRuleIds.isEmpty() && !isShadowTruncated;
        }

        public Match withoutShadowRules() {
            return new Match(verdict, ruleIds);
        }
    }
}
