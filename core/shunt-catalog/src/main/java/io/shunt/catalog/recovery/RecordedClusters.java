package io.shunt.catalog.recovery;

import io.shunt.protocol.ClusterIdentities;
import io.shunt.protocol.wire.ClusterIdentity;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Selects the one cluster that a recovery continues, if the surveyed disks belong to several. */
final class RecordedClusters {
    private final ClusterState clusterFile;
    private final ClusterIdentity logIdentity;
    private final Map<String, ClusterIdentity> identityByNodeId = new TreeMap<>();

    RecordedClusters(ClusterState clusterFile, ClusterState logTopology) {
        this.clusterFile = clusterFile;
        logIdentity = ClusterIdentities.getIdentity(logTopology);
    }

    void addRecord(String nodeId, ClusterState recorded) {
        // An abridged record has no members.
        identityByNodeId.computeIfAbsent(
                nodeId,
                _ -> recorded.getMembersCount() == 0
                        ? ClusterIdentities.getIdentity(recorded)
                        : Lineages.getRecordedIdentity(recorded, nodeId, clusterFile));
    }

    /**
     * Returns the nodes with the record of another cluster than the selected one.
     *
     * @param isSurveyComplete if false, only a majority of the cluster file's witnesses selects a cluster
     */
    Set<String> listUnrelatedIds(boolean isSurveyComplete) {
        return (isSurveyComplete ? findPlurality() : findMajority())
                .map(this::listUnrelatedIds)
                .orElse(Set.of());
    }

    /** Returns why the completed survey permits no recovery, or null if the log and all records belong to one cluster. */
    @Nullable
    String describeConflict() {
        Optional<ClusterIdentity> selected = findPlurality();
        if (selected.isEmpty()) {
            return identityByNodeId.isEmpty()
                    ? null
                    : "%s have equally many records of different clusters; start those of another cluster on empty disks"
                            .formatted(identityByNodeId.keySet());
        }
        if (ClusterIdentities.areUnrelated(logIdentity, selected.get())) {
            return "this replica's log is of another cluster than the records of the other nodes; recover on another replica, or start this one on an empty disk";
        }
        Set<String> unrelatedIds = listUnrelatedIds(selected.get());
        return unrelatedIds.isEmpty()
                ? null
                : "%s have answered late, with the record of another catalog; repeat the recovery"
                        .formatted(unrelatedIds);
    }

    private Set<String> listUnrelatedIds(ClusterIdentity identity) {
        return identityByNodeId.entrySet().stream()
                .filter(entry -> ClusterIdentities.areUnrelated(entry.getValue(), identity))
                .map(Map.Entry::getKey)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private Optional<ClusterIdentity> findMajority() {
        List<String> witnessIds = clusterFile.getMembersList().stream()
                .filter(member -> member.getRole() != NodeRole.CATALOG)
                .map(Member::getId)
                .toList();
        return identityByNodeId.values().stream()
                .distinct()
                .filter(identity -> 2
                                * witnessIds.stream()
                                        .map(identityByNodeId::get)
                                        .filter(other ->
                                                other != null && !ClusterIdentities.areUnrelated(other, identity))
                                        .count()
                        > witnessIds.size())
                .findFirst();
    }

    /** Returns the cluster with the most disks, unless an unrelated one has as many. */
    private Optional<ClusterIdentity> findPlurality() {
        Set<ClusterIdentity> candidates = new LinkedHashSet<>(identityByNodeId.values());
        if (logIdentity.getClusterId() != 0) {
            candidates.add(logIdentity);
        }
        return findMajority()
                .or(() -> candidates.stream()
                        .max(Comparator.comparingInt(this::computeWeight))
                        .filter(best -> candidates.stream()
                                .noneMatch(other -> ClusterIdentities.areUnrelated(other, best)
                                        && computeWeight(other) == computeWeight(best))));
    }

    /** The log counts as one record, and breaks a tie. */
    private int computeWeight(ClusterIdentity identity) {
        boolean hasLog = logIdentity.getClusterId() != 0 && !ClusterIdentities.areUnrelated(logIdentity, identity);
        return 2 * (identityByNodeId.size() - listUnrelatedIds(identity).size()) + (hasLog ? 3 : 0);
    }
}
