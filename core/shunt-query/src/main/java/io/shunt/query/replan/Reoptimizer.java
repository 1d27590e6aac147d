package io.shunt.query.replan;

import io.shunt.query.cost.Optimizer;
import io.shunt.query.cost.QueryStatistics;
import io.shunt.query.cost.SchedulerConfig;
import io.shunt.query.plan.Choice;
import io.shunt.query.plan.PhysicalPlan;
import io.shunt.query.plan.Plan;
import io.shunt.query.plan.PlanShape;
import io.shunt.query.plan.Statistic;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The one route by which a query gets or changes its plan. A {@link Revision} has one of three causes:
 *
 * <ul>
 *   <li>An observation has left the validity range of a choice ({@link #reviewPlan}).
 *   <li>The query needs another snapshot ({@link #rebasePlan}).
 *   <li>A task has failed, or its replacement would finish first ({@link #reviewTask}, {@link #replaceTask}).
 * </ul>
 *
 * <p>In each case, the {@link Optimizer} then costs the alternatives for the query's remaining rows, the current plan included.
 */
public final class Reoptimizer {
    private final SchedulerConfig config;
    private final Optimizer optimizer;
    private final List<ReplanRule> rules;
    private final SharedPlans sharedPlans = new SharedPlans();

    /** Work on one node that can move to another. */
    @FunctionalInterface
    public interface Replaceable {
        /** Hands exactly the unfinished work back to its queries, which record {@code revision} and plan it again. */
        void replace(Revision revision, long nowNanos);
    }

    /** A task on which the decision of a rule can be carried out. */
    public interface Target extends TaskStatus, Replaceable {
        void probeNode(long nowNanos);
    }

    /** The rows of one screen or part, which run under one physical plan. */
    public interface Query extends QueryStatistics {
        /** Returns whether the query has too few rows for a plan of its own. */
        boolean isSmallScreen();

        PhysicalPlan getPhysicalPlan();

        /** Returns when the plan was last costed. */
        long getCostedAtNanos();

        void recordRevision(Revision revision, long nowNanos);

        /** Runs the remaining rows under {@code plan}. {@code observation} has ended the previous plan, or is null if that has merely aged. */
        void applyPlan(PhysicalPlan plan, @Nullable String observation, long nowNanos);
    }

    /** The first of {@code rules} that replaces a task names the trigger. */
    public Reoptimizer(SchedulerConfig config, Optimizer optimizer, List<ReplanRule> rules) {
        this.config = config;
        this.optimizer = optimizer;
        this.rules = List.copyOf(rules);
    }

    /** Gives a query without running rows its plan. */
    public void planQuery(Query query, Plan logicalPlan, long nowNanos) {
        query.applyPlan(selectPlan(query, logicalPlan, null, nowNanos), null, nowNanos);
    }

    /** Compares the plan of {@code query} with its observations. It is called at every checkpoint. */
    public void reviewPlan(Query query, long nowNanos) {
        PhysicalPlan plan = query.getPhysicalPlan();
        if (optimizer.violatesOrder(plan)) {
            reviseIfCheaper(query, Trigger.CARDINALITY, "the policy forces another order", nowNanos);
            return;
        }
        // Statistics of the cluster are averages over about this time, and a small screen soon has no remaining rows.
        boolean hasAged = nowNanos - query.getCostedAtNanos() >= config.memoryNanos;
        if (!hasAged && query.isSmallScreen()) {
            return;
        }
        Choice choice = findInvalidChoice(plan, query, /* checksCluster= */ hasAged);
        if (choice != null) {
            Statistic statistic = choice.validity().statistic();
            Trigger trigger = statistic.isSelectivity() ? Trigger.CARDINALITY : Trigger.LOAD;
            reviseIfCheaper(query, trigger, choice.describeObservation(query.getEstimate(statistic)), nowNanos);
        } else if (hasAged) {
            reviseIfCheaper(query, Trigger.LOAD, null, nowNanos);
        }
    }

    private static @Nullable Choice findInvalidChoice(PhysicalPlan plan, Query query, boolean checksCluster) {
        for (int index = 0; index < plan.choices().size(); index++) {
            Choice.ValidityRange range = plan.choices().get(index).validity();
            if ((checksCluster || range.statistic().isSelectivity())
                    && !range.contains(query.getEstimate(range.statistic()))) {
                return plan.choices().get(index);
            }
        }
        return null;
    }

    /** Costs the alternatives for the remaining rows because of {@code observation}. Staying is no revision. */
    public void reviseIfCheaper(Query query, Trigger trigger, @Nullable String observation, long nowNanos) {
        PhysicalPlan current = query.getPhysicalPlan();
        PhysicalPlan plan = optimizer.optimize(current.logicalPlan(), query, current.shape(), nowNanos);
        String changes = describeChanges(current, plan);
        if (changes.isEmpty()) {
            query.applyPlan(plan, observation, nowNanos);
        } else {
            String cause =
                    Objects.requireNonNullElse(observation, "the speeds of workers or the costs of rows changed");
            query.recordRevision(new Revision(trigger, cause + "; " + changes), nowNanos);
            query.applyPlan(plan, cause, nowNanos);
        }
    }

    private static String describeChanges(PhysicalPlan current, PhysicalPlan plan) {
        List<String> changes = new ArrayList<>(0);
        for (Choice choice : plan.choices()) {
            for (Choice previous : current.choices()) {
                if (previous.subject().equals(choice.subject())
                        && !previous.chosen().name().equals(choice.chosen().name())) {
                    changes.add("%s: %s replaces %s"
                            .formatted(
                                    choice.subject(),
                                    choice.chosen().name(),
                                    previous.chosen().name()));
                }
            }
        }
        return String.join("; ", changes);
    }

    /** Continues with {@code logicalPlan}, which has another rule version than the query's, and the same scorers. */
    public void rebasePlan(Query query, Plan logicalPlan, long nowNanos) {
        PhysicalPlan current = query.getPhysicalPlan();
        String reason = "rule_version=%d replaces rule_version=%d"
                .formatted(
                        logicalPlan.getSnapshot().ruleVersion(),
                        current.logicalPlan().getSnapshot().ruleVersion());
        query.recordRevision(new Revision(Trigger.VERSION, reason), nowNanos);
        query.applyPlan(selectPlan(query, logicalPlan, current.shape(), nowNanos), reason, nowNanos);
    }

    /** Like {@link #planQuery}, for rows that start again because the snapshot of their first start was not the pinned one. */
    public void restartQuery(Query query, Plan logicalPlan, String reason, long nowNanos) {
        query.recordRevision(new Revision(Trigger.VERSION, reason), nowNanos);
        query.applyPlan(selectPlan(query, logicalPlan, null, nowNanos), reason, nowNanos);
    }

    /** Plans the remaining rows of {@code query}, which has recorded {@code revision} for one of its tasks. */
    public void replanAfterMove(Query query, Revision revision, long nowNanos) {
        PhysicalPlan current = query.getPhysicalPlan();
        PhysicalPlan plan = selectPlan(query, current.logicalPlan(), current.shape(), nowNanos);
        query.applyPlan(plan, describeChanges(current, plan).isEmpty() ? null : revision.getReason(), nowNanos);
    }

    private PhysicalPlan selectPlan(Query query, Plan logicalPlan, @Nullable PlanShape currentShape, long nowNanos) {
        if (!query.isSmallScreen()) {
            return optimizer.optimize(logicalPlan, query, currentShape, nowNanos);
        }
        long slackNanos = query.getDeadlineNanos() - nowNanos;
        PhysicalPlan plan = sharedPlans.findPlan(logicalPlan, slackNanos, nowNanos);
        if (plan == null || findInvalidChoice(plan, query, /* checksCluster= */ true) != null) {
            plan = optimizer.optimize(logicalPlan, query, null, nowNanos);
            sharedPlans.putPlan(plan, slackNanos, nowNanos);
        }
        return plan;
    }

    /** Applies the rules to a task. It is called on each tick, and when the task ends unfinished. */
    public void reviewTask(Target task, long nowNanos) {
        for (int index = 0; index < rules.size(); index++) {
            ReplanRule rule = rules.get(index);
            if (task.isReplaced() && !rule.appliesToReplacedTasks()) {
                continue;
            }
            switch (rule.apply(task, nowNanos)) {
                case null -> {}
                case ReplanRule.Decision.Probe _ -> task.probeNode(nowNanos);
                case ReplanRule.Decision.Replace(Trigger trigger, String reason) -> {
                    replaceTask(task, trigger, reason, nowNanos);
                    return;
                }
            }
        }
    }

    /** Moves work whose owner has seen that it should not stay, by comparing several tasks or from a progress report. */
    public void replaceTask(Replaceable task, Trigger trigger, String reason, long nowNanos) {
        task.replace(new Revision(trigger, reason), nowNanos);
    }

    public void onCompleted(TaskStatus task, long nowNanos) {
        rules.forEach(rule -> rule.onCompleted(task, nowNanos));
    }
}
