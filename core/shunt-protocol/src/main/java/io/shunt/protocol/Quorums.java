package io.shunt.protocol;

import io.shunt.api.ShuntException;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.ReplicaGroup;
import java.util.List;
import java.util.stream.Collectors;

/** N, W and R: the copies of a scan, the fsyncs that confirm a write, and the replicas that a sweep reads. */
public record Quorums(int replicaCount, int writeQuorum, int readQuorum) {
    public static final int DEFAULT_REPLICA_COUNT = 4;

    /** For three or more zones. With at most {@link #MAX_REPLICAS_PER_ZONE} in each, any one zone's loss leaves both quorums. */
    public static final Quorums ZONED = new Quorums(6, 4, 3);

    public static final int MAX_REPLICAS_PER_ZONE = 2;

    public Quorums {
        // Scan storage keeps sets of replicas in the bits of an int.
        if (replicaCount > Integer.SIZE) {
            throw ShuntException.invalidArgument("N=%d: expected at most %d".formatted(replicaCount, Integer.SIZE));
        }
        if (Math.max(writeQuorum, readQuorum) > replicaCount || writeQuorum + readQuorum <= replicaCount) {
            throw ShuntException.invalidArgument("N=%d, W=%d, R=%d: expected W <= N, R <= N and W + R > N"
                    .formatted(replicaCount, writeQuorum, readQuorum));
        }
    }

    /** Returns whether one of several disks would confirm a scan alone, and so could lose it. */
    public boolean confirmsSingleCopy() {
        return writeQuorum == 1 && replicaCount > 1;
    }

    /** Returns the quorums that {@code group} has once any pending change is complete. */
    public static Quorums fromGroup(ReplicaGroup group) {
        return new Quorums(
                group.getReplicasCount(),
                group.getWriteQuorum(),
                group.hasChange() ? group.getChange().getFinalReadQuorum() : group.getReadQuorum());
    }

    /** Returns {@link #ZONED} if the zones of {@code intakeNodes} can hold such a group, and otherwise the default for their count. */
    public static Quorums getDefault(List<Member> intakeNodes) {
        long maxReplicaCount =
                intakeNodes.stream()
                        .collect(Collectors.groupingBy(Member::getZone, Collectors.counting()))
                        .values()
                        .stream()
                        .mapToLong(nodeCount -> Math.min(nodeCount, MAX_REPLICAS_PER_ZONE))
                        .sum();
        return maxReplicaCount >= ZONED.replicaCount() ? ZONED : getDefault(intakeNodes.size());
    }

    /** Returns 4, 3, 2, or majority writes to all nodes if there are fewer than 4. */
    public static Quorums getDefault(int intakeNodeCount) {
        return createMajority(Math.clamp(intakeNodeCount, 1, DEFAULT_REPLICA_COUNT));
    }

    /** Returns majority writes to {@code replicaCount} replicas, with the smallest read quorum. */
    public static Quorums createMajority(int replicaCount) {
        int writeQuorum = replicaCount / 2 + 1;
        return new Quorums(replicaCount, writeQuorum, replicaCount - writeQuorum + 1);
    }
}
