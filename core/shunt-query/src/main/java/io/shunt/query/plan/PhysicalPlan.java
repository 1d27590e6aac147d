package io.shunt.query.plan;

import io.shunt.protocol.ScorerSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * How the remaining rows of a query run, and why. It names pools and no nodes. It is immutable, so small screens share one.
 *
 * @param fragments for a shipped row without scores, in their order
 * @param usesCache whether a row that has been read is looked up among the results of other queries
 */
public record PhysicalPlan(
        Plan logicalPlan,
        PlanShape shape,
        List<PlannedFragment> fragments,
        boolean usesCache,
        Cost rowCost,
        List<Choice> choices) {

    /** Returns the first fragment that runs some of {@code scorers}, which must not be empty. */
    public PlannedFragment getFirstFragment(ScorerSet scorers) {
        for (PlannedFragment fragment : fragments) {
            if (fragment.scorers().containsAny(scorers)) {
                return fragment;
            }
        }
        throw new IllegalArgumentException("no fragment runs scorers=" + scorers.indexes());
    }

    /** Returns one line for each fragment, from the leaf to the root. */
    public List<String> describeFragments() {
        List<String> lines = new ArrayList<>();
        if (logicalPlan.getLeaf() instanceof PlanNode.QuorumScan) {
            List<String> readOperators = new ArrayList<>();
            logicalPlan
                    .createReadFragment(ScorerSet.NONE)
                    .operators()
                    .forEach(node -> readOperators.add(node.describe()));
            String filter = shape.filterSite() == Site.COORDINATOR ? readOperators.removeLast() : null;
            if (shape.scoresAtReplica()) {
                readOperators.addAll(describeOperators(shape.scorersBeforeJoin(), false));
            }
            lines.add(describeFragment(readOperators, Site.REPLICA));
            if (filter != null) {
                lines.add(describeFragment(List.of(filter), Site.COORDINATOR));
            }
        }
        if (usesCache) {
            lines.add(describeFragment(List.of("CacheLookup"), Site.COORDINATOR));
        }
        for (PlannedFragment fragment : fragments) {
            String line = describeFragment(describeOperators(fragment.scorers(), fragment.joins()), fragment.site());
            if (fragment.rowShare() < 1) {
                line += String.format(Locale.ROOT, ", for the %.1f%% of rows that need it", 100 * fragment.rowShare());
            } else if (shape.scoresAtReplica() && shape.scorersBeforeJoin().containsAny(fragment.scorers())) {
                line += ", with the replica's scores if it has them";
            }
            lines.add(line);
        }
        return lines;
    }

    private List<String> describeOperators(ScorerSet scorers, boolean joins) {
        return logicalPlan.createFragment(scorers, joins).operators().stream()
                .map(PlanNode::describe)
                .toList();
    }

    private static String describeFragment(List<String> operators, Site site) {
        return String.join(" -> ", operators) + " on " + site.getLabel();
    }
}
