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
        if (!task.isReplaced() && node.isFailed() && isMovingCheaper(task, nowNanos)) {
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

    /**
     * A large part can stall any coordinator, so a part spends its spare slack. Its copy starts with a cold cache, so on busy
     * workers it also waits for up to a step, in which most stalls end.
     */
    private boolean isMovingCheaper(TaskStatus task, long nowNanos) {
        long slackNanos = task.getSlackNanos(nowNanos);
        return task.isPart()
                ? task.getNode().getFailedNanos(nowNanos)
                        > Math.max(
                                config.getStepNanos(slackNanos - 2 * config.memoryNanos),
                                Math.min(config.getStepNanos(slackNanos), (long) task.estimateCopyPriceNanos()))
                : MoveCosts.ofSilentBatch(task, config.getStepNanos(slackNanos), nowNanos)
                        .isMovingCheaper();
    }
}
