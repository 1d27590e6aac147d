package io.shunt.cli.cluster;

import io.shunt.cli.query.StatusCommand;
import io.shunt.client.ShuntClient;
import io.shunt.client.WireClient;
import io.shunt.protocol.wire.CatalogRequest;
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

    /** Coordinators and clients learn of a drain within this time, which also exceeds the age of a cached status. */
    private static final Duration DRAIN_DELAY = Duration.ofSeconds(2);

    private final ShuntClient client;
    private final List<NodeStatus> nodes;
    private final Duration timeout;

    /** From the catalog, because the status of an unreachable node does not show a drain. */
    private final Set<String> alreadyDrainedIds;

    /** The catalog refuses to drain the last join worker, whose restart is an outage anyway. */
    private final boolean hasLastJoinWorker;

    BatchRestart(ShuntClient client, List<NodeStatus> nodes, Duration timeout) {
        this.client = client;
        this.nodes = nodes;
        this.timeout = timeout;
        List<Member> members = WireClient.of(client)
                .callCatalog(CatalogRequest.newBuilder().setGetTopology(true).build(), REQUEST_TIMEOUT)
                .join()
                .getTopology()
                .getMembersList();
        alreadyDrainedIds =
                members.stream().filter(Member::getDraining).map(Member::getId).collect(Collectors.toSet());
        hasLastJoinWorker = members.stream()
                .filter(member -> isJoinWorker(member.getRole()) && !member.getDraining())
                .allMatch(member -> nodes.stream().anyMatch(node -> node.getId().equals(member.getId())));
    }

    private static boolean isJoinWorker(NodeRole role) {
        return role == NodeRole.RULE || role == NodeRole.MIXED;
    }

    /** A failure or a signal also undoes the drain. */
    void execute(NodeRestarter restarter) throws IOException, InterruptedException {
        var shutdownHook = new Thread(() -> setDraining(false));
        Runtime.getRuntime().addShutdownHook(shutdownHook);
        try (Closeable _ = () -> setDraining(false)) {
            setDraining(true);
            Thread.sleep(DRAIN_DELAY);
            long startNanos = System.nanoTime();
            restarter.restartNodes(nodes);
            awaitRestart(startNanos);
        } finally {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        }
    }

    /** A node that the operator had drained stays so. A catalog replica hands over its leadership when it stops. */
    private void setDraining(boolean isDraining) {
        List<String> nodeIds = nodes.stream()
                .filter(node -> node.getRole() != NodeRole.CATALOG && !alreadyDrainedIds.contains(node.getId()))
                .filter(node -> !(hasLastJoinWorker && isJoinWorker(node.getRole())))
                .map(NodeStatus::getId)
                .toList();
        if (!nodeIds.isEmpty()) {
            var draining = SetDraining.newBuilder()
                    .setNodeId(nodeIds.getFirst())
                    .addAllAdditionalNodeIds(nodeIds.subList(1, nodeIds.size()))
                    .setDraining(isDraining);
            WireClient.of(client)
                    .callCatalog(
                            CatalogRequest.newBuilder().setSetDraining(draining).build(), REQUEST_TIMEOUT)
                    .join();
        }
    }

    private void awaitRestart(long startNanos) throws IOException, InterruptedException {
        while (true) {
            Thread.sleep(POLL_INTERVAL);
            Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
            List<String> problems = listProblems(elapsed);
            if (problems.isEmpty()) {
                return;
            }
            if (elapsed.compareTo(timeout) > 0) {
                throw new IOException("after %d s, %s".formatted(timeout.toSeconds(), String.join("; ", problems)));
            }
        }
    }

    private List<String> listProblems(Duration elapsed) {
        Set<String> nodeIds = nodes.stream().map(NodeStatus::getId).collect(Collectors.toSet());
        try {
            return StatusCommand.readStatus(client).getNodesList().stream()
                    .filter(node -> nodeIds.contains(node.getId()))
                    .flatMap(node -> findProblem(node, elapsed).stream())
                    .toList();
        } catch (CompletionException e) {
            return List.of("no coordinator returns the status: " + e.getMessage());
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
