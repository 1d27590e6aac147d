package io.shunt.query.replan;

import io.shunt.query.cost.NodeModel;
import io.shunt.query.cost.SchedulerConfig;
import org.jspecify.annotations.Nullable;

/** Probes the node of a quiet task, and replaces the task if the node is silent. A busy node answers a probe. */
public final class HealthRule implements ReplanRule {
    private final SchedulerConfig config;

    public HealthRule(SchedulerConfig config) {
        this.config = config;
    }

    /** A replaced task keeps its node from getting another, so a probe has to find out if it was lost. */
    @Override
    public boolean appliesToReplacedTasks() {
        return true;
    }

    @Override
    public @Nullable Decision apply(TaskStatus task, long nowNanos) {
        if (task.getState() != TaskStatus.State.RUNNING) {
            return null;
        }
        NodeModel node = task.getNode();
        if (!task.isReplaced() && node.getFailedNanos(nowNanos) > computeToleranceNanos(task, nowNanos)) {
            return new Decision.Replace(
                    Trigger.HEALTH,
                    "%s was %s for %d ms"
                            .formatted(
                                    node,
                                    node.isSuspect() ? "silent" : "stalling",
                                    node.getFailedNanos(nowNanos) / 1_000_000));
        }
        return task.isQuiet(nowNanos) ? new Decision.Probe() : null;
    }

    /** A batch is cheap to repeat. A part is not, and a large one can stall any coordinator, so it spends its spare slack. */
    private long computeToleranceNanos(TaskStatus task, long nowNanos) {
        return task.isPart() ? config.getStepNanos(task.getSlackNanos(nowNanos) - 2 * config.memoryNanos) : 0;
    }
}
