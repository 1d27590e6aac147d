package io.shunt.api;

/** Whether a rule decides verdicts. */
public enum RuleMode {
    ENFORCE,
    /** The rule changes no verdict, rule ids or rule counts. A row lists it in {@link ResultRow#shadowRuleIds}. */
    SHADOW
}
