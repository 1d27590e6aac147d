package io.shunt.catalog.recovery;

import com.google.protobuf.ByteString;
import io.shunt.catalog.history.ContentHashes;
import io.shunt.protocol.wire.CatalogCommand;
import io.shunt.protocol.wire.CatalogLineage;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.StoredVersion;
import io.shunt.protocol.wire.VersionInfo;
import io.shunt.protocol.wire.WitnessRecord;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Numbers the versions and epochs of a catalog that has lost state, so that no number is used twice. */
public final class Lineages {
    /** Nodes record versions and epochs in the background, and may be unreachable, so a recovery skips this many more. */
    static final long SAFETY_MARGIN = 1_000;

    /** The author of a version that a recovery published. No token can have this name. */
    public static final String RECOVERY_AUTHOR = "(recovery)";

    private Lineages() {}

    /** Returns an id that a catalog shares with its backups and with every catalog that was recovered from it. */
    public static long getOriginalCatalogId(ClusterState topology) {
        long originalId = topology.getLineage().getOriginalCatalogId();
        return originalId == 0 ? topology.getCatalogId() : originalId;
    }

    /** Makes {@code topology} continue the catalog that had reached {@code lostTopology} and {@code highestVersion}. */
    public static void continueLineage(ClusterState.Builder topology, ClusterState lostTopology, long highestVersion) {
        CatalogLineage current = topology.getLineage();
        CatalogLineage lost = lostTopology.getLineage();
        long version = Math.max(highestVersion, Math.max(current.getHighestVersion(), lost.getHighestVersion()));
        // Unrecorded versions follow the floor of an earlier recovery.
        long lastReservedVersion = Math.max(version, lost.getVersionFloor());
        topology.setEpoch(Math.max(topology.getEpoch(), lostTopology.getEpoch()) + SAFETY_MARGIN)
                .setLineage(CatalogLineage.newBuilder()
                        .setOriginalCatalogId(getOriginalCatalogId(lostTopology))
                        .setHighestVersion(version)
                        .setHighestEpoch(lostTopology.getEpoch())
                        .setLastSharedRevocationId(
                                lost.getUnsurveyedNodeIdsCount() > 0 || lostTopology.getRevokedTokenIdsCount() == 0
                                        ? lost.getLastSharedRevocationId()
                                        : lostTopology.getRevokedTokenIds(0))
                        .addAllSupersededCatalogIds(current.getSupersededCatalogIdsList())
                        .addAllEarlierHighestEpochs(lost.getEarlierHighestEpochsList())
                        .addAllEarlierHighestEpochs(
                                lost.getHighestEpoch() == 0 ? List.of() : List.of(lost.getHighestEpoch()))
                        .setVersionFloor(version == 0 ? 0 : lastReservedVersion + SAFETY_MARGIN));
        if (lost.getUnsurveyedNodeIdsCount() == 0) {
            topology.clearSubjectsChangedSinceRecovery();
        }
        VersionRanges.addAmbiguousVersions(topology, lostTopology.getAmbiguousVersionsList());
        // A group may have started in a lost epoch.
        topology.clearEmptyGroupIds();
    }

    /** Notes in {@code topology} that its recovery, which continues {@code previous}, did not reach {@code nodeIds}. */
    static void recordUnsurveyedNodes(ClusterState.Builder topology, CatalogLineage previous, List<String> nodeIds) {
        if (!nodeIds.isEmpty()) {
            topology.getLineageBuilder()
                    .addAllUnsurveyedNodeIds(nodeIds)
                    .addAllInheritedTokenIds(
                            previous.getUnsurveyedNodeIdsCount() > 0
                                    ? previous.getInheritedTokenIdsList()
                                    : RevokedTokens.listIds(topology.getTokensList()));
        }
    }

    /** No change removes an intake node, so a later topology that lacks one is of another history. */
    static boolean hasLostStation(ClusterState topology, ClusterState recorded) {
        return recorded.getCatalogId() == topology.getCatalogId()
                && recorded.getEpoch() <= topology.getEpoch()
                && recorded.getLineage().equals(topology.getLineage())
                && lacksStation(topology, recorded);
    }

    static boolean lacksStation(ClusterState topology, ClusterState recorded) {
        Set<String> memberIds =
                topology.getMembersList().stream().map(Member::getId).collect(Collectors.toSet());
        return recorded.getMembersList().stream()
                .anyMatch(member -> member.getRole() == NodeRole.INTAKE && !memberIds.contains(member.getId()));
    }

