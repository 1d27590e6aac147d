package io.shunt.storage;

import io.shunt.protocol.Assignment;
import io.shunt.protocol.CoordinatorRouting;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.Member;
import java.util.List;

/**
 * The coordinator loops to which clients send the scans of an intake node's groups. The {@link RollbackDetector} reports them in
 * advance, or the first load and each failover would make all intake nodes report at once, and pins would wait behind that.
 */
final class LikelyWriters {
    private List<String> coordinatorIds = List.of();
    private List<Integer> groupIds = List.of();
    private List<String> loopIds = List.of();

    /** Computes the assignment only if the coordinators or the groups have changed. An outdated result costs only reports. */
    void updateLoopIds(Topology topology, List<String> newCoordinatorIds, List<Integer> newGroupIds) {
        if (!newCoordinatorIds.equals(coordinatorIds) || !newGroupIds.equals(groupIds)) {
            coordinatorIds = newCoordinatorIds;
            groupIds = newGroupIds;
            var assignment = new Assignment(topology.getState());
            loopIds = groupIds.stream()
                    .filter(assignment::hasGroup)
                    .flatMap(groupId ->
                            assignment.listLoops(groupId).stream().limit(CoordinatorRouting.MAX_LIVE_CANDIDATE_COUNT))
                    .map(Member::getId)
                    .distinct()
                    .toList();
        }
    }

    List<String> getLoopIds() {
        return loopIds;
    }
}
