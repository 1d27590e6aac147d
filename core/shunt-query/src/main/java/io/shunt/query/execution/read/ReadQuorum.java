package io.shunt.query.execution.read;

import io.shunt.api.Limits;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.query.cost.NodeModel;
import io.shunt.rules.ScanFilter;

/**
 * The final answers of a group's replicas to one read. Its rows are known only when R distinct replicas have each answered
 * completely, because only then must one of them belong to every write quorum.
 */
final class ReadQuorum {
    private final ReplicaSet replicas;
    private final int requiredCount;
    /** Bit masks of indexes into the replicas. */
    private int completeReplicas;

    private int expiredReplicas;

    ReadQuorum(ReplicaSet replicas, int requiredCount) {
        this.replicas = replicas;
        this.requiredCount = requiredCount;
    }

    int getRequiredCount() {
        return requiredCount;
    }

    int getCompleteCount() {
        return Integer.bitCount(completeReplicas);
    }

    boolean isReached() {
        return getCompleteCount() >= requiredCount;
    }

    /** Returns whether {@code node} has purged rows of the range, so that no repeat of the read can succeed there. */
    boolean isExpired(NodeModel node) {
        return (expiredReplicas & getBit(node)) != 0;
    }

    void recordComplete(NodeModel node) {
        completeReplicas |= getBit(node);
    }

    /** Throws {@link io.shunt.api.ShuntException} if the read can no longer reach its quorum. */
    void recordRefusal(NodeModel node, ScanPage.Status status, long nowNanos) {
        switch (status) {
            // The replica is healthy, and is asked again after a delay.
            case BUSY -> {}
            case FILTER_TOO_LARGE -> throw ScanFilter.createSizeError(Limits.MAX_COMPILED_FILTER_BYTES);
            case OUTSIDE_RETENTION, PURGED_EARLY -> {
                expiredReplicas |= getBit(node);
                if (replicas.nodes().size() - Integer.bitCount(expiredReplicas) < requiredCount) {
                    throw replicas.createRetentionError(status);
                }
            }
            default -> node.recordReadRefusal(nowNanos);
        }
    }

    private int getBit(NodeModel node) {
        return 1 << replicas.nodes().indexOf(node);
    }
}
