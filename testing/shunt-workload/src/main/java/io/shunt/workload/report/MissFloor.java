package io.shunt.workload.report;

import io.shunt.workload.Role;
import io.shunt.workload.Workload;
import io.shunt.workload.generator.Query;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.ToDoubleFunction;

/**
 * Finds the queries that even an {@link IdealQueue} misses under the same arrivals and faults. One queue has the joins and
 * the join workers' CPU, and another has all stand-in work and all workers. The one that misses more is the bottleneck.
 * With reuse, each row costs them once.
 */
final class MissFloor {
    private record Tier(CpuSupply supply, ToDoubleFunction<RowCosts> getCostNanos, IdealQueue<Query> queue) {
        Tier(Workload workload, Set<Role> roles, ToDoubleFunction<RowCosts> getCostNanos) {
            this(CpuSupply.compute(workload, roles), getCostNanos, new IdealQueue<>());
        }
    }

    private final List<Tier> tiers;
    private final long reorderWindowNanos;
    private final PriorityQueue<Outcome> arrivals = new PriorityQueue<>(
            Comparator.comparingLong(outcome -> outcome.query().scheduledNanos()));
    private final boolean reusesResults;
    private final boolean hasScreens;
    private long nowNanos;

    /** Outcomes can come up to {@code reorderWindowNanos} out of the order of their scheduled times. */
    MissFloor(Workload workload, long reorderWindowNanos, boolean reusesResults) {
        this.reorderWindowNanos = reorderWindowNanos;
        this.reusesResults = reusesResults;
        hasScreens = workload.queries().stream().anyMatch(Workload.ScreenClass.class::isInstance);
        tiers = List.of(
                new Tier(workload, Set.of(Role.RULE, Role.MIXED), RowCosts::getJoinNanos),
                new Tier(workload, Set.of(Role.RULE, Role.MIXED, Role.INTAKE), RowCosts::getTotalNanos));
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
                                tier.getCostNanos().applyAsDouble(selectChargedRows(outcome)));
            }
        }
    }

    private RowCosts selectChargedRows(Outcome outcome) {
        if (!reusesResults || (outcome.query() instanceof Query.Screen screen && !screen.isResend())) {
            return outcome.offeredRows();
        }
        return hasScreens ? new RowCosts() : outcome.newRows();
    }
}
