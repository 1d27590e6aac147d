package io.shunt.catalog;

import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ReplicaGroup;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Joins a topology that a recovery missed with that of the recovered catalog, whose changes are the later ones. See
 * journal/repeated-recovery-drops-members.md.
 */
final class TopologyMerger {
    private TopologyMerger() {}

    /** Notes what {@code request} changes, while a node that the last recovery missed may still return. */
    static void recordChange(ClusterState.Builder topology, CatalogRequest request) {
        if (topology.getLineage().getUnsurveyedNodeIdsCount() > 0
                && !request.hasCreateToken()
                && !request.hasRevokeToken()) {
            addSubjects(topology, TopologyChanges.listSubjects(request));
        }
    }

    /** Applies {@code revokedIds}, and the changes of {@code recovered} since its recovery, to {@code missed}. */
    static void mergeTopology(ClusterState.Builder missed, Set<Long> revokedIds, ClusterState recovered) {
        RevokedTokens.mergeTokens(missed, revokedIds, recovered);
        List<String> subjects = recovered.getSubjectsChangedSinceRecoveryList();
        mergeMembers(missed, recovered, Set.copyOf(subjects));
        mergeGroups(missed, recovered);
        // The recovered catalog's rules may use any of its scorers.
        if (subjects.contains(TopologyChanges.SCORERS_SUBJECT)
                || recovered.getScorerNamesCount() > missed.getScorerNamesCount()) {
            missed.setScorerDigest(recovered.getScorerDigest())
                    .clearScorerNames()
                    .addAllScorerNames(recovered.getScorerNamesList());
        }
        addSubjects(missed, subjects);
    }

    /** Returns those of {@code nodeIds} that were removed from {@code recovered} since its recovery. */
    static Set<String> findRemovedIds(Set<String> nodeIds, ClusterState recovered) {
        Set<String> subjects = Set.copyOf(recovered.getSubjectsChangedSinceRecoveryList());
        Set<String> removedIds = new HashSet<>(nodeIds);
        removedIds.removeIf(id -> !subjects.contains(TopologyChanges.formatMemberSubject(id)));
        recovered.getMembersList().forEach(member -> removedIds.remove(member.getId()));
        return removedIds;
    }

    private static void mergeMembers(ClusterState.Builder missed, ClusterState recovered, Set<String> subjects) {
        Map<String, Member> memberById = new LinkedHashMap<>();
        missed.getMembersList().forEach(member -> memberById.put(member.getId(), member));
        memberById.keySet().removeAll(findRemovedIds(memberById.keySet(), recovered));
        for (Member member : recovered.getMembersList()) {
            if (subjects.contains(TopologyChanges.formatMemberSubject(member.getId()))) {
                memberById.put(member.getId(), member);
            } else if (member.getRole() == NodeRole.INTAKE) {
                // An intake node is never removed, and may be a replica of an added group.
                memberById.putIfAbsent(member.getId(), member);
            }
        }
        missed.clearMembers().addAllMembers(memberById.values());
    }

    /** If both histories gave a group's id to different stations, the intake nodes refuse the rows that no longer fit. */
    private static void mergeGroups(ClusterState.Builder missed, ClusterState recovered) {
        for (ReplicaGroup group : recovered.getGroupsList()) {
            if (missed.getGroupsList().stream()
                    .allMatch(other -> other.getId() != group.getId()
                            && Collections.disjoint(other.getStationsList(), group.getStationsList()))) {
                missed.addGroups(group);
            }
            if (missed.getGroupsList().contains(group)
                    && recovered.getStartedGroupIdsList().contains(group.getId())
                    && !missed.getStartedGroupIdsList().contains(group.getId())) {
                missed.addStartedGroupIds(group.getId());
            }
        }
        if (!missed.getLineage().getAwaitsRestore()) {
            TopologyChanges.placeNewStations(missed);
        }
    }

    private static void addSubjects(ClusterState.Builder topology, List<String> addedSubjects) {
        Set<String> subjects = new LinkedHashSet<>(topology.getSubjectsChangedSinceRecoveryList());
        subjects.addAll(addedSubjects);
        topology.clearSubjectsChangedSinceRecovery().addAllSubjectsChangedSinceRecovery(subjects);
    }
}
