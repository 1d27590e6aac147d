package io.shunt.planner;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Draws candidate nodes for a fragment and ranks them. */
final class NodeRanking {
    private static final long LAST_RESORT_NANOS = SECONDS.toNanos(100);
    private static final long OTHER_RACK_MARGIN_NANOS = MILLISECONDS.toNanos(10);
    private static final int MAX_EXTRA_DRAWS = 16;

    private final Policy policy;
    private final CostModel model;
    private final RandomGenerator random;

    NodeRanking(Policy policy, CostModel model, RandomGenerator random) {
        this.policy = policy;
        this.model = model;
        this.random = random;
    }

    /**
     * Returns a random sample of the pool with about {@code count} usable nodes. Coordinators have similar, stale views,
     * so they would all choose the same node from the whole pool.
     */
    List<NodeModel> drawCandidates(NodePool pool, int count, boolean joins, PlanContext context) {
        List<NodeModel> subset = pool.getSubset();
        if (policy.selection() == Policy.Selection.GLOBAL_MINIMUM || count >= subset.size()) {
            return new ArrayList<>(subset);
        }
        List<NodeModel> candidates = new ArrayList<>(count + 4);
        int usableCount = 0;
        for (int drawCount = 0; usableCount < count && drawCount < 2 * count + MAX_EXTRA_DRAWS; drawCount++) {
            NodeModel node = subset.get(random.nextInt(subset.size()));
            if (!candidates.contains(node)) {
                candidates.add(node);
                usableCount += getPenaltyNanos(node, joins, context) == 0 ? 1 : 0;
            }
        }
        return candidates;
    }

    /** Returns the rank of a node before the fragment's own running time is added; lower is better. */
    long rank(NodeModel node, boolean joins, PlanContext context) {
        long nowNanos = context.nowNanos();
        long penaltyNanos = getPenaltyNanos(node, joins, context);
        if (policy.selection() == Policy.Selection.LATENCY) {
            return penaltyNanos + node.getLatencyRank(nowNanos);
        }
        // A packet costs about as much CPU as a row does, so a little slack is spent to share one.
        long packetNanos =
                node.hasOpenBatch(nowNanos) ? 0 : Math.min(context.slackNanos() / 40, MILLISECONDS.toNanos(6));
        // A screen also delays the sweeps that it overtakes, so screens even out the workers' queues.
        long preemptionNanos = context.sweep() ? 0 : node.getKnownWaitNanos(nowNanos, true) / 6;
        return penaltyNanos + packetNanos + preemptionNanos + model.predictLatencyNanos(node, context);
    }

    /** Returns the speed by which a fragment's running time enters the rank. */
    double predictSpeed(NodeModel node, PlanContext context) {
        return policy.selection() == Policy.Selection.LATENCY
                ? node.getLoad().nominalSpeed()
                : node.predictSpeed(context.nowNanos(), context.sweep());
    }

    boolean isDegraded(NodeModel node, PlanContext context) {
        return policy.selection() != Policy.Selection.LATENCY && node.isDegraded(context.nowNanos());
    }

    /** Returns the rank of a replica for a read, which does not wait in the stage queue. */
    long rankReplica(NodeModel node, PlanContext context) {
        long nowNanos = context.nowNanos();
        long latencyNanos = policy.selection() == Policy.Selection.LATENCY
                ? node.getLatencyRank(nowNanos)
                : node.predictRoundTripNanos(nowNanos);
        long noiseNanos =
                policy.selection() == Policy.Selection.GLOBAL_MINIMUM ? 0 : random.nextLong(MILLISECONDS.toNanos(4));
        return getPenaltyNanos(node, false, context)
                + (node.isUnreadable(nowNanos) ? LAST_RESORT_NANOS : 0)
                + latencyNanos
                + noiseNanos;
    }

    private long getPenaltyNanos(NodeModel node, boolean joins, PlanContext context) {
        long penaltyNanos = node.isSuspect() ? LAST_RESORT_NANOS : node.getAvoidanceNanos(context.nowNanos());
        if (joins && policy.routesByVersion() && node.lacksVersion(context.ruleVersion(), context.nowNanos())) {
            // The older the report, the likelier it is that the version has arrived since.
            penaltyNanos +=
                    (long) (node.getFreshness(context.nowNanos()) * LAST_RESORT_NANOS / 4) + context.slackNanos();
        }
        // A congested pool needs the capacity of degraded nodes. Sweeps take it, as they have time to move again.
        if (isDegraded(node, context) && !(joins && context.sweep() && model.isJoinCongested())) {
            penaltyNanos += context.slackNanos() / 2;
        }
        NodeModel replacedNode = context.replacedNode();
        if (replacedNode != null && replacedNode.getRack() == node.getRack()) {
            penaltyNanos += node.equals(replacedNode) ? LAST_RESORT_NANOS / 2 : OTHER_RACK_MARGIN_NANOS;
        }
        return penaltyNanos;
    }
}
