package io.shunt.workload.report;

import io.shunt.workload.Role;
import io.shunt.workload.Workload;
import io.shunt.workload.generator.Query;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;

/**
 * Finds the queries that even an {@link IdealQueue} misses under the same arrivals and faults. One queue has the joins and
 * the join workers' CPU, and another has all stand-in work and all workers. The one that misses more is the bottleneck.
 */
final class MissFloor {
    private record Tier(CpuSupply supply, double rowCostNanos, IdealQueue<Query> queue) {
        Tier(Workload workload, Set<Role> roles, long rowCostNanos) {
            this(CpuSupply.compute(workload, roles), (double) rowCostNanos, new IdealQueue<>());
        }
    }

    private final List<Tier> tiers;
    private final long reorderWindowNanos;
    private final PriorityQueue<Outcome> arrivals = new PriorityQueue<>(
            Comparator.comparingLong(outcome -> outcome.query().scheduledNanos()));
    private long nowNanos;

    /** Outcomes can come up to {@code reorderWindowNanos} out of the order of their scheduled times. */
    MissFloor(Workload workload, long reorderWindowNanos) {
        this.reorderWindowNanos = reorderWindowNanos;
        Workload.Cost cost = workload.cost();
        tiers = List.of(
                new Tier(workload, Set.of(Role.RULE, Role.MIXED), cost.joinNanos()),
                new Tier(workload, Set.of(Role.RULE, Role.MIXED, Role.INTAKE), cost.joinNanos() + cost.scoreNanos()));
    }

    void add(Outcome outcome) {
        arrivals.add(outcome);
        admitArrivalsBefore(outcome.query().scheduledNanos() - reorderWindowNanos);
    }

    /** Ends the arrivals. */
    List<Query> findMisses() {
        admitArrivalsBefore(Long.MAX_VALUE);
        return tiers.stream()
                .map(tier -> tier.queue().getDropped())
                .max(Comparator.comparingInt(List::size))
                .orElseThrow();
    }

    private void admitArrivalsBefore(long timeNanos) {
        while (!arrivals.isEmpty() && arrivals.element().query().scheduledNanos() < timeNanos) {
            Outcome outcome = arrivals.remove();
            Query query = outcome.query();
            // Only a query whose client gave no outcome comes this late, and a floor may omit it.
            if (query.scheduledNanos() < nowNanos) {
                continue;
            }
            nowNanos = query.scheduledNanos();
            for (Tier tier : tiers) {
                tier.queue()
                        .add(
                                query,
                                tier.supply().getCpuNanos(nowNanos),
                                tier.supply().getCpuNanos(nowNanos + query.deadlineNanos()),
                                outcome.costFactorSum() * tier.rowCostNanos());
            }
        }
    }
}
