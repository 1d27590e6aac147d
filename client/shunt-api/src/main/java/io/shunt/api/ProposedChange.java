package io.shunt.api;

import java.util.List;

/**
 * What a proposal does to the rules of its {@link Proposal#baseVersion}. Both lists are empty once it is rejected.
 *
 * @param delete ids of rules
 */
public record ProposedChange(Proposal proposal, List<Rule> upsert, List<String> delete) {}
