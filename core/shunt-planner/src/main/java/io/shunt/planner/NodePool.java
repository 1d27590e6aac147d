package io.shunt.planner;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The workers of one kind, intake or join, in this coordinator's order of preference. The first healthy ones form its
 * subset, so the subset widens by itself when some of them fail.
 */
public final class NodePool {
    private static final long REFRESH_INTERVAL_NANOS = MILLISECONDS.toNanos(3);
    private static final int MIN_SUBSET_SIZE = 48;
    /** Half of a large pool, up to this size, because sweeps queue behind each other in a small subset. */
    private static final int MAX_HALF_POOL_SIZE = 256;
    /** Every worker is in the subsets of about this many coordinators, at least. */
    private static final int MIN_COVERAGE = 4;

    private final List<NodeModel> ring;
    private final int subsetSize;
    private final double subsetShare;
    private final List<NodeModel> subset = new ArrayList<>();
    /** The part of the subset that has the newest version. The idle rest would hide its queues in the averages. */
    private final List<NodeModel> usableNodes = new ArrayList<>();

    private final long refreshIntervalNanos;
    private long refreshedAtNanos;
    private long subsetRuleVersion;
    private final Average screenAverage = new Average(false);
    private final Average sweepAverage = new Average(true);
    private double utilization;
    private long meanSweepSlackNanos;

    /** Subsets start at evenly spaced offsets of one ring, in which racks and machine classes alternate. */
    public NodePool(List<NodeModel> nodes, int coordinatorIndex, int coordinatorCount) {
        List<NodeModel> order = interleave(interleave(nodes, NodeModel::getRack), NodeModel::getMachineClass);
        Collections.rotate(order, -coordinatorIndex * nodes.size() / coordinatorCount);
        subsetSize = Math.max(
                Math.clamp(nodes.size() / 2, MIN_SUBSET_SIZE, MAX_HALF_POOL_SIZE),
                Math.ceilDiv(MIN_COVERAGE * nodes.size(), coordinatorCount));
        subsetShare = Math.min(1, (double) subsetSize / Math.max(1, nodes.size()));
        refreshIntervalNanos = REFRESH_INTERVAL_NANOS * subsetSize / MIN_SUBSET_SIZE;
        refreshedAtNanos = -refreshIntervalNanos;
        ring = order.subList(0, Math.min(order.size(), 2 * subsetSize));
    }

    /** Returns the nodes over which the subset can widen. The coordinator needs no connection to any other. */
    public List<NodeModel> getNodes() {
        return ring;
    }

    /** Spreads the nodes of each group evenly over the result, and keeps their order. */
    private static List<NodeModel> interleave(List<NodeModel> nodes, Function<NodeModel, Object> getGroup) {
        Map<Object, Long> groupSizes = nodes.stream().collect(Collectors.groupingBy(getGroup, Collectors.counting()));
        Map<Object, Integer> seenCounts = new HashMap<>();
        Map<NodeModel, Double> positions = new HashMap<>();
        for (NodeModel node : nodes) {
            Object group = getGroup.apply(node);
            positions.put(
                    node, (seenCounts.merge(group, 1, Integer::sum) - 0.5) / requireNonNull(groupSizes.get(group)));
        }
        List<NodeModel> result = new ArrayList<>(nodes);
        result.sort(Comparator.comparingDouble(node -> requireNonNull(positions.get(node))));
        return result;
    }

    /** Recomputes the subset and its averages, unless they are recent. {@code ruleVersion} is 0 for intake nodes. */
    public void refresh(long nowNanos, long ruleVersion) {
        if (nowNanos - refreshedAtNanos < refreshIntervalNanos && ruleVersion <= subsetRuleVersion) {
            return;
        }
        refreshedAtNanos = nowNanos;
        subsetRuleVersion = Math.max(subsetRuleVersion, ruleVersion);
        subset.clear();
        usableNodes.clear();
        for (int index = 0; index < ring.size() && usableNodes.size() < subsetSize; index++) {
            NodeModel node = ring.get(index);
            if (!node.isSuspect()) {
                subset.add(node);
                if (!node.lacksVersion(subsetRuleVersion, nowNanos)) {
                    usableNodes.add(node);
                }
            }
        }
        if (subset.isEmpty()) {
            subset.addAll(ring);
        }
        if (usableNodes.isEmpty()) {
            usableNodes.addAll(subset);
        }
        updateUtilization(nowNanos);
        screenAverage.update(nowNanos);
        sweepAverage.update(nowNanos);
    }

