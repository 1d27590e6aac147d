package io.shunt.query.replan;

import io.shunt.query.cost.Lane;
import io.shunt.query.cost.SchedulerConfig;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a task that was lost, that a slow node returned, or that puts its deadline at risk on a node that still
 * answers. The last kind is a duplicate, and a backlog makes every task late, so it needs budget.
 */
public final class TimeRule implements ReplanRule {

    /** From this price on, which is that of a utilization of 0.8, duplicates get only {@code duplicate_budget}. */
    private static final double BUDGET_PRICE = 25;

    private final SchedulerConfig config;
    private final Map<Budget, Double> spentNanosByBudget = new HashMap<>();

    /** Cached parts cost far less than they earn, so they must not pay for the duplicates of batches. */
    private record Budget(Lane lane, boolean isForParts) {
        static Budget of(TaskStatus task) {
            return new Budget(task.getLane(), task.isPart());
        }
    }

    public TimeRule(SchedulerConfig config) {
        this.config = config;
    }

    @Override
    public @Nullable Decision apply(TaskStatus task, long nowNanos) {
        String reason = switch (task.getState()) {
            case LOST -> "no longer has the task";
            case RETURNED -> "was too slow to finish the task in the planned time";
            case RUNNING -> describeCheaperMove(task, nowNanos);
            case REJECTED, COMPLETED, CANCELLED -> null;
        };
        return reason == null ? null : new Decision.Replace(Trigger.TIME, task.getNode() + " " + reason);
    }

    @Override
    public void onCompleted(TaskStatus task, long nowNanos) {
        spentNanosByBudget.computeIfPresent(
                Budget.of(task),
                (_, spentNanos) -> Math.max(0, spentNanos - computeBudgetShare(task) * getCostNanos(task)));
    }

    /** Returns null if the task stays. The alternatives are costed once it has left its validity range. */
    private @Nullable String describeCheaperMove(TaskStatus task, long nowNanos) {
        if (!task.canBeRaced()) {
            return null;
        }
        long validNanos = computeValidNanos(task, nowNanos);
        if (task.getElapsedNanos(nowNanos) <= validNanos) {
            return null;
        }
        MoveCosts costs = MoveCosts.ofLateTask(task, nowNanos);
        return costs.isMovingCheaper() && trySpendBudget(task, nowNanos)
                ? "has taken %d ms, valid up to %d ms, and %d ms remain; %s"
                        .formatted(
                                task.getElapsedNanos(nowNanos) / 1_000_000,
                                validNanos / 1_000_000,
                                task.getSlackNanos(nowNanos) / 1_000_000,
                                costs.describe())
                : null;
    }

    /**
     * Returns the elapsed time up to which a task's node stays valid. Within two steps, its worker returns the unfinished rows or reports
     * a harmful one by itself, and a copy would only repeat the finished rows or spread the harm. A sweep waits for the slowest of
     * its parts, so those have only a quarter of a step. A usual latency counts for up to half of the available time, which leaves a copy the other half.
     */
    private long computeValidNanos(TaskStatus task, long nowNanos) {
        long availableNanos = task.getElapsedNanos(nowNanos) + task.getSlackNanos(nowNanos);
        long usualNanos = Math.min(task.getUsualCopyNanos(), Math.max(task.getMeanCopyNanos(), availableNanos / 2));
        if (task.isPart()) {
            return Math.max(usualNanos, config.getStepNanos(availableNanos) / 4);
        }
        if (task.getLongCallWorkNanos() == 0 && task.isProbeLate(nowNanos)) {
            // The worker has stalled, so it returns no rows.
            return usualNanos;
        }
        // In a busy pool most late tasks only queue, as their copies would.
        double utilization = task.getNode().getLoad().getUtilization();
        return Math.max((long) ((1 + utilization * utilization) * usualNanos), 2 * config.getStepNanos(availableNanos));
    }

    /** Idle time is cheap, so the share of duplicates rises as the price falls. */
    private double computeBudgetShare(TaskStatus task) {
        return config.duplicateBudget * Math.max(1, BUDGET_PRICE / task.getPoolPrice());
    }

    private double getCostNanos(TaskStatus task) {
        return task.getWorkNanos() + config.exchangeCpuNanos;
    }

    /** The limit rises with a task's lateness, so that many slightly late tasks cannot use up the budget of a straggler. */
    private boolean trySpendBudget(TaskStatus task, long nowNanos) {
        double lateness = (double) task.getElapsedNanos(nowNanos) / task.getUsualCopyNanos();
        if (spentNanosByBudget.getOrDefault(Budget.of(task), 0.0) > lateness * config.memoryNanos / 2) {
            return false;
        }
        spentNanosByBudget.merge(Budget.of(task), getCostNanos(task), Double::sum);
        return true;
    }
}
