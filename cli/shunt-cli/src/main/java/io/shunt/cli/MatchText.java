package io.shunt.cli;

import io.shunt.api.RuleMatcher.Match;

/** Formats the rules of a match for a table. */
public final class MatchText {
    private MatchText() {}

    /** Returns, for example, {@code ivory, horn; shadow: tusk}. */
    public static String formatRules(Match match) {
        String rules = String.join(", ", match.ruleIds());
        if (match.shadowRuleIds().isEmpty()) {
            return rules;
        }
        return (rules.isEmpty() ? "" : rules + "; ") + "shadow: " + String.join(", ", match.shadowRuleIds())
                + (match.isShadowTruncated() ? ", ..." : "");
    }
}