    private void updateUtilization(long nowNanos) {
        double busyCapacity = 0;
        double screenCapacity = 0;
        double capacity = 1e-9;
        double weightedSlackNanos = 0;
        double sweepBacklogNanos = 1;
        for (NodeModel node : usableNodes) {
            double backlogNanos = node.getFreshness(nowNanos)
                    * (node.getLoad().totalBacklogNanos() - node.getLoad().screenBacklogNanos());
            weightedSlackNanos += backlogNanos * node.getLoad().meanSweepSlackNanos();
            sweepBacklogNanos += backlogNanos;
            double nodeCapacity = node.getRelevance(nowNanos)
                    * node.getLoad().speed()
                    * node.getLoad().parallelism();
            busyCapacity += nodeCapacity * node.getLoad().utilization();
            screenCapacity += nodeCapacity * node.getLoad().screenUtilization();
            capacity += nodeCapacity;
        }
        for (NodeModel node : subset) {
            node.setPoolScreenUtilization(screenCapacity / capacity);
        }
        utilization = busyCapacity / capacity;
        meanSweepSlackNanos = (long) (weightedSlackNanos / sweepBacklogNanos);
    }

    public List<NodeModel> getSubset() {
        return subset;
    }

    /** Returns the cores of the subset that a query of this kind can use. */
    public double getCapacity(boolean sweep) {
        return getAverage(sweep).capacity;
    }

    /** Returns the mean queue wait of the nodes with recent reports. */
    public long getMeanWaitNanos(boolean sweep) {
        return getAverage(sweep).waitNanos;
    }

    /** Returns the share of the pool's nodes that one coordinator uses. */
    public double getSubsetShare() {
        return subsetShare;
    }

    public double getUtilization() {
        return utilization;
    }

    /** Returns the mean time until the deadlines of the queued sweeps. */
    public long getMeanSweepSlackNanos() {
        return meanSweepSlackNanos;
    }

    /** Estimates the share of the queue that precedes a sweep with this slack, as the earliest deadline goes first. */
    public double getPrecedingShare(long slackNanos) {
        return Math.clamp(0.7 + (slackNanos - meanSweepSlackNanos) / (0.8 * meanSweepSlackNanos + 1), 0.05, 1);
    }

    double getMeanSpeed(boolean sweep) {
        return getAverage(sweep).speed;
    }

    /** Returns the delay that one unit of running time adds for all queries together, as in an M/M/1 queue. */
    double getCongestionPrice() {
        double idleShare = Math.max(0.05, 1 - utilization);
        return 1 / (idleShare * idleShare);
    }

    /** Predicts a node's queue wait: its own report while that is fresh, and the pool's mean as it ages. */
    long predictWaitNanos(NodeModel node, long nowNanos, boolean sweep) {
        return node.getKnownWaitNanos(nowNanos, sweep)
                + (long) ((1 - node.getFreshness(nowNanos)) * getMeanWaitNanos(sweep));
    }

    private Average getAverage(boolean sweep) {
        return sweep ? sweepAverage : screenAverage;
    }

    private final class Average {
        private final boolean sweep;
        private double capacity = 1;
        private double speed = 1;
        private long waitNanos;

        Average(boolean sweep) {
            this.sweep = sweep;
        }

        void update(long nowNanos) {
            if (subset.isEmpty()) {
                return;
            }
            double speedSum = 0;
            double weightedWaitNanos = 0;
            double weightSum = 0;
            capacity = 0;
            for (NodeModel node : usableNodes) {
                double nodeSpeed = node.predictSpeed(nowNanos, sweep);
                double nodeCapacity = nodeSpeed * node.getLoad().parallelism();
                double weight = nodeCapacity * node.getFreshness(nowNanos);
                speedSum += nodeSpeed;
                capacity += nodeCapacity;
                weightedWaitNanos += weight * node.getKnownWaitNanos(nowNanos, sweep);
                weightSum += weight;
            }
            speed = speedSum / usableNodes.size();
            // A tenth of the subset counts as idle, so that a few reports cannot stand for all nodes.
            waitNanos = (long) (weightedWaitNanos / (weightSum + capacity / 10));
        }
    }
}
