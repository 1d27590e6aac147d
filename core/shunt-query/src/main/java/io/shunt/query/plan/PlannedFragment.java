package io.shunt.query.plan;

import io.shunt.protocol.ScorerSet;

/**
 * Scorers and a join that one task runs on shipped rows, with a checkpoint on the coordinator after them.
 *
 * @param rowShare the estimated share of the query's rows that pass through it
 */
public record PlannedFragment(ScorerSet scorers, boolean joins, Site site, double rowShare) {}
