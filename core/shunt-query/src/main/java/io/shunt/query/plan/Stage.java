package io.shunt.query.plan;

/**
 * A {@link PlanNode.Score} or {@link PlanNode.RuleJoin}, which can be placed by itself and whose output the
 * coordinator keeps as a checkpoint.
 *
 * @param index the number of stages that precede this one
 */
public record Stage(int index, PlanNode operator) {
    public boolean isJoin() {
        return operator instanceof PlanNode.RuleJoin;
    }
}
