package io.shunt.catalog.placement;

import io.shunt.protocol.GroupChanges;
import io.shunt.protocol.wire.IntakeHealth;
import io.shunt.protocol.wire.ReplicaGroup;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * An immutable result of the {@link FailureDetector}. A node that is in neither map has not been probed yet.
 *
 * @param replyByNodeId the nodes that answered their last probe
 * @param repairTimerByNodeId the part of each downtime that counts towards {@code repair_after_s}, under earlier leaders too
 * @param fullNodeIds the nodes on which a copy has recently lacked disk space
 * @param returnedNodeIds the ready nodes whose outage has ended within {@link ReturnTracker#RETURN_PERIOD}
 */
record FleetHealth(
        Map<String, IntakeHealth> replyByNodeId,
        Map<String, Duration> downtimeByNodeId,
        Map<String, Duration> repairTimerByNodeId,
        Set<String> fullNodeIds,
        Set<String> returnedNodeIds) {
    boolean isReachable(String nodeId) {
        return replyByNodeId.containsKey(nodeId);
    }

    boolean isUnreachableFor(String nodeId, Duration minDowntime) {
        Duration downtime = downtimeByNodeId.get(nodeId);
        return downtime != null && downtime.compareTo(minDowntime) >= 0;
    }

    /** Returns whether the node is reachable, and has all rows of {@code group}. */
    boolean isServing(String nodeId, ReplicaGroup group) {
        return getReply(nodeId).containsBytesByReadyGroupId(group.getId()) && !GroupChanges.isJoining(group, nodeId);
    }

    int countServingMembers(ReplicaGroup group) {
        return (int) group.getReplicasList().stream()
                .filter(nodeId -> isServing(nodeId, group))
                .count();
    }

    boolean isReadyWithSpace(String nodeId) {
        return isReadyWithSpace(getReply(nodeId));
    }

    /** A node that has just started reports no space until it has checked its disk. */
    static boolean isReadyWithSpace(IntakeHealth reply) {
        return reply.getIsReady() && reply.getSpareBytes() > 0;
    }

    boolean canReceiveReplica(String nodeId) {
        return getReply(nodeId).getIsReady() && !fullNodeIds.contains(nodeId);
    }

    /** Returns a test of whether a node's disk can take a copy of {@code group}, at the size that most of its members report. */
    Predicate<String> createSpaceTest(ReplicaGroup group) {
        long[] byteCounts = group.getReplicasList().stream()
                .filter(memberId -> isServing(memberId, group))
                .mapToLong(memberId -> getReply(memberId).getBytesByReadyGroupIdOrThrow(group.getId()))
                .sorted()
                .toArray();
        long byteCount = byteCounts.length == 0 ? 0 : byteCounts[byteCounts.length / 2];
        return nodeId -> getReply(nodeId).getSpareBytes() > byteCount;
    }

    boolean hasCopied(String nodeId, ReplicaGroup group) {
        return GroupChanges.hasCopied(group, getReply(nodeId).getCopiesList());
    }

    private IntakeHealth getReply(String nodeId) {
        return replyByNodeId.getOrDefault(nodeId, IntakeHealth.getDefaultInstance());
    }
}
