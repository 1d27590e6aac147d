package io.shunt.query.plan;

import io.shunt.protocol.ScorerSet;

/**
 * The decisions that tell apart the physical plans of one logical plan. All shapes give the same result.
 *
 * @param scorersBeforeJoin every {@code always} scorer, and the {@code on_demand} ones that run on all rows. The others run after a
 *     first join, on the rows that need them, and those rows are joined again
 * @param scoresAtReplica whether a replica starts {@code scorersBeforeJoin} on the rows that it reads
 * @param scoreSite the pool for {@code scorersBeforeJoin} on shipped rows
 * @param demandSite the pool for the other scorers
 * @param filterSite the site of a recall's delta filter. A {@code where} always runs on the replica
 */
public record PlanShape(
        ScorerSet scorersBeforeJoin, boolean scoresAtReplica, Site scoreSite, Site demandSite, Site filterSite) {
    /** Returns the shape that computes no score before it is needed, and ships rows least often. */
    public static PlanShape createDefault(Snapshot snapshot) {
        return new PlanShape(snapshot.computeAlwaysScorers(), false, Site.JOIN_POOL, Site.JOIN_POOL, Site.REPLICA);
    }

    public PlanShape withScorersBeforeJoin(ScorerSet scorers) {
        return new PlanShape(scorers, scoresAtReplica, scoreSite, demandSite, filterSite);
    }

    public PlanShape withScoringAtReplica(boolean isAtReplica) {
        return new PlanShape(scorersBeforeJoin, isAtReplica, scoreSite, demandSite, filterSite);
    }

    public PlanShape withScoreSite(Site site) {
        return new PlanShape(scorersBeforeJoin, scoresAtReplica, site, demandSite, filterSite);
    }

    public PlanShape withDemandSite(Site site) {
        return new PlanShape(scorersBeforeJoin, scoresAtReplica, scoreSite, site, filterSite);
    }

    public PlanShape withFilterSite(Site site) {
        return new PlanShape(scorersBeforeJoin, scoresAtReplica, scoreSite, demandSite, site);
    }
}
