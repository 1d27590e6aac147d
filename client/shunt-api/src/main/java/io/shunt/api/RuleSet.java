package io.shunt.api;

import java.util.List;

/**
 * One immutable version of the catalog, with its rules in order of id.
 *
 * @param digest identifies the version by its content, as the base of a {@link RuleChange.Replacement}
 */
public record RuleSet(long version, List<Rule> rules, String digest) {
    /** Creates a rule set with an empty digest, which identifies no version. */
    public RuleSet(long version, List<Rule> rules) {
        this(version, rules, "");
    }
}
