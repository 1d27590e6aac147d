package io.shunt.api;

/**
 * A screening rule. The catalog validates it when it is published.
 *
 * @param note free text; empty if there is none
 */
public record Rule(String id, Action action, String note, Conditions conditions) {}
