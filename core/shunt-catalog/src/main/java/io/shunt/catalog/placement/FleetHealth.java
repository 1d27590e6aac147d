package io.shunt.catalog.placement;

import io.shunt.protocol.GroupChanges;
import io.shunt.protocol.wire.IntakeHealth;
import io.shunt.protocol.wire.ReplicaGroup;
import java.time.Duration;
import java.util.Map;
import java.util.Set;

/**
 * An immutable result of the {@link FailureDetector}. A node that is in neither map has not been probed yet.
 *
 * @param replyByNodeId the nodes that answered their last probe
 * @param fullNodeIds the nodes on which a copy has recently lacked disk space
 */
record FleetHealth(
        Map<String, IntakeHealth> replyByNodeId, Map<String, Duration> downtimeByNodeId, Set<String> fullNodeIds) {
    boolean isReachable(String nodeId) {
        return replyByNodeId.containsKey(nodeId);
    }

    boolean isUnreachableFor(String nodeId, Duration minDowntime) {
        Duration downtime = downtimeByNodeId.get(nodeId);
        return downtime != null && downtime.compareTo(minDowntime) >= 0;
    }

    /** Returns whether the node is reachable, and has all rows of {@code group}. */
    boolean isServing(String nodeId, ReplicaGroup group) {
        return getReply(nodeId).getReadyGroupIdsList().contains(group.getId())
                && !GroupChanges.isJoining(group, nodeId);
    }

    int countServingMembers(ReplicaGroup group) {
        return (int) group.getReplicasList().stream()
                .filter(nodeId -> isServing(nodeId, group))
                .count();
    }

    boolean canReceiveReplica(String nodeId) {
        return getReply(nodeId).getIsReady() && !fullNodeIds.contains(nodeId);
    }

    private IntakeHealth getReply(String nodeId) {
        return replyByNodeId.getOrDefault(nodeId, IntakeHealth.getDefaultInstance());
    }
}
