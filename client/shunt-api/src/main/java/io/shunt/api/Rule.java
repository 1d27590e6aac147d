package io.shunt.api;

import static java.util.Objects.requireNonNull;

/**
 * A screening rule. The catalog validates it when it is published.
 *
 * @param note free text; empty if there is none
 * @param source the name of the feed whose imports maintain the rule; empty if there is none
 */
public record Rule(String id, Action action, String note, Conditions conditions, String source, RuleMode mode) {
    public Rule {
        requireNonNull(mode, "mode");
    }

    /** Creates an enforcing rule. */
    public Rule(String id, Action action, String note, Conditions conditions, String source) {
        this(id, action, note, conditions, source, RuleMode.ENFORCE);
    }

    /** Creates an enforcing rule without a source. */
    public Rule(String id, Action action, String note, Conditions conditions) {
        this(id, action, note, conditions, "");
    }

    public Rule withSource(String newSource) {
        return new Rule(id, action, note, conditions, newSource, mode);
    }

    public Rule withMode(RuleMode newMode) {
        return new Rule(id, action, note, conditions, source, newMode);
    }
}
