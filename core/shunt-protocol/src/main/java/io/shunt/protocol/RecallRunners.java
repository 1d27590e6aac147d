package io.shunt.protocol;

import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** The order in which coordinators take a recall job. */
public final class RecallRunners {
    private RecallRunners() {}

    /** Returns every coordinator, with those that are drained last. Consecutive ids start at different ones. */
    public static List<String> listCandidateIds(Topology topology, long jobId) {
        List<Member> coordinators = new ArrayList<>(topology.getMembers(NodeRole.COORDINATOR));
        Collections.rotate(coordinators, Math.floorMod(jobId, Math.max(1, coordinators.size())));
        coordinators.sort(Comparator.comparing(Member::getDraining));
        return coordinators.stream().map(Member::getId).toList();
    }
}
