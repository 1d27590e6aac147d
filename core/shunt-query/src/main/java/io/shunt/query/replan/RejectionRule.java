package io.shunt.query.replan;

import org.jspecify.annotations.Nullable;

/** Replaces a task that its node refused, for example because it lacks the rule version. */
public final class RejectionRule implements ReplanRule {
    @Override
    public @Nullable Decision apply(TaskStatus task, long nowNanos) {
        return task.getState() == TaskStatus.State.REJECTED
                ? new Decision.Replace(Trigger.REJECTION, task.getNode() + " rejected the task")
                : null;
    }
}
