package io.shunt.cli.cluster;

import io.shunt.client.ReplacementCheck;
import io.shunt.protocol.GroupChanges;
import io.shunt.protocol.wire.FleetStatus;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.NodeStatus;
import io.shunt.protocol.wire.ReplicaGroup;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Selects nodes that may be down together. A batch lies in one rack, keeps every quorum, and leaves each kind of node
 * enough capacity. Nodes that are already down, unready or drained count against all of these.
 */
final class RestartPlanner {
    /** A batch does not raise the mean load of the remaining nodes of a pool above this, unless it has one of them. */
    private static final double MAX_REMAINING_LOAD = 0.8;

    private final FleetStatus status;
    private final List<ReplicaGroup> groups;
    private final double maxShare;
    private final List<NodeStatus> nodes;
    private final List<Constraint> constraints = new ArrayList<>();

    /** Of {@code nodeIds}, a batch may hold {@code maxCount}. */
    private record Constraint(String description, Set<String> nodeIds, int maxCount) {
        boolean allows(List<String> batch, String nodeId) {
            return !nodeIds.contains(nodeId)
                    || batch.stream().filter(nodeIds::contains).count() < maxCount;
        }
    }

    /** {@code maxShare} limits the share of the coordinators, intake nodes or join workers that is unavailable at once. */
    RestartPlanner(FleetStatus status, List<ReplicaGroup> groups, double maxShare) {
        this.status = status;
        this.groups = groups;
        this.maxShare = maxShare;
        int leaderRack = status.getNodesList().stream()
                .filter(node -> node.getId().equals(status.getCatalogLeader()))
                .mapToInt(NodeStatus::getRack)
                .findFirst()
                .orElse(-1);
        // With the leader's rack last, the leadership moves once.
        nodes = status.getNodesList().stream()
                .sorted(Comparator.comparing((NodeStatus node) -> node.getRack() == leaderRack)
                        .thenComparingInt(NodeStatus::getRack))
                .toList();
        List<NodeStatus> replicas = listNodes(node -> node.getRole() == NodeRole.CATALOG);
        addQuorum("the catalog's majority", replicas, replicas.size() / 2 + 1);
        for (ReplicaGroup group : groups) {
            addQuorum(
                    "the quorum of replica group " + group.getId(),
                    listNodes(node -> group.getReplicasList().contains(node.getId())),
                    group.getWriteQuorum());
            // A joining member's node is ready, but does not answer sweeps of older rows.
            List<String> completeIds = GroupChanges.listCompleteMembers(group);
            addQuorum(
                    "the quorum of replica group " + group.getId(),
                    listNodes(node -> completeIds.contains(node.getId())),
                    group.getReadQuorum());
        }
        addPool("coordinator", Set.of(NodeRole.COORDINATOR), maxShare);
        addPool("intake node", Set.of(NodeRole.INTAKE), maxShare);
        addPool("rule or mixed worker", Set.of(NodeRole.RULE, NodeRole.MIXED), maxShare);
        Set<String> scoringIds = collectIds(
                nodes.stream().filter(node -> isServing(node) && node.hasScorerDigest() && !node.getCannotScore()));
        constraints.add(new Constraint("the last worker that can score", scoringIds, scoringIds.size() - 1));
        addWitnessMajority(replicas);
    }

    /** Returns whether the node has caught up. It may still be drained. */
    static boolean isReady(NodeStatus node) {
        return ReplacementCheck.isReady(node);
    }

    private static boolean isServing(NodeStatus node) {
        return isReady(node) && node.getHealth() != NodeStatus.Health.DRAINING;
    }

    /** Returns what the cluster would lose if the node stopped now. */
    Optional<String> findOutage(String nodeId) {
        return constraints.stream()
                .filter(constraint -> !constraint.allows(List.of(), nodeId))
                .map(Constraint::description)
                .findFirst();
    }

    /** Returns the unready nodes if only they prevent the restart of one of {@code nodeIds}, and else none. */
    List<String> listAwaitedNodeIds(Set<String> nodeIds) {
        return listObstacleIds(nodeIds, node -> !isReady(node));
    }

    /** Says how to avoid the outage of one of {@code nodeIds}. */
    String describeRemedy(Set<String> nodeIds) {
        List<String> obstacleIds = listObstacleIds(nodeIds, node -> !isServing(node));
        return obstacleIds.isEmpty()
                ? "repair or add nodes, or pass --allow-outage"
                : "repeat the command once these nodes are ready and not drained: " + String.join(" ", obstacleIds);
    }

