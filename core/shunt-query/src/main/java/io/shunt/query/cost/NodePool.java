package io.shunt.query.cost;

import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.wire.WorkerLoad;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/** The intake or the join workers that a coordinator uses, and what is typical of them. */
public final class NodePool {
    /** The shard's own workers, and then the borrowed ones. */
    private List<NodeModel> shardNodes = List.of();

    private List<NodeModel> otherNodes = List.of();
    private int borrowedCount;
    private boolean isGrowing;
    private List<NodeModel> allNodes = List.of();
    private List<NodeModel> nodes = List.of();
    private double scoreSpeed = 1;
    private double joinSpeed = 1;
    private double medianScoreSpeed = 1;
    private double medianJoinSpeed = 1;
    private double scoreCapacity = 1;
    private double joinCapacity = 1;
    private double utilization;
    private double contention;
    private double cpuShare;
    private double roundTripNanos;
    private boolean isDrainIgnored;

    public void setNodes(List<NodeModel> newShardNodes, List<NodeModel> newAllNodes) {
        List<NodeModel> borrowedNodes = shardNodes.subList(shardNodes.size() - borrowedCount, shardNodes.size());
        shardNodes = new ArrayList<>(newShardNodes);
        otherNodes = new ArrayList<>(newAllNodes);
        otherNodes.removeAll(Set.copyOf(newShardNodes));
        borrowedCount = 0;
        borrowedNodes.forEach(this::borrowNode);
        allNodes = newAllNodes;
        allNodes.forEach(node -> node.setDrainIgnored(isDrainIgnored));
        refresh();
    }

    /** Returns the workers of other shards that are not borrowed. */
    public List<NodeModel> getOtherNodes() {
        return otherNodes;
    }

    /** Adds one of the {@linkplain #getOtherNodes other workers} to the shard, and ignores any other node. */
    public void borrowNode(NodeModel node) {
        if (otherNodes.remove(node)) {
            shardNodes.add(node);
            borrowedCount++;
        }
    }

    /** Moves the last borrowed worker, if there is one, to the front of the other workers. */
    public void returnNode() {
        if (borrowedCount > 0) {
            otherNodes.addFirst(shardNodes.removeLast());
            borrowedCount--;
        }
    }

    public int getBorrowedCount() {
        return borrowedCount;
    }

    /** Returns whether more workers are about to be borrowed, so that the pool's capacity is no reason to shed a query. */
    public boolean isGrowing() {
        return isGrowing;
    }

    public void setGrowing(boolean isNowGrowing) {
        isGrowing = isNowGrowing;
    }

    void setDrainIgnored(boolean isIgnored) {
        if (isDrainIgnored != isIgnored) {
            isDrainIgnored = isIgnored;
            allNodes.forEach(node -> node.setDrainIgnored(isIgnored));
        }
    }

    /** Returns whether a healthy worker of any shard is not drained, and meets {@code condition}. */
    boolean hasUndrainedNode(Predicate<NodeModel> condition) {
        for (NodeModel node : allNodes) {
            if (node.isHealthy() && !node.getMember().getDraining() && condition.test(node)) {
                return true;
            }
        }
        return false;
    }

