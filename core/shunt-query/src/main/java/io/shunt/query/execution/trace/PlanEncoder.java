package io.shunt.query.execution.trace;

import io.shunt.protocol.wire.QueryTrace;
import io.shunt.query.plan.Choice;
import io.shunt.query.plan.Cost;
import io.shunt.query.plan.PhysicalPlan;

/** Converts a {@link PhysicalPlan} to its form in a trace. */
final class PlanEncoder {
    private PlanEncoder() {}

    static QueryTrace.Plan.Builder encodePlan(PhysicalPlan plan) {
        QueryTrace.Plan.Builder encoded = QueryTrace.Plan.newBuilder()
                .addAllFragments(plan.describeFragments())
                .setCost(encodeCost(plan.rowCost()));
        for (Choice choice : plan.choices()) {
            Choice.ValidityRange range = choice.validity();
            encoded.addChoices(QueryTrace.Choice.newBuilder()
                    .setSubject(choice.subject())
                    .setChosen(encodeAlternative(choice.chosen()))
                    .addRejected(encodeAlternative(choice.rejected()))
                    .setStatistic(range.statistic().getLabel())
                    .setEstimate(roundToThousandths(range.estimate()))
                    .setValidFrom(roundToThousandths(range.min()))
                    .setValidTo(roundToThousandths(range.max())));
        }
        return encoded;
    }

    private static QueryTrace.Alternative.Builder encodeAlternative(Choice.Alternative alternative) {
        QueryTrace.Alternative.Builder encoded =
                QueryTrace.Alternative.newBuilder().setName(alternative.name());
        return alternative.cost().isFeasible() ? encoded.setCost(encodeCost(alternative.cost())) : encoded;
    }

    private static QueryTrace.Cost.Builder encodeCost(Cost cost) {
        return QueryTrace.Cost.newBuilder()
                .setCpuUs(roundToThousandths(cost.cpuNanos() / 1e3))
                .setWaitUs(roundToThousandths(cost.waitNanos() / 1e3))
                .setBytes(roundToThousandths(cost.bytes()))
                .setTotalUs(roundToThousandths(cost.totalNanos() / 1e3));
    }

    private static double roundToThousandths(double value) {
        return Math.round(value * 1e3) / 1e3;
    }
}
