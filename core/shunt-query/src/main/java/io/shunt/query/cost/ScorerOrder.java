package io.shunt.query.cost;

import io.shunt.protocol.ScorerSet;
import org.jspecify.annotations.Nullable;

/** Lets benchmarks and tests override on which side of the join the {@code on_demand} scorers run. */
@FunctionalInterface
public interface ScorerOrder {
    ScorerOrder BY_COST = (_, _) -> null;

    /**
     * Returns those of {@code onDemandScorers} that must run before the join, or null to choose by cost.
     *
     * @param currentScorers those that do so in the query's current plan
     */
    @Nullable
    ScorerSet findForcedScorers(ScorerSet onDemandScorers, ScorerSet currentScorers);
}
