package io.shunt.catalog.pin;

import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.LoopIds;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Arranges the coordinators in levels, in order of membership. Only the first level asks the catalog replicas; every
 * other coordinator asks one of the level above. See journal/decisions/pin-relay.md.
 */
final class PinTree {
    /** The parent and its substitutes. */
    private static final int RELAY_COUNT = 3;

    private static final int ROOT_COUNT = 8;
    private static final int MAX_CHILD_COUNT = 7;

    private PinTree() {}

    /**
     * @param level the number of relays on the path to the replicas
     * @param relayIds the parent, and then random substitutes from its level
     */
    record Placement(int level, List<String> relayIds) {}

    static Placement placeCoordinator(Topology topology, String nodeId, RandomGenerator random) {
        if (LoopIds.getLoopIndex(nodeId) > 0) {
            // The loops of a process share the rounds of its first one.
            String firstLoopId = LoopIds.getNodeId(nodeId);
            Placement first = placeCoordinator(topology, firstLoopId, random);
            return new Placement(
                    first.level() + 1,
                    Stream.concat(Stream.of(firstLoopId), first.relayIds().stream())
                            .limit(RELAY_COUNT)
                            .toList());
        }
        List<String> ids = topology.getMembers(NodeRole.COORDINATOR).stream()
                .map(Member::getId)
                .toList();
        int index = ids.indexOf(nodeId);
        if (index < ROOT_COUNT) {
            return new Placement(0, List.of());
        }
        int level = 1;
        int levelStart = 0;
        int levelSize = ROOT_COUNT;
        while (index >= levelStart + levelSize + levelSize * MAX_CHILD_COUNT) {
            level++;
            levelStart += levelSize;
            levelSize *= MAX_CHILD_COUNT;
        }
        List<String> relayIds = new ArrayList<>(ids.subList(levelStart, levelStart + levelSize));
        Collections.swap(relayIds, 0, (index - levelStart) % levelSize);
        Collections.shuffle(relayIds.subList(1, levelSize), random);
        return new Placement(level, relayIds.subList(0, RELAY_COUNT));
    }
}
