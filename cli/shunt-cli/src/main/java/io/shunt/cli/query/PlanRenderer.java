package io.shunt.cli.query;

import io.shunt.api.Explanation;
import io.shunt.cli.TextTable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/** Lists the physical plans of a query as text. */
final class PlanRenderer {
    private static final int MAX_PLAN_COUNT = 12;

    private PlanRenderer() {}

    /** A wide sweep has a plan for each part. Of those that no observation ended, only the first of each kind is shown. */
    static String renderPlans(List<Explanation.PhysicalPlan> plans) {
        Set<List<String>> shownChoices = new HashSet<>();
        List<Explanation.PhysicalPlan> shownPlans = plans.stream()
                .filter(plan -> shownChoices.add(listChosenNames(plan))
                        || !plan.endedBy().isEmpty())
                .limit(MAX_PLAN_COUNT)
                .toList();
        List<String> lines = new ArrayList<>();
        shownPlans.forEach(plan -> addPlan(plan, lines));
        if (shownPlans.size() < plans.size()) {
            lines.add((plans.size() - shownPlans.size()) + " more plans are not shown.");
        }
        return lines.stream().map(line -> TextTable.escapeText(line) + "\n").collect(Collectors.joining());
    }

    private static List<String> listChosenNames(Explanation.PhysicalPlan plan) {
        return plan.choices().stream().map(choice -> choice.chosen().name()).toList();
    }

    private static void addPlan(Explanation.PhysicalPlan plan, List<String> lines) {
        Explanation.Cost cost = plan.cost();
        lines.add("");
        lines.add(String.format(
                Locale.ROOT,
                "Physical plan on %s from %.1f ms; a row takes %.0f us of CPU, %.0f us of waiting and %.0f bytes",
                plan.coordinator(),
                plan.atMs(),
                cost.cpuUs(),
                cost.waitUs(),
                cost.bytes()));
        plan.fragments().forEach(fragment -> lines.add("  " + fragment));
        for (Explanation.Choice choice : plan.choices()) {
            lines.add(String.format(
                    Locale.ROOT,
                    "  * %s: %s, not %s; %s=%.3f, valid from %.3f to %.3f",
                    choice.subject(),
                    formatAlternative(choice.chosen()),
                    choice.rejected().stream()
                            .map(PlanRenderer::formatAlternative)
                            .collect(Collectors.joining(" or ")),
                    choice.statistic(),
                    choice.estimate(),
                    choice.validFrom(),
                    choice.validTo()));
        }
        if (!plan.endedBy().isEmpty()) {
            lines.add("  Ended by: " + plan.endedBy());
        }
    }

    private static String formatAlternative(Explanation.Alternative alternative) {
        Explanation.Cost cost = alternative.cost();
        return cost == null
                ? alternative.name() + " (infeasible)"
                : String.format(Locale.ROOT, "%s (cost %.1f)", alternative.name(), cost.totalUs());
    }
}
