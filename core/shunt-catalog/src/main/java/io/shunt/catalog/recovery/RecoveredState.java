package io.shunt.catalog.recovery;

import io.shunt.catalog.CatalogState;
import io.shunt.catalog.GenerationSwitch.LogContent;
import io.shunt.catalog.TopologyChanges;
import io.shunt.catalog.placement.PlannedChanges;
import io.shunt.protocol.ClusterIdentities;
import io.shunt.protocol.FeatureGate;
import io.shunt.protocol.RetentionIncreases;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.CatalogCommand;
import io.shunt.protocol.wire.CatalogGeneration;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.EpochRange;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.StoredVersion;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.VersionId;
import io.shunt.protocol.wire.VersionRange;
import io.shunt.protocol.wire.WitnessRecord;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Builds the first state of a recovered generation from one log's rule versions and the newest committed topology. */
final class RecoveredState {
    private final LogContent log;
    private final WitnessSurvey survey;
    private final WitnessRecord summary;
    private final ClusterState clusterFile;

    RecoveredState(LogContent log, WitnessSurvey survey, ClusterState clusterFile) {
        this.log = log;
        this.survey = survey;
        this.clusterFile = clusterFile;
        summary = survey.getSummary();
    }

    /** Returns whether the log has every rule version that the surveyed witnesses have recorded. */
    boolean hasRecordedVersions() {
        return log.stored().topology().getCatalogId() == summary.getTopology().getCatalogId()
                && survey.listRecordedVersions().stream().allMatch(log.stored()::hasVersion);
    }

    /**
     * Returns the newest topology with the replicas of the cluster file. The file may be out of date, so another entry of it counts only if its
     * node has answered there, and adds a member only if that node is new. A forced recovery also drops the silent workers and
     * coordinators that the file lacks.
     */
    ClusterState.Builder selectTopology(boolean isForced) {
        ClusterState newest = summary.getTopology();
        if (newest.getEpoch() == 0) {
            return clusterFile.toBuilder();
        }
        Topology configured = new Topology(clusterFile);
        Map<String, Member> memberById = new LinkedHashMap<>();
        for (Member member : newest.getMembersList()) {
            Member answering = survey.findAnsweringMember(member.getId());
            boolean isDroppable = member.getRole() == NodeRole.CATALOG
                    || (isForced && answering == null && member.getRole() != NodeRole.INTAKE);
            if (answering != null && !answering.getAddress().equals(member.getAddress())) {
                memberById.put(
                        member.getId(),
                        answering.toBuilder().setDraining(member.getDraining()).build());
            } else if (!isDroppable || configured.findMember(member.getId()) != null) {
                memberById.put(member.getId(), member);
            }
        }
        for (Member member : clusterFile.getMembersList()) {
            if (member.getRole() == NodeRole.CATALOG) {
                memberById.put(member.getId(), member);
            } else if (survey.findAnsweringMember(member.getId()) != null && !survey.hasRecord(member.getId())) {
                memberById.putIfAbsent(member.getId(), member);
            }
        }
        return newest.toBuilder().clearMembers().addAllMembers(memberById.values());
    }

    /** @param newToken forces the recovery, and replaces every token */
    CatalogState createSeed(CatalogGeneration generation, @Nullable TokenGrant newToken, RandomGenerator random) {
        long wallTimeMillis = survey.getMaxWallTimeMillis();
        CatalogState committed = discardUnprovenVersions();
        ClusterState newest = summary.getTopology();
        // Running nodes keep the versions of their catalog id, so another history needs another id.
        boolean continuesCatalog =
                newest.getEpoch() > 0 && committed.topology().getCatalogId() == newest.getCatalogId();
        // Silent nodes may have confirmed scans under a change whose start is lost.
        ClusterState.Builder topology = PlannedChanges.startChanges(selectTopology(newToken != null))
                .setGeneration(generation)
                .setCatalogId(continuesCatalog ? newest.getCatalogId() : generation.getId());
        long highestVersion = Math.max(summary.getHighestVersion(), log.stored().getPublishedVersion());
        Lineages.continueLineage(topology, newest, highestVersion, highestVersion);
        topology.getLineageBuilder().setGenerationNumber(generation.getNumber());
        if (newToken != null || !FeatureGate.V0_6.isOpen(newest)) {
            // A group may have started in a lost epoch, without a recorded plan.
            topology.clearEmptyGroupIds();
        }
        if (newToken != null) {
            assumeLoss(topology, newToken, wallTimeMillis, random);
            addAmbiguousVersions(topology, committed);
        } else {
            topology.getLineageBuilder().setAwaitsRestore(newest.getLineage().getAwaitsRestore());
        }
        if (FeatureGate.V0_6.isOpen(topology.build())) {
            recordAncestry(topology, newest);
        }
        // A guess of the groups would keep a restore from taking those of its backup.
        if (!topology.getLineage().getAwaitsRestore()) {
            TopologyChanges.placeNewStations(topology);
        }
        // The log may have lost the activation of an acknowledged version.
        CatalogState seed = committed
                .createRecoverySeed(topology.build(), wallTimeMillis)
                .apply(CatalogState.createCommand()
                        .setActivatedVersion(committed.getPublishedVersion())
                        .build());
        if (newToken == null || seed.getPublishedVersion() == 0) {
            return seed;
        }
        CatalogCommand.Builder command =
                CatalogState.createCommand().setTopology(topology).setBaseEpoch(topology.getEpoch());
        Lineages.republishIfSuperseded(
                command, seed.getVersion(seed.headVersion()).getInfo(), wallTimeMillis);
        return seed.apply(command.build());
    }

