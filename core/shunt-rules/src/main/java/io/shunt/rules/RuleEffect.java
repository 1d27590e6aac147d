package io.shunt.rules;

import io.shunt.api.Action;
import io.shunt.api.Rule;
import io.shunt.api.RuleMode;

/** What a matching rule does to a row. */
public enum RuleEffect {
    INSPECT,
    BLOCK,
    /** The row lists the rule, and keeps its verdict. */
    SHADOW;

    static RuleEffect of(Rule rule) {
        return rule.mode() == RuleMode.SHADOW ? SHADOW : rule.action() == Action.BLOCK ? BLOCK : INSPECT;
    }
}
