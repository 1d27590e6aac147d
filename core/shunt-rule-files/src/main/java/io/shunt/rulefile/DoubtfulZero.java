package io.shunt.rulefile;

import io.shunt.api.Rule;
import io.shunt.rules.RuleField;
import java.util.List;

/** An upper bound of 0 beside another condition, which a program may have written for no value. */
public record DoubtfulZero(String ruleId, RuleField bound) {
    static final List<RuleField> BOUNDS = List.of(RuleField.MAX_WEIGHT_G, RuleField.MAX_VALUE_CENTS);

    static boolean occursIn(Rule rule, RuleField bound) {
        return bound.getValues(rule).equals(List.of("0"))
                && RuleField.ALL.stream()
                        .anyMatch(other -> other != bound
                                && other.isCondition()
                                && !other.getValues(rule).isEmpty());
    }

    String describeProblem(boolean isJson) {
        return "%s=0 looks like a placeholder for no value, and would keep the rule's other conditions from matching; %s"
                .formatted(
                        bound,
                        isJson
                                ? "omit each such field, or first upsert the rule with POST /v1/rules/changes if it is meant"
                                : "clear each such cell, or write '0 if it is meant, which a spreadsheet saves as CSV only if you type ''0");
    }
}
