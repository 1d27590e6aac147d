package io.shunt.baselines;

import static io.shunt.baselines.BaselinePolicies.MIN_PROBED_TASK_AGE_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.query.cost.Lane;
import io.shunt.query.cost.NodeModel;
import io.shunt.query.cost.NodeRanking;
import io.shunt.query.plan.PlanNode;
import io.shunt.query.replan.ReplanRule;
import io.shunt.query.replan.TaskStatus;
import io.shunt.query.replan.Trigger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What RPC load balancers do: rank nodes by peak-EWMA latency times outstanding requests, and duplicate a task that is
 * slower than a percentile, under a budget. Latencies count as multiples of a task's size, so that large tasks are not
 * always hedged. A part of a sweep has no known size, and its copy would repeat all its joins on the same workers, so it
 * is duplicated only if its coordinator fails. Its reads and batches are hedged like any others.
 */
final class Hedging implements ReplanRule, NodeRanking {
    private static final long FIXED_COST_NANOS = MILLISECONDS.toNanos(2);
    private static final double MAX_TOKEN_COUNT = 200;
    private static final double QUANTILE_STEP = 0.05;
    private static final double INITIAL_QUANTILE = 5;
    private static final double LATENCY_GAIN = 0.3;
    /** Each look at an idle node forgets this share of its latency, so that it is tried again. */
    private static final double LATENCY_DECAY = 0.02;

    private final double quantile;
    private final double budget;
    private final ReplanRule healthRule;
    private final Map<Kind, Double> quantileByKind = new HashMap<>();
    private final Map<NodeModel, Double> peakLatencyByNode = new HashMap<>();
    private double tokenCount = MAX_TOKEN_COUNT;

    private record Kind(Lane lane, Class<?> firstOperator, int operatorCount) {
        static Kind of(TaskStatus task) {
            List<PlanNode> operators = task.getFragment().operators();
            return new Kind(task.getLane(), operators.getFirst().getClass(), operators.size());
        }
    }

    /** {@code budget} is the duplicates for each completed task. */
    Hedging(double quantile, double budget, ReplanRule healthRule) {
        this.quantile = quantile;
        this.budget = budget;
        this.healthRule = healthRule;
    }

    /** A read gets no second task on the node of a replaced task, so a probe must detect that the task was lost. */
    @Override
    public boolean appliesToReplacedTasks() {
        return true;
    }

    @Override
    public @Nullable Decision apply(TaskStatus task, long nowNanos) {
        if (task.isReplaced()) {
            return task.getElapsedNanos(nowNanos) < MIN_PROBED_TASK_AGE_NANOS ? null : healthRule.apply(task, nowNanos);
        }
        if (isPart(task)) {
            return healthRule.apply(task, nowNanos);
        }
        if (tokenCount < 1
                || getRelativeLatency(task, nowNanos) < quantileByKind.getOrDefault(Kind.of(task), INITIAL_QUANTILE)) {
            return null;
        }
        tokenCount--;
        recordLatency(task, nowNanos);
        return new Decision.Replace(Trigger.TIME, "hedge");
    }

    @Override
    public void onCompleted(TaskStatus task, long nowNanos) {
        tokenCount = Math.min(MAX_TOKEN_COUNT, tokenCount + budget);
        if (!task.isReplaced() && !isPart(task)) {
            recordLatency(task, nowNanos);
        }
    }

    private static boolean isPart(TaskStatus task) {
        return task.getFragment().operators().getFirst() instanceof PlanNode.Exchange;
    }

    private void recordLatency(TaskStatus task, long nowNanos) {
        double latency = getRelativeLatency(task, nowNanos);
        double estimate = quantileByKind.getOrDefault(Kind.of(task), INITIAL_QUANTILE);
        quantileByKind.put(
                Kind.of(task), estimate * Math.exp(QUANTILE_STEP * (latency >= estimate ? quantile : quantile - 1)));
        peakLatencyByNode.merge(
                task.getNode(), latency, (peak, _) -> Math.max(latency, peak + (latency - peak) * LATENCY_GAIN));
    }

    private static double getRelativeLatency(TaskStatus task, long nowNanos) {
        return task.getElapsedNanos(nowNanos) / (FIXED_COST_NANOS + task.getWorkNanos());
    }

    @Override
    public double computeRank(NodeModel node, double finishNanos, @Nullable NodeModel previousNode) {
        double latency = peakLatencyByNode.merge(
                node, 1.0, (peak, _) -> node.getTaskCount() == 0 ? peak + (1 - peak) * LATENCY_DECAY : peak);
        return latency * (node.getTaskCount() + 1);
    }
}
