package io.shunt.query.plan;

import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.wire.Task;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Operators of a plan that one node runs fused, with no checkpoint between them.
 *
 * @param scorers those of the {@link PlanNode.Score} operators
 */
public record Fragment(List<PlanNode> operators, ScorerSet scorers) {
    /** For operators without a scorer. */
    public Fragment(List<PlanNode> operators) {
        this(operators, ScorerSet.NONE);
    }

    public boolean hasJoin() {
        return operators.getLast() instanceof PlanNode.RuleJoin;
    }

    public int getScorerCount() {
        return scorers.size();
    }

    /** Returns a task with these operators, to which the caller adds the input. */
    public Task.Builder createTask() {
        Task.Builder task = Task.newBuilder();
        for (PlanNode operator : operators) {
            switch (operator) {
                case PlanNode.Filter filter -> task.setWhere(filter.where());
                case PlanNode.Score score ->
                    task.setScorerDigest(score.scorerDigest()).addScorerIndexes(score.scorerIndex());
                case PlanNode.RuleJoin join ->
                    task.setRuleVersion(join.ruleVersion()).setContentHash(join.contentHash());
                case PlanNode.QuorumScan _, PlanNode.DeltaFilter _ -> {}
                case PlanNode.Values _, PlanNode.Exchange _, PlanNode.Aggregate _ ->
                    throw new IllegalStateException("a worker cannot run operator=" + operator.describe());
            }
        }
        return task;
    }

    /** Returns the name in traces, such as {@code read_score} or {@code score_join}. */
    public String getLabel() {
        return operators.stream()
                .map(operator -> switch (operator) {
                    case PlanNode.Values _, PlanNode.QuorumScan _, PlanNode.DeltaFilter _, PlanNode.Filter _ -> "read";
                    case PlanNode.Score _ -> "score";
                    case PlanNode.RuleJoin _ -> "join";
                    case PlanNode.Exchange _, PlanNode.Aggregate _ -> "exchange";
                })
                .distinct()
                .collect(Collectors.joining("_"));
    }
}
