package io.shunt.protocol.runtime;

import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import java.util.ArrayList;
import java.util.List;

/**
 * Names the event loops of a coordinator, which has one for each core. Callers route to each loop as to a coordinator of
 * its own. The first loop has the node's id, and the others have ids such as {@code coordinator-0/3}. See
 * journal/decisions/event-loops.md.
 */
public final class LoopIds {
    /** A connection names its loop in 7 bits. */
    public static final int MAX_LOOP_COUNT = 128;

    /** No node id contains it. */
    private static final char SEPARATOR = '/';

    private LoopIds() {}

    public static String formatLoopId(String nodeId, int loopIndex) {
        return loopIndex == 0 ? nodeId : nodeId + SEPARATOR + loopIndex;
    }

    public static String getNodeId(String loopId) {
        int separatorIndex = loopId.indexOf(SEPARATOR);
        return separatorIndex < 0 ? loopId : loopId.substring(0, separatorIndex);
    }

    public static int getLoopIndex(String loopId) {
        int separatorIndex = loopId.indexOf(SEPARATOR);
        return separatorIndex < 0 ? 0 : Integer.parseInt(loopId, separatorIndex + 1, loopId.length(), 10);
    }

    /**
     * Returns {@code members}, then the second loop of each, and so on. Work that takes the leading entries thus spreads
     * over all machines.
     */
    public static List<Member> listLoops(List<Member> members) {
        List<Member> loops = new ArrayList<>(members);
        for (int loopIndex = 1, previousSize = 0;
                loopIndex < MAX_LOOP_COUNT && loops.size() > previousSize;
                loopIndex++) {
            previousSize = loops.size();
            for (Member member : members) {
                if (member.getRole() == NodeRole.COORDINATOR && loopIndex < member.getLoopCount()) {
                    loops.add(member.toBuilder()
                            .setId(formatLoopId(member.getId(), loopIndex))
                            .build());
                }
            }
        }
        return List.copyOf(loops);
    }
}