    /** Returns the nodes that meet {@code isObstacle}, if {@code nodeIds} cause an outage now, but none once those nodes serve. */
    private List<String> listObstacleIds(Set<String> nodeIds, Predicate<NodeStatus> isObstacle) {
        FleetStatus.Builder repairedStatus = status.toBuilder();
        for (NodeStatus.Builder node : repairedStatus.getNodesBuilderList()) {
            if (isObstacle.test(node.build())) {
                node.setHealth(NodeStatus.Health.READY).clearUnreadyReason().clearRecoveringGroupCount();
                if (node.getRole() != NodeRole.CATALOG && node.getRole() != NodeRole.COORDINATOR) {
                    // A worker counts as scoring if it has this field, which the status of an unreachable one lacks.
                    node.setScorerDigest("").clearCannotScore();
                }
            }
        }
        return causesOutage(nodeIds)
                        && !new RestartPlanner(repairedStatus.build(), groups, maxShare).causesOutage(nodeIds)
                ? listNodes(isObstacle).stream().map(NodeStatus::getId).toList()
                : List.of();
    }

    private boolean causesOutage(Set<String> nodeIds) {
        return nodeIds.stream().anyMatch(id -> findOutage(id).isPresent());
    }

    /** Divides the nodes into batches. A node that causes an outage is a batch of its own. */
    List<List<String>> planBatches(Set<String> nodeIds) {
        List<NodeStatus> pendingNodes = new ArrayList<>(listNodes(node -> nodeIds.contains(node.getId())));
        List<List<String>> batches = new ArrayList<>();
        while (!pendingNodes.isEmpty()) {
            NodeStatus first = pendingNodes.removeFirst();
            List<String> batch = new ArrayList<>(List.of(first.getId()));
            if (findOutage(first.getId()).isEmpty()) {
                for (NodeStatus node : pendingNodes) {
                    if (node.getRack() == first.getRack()
                            && constraints.stream().allMatch(constraint -> constraint.allows(batch, node.getId()))) {
                        batch.add(node.getId());
                    }
                }
            }
            pendingNodes.removeIf(node -> batch.contains(node.getId()));
            batches.add(batch);
        }
        return batches;
    }

    /** Replicas restart one at a time, because each start may be on an old disk. */
    private void addQuorum(String description, List<NodeStatus> replicas, int quorum) {
        Set<String> readyIds = collectIds(replicas.stream().filter(RestartPlanner::isReady));
        constraints.add(new Constraint(description, readyIds, Math.min(1, readyIds.size() - quorum)));
    }

    /**
     * The catalog needs most of the other nodes while one of its replicas restarts, for a revocation, and for each change if
     * it has one replica. Such a node need not be ready.
     */
    private void addWitnessMajority(List<NodeStatus> replicas) {
        String description = "the majority of the nodes outside the catalog";
        List<NodeStatus> witnesses = listNodes(node -> node.getRole() != NodeRole.CATALOG);
        Set<String> reachableIds =
                collectIds(witnesses.stream().filter(node -> node.getHealth() != NodeStatus.Health.UNREACHABLE));
        int spareCount = reachableIds.size() - (witnesses.size() / 2 + 1);
        constraints.add(new Constraint(description, reachableIds, spareCount));
        if (spareCount < 0) {
            constraints.add(
                    new Constraint(description, collectIds(replicas.stream().filter(RestartPlanner::isReady)), 0));
        }
    }

    private void addPool(String name, Set<NodeRole> roles, double maxShare) {
        List<NodeStatus> pool = listNodes(node -> roles.contains(node.getRole()));
        Set<String> servingIds = collectIds(pool.stream().filter(RestartPlanner::isServing));
        double load = pool.stream().mapToDouble(NodeStatus::getLoad).sum();
        int neededCount = (int) Math.ceil(Math.max(load / MAX_REMAINING_LOAD, pool.size() * (1 - maxShare)));
        constraints.add(new Constraint(
                "the last " + name,
                servingIds,
                Math.min(servingIds.size() - 1, Math.max(1, servingIds.size() - neededCount))));
    }

    private List<NodeStatus> listNodes(Predicate<NodeStatus> condition) {
        return nodes.stream().filter(condition).toList();
    }

    private static Set<String> collectIds(Stream<NodeStatus> nodes) {
        return nodes.map(NodeStatus::getId).collect(Collectors.toSet());
    }
}
