package io.shunt.query.execution.read;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.GroupChanges;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.ScanRange;
import io.shunt.query.cost.NodeModel;
import io.shunt.query.execution.task.HealthMonitor;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The replicas from which one query may read {@code range}, in the order of preference. */
record ReplicaSet(Topology topology, ReplicaGroup group, ScanRange range, List<NodeModel> nodes) {
    /** Returns the replicas of the group of {@code range} in random order. */
    static ReplicaSet create(Topology topology, ScanRange range, HealthMonitor health, RandomGenerator random) {
        ReplicaGroup group = topology.requireGroup(range.getStations(0));
        List<NodeModel> nodes = new ArrayList<>(group.getReplicasCount());
        for (String nodeId : group.getReplicasList()) {
            NodeModel node = health.findNode(nodeId);
            if (node != null) {
                nodes.add(random.nextInt(nodes.size() + 1), node);
            }
        }
        return new ReplicaSet(topology, group, range, nodes);
    }

    /** Returns whether {@code newest}, which is no older than this set's topology, has other members or quorums for the group. */
    boolean isOutdatedBy(Topology newest) {
        ReplicaGroup newestGroup = newest.findGroup(range.getStations(0));
        return newestGroup != null && !newestGroup.equals(group);
    }

    /** Returns the replicas of the same range in {@code newest}. Answers from the two sets make no quorum together. */
    ReplicaSet createSuccessor(Topology newest, HealthMonitor health, RandomGenerator random) {
        return create(newest, bindRange(range, newest.requireGroup(range.getStations(0))), health, random);
    }

    /** Returns {@code range} with the epochs of {@code group}. */
    static ScanRange bindRange(ScanRange range, ReplicaGroup group) {
        return range.toBuilder()
                .clearGroupId()
                .clearGroupEpoch()
                .clearPreviousGroupEpoch()
                .mergeFrom(GroupChanges.createRange(group).build())
                .build();
    }

    static boolean isHealthy(NodeModel node, long nowNanos) {
        return node.isUsable() && !node.hasRefusedRead(nowNanos);
    }

    int getReadQuorum() {
        return group.getReadQuorum();
    }

    /** Returns null while enough replicas are healthy. */
    @Nullable
    Failure findQuorumFailure(long nowNanos) {
        long healthyCount =
                nodes.stream().filter(node -> isHealthy(node, nowNanos)).count();
        return healthyCount >= getReadQuorum()
                ? null
                : Failures.create(
                        ErrorCode.INPUT_UNAVAILABLE,
                        "cause=quorum: %d of the %d required replicas serve the scans of stations=%s"
                                .formatted(healthyCount, getReadQuorum(), range.getStationsList()));
    }

    ShuntException createRetentionError(ScanPage.Status status) {
        if (status == ScanPage.Status.PURGED_EARLY) {
            return new ShuntException(
                    ErrorCode.INPUT_UNAVAILABLE,
                    "cause=quorum: scans between from and to were purged before the intake nodes' clocks were set back");
        }
        return new ShuntException(
                ErrorCode.OUTSIDE_RETENTION,
                "from is older than the retention of %d s%s"
                        .formatted(
                                topology.getState().getRetentionMillis() / 1_000,
                                topology.getState().hasRetentionIncrease()
                                        ? ", or than scans that expired before its increase"
                                        : ""));
    }
}
