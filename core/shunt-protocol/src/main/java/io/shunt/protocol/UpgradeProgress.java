package io.shunt.protocol;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.wire.FleetStatus;
import io.shunt.protocol.wire.NodeStatus;
import java.util.List;
import java.util.stream.Collectors;

/** Compares the cluster version of {@code status} with what its nodes support. */
public record UpgradeProgress(FleetStatus status) {
    private static final int MAX_LISTED_NODE_COUNT = 5;

    /**
     * Returns the cluster version that every member supports. Throws {@code VERSION_CONFLICT} if only some members are
     * known to support a higher one than the cluster has.
     */
    public int selectClusterVersion() {
        int pendingCount = listPendingNodeIds().size();
        if (pendingCount == status.getNodesCount()) {
            return status.getClusterVersion();
        }
        if (pendingCount > 0) {
            throw new ShuntException(
                    ErrorCode.VERSION_CONFLICT,
                    "cluster_version=%d needs every member; upgrade, start or remove the older or unreachable %s"
                            .formatted(status.getClusterVersion() + 1, formatPendingNodeIds()));
        }
        return status.getNodesList().stream()
                .mapToInt(NodeStatus::getMaxClusterVersion)
                .min()
                .orElseThrow();
    }

    /** Returns an empty string unless a node supports a higher cluster version. */
    public String describeNextStep() {
        int pendingCount = listPendingNodeIds().size();
        if (pendingCount == status.getNodesCount()) {
            return "";
        }
        return pendingCount == 0
                ? "the upgrade is not finalized; once you need no rollback, run: shunt cluster finalize-upgrade"
                : "the upgrade is not finalized; not upgraded or unreachable: " + formatPendingNodeIds();
    }

    private List<String> listPendingNodeIds() {
        return status.getNodesList().stream()
                .filter(node -> node.getMaxClusterVersion() <= status.getClusterVersion())
                .map(NodeStatus::getId)
                .toList();
    }

    private String formatPendingNodeIds() {
        List<String> nodeIds = listPendingNodeIds();
        int omittedCount = nodeIds.size() - MAX_LISTED_NODE_COUNT;
        return nodeIds.stream()
                .limit(MAX_LISTED_NODE_COUNT)
                .collect(Collectors.joining(", ", "", omittedCount > 0 ? " and " + omittedCount + " more" : ""));
    }
}
