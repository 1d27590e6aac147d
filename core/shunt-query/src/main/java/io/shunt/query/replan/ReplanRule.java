package io.shunt.query.replan;

import org.jspecify.annotations.Nullable;

/** Decides whether a task's unfinished work should run elsewhere. {@link Reoptimizer} carries the decision out. */
public interface ReplanRule {
    sealed interface Decision {
        /** Ask the node whether it is alive and still has the task. */
        record Probe() implements Decision {}

        /** Plan the unfinished work again. The task keeps running, and the first result for a row wins. */
        record Replace(Trigger trigger, String reason) implements Decision {}
    }

    /** Returns null if this rule has no objection to the task. Called on each tick, and when a task ends unfinished. */
    @Nullable
    Decision apply(TaskStatus task, long nowNanos);

    /** Returns whether the rule also sees a running task that was replaced, for which it may only ask for a probe. */
    default boolean appliesToReplacedTasks() {
        return false;
    }

    /** Called for each task that its node completes. */
    default void onCompleted(TaskStatus task, long nowNanos) {}
}
