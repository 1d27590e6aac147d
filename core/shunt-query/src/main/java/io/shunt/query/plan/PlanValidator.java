package io.shunt.query.plan;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Checks that a plan scores each row with every scorer of one snapshot, and then joins it once with that snapshot's rules. */
final class PlanValidator {
    private PlanValidator() {}

    /** Throws {@link IllegalStateException} unless {@code operators}, from the leaf to the root, form a valid plan. */
    static void validate(List<PlanNode> operators, Snapshot snapshot) {
        int scoreCount = 0;
        boolean isJoined = false;
        for (int index = 0; index < operators.size(); index++) {
            PlanNode operator = operators.get(index);
            boolean isValid = switch (operator) {
                case PlanNode.Values _, PlanNode.QuorumScan _ -> true;
                case PlanNode.Exchange exchange -> hasDisjointParts(exchange);
                case PlanNode.Filter filter -> filter.source() instanceof PlanNode.QuorumScan;
                case PlanNode.DeltaFilter filter ->
                    filter.source() instanceof PlanNode.QuorumScan && filter.sinceVersion() <= snapshot.ruleVersion();
                case PlanNode.Score score ->
                    !isJoined && score.scorerIndex() == scoreCount++ && score.scorerDigest() == snapshot.scorerDigest();
                case PlanNode.RuleJoin join ->
                    !isJoined
                            && scoreCount == snapshot.scorerNames().size()
                            && join.ruleVersion() == snapshot.ruleVersion()
                            && join.contentHash().equals(snapshot.contentHash());
                case PlanNode.Aggregate _ -> isJoined && index == operators.size() - 1;
            };
            if (!isValid) {
                throw new IllegalStateException("operator=%s at index=%d is invalid in a plan for rule_version=%d"
                        .formatted(operator.describe(), index, snapshot.ruleVersion()));
            }
            isJoined |= operator instanceof PlanNode.RuleJoin || operator instanceof PlanNode.Exchange;
        }
    }

    private static boolean hasDisjointParts(PlanNode.Exchange exchange) {
        Set<String> stations = new HashSet<>();
        return exchange.parts().stream()
                .flatMap(part -> part.stations().stream())
                .allMatch(stations::add);
    }
}
