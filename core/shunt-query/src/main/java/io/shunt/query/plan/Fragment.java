package io.shunt.query.plan;

import io.shunt.protocol.wire.Task;
import java.util.List;
import java.util.stream.Collectors;

/** Consecutive operators of a plan that one node runs fused, with no checkpoint between them. */
public record Fragment(List<PlanNode> operators) {
    public boolean hasJoin() {
        return operators.getLast() instanceof PlanNode.RuleJoin;
    }

    public int getScorerCount() {
        int count = 0;
        for (int index = 0; index < operators.size(); index++) {
            count += operators.get(index) instanceof PlanNode.Score ? 1 : 0;
        }
        return count;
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