    /** Recomputes the averages. Each weights a node by its speed, so that slow nodes do not make themselves typical. */
    void refresh() {
        nodes = 2 * countUsable(shardNodes) > shardNodes.size() ? shardNodes : allNodes;
        double scoreSum = 0;
        double joinSum = 0;
        double weightedScoreSpeed = 0;
        double weightedJoinSpeed = 0;
        double weightedUtilization = 0;
        double roundTripRate = 0;
        for (NodeModel node : nodes) {
            if (node.isUsable()) {
                WorkerLoad load = node.getLoad();
                double nodeScoreCapacity = load.getScoreSpeed() * load.getParallelism();
                double nodeJoinCapacity = load.getSpeed() * load.getParallelism();
                scoreSum += nodeScoreCapacity;
                joinSum += nodeJoinCapacity;
                weightedScoreSpeed += nodeScoreCapacity * load.getScoreSpeed();
                weightedJoinSpeed += nodeJoinCapacity * load.getSpeed();
                weightedUtilization += nodeJoinCapacity * load.getUtilization();
                roundTripRate += 1 / node.getRoundTripNanos();
            }
        }
        if (joinSum > 0) {
            scoreCapacity = scoreSum;
            joinCapacity = joinSum;
            scoreSpeed = weightedScoreSpeed / scoreSum;
            joinSpeed = weightedJoinSpeed / joinSum;
            medianScoreSpeed = computeMedian(WorkerLoad::getScoreSpeed);
            medianJoinSpeed = computeMedian(WorkerLoad::getSpeed);
            utilization = weightedUtilization / joinSum;
            roundTripNanos = countUsable(nodes) / roundTripRate;
        }
    }

    /** Averages the contention that nodes have reported since {@code sinceNanos}. A pool that is avoided for it sends no reports. */
    void refreshContention(long sinceNanos) {
        double sum = 0;
        double cpuShareSum = 0;
        int count = 0;
        for (NodeModel node : nodes) {
            if (node.isUsable() && node.getReportedAtNanos() >= sinceNanos) {
                sum += node.getLoad().getContention();
                cpuShareSum += node.getLoad().getCpuShare();
                count++;
            }
        }
        contention = sum / Math.max(1, count);
        cpuShare = cpuShareSum / Math.max(1, count);
    }

    /** Returns the share of its CPU limit that a typical node spends on rows. */
    double getCpuShare() {
        return cpuShare;
    }

    /** Returns the probability that a thread finds every core busy on the machine of a typical node. */
    public double getContention() {
        return contention;
    }

    private double computeMedian(ToDoubleFunction<WorkerLoad> getValue) {
        double[] values = new double[nodes.size()];
        int count = 0;
        for (NodeModel node : nodes) {
            if (node.isUsable()) {
                values[count++] = getValue.applyAsDouble(node.getLoad());
            }
        }
        Arrays.sort(values, 0, count);
        return values[count / 2];
    }

    private static int countUsable(List<NodeModel> candidates) {
        int count = 0;
        for (NodeModel node : candidates) {
            count += node.isUsable() ? 1 : 0;
        }
        return count;
    }

    /** Returns the workers of this coordinator's shard and those that it has borrowed, or all workers while most of those are unusable. */
    public List<NodeModel> getNodes() {
        return nodes;
    }

    List<NodeModel> getAllNodes() {
        return allNodes;
    }

    boolean hasWorkingScorers(long scorerDigest, ScorerSet taskScorers, long nowNanos) {
        for (NodeModel node : nodes) {
            if (node.isUsable() && node.hasWorkingScorers(scorerDigest, taskScorers, nowNanos)) {
                return true;
            }
        }
        return false;
    }

    boolean hasScoringWorker() {
        return nodes.stream().anyMatch(node -> !node.getLoad().getCannotScore());
    }

    public double getUnusableShare() {
        return 1 - (double) countUsable(nodes) / Math.max(1, nodes.size());
    }

    public double getUtilization() {
        return utilization;
    }

    public double getRoundTripNanos() {
        return roundTripNanos;
    }

    /** Predicts the wall time that a typical node takes for {@code work}. */
    public double predictRunNanos(Work work) {
        return work.getWallNanos(scoreSpeed, joinSpeed);
    }

    /** Predicts the wall time that a node of the median speed takes for {@code work}. */
    public double predictMedianRunNanos(Work work) {
        return work.getWallNanos(medianScoreSpeed, medianJoinSpeed);
    }

    /** Predicts the wall time that all nodes together take for {@code work}, if they have no other. */
    public double predictDrainNanos(Work work) {
        return work.getWallNanos(scoreCapacity, joinCapacity);
    }
}