    private static void recordAncestry(ClusterState.Builder topology, ClusterState newest) {
        topology.getLineageBuilder()
                .addSkippedEpochs(
                        EpochRange.newBuilder().setAfterEpoch(newest.getEpoch()).setBeforeEpoch(topology.getEpoch()));
        if (newest.getEpoch() > 0) {
            topology.getLineageBuilder().setClusterId(ClusterIdentities.getClusterId(newest));
        } else {
            topology.getLineageBuilder().setClusterId(topology.getCatalogId()).setHasUnknownPredecessor(true);
        }
    }

    /** The number of an uncommitted version may have meant other rules. A version is committed if it was applied, activated or recorded. */
    private CatalogState discardUnprovenVersions() {
        CatalogState stored = log.stored();
        long provenVersion = Math.max(log.applied().headVersion(), stored.activeVersion());
        if (hasRecordedVersions()) {
            provenVersion = Math.max(provenVersion, survey.getHighestRecordedVersion());
        }
        List<StoredVersion> unproven = stored.listVersions(provenVersion, stored.headVersion());
        return unproven.isEmpty()
                ? stored
                : stored.discardVersions(unproven.getFirst().getInfo().getVersion());
    }

    /** If a witness has recorded other rules under a number of the log, any of its numbers may have two meanings. */
    private void addAmbiguousVersions(ClusterState.Builder topology, CatalogState committed) {
        List<VersionId> recorded = survey.listRecordedVersions();
        if (recorded.stream().anyMatch(id -> committed.hasVersion(id.getVersion()) && !committed.hasVersion(id))) {

            topology.addAmbiguousVersions(
                    VersionRange.newBuilder().setFirstVersion(1).setLastVersion(committed.headVersion()));
        }
    }

    private void assumeLoss(
            ClusterState.Builder topology, TokenGrant newToken, long wallTimeMillis, RandomGenerator random) {
        RevokedTokens.revokeAll(topology);
        topology.addTokens(newToken).setEpoch(Lineages.skipLostNumbers(topology.getEpoch(), wallTimeMillis, random));
        topology.getLineageBuilder()
                .setIsForced(true)
                .setVersionFloor(
                        Lineages.skipLostNumbers(topology.getLineage().getVersionFloor(), wallTimeMillis, random))
                .setStationsLostAtMillis(wallTimeMillis);
        ClusterState logTopology = log.stored().topology();
        if (!hasRecordedVersions() && !topology.getScorerNamesList().containsAll(logTopology.getScorerNamesList())) {
            // The recovered rules may use a scorer that a lost version made removable.
            topology.setScorerChangeVersion(topology.getLineage().getVersionFloor())
                    .setScorerDigest(logTopology.getScorerDigest())
                    .clearScorerNames()
                    .addAllScorerNames(logTopology.getScorerNamesList())
                    .clearOnDemandScorerNames()
                    .addAllOnDemandScorerNames(logTopology.getOnDemandScorerNamesList());
        }
        if (summary.getTopology().getLineage().getAwaitsRestore()) {
            topology.setRetentionMillis(clusterFile.getRetentionMillis());
        }
        // The intake nodes may know of an increase that no record has. Even a majority of records may be on old disks.
        RetentionIncreases.markUnconfirmed(topology);
    }
}
