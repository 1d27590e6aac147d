package io.shunt.api;

import java.util.List;

/** One immutable version of the catalog, with its rules in order of id. */
public record RuleSet(long version, List<Rule> rules) {}
