package io.shunt.catalog.recovery;

import static java.util.Objects.requireNonNull;

import io.shunt.catalog.TopologyChanges;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.CatalogLineage;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.WitnessRecord;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds the first topology of an empty catalog, from what the other nodes have recorded and from the cluster file. */
public final class FirstTopology {
    public static final String AWAITS_RESTORE_MESSAGE =
            "the catalog is empty, and nodes have data of an earlier one whose versions and revocations are unknown; run: shunt catalog restore FILE --version-floor N --new-token-file FILE";

    private static final Logger LOG = LoggerFactory.getLogger(FirstTopology.class);

    /** The longest that a cluster file allows, so that no scan is purged until a backup supplies the real one. */
    private static final Duration UNKNOWN_RETENTION = Duration.ofDays(366);

    private FirstTopology() {}

    /** With {@code trustsClusterFile}, the operator's override, the file's tokens apply even if they may have been revoked. */
    static ClusterState.Builder create(ClusterState clusterFile, WitnessSurvey survey, boolean trustsClusterFile) {
        WitnessRecord summary = requireNonNull(survey.findSummary());
        ClusterState recorded = summary.getTopology();
        ClusterState.Builder topology = clusterFile.toBuilder().setEpoch(1);
        boolean isHistoryUnknown = summary.getHasUnrecordedHistory();
        if (summary.hasTopology()) {
            LOG.warn(
                    "the catalog is empty, but other nodes have seen version={}; restore a backup",
                    summary.getHighestVersion());
            isHistoryUnknown = recorded.getLineage().getAwaitsRestore();
            topology = recorded.toBuilder().clearMembers().addAllMembers(mergeMembers(clusterFile, recorded, survey));
            RevokedTokens.applyRevocations(topology, summary, ClusterState.getDefaultInstance());
            // A guess of the groups would keep a restore from taking those of its backup.
            if (!isHistoryUnknown) {
                TopologyChanges.placeNewStations(topology);
            }
            Lineages.continueLineage(topology, recorded, summary.getHighestVersion());
            topology.getLineageBuilder().addSupersededCatalogIds(recorded.getCatalogId());
            VersionRanges.addAmbiguousVersions(
                    topology,
                    VersionRanges.findConflicts(summary.getVersionRangesList(), summary.getVersionRangesList()));
        } else if (!isHistoryUnknown) {
            // The file has no group for a station that entered it after its initialization.
            TopologyChanges.placeNewStations(topology);
        }
        if (isHistoryUnknown && trustsClusterFile) {
            topology.clearTokens()
                    .addAllTokens(clusterFile.getTokensList())
                    .setRetentionMillis(clusterFile.getRetentionMillis());
            TopologyChanges.placeNewStations(topology);
        } else if (isHistoryUnknown) {
            restrictToRestore(topology);
        } else if (topology.getRetentionMillis() != clusterFile.getRetentionMillis()) {
            LOG.warn(
                    "keeping the recorded retention_millis={}; the cluster file's {} has no effect",
                    topology.getRetentionMillis(),
                    clusterFile.getRetentionMillis());
        }
        if (summary.getUnsurveyedNodeIdsCount() > 0) {
            Lineages.recordUnsurveyedNodes(
                    topology,
                    isHistoryUnknown ? CatalogLineage.getDefaultInstance() : recorded.getLineage(),
                    summary.getUnsurveyedNodeIdsList());
            TopologyMerger.recordFileMembers(topology, listFileMemberIds(topology, recorded, survey));
        }
        return topology;
    }

    /** Returns the running members whose entries come from the cluster file. */
    private static List<String> listFileMemberIds(
            ClusterState.Builder topology, ClusterState recorded, WitnessSurvey survey) {
        Set<Member> recordedMembers = Set.copyOf(recorded.getMembersList());
        return topology.getMembersList().stream()
                .filter(member -> survey.hasAnswer(member.getId()) && !recordedMembers.contains(member))
                .map(Member::getId)
                .toList();
    }

    /**
     * The operator may have replaced lost machines in the file, but the file may also be out of date. Outside the catalog, an
     * entry therefore counts only if its node has answered there, and adds a member only if that node is new.
     */
    private static List<Member> mergeMembers(ClusterState clusterFile, ClusterState recorded, WitnessSurvey survey) {
        Topology configured = new Topology(clusterFile);
        Map<String, Member> memberById = new LinkedHashMap<>();
        recorded.getMembersList().stream()
                .filter(member -> member.getRole() != NodeRole.CATALOG || configured.findMember(member.getId()) != null)
                .forEach(member -> memberById.put(member.getId(), member));
        for (Member member : clusterFile.getMembersList()) {
            String id = member.getId();
            Member previous = memberById.get(id);
            if (member.getRole() == NodeRole.CATALOG || (previous == null && survey.hasEmptyRecord(id))) {
                memberById.put(id, member);
            } else if (previous != null && survey.hasAnswer(id)) {
                memberById.put(
                        id,
                        member.toBuilder().setDraining(previous.getDraining()).build());
            }
        }
        return List.copyOf(memberById.values());
    }

    /** Any token of the cluster file may have been revoked, so {@link CatalogRecovery} creates one for the restore. */
    private static void restrictToRestore(ClusterState.Builder topology) {
        LOG.warn(AWAITS_RESTORE_MESSAGE);
        topology.clearTokens()
                .setRetentionMillis(UNKNOWN_RETENTION.toMillis())
                .getLineageBuilder()
                .setAwaitsRestore(true);
    }
}
