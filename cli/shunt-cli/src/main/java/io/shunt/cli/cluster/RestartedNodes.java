package io.shunt.cli.cluster;

import io.shunt.protocol.wire.FleetStatus;
import io.shunt.protocol.wire.NodeStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Detects the failure of a node that a command has restarted, also if a supervisor has started it once more. */
final class RestartedNodes {
    private record Uptime(long millis, long receivedAtNanos) {}

    private final Map<String, Uptime> uptimeByNodeId = new HashMap<>();

    void recordUptime(NodeStatus node, long receivedAtNanos) {
        uptimeByNodeId.put(node.getId(), new Uptime(node.getUptimeMillis(), receivedAtNanos));
    }

    /** Records the uptimes again, so that the drift between two clocks does not accumulate. */
    void refreshUptimes(FleetStatus status, long receivedAtNanos) {
        listNodes(status).forEach(node -> recordUptime(node, receivedAtNanos));
    }

    List<String> listProblems(FleetStatus status, long requestedAtNanos) {
        return listNodes(status).stream()
                .flatMap(node -> findProblem(node, requestedAtNanos).stream())
                .toList();
    }

    private List<NodeStatus> listNodes(FleetStatus status) {
        return status.getNodesList().stream()
                .filter(node -> uptimeByNodeId.containsKey(node.getId()))
                .toList();
    }

    private Optional<String> findProblem(NodeStatus node, long requestedAtNanos) {
        if (node.getHealth() == NodeStatus.Health.UNREACHABLE) {
            return Optional.of(node.getId() + " has become unreachable after its restart");
        }
        Uptime earlier = uptimeByNodeId.get(node.getId());
        if (earlier != null
                && node.getUptimeMillis() + BatchRestart.MAX_STATUS_AGE.toMillis()
                        < earlier.millis()
                                + Duration.ofNanos(requestedAtNanos - earlier.receivedAtNanos())
                                        .toMillis()) {
            return Optional.of(node.getId() + " has started again after its restart; see its log");
        }
        return RestartPlanner.isReady(node)
                ? Optional.empty()
                : Optional.of(node.getId() + " has become unready after its restart: " + node.getUnreadyReason());
    }
}
