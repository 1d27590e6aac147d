package io.shunt.catalog.recovery;

import io.shunt.api.ShuntException;
import io.shunt.catalog.CatalogState;
import io.shunt.catalog.TopologyChanges;
import io.shunt.catalog.scorer.ScorerUsage;
import io.shunt.protocol.GroupChanges;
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
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Joins a topology that a recovery missed with that of the recovered catalog, whose changes are the later ones. See
 * journal/bugs/repeated-recovery-drops-members.md.
 */
public final class TopologyMerger {
    private static final Logger LOG = LoggerFactory.getLogger(TopologyMerger.class);

    private TopologyMerger() {}

    /** Notes what {@code request} changes, while a node that the last recovery missed may still return. */
    public static void recordChange(ClusterState.Builder topology, CatalogRequest request) {
        if (topology.getLineage().getUnsurveyedNodeIdsCount() > 0
                && !request.hasCreateToken()
                && !request.hasRevokeToken()) {
            addSubjects(topology, TopologyChanges.listSubjects(request));
        }
    }

    /** Notes that a recovery which missed a node took the entries of {@code nodeIds} from the cluster file. */
    static void recordFileMembers(ClusterState.Builder topology, List<String> nodeIds) {
        addSubjects(
                topology,
                nodeIds.stream().map(TopologyMerger::formatFileMemberSubject).toList());
    }

    private static String formatFileMemberSubject(String nodeId) {
        return "file member " + nodeId;
    }

    /** Applies {@code revokedIds}, and the changes of {@code recovered} since its recovery, to {@code missed}. */
    public static void mergeTopology(ClusterState.Builder missed, Set<Long> revokedIds, ClusterState recovered) {
        RevokedTokens.mergeTokens(missed, revokedIds, recovered);
        List<String> subjects = recovered.getSubjectsChangedSinceRecoveryList();
        mergeMembers(missed, recovered, Set.copyOf(subjects));
        mergeGroups(missed, recovered);
        if (subjects.contains(TopologyChanges.SCORERS_SUBJECT)) {
            copyScorers(missed, recovered);
        }
        addSubjects(missed, subjects);
    }

    /** Gives {@code merged} the scorers of {@code state} if it lacks one that a version of {@code state} uses. */
    static void keepUsedScorers(ClusterState.Builder merged, CatalogState state) {
        if (merged.getScorerNamesList().containsAll(state.topology().getScorerNamesList())) {
            return;
        }
        try {
            ScorerUsage.checkVersions(state.listVersions(0, state.headVersion()), merged.getScorerNamesList());
        } catch (ShuntException e) {
            LOG.warn("keeping the log's scorers instead of those that other nodes recorded: {}", e.getMessage());
            copyScorers(merged, state.topology());
        }
    }

    private static void copyScorers(ClusterState.Builder target, ClusterState source) {
        target.setScorerDigest(source.getScorerDigest())
                .setScorerChangeVersion(Math.max(target.getScorerChangeVersion(), source.getScorerChangeVersion()))
                .clearScorerNames()
                .addAllScorerNames(source.getScorerNamesList());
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
            } else if (subjects.contains(formatFileMemberSubject(member.getId()))) {
                memberById.merge(
                        member.getId(),
                        member,
                        (previous, _) -> member.toBuilder()
                                .setDraining(previous.getDraining())
                                .build());
            } else if (member.getRole() == NodeRole.INTAKE) {
                // An intake node is never removed, and may be a replica of an added group.
                memberById.putIfAbsent(member.getId(), member);
            }
        }
        keepRequiredMembers(
                memberById,
                recovered,
                member -> TopologyChanges.isJoinWorker(member.getRole()) && !member.getDraining());
        keepRequiredMembers(memberById, recovered, member -> member.getRole() == NodeRole.COORDINATOR);
        missed.clearMembers().addAllMembers(memberById.values());
    }

    /** The histories may have drained or removed different members, and together all that match {@code isRequired}. */
    private static void keepRequiredMembers(
            Map<String, Member> memberById, ClusterState recovered, Predicate<Member> isRequired) {
        if (memberById.values().stream().noneMatch(isRequired)) {
            recovered.getMembersList().stream()
                    .filter(isRequired)
                    .forEach(member -> memberById.put(member.getId(), member));
        }
    }

    /** If both histories gave a group's id to different stations, the intake nodes refuse the rows that no longer fit. */
    private static void mergeGroups(ClusterState.Builder missed, ClusterState recovered) {
        for (ReplicaGroup group : recovered.getGroupsList()) {
            if (missed.getGroupsList().stream()
                    .allMatch(other -> other.getId() != group.getId()
                            && Collections.disjoint(other.getStationsList(), group.getStationsList()))) {
                missed.addGroups(group);
            }
            for (int index = 0; index < missed.getGroupsCount(); index++) {
                if (GroupChanges.isLaterConfiguration(group, missed.getGroups(index))) {
                    missed.setGroups(index, group);
                }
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