    /**
     * Returns whether the recovery behind {@code topology} did not reach the node, which has a later or unrelated history, or
     * {@code topology} is from old disks that have reached the node's epoch without one of its stations.
     */
    public static boolean omitsRecord(ClusterState topology, String nodeId, WitnessRecord record) {
        CatalogLineage lineage = topology.getLineage();
        ClusterState recorded = record.getTopology();
        if (hasLostStation(topology, recorded)) {
            return true;
        }
        if (!record.hasTopology() || !lineage.getUnsurveyedNodeIdsList().contains(nodeId)) {
            return false;
        }
        boolean hasLaterEpoch = recorded.getEpoch() > lineage.getHighestEpoch()
                || lineage.getEarlierHighestEpochsList().stream()
                        .anyMatch(epoch -> recorded.getEpoch() > epoch && recorded.getEpoch() < epoch + SAFETY_MARGIN);
        if (recorded.getCatalogId() == topology.getCatalogId()) {
            return hasLaterEpoch
                    && recorded.getEpoch() < topology.getEpoch()
                    && !recorded.getLineage().equals(lineage);
        }
        return hasLaterEpoch
                || record.getHighestVersion() > lineage.getVersionFloor()
                || getOriginalCatalogId(recorded) != getOriginalCatalogId(topology);
    }

    /** Returns whether the recovery behind {@code topology} did not reach the node, and skipped its {@code version}. */
    public static boolean omitsVersion(ClusterState topology, String nodeId, long version) {
        CatalogLineage lineage = topology.getLineage();
        return version > lineage.getHighestVersion()
                && version <= lineage.getVersionFloor()
                && lineage.getUnsurveyedNodeIdsList().contains(nodeId);
    }

    /** Returns whether {@code recorded} is of a catalog that has replaced that of {@code topology}. */
    public static boolean supersedes(ClusterState recorded, ClusterState topology) {
        return recorded.getEpoch() > topology.getEpoch()
                && recorded.getCatalogId() != topology.getCatalogId()
                && recorded.getLineage().getSupersededCatalogIdsList().contains(topology.getCatalogId());
    }

    public static VersionInfo.Builder createNextVersionInfo(long headVersion, ClusterState topology) {
        long skippedCount = Math.max(0, topology.getLineage().getVersionFloor() - headVersion);
        return VersionInfo.newBuilder()
                .setVersion(headVersion + skippedCount + 1)
                .setSkippedVersionCount(skippedCount);
    }

    /**
     * If versions after {@code head} were lost, or an unsurveyed node may know of one, makes {@code command} activate the
     * rules of {@code head} under a number above theirs. Clients that have seen a lost version refuse any lower one.
     */
    public static void republishIfSuperseded(CatalogCommand.Builder command, VersionInfo head, long wallTimeMillis) {
        CatalogLineage lineage = command.getTopology().getLineage();
        boolean isLossKnown = lineage.getHighestVersion() > head.getVersion()
                || VersionRanges.containsVersion(command.getTopology().getAmbiguousVersionsList(), head.getVersion());
        if (!isLossKnown && lineage.getUnsurveyedNodeIdsCount() == 0) {
            return;
        }
        String reason = isLossKnown
                ? "Later changes, up to version %d, were lost.".formatted(lineage.getHighestVersion())
                : "Nodes that were down may have seen later changes, which are lost.";
        republishVersion(command, head, reason, wallTimeMillis);
    }

    /** Makes {@code command} append {@code versions} to {@code base} under new numbers, and activate the rules of the last. */
    static void renumberVersions(
            CatalogCommand.Builder command, long base, List<StoredVersion> versions, long wallTimeMillis) {
        long previous = base;
        for (StoredVersion stored : versions) {
            VersionInfo.Builder next = createNextVersionInfo(previous, command.getTopology());
            command.addVersions(stored.toBuilder()
                    .setInfo(stored.getInfo().toBuilder()
                            .setVersion(next.getVersion())
                            .setSkippedVersionCount(next.getSkippedVersionCount())));
            previous = next.getVersion();
        }
        String reason =
                "Versions %d to %d have new numbers. Other nodes have seen other changes under them, which are lost."
                        .formatted(
                                versions.getFirst().getInfo().getVersion(),
                                versions.getLast().getInfo().getVersion());
        republishVersion(command, command.getVersionsList().getLast().getInfo(), reason, wallTimeMillis);
    }

    private static void republishVersion(
            CatalogCommand.Builder command, VersionInfo head, String reason, long wallTimeMillis) {
        VersionInfo.Builder info = createNextVersionInfo(head.getVersion(), command.getTopology())
                .setAuthor(RECOVERY_AUTHOR)
                .setComment("The rules of version %d. %s".formatted(head.getVersion(), reason))
                .setCreatedAtMillis(wallTimeMillis)
                .setRuleCount(head.getRuleCount())
                .setContentHash(ContentHashes.extend(head.getContentHash(), ByteString.EMPTY));
        command.setActivatedVersion(info.getVersion())
                .addVersions(StoredVersion.newBuilder()
                        .setInfo(info)
                        .setWriterId(wallTimeMillis)
                        .setRequestKey("recovery:" + info.getVersion()));
    }
}
