package io.shunt.api;

/**
 * A screening rule. The catalog validates it when it is published.
 *
 * @param note free text; empty if there is none
 * @param source the name of the feed whose imports maintain the rule; empty if there is none
 */
public record Rule(String id, Action action, String note, Conditions conditions, String source) {
    /** Creates a rule without a source. */
    public Rule(String id, Action action, String note, Conditions conditions) {
        this(id, action, note, conditions, "");
    }

    public Rule withSource(String newSource) {
        return new Rule(id, action, note, conditions, newSource);
    }
}
