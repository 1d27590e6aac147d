package io.shunt.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.GroupChanges;
import io.shunt.protocol.wire.AdminRequest;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.FleetStatus;
import io.shunt.protocol.wire.NodeStatus;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.StatusRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Checks that the replacement of a node loses no confirmed scan. The command line and the HTTP API share it. */
public final class ReplacementCheck {
    private static final Executor POLL_EXECUTOR = CompletableFuture.delayedExecutor(200, MILLISECONDS);

    private ReplacementCheck() {}

    /**
     * Fails with {@code CONFIRMATION_REQUIRED} unless the ready peers of {@code nodeId} intersect every write quorum of its
     * replica groups. Returns the topology epoch at its start, for {@code copies_checked_epoch}.
     *
     * @param overrideName what the caller passes to skip the check, for the error message
     */
    public static CompletableFuture<Long> checkOtherCopies(
            ShuntClient client, String nodeId, String overrideName, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        return WireClient.of(client)
                .callCatalog(CatalogRequest.newBuilder().setGetTopology(true).build(), timeout)
                .thenCompose(response -> {
                    ClusterState topology = response.getTopology();
                    List<ReplicaGroup> groups = topology.getGroupsList().stream()
                            .filter(group ->
                                    GroupChanges.listParticipants(group).contains(nodeId))
                            .toList();
                    CompletableFuture<Void> check = groups.isEmpty()
                            ? CompletableFuture.allOf()
                            : readStatus(client, topology.getEpoch(), deadlineNanos)
                                    .thenAccept(status ->
                                            groups.forEach(group -> checkGroup(group, status, nodeId, overrideName)));
                    return check.thenApply(_ -> topology.getEpoch());
                });
    }

    /** A cached status from before {@code minEpoch} can show the previous machine of a replaced peer as ready. */
    private static CompletableFuture<FleetStatus> readStatus(ShuntClient client, long minEpoch, long deadlineNanos) {
        long remainingNanos = deadlineNanos - System.nanoTime();
        if (remainingNanos <= 0) {
            throw new ShuntException(
                    ErrorCode.DEADLINE_EXCEEDED,
                    "the node was not replaced, because no status had topology_epoch=%d in time".formatted(minEpoch));
        }
        AdminRequest request = AdminRequest.newBuilder()
                .setStatus(StatusRequest.getDefaultInstance())
                .build();
        return WireClient.of(client)
                .callAdmin(request, Duration.ofNanos(remainingNanos))
                .thenCompose(response -> response.getStatus().getTopologyEpoch() >= minEpoch
                        ? CompletableFuture.completedFuture(response.getStatus())
                        : CompletableFuture.allOf()
                                .thenComposeAsync(_ -> readStatus(client, minEpoch, deadlineNanos), POLL_EXECUTOR));
    }

    private static void checkGroup(ReplicaGroup group, FleetStatus status, String nodeId, String overrideName) {
        long readyCount = status.getNodesList().stream()
                .filter(node -> !node.getId().equals(nodeId)
                        && GroupChanges.listCompleteMembers(group).contains(node.getId()))
                .filter(ReplacementCheck::isReady)
                .count();
        int neededCount = GroupChanges.getSourceQuorum(group);
        if (readyCount < neededCount) {
            throw new ShuntException(
                    ErrorCode.CONFIRMATION_REQUIRED,
                    "%d other replicas of group %d are ready, and %d are needed to hold every confirmed scan; start them, or pass %s"
                            .formatted(readyCount, group.getId(), neededCount, overrideName));
        }
    }

    /** Returns whether the node has caught up. It may still be drained. */
    public static boolean isReady(NodeStatus node) {
        return node.getHealth() != NodeStatus.Health.UNREACHABLE
                && node.getUnreadyReason().isEmpty()
                && node.getRecoveringGroupCount() == 0;
    }
}
