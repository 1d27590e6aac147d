package io.shunt.query.replan;

import org.jspecify.annotations.Nullable;

/** Spreads the rest of a task whose rows were too many or too costly for its time limit. */
public final class CardinalityRule implements ReplanRule {
    @Override
    public @Nullable Decision apply(TaskStatus task, long nowNanos) {
        return task.getState() == TaskStatus.State.RETURNED && task.exceededEstimate()
                ? new Decision.Replace(
                        Trigger.CARDINALITY, task.getNode() + " has more work than it can finish in the planned time")
                : null;
    }
}
