package io.shunt.cli.cluster;

import io.shunt.cli.query.StatusCommand;
import io.shunt.client.ShuntClient;
import io.shunt.client.WireClient;
import io.shunt.protocol.FeatureGate;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.NodeStatus;
import io.shunt.protocol.wire.SetDraining;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;

/** Takes one batch through a restart: drains it, restarts it, waits until it is ready, and gives it work again. */
final class BatchRestart {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    /** It exceeds the age of a cached status. Coordinators and clients also learn of a drain within this time. */
    static final Duration MAX_STATUS_AGE = Duration.ofSeconds(2);

    private final ShuntClient client;
    private final List<NodeStatus> nodes;
    private final Duration timeout;

    /** From the catalog, because the status of an unreachable node does not show a drain. */
    private final Set<String> alreadyDrainedIds;

    /** The catalog refuses to drain the last join worker, whose restart is an outage anyway. */
    private final boolean hasLastJoinWorker;

    private final boolean recordsDrainsInCatalog;

    BatchRestart(ShuntClient client, List<NodeStatus> nodes, Duration timeout) {
        this.client = client;
        this.nodes = nodes;
        this.timeout = timeout;
        ClusterState topology = readTopology(client);
        recordsDrainsInCatalog = FeatureGate.V0_6.isOpen(topology);
        List<Member> members = topology.getMembersList();
        alreadyDrainedIds =
                members.stream().filter(Member::getDraining).map(Member::getId).collect(Collectors.toSet());
        hasLastJoinWorker = members.stream()
                .filter(member -> isJoinWorker(member.getRole()) && !member.getDraining())
                .allMatch(member -> nodes.stream().anyMatch(node -> node.getId().equals(member.getId())));
    }

    private static boolean isJoinWorker(NodeRole role) {
        return role == NodeRole.RULE || role == NodeRole.MIXED;
    }

    static ClusterState readTopology(ShuntClient client) {
        return WireClient.of(client)
                .callCatalog(CatalogRequest.newBuilder().setGetTopology(true).build(), REQUEST_TIMEOUT)
                .join()
                .getTopology();
    }

    /** Returns the ready nodes. A failure or a signal also undoes the drain. After a kill, the next command does. */
    List<NodeStatus> execute(NodeRestarter restarter, DrainRecords records) throws IOException, InterruptedException {
        // A node that the operator had drained stays so. A catalog replica hands over its leadership when it stops.
        List<String> drainedIds = nodes.stream()
                .filter(node -> node.getRole() != NodeRole.CATALOG && !alreadyDrainedIds.contains(node.getId()))
                .filter(node -> !(hasLastJoinWorker && isJoinWorker(node.getRole())))
                .map(NodeStatus::getId)
                .toList();
        try (DrainRecords.LockedRecord record = records.createRecord(drainedIds)) {
            Runnable undoDrain = () -> {
                undoDrain(client, drainedIds);
                var _ = record.file().toFile().delete();
            };
            var shutdownHook = new Thread(undoDrain);
            Runtime.getRuntime().addShutdownHook(shutdownHook);
            try (Closeable _ = undoDrain::run) {
                setDraining(
                        client,
                        drainedIds,
                        SetDraining.newBuilder().setDraining(true).setIsForRestart(recordsDrainsInCatalog));
                Thread.sleep(MAX_STATUS_AGE);
                long startNanos = System.nanoTime();
                restarter.restartNodes(nodes);
                return awaitRestart(startNanos);
            } finally {
                Runtime.getRuntime().removeShutdownHook(shutdownHook);
            }
        }
    }

    static void undoDrain(ShuntClient client, List<String> nodeIds) {
        setDraining(client, nodeIds, SetDraining.newBuilder());
    }

    static void setDraining(ShuntClient client, List<String> nodeIds, SetDraining.Builder draining) {
        if (!nodeIds.isEmpty()) {
            draining.setNodeId(nodeIds.getFirst()).addAllAdditionalNodeIds(nodeIds.subList(1, nodeIds.size()));
            WireClient.of(client)
                    .callCatalog(
                            CatalogRequest.newBuilder().setSetDraining(draining).build(), REQUEST_TIMEOUT)
                    .join();
        }
    }

    private List<NodeStatus> awaitRestart(long startNanos) throws IOException, InterruptedException {
        Set<String> nodeIds = nodes.stream().map(NodeStatus::getId).collect(Collectors.toSet());
        while (true) {
            Thread.sleep(POLL_INTERVAL);
            Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
            List<String> problems;
            try {
                List<NodeStatus> statuses = StatusCommand.readStatus(client).getNodesList().stream()
                        .filter(node -> nodeIds.contains(node.getId()))
                        .toList();
                problems = statuses.stream()
                        .flatMap(node -> findProblem(node, elapsed).stream())
                        .toList();
                if (problems.isEmpty()) {
                    return statuses;
                }
            } catch (CompletionException e) {
                problems = List.of("no coordinator returns the status: " + e.getMessage());
            }
            if (elapsed.compareTo(timeout) > 0) {
                throw new IOException("after %d s, %s".formatted(timeout.toSeconds(), String.join("; ", problems)));
            }
        }
    }

    private static Optional<String> findProblem(NodeStatus node, Duration elapsed) {
        if (node.getHealth() == NodeStatus.Health.UNREACHABLE) {
            return Optional.of(node.getId() + " is unreachable");
        }
        if (node.getUptimeMillis() > elapsed.toMillis()) {
            return Optional.of(node.getId() + " has not restarted");
        }
        return RestartPlanner.isReady(node)
                ? Optional.empty()
                : Optional.of(node.getId() + " is not ready: " + node.getUnreadyReason());
    }
}
