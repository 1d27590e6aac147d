package io.shunt.catalog.recovery;

import static io.shunt.protocol.ClusterIdentities.getOriginalCatalogId;

import com.google.protobuf.ByteString;
import io.shunt.catalog.history.ContentHashes;
import io.shunt.protocol.ClusterIdentities;
import io.shunt.protocol.FeatureGate;
import io.shunt.protocol.wire.CatalogCommand;
import io.shunt.protocol.wire.CatalogLineage;
import io.shunt.protocol.wire.ClusterIdentity;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.EpochRange;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.OwnedVersions;
import io.shunt.protocol.wire.StoredVersion;
import io.shunt.protocol.wire.VersionInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Numbers the versions and epochs of a catalog that has lost state, so that no number is used twice. */
public final class Lineages {
    /** The last versions and epochs may be committed without a record on the witnesses, so a recovery skips this many more. */
    static final long SAFETY_MARGIN = 1_000;

    private static final long MAX_RANDOM_JUMP = 1L << 32;

    /** The author of a version that a recovery published. No token can have this name. */
    public static final String RECOVERY_AUTHOR = "(recovery)";

    private Lineages() {}

    /**
     * Returns whether the recovered catalog {@code current} has taken over {@code backup}'s topology or a later one. The highest epoch
     * alone does not tell, because each recovery raises it.
     */
    public static boolean descendsFrom(ClusterState current, ClusterState backup) {
        return getOriginalCatalogId(current) == getOriginalCatalogId(backup)
                && current.getLineage().getHighestEpoch() >= backup.getEpoch()
                && !hasSkippedEpoch(current, backup.getEpoch());
    }

    /** Returns whether a recovery in the history of {@code topology} has continued from a record before {@code epoch}. */
    public static boolean hasSkippedEpoch(ClusterState topology, long epoch) {
        return topology.getLineage().getSkippedEpochsList().stream().anyMatch(range -> containsEpoch(range, epoch));
    }

    private static boolean containsEpoch(EpochRange range, long epoch) {
        return range.getAfterEpoch() < epoch && epoch < range.getBeforeEpoch();
    }

    /**
     * Returns the identity in the record of {@code nodeId}, but without its predecessors if {@code cluster} has no address of
     * another recorded member. A restore on other machines creates a clone, which does not supersede the backup's catalog.
     */
    public static ClusterIdentity getRecordedIdentity(ClusterState recorded, String nodeId, ClusterState cluster) {
        ClusterIdentity identity = ClusterIdentities.getIdentity(recorded);
        if (!identity.getIsApproximate() && identity.getPredecessorClusterIdsCount() == 0) {
            return identity;
        }
        Set<String> addresses =
                cluster.getMembersList().stream().map(Member::getAddress).collect(Collectors.toSet());
        return recorded.getMembersList().stream()
                        .anyMatch(member -> !member.getId().equals(nodeId) && addresses.contains(member.getAddress()))
                ? identity
                : identity.toBuilder()
                        .clearPredecessorClusterIds()
                        .setOriginalCatalogId(identity.getClusterId())
                        .build();
    }

    /**
     * Makes {@code topology} continue the catalog that had reached {@code lostTopology} and at most {@code highestVersion}. That catalog itself
     * is known to have used the numbers up to {@code lastOwnedVersion}.
     */
    public static void continueLineage(
            ClusterState.Builder topology, ClusterState lostTopology, long highestVersion, long lastOwnedVersion) {
        CatalogLineage current = topology.getLineage();
        CatalogLineage lost = lostTopology.getLineage();
        long version = Math.max(highestVersion, Math.max(current.getHighestVersion(), lost.getHighestVersion()));
        // Unrecorded versions follow the floor of an earlier recovery.
        long lastReservedVersion = Math.max(version, Math.max(current.getVersionFloor(), lost.getVersionFloor()));
        topology.setEpoch(Math.max(topology.getEpoch(), lostTopology.getEpoch()) + SAFETY_MARGIN)
                .setLineage(CatalogLineage.newBuilder()
                        .setOriginalCatalogId(getOriginalCatalogId(lostTopology))
                        .setHighestVersion(version)
                        .setHighestEpoch(lostTopology.getEpoch())
                        .setGenerationNumber(current.getGenerationNumber())
                        .setClusterId(current.getClusterId())
                        .addAllPredecessorClusterIds(current.getPredecessorClusterIdsList())
                        .setHasUnknownPredecessor(current.getHasUnknownPredecessor())
                        .setHasUnsurveyedDisks(current.getHasUnsurveyedDisks())
                        .setStationsLostAtMillis(current.getStationsLostAtMillis())
                        .setAcceptedLossAtMillis(
                                Math.max(current.getAcceptedLossAtMillis(), lost.getAcceptedLossAtMillis()))
                        .setVersionFloor(lastReservedVersion == 0 ? 0 : lastReservedVersion + SAFETY_MARGIN));
        if (FeatureGate.V0_6.isOpen(topology.build())) {
            topology.getLineageBuilder()
                    .addAllEarlierVersions(Stream.concat(
                                    current.getEarlierVersionsList().stream(),
                                    listOwnedVersions(lostTopology, lastOwnedVersion).stream())
                            .distinct()
                            .toList())
                    .addAllSkippedEpochs(listSkippedEpochs(current, lostTopology));
        }
        lostTopology.getAmbiguousVersionsList().stream()
                .filter(range -> !topology.getAmbiguousVersionsList().contains(range))
                .forEach(topology::addAmbiguousVersions);
    }

    /** Returns the epochs that {@code current} still lacks once it has taken over {@code lostTopology}. */
    private static List<EpochRange> listSkippedEpochs(CatalogLineage current, ClusterState lostTopology) {
        long epoch = lostTopology.getEpoch();
        return Stream.concat(
                        current.getSkippedEpochsList().stream(),
                        lostTopology.getLineage().getSkippedEpochsList().stream())
                .map(range -> containsEpoch(range, epoch)
                        ? range.toBuilder().setAfterEpoch(epoch).build()
                        : range)
                .distinct()
                .toList();
    }

    /** Returns the numbers up to {@code highestVersion} that the catalog of {@code topology} and its predecessors have each used. */
    private static List<OwnedVersions> listOwnedVersions(ClusterState topology, long highestVersion) {
        List<OwnedVersions> ranges = new ArrayList<>(topology.getLineage().getEarlierVersionsList());
        long firstVersion = topology.getLineage().getVersionFloor() + 1;
        if (firstVersion <= highestVersion && topology.getCatalogId() != 0) {
            ranges.add(OwnedVersions.newBuilder()
                    .setCatalogId(topology.getCatalogId())
                    .setFirstVersion(firstVersion)
                    .setLastVersion(highestVersion)
                    .build());
        }
        return ranges;
    }

    /**
     * Returns a version number that both a predecessor of {@code current} and another catalog in the history of {@code backup} may
     * have used, or 0. A clone and its original each continue with the same numbers.
     */
    public static long findReusedVersion(ClusterState current, ClusterState backup, long backupVersion) {
        List<OwnedVersions> usedRanges = current.getLineage().getEarlierVersionsList();
        for (OwnedVersions stored : listOwnedVersions(backup, backupVersion)) {
            for (OwnedVersions used : usedRanges) {
                long version = Math.max(stored.getFirstVersion(), used.getFirstVersion());
                if (stored.getCatalogId() != used.getCatalogId()
                        && version <= Math.min(stored.getLastVersion(), used.getLastVersion())) {
                    return version;
                }
            }
        }
        return 0;
    }

    /**
     * Returns a number above {@code knownNumber} that a history without any record has not used. No catalog creates a number each
     * millisecond, so a right clock exceeds them all. If the clock is behind, a random jump at least avoids them.
     */
    static long skipLostNumbers(long knownNumber, long wallTimeMillis, RandomGenerator random) {
        return wallTimeMillis > knownNumber ? wallTimeMillis : knownNumber + random.nextLong(MAX_RANDOM_JUMP);
    }

    /** Returns whether a predecessor of the catalog had versions, or may have had some that no record shows, as after a forced recovery. */
    public static boolean mayHaveLostVersions(ClusterState topology) {
        return topology.getLineage().getVersionFloor() > 0;
    }

    public static VersionInfo.Builder createNextVersionInfo(long headVersion, ClusterState topology) {
        long skippedCount = Math.max(0, topology.getLineage().getVersionFloor() - headVersion);
        return VersionInfo.newBuilder()
                .setVersion(headVersion + skippedCount + 1)
                .setSkippedVersionCount(skippedCount);
    }

    /**
     * If versions after {@code head} may have been lost, makes {@code command} activate the
     * rules of {@code head} under a number above theirs. Clients that have seen a lost version refuse any lower one.
     */
    public static void republishIfSuperseded(CatalogCommand.Builder command, VersionInfo head, long wallTimeMillis) {
        CatalogLineage lineage = command.getTopology().getLineage();
        if (lineage.getHighestVersion() > head.getVersion()) {
            republishVersion(
                    command,
                    head,
                    "Later changes, up to version %d, were lost.".formatted(lineage.getHighestVersion()),
                    wallTimeMillis);
        } else if (lineage.getIsForced()) {
            republishVersion(command, head, "A forced recovery may have lost later changes.", wallTimeMillis);
        }
    }

    private static void republishVersion(
            CatalogCommand.Builder command, VersionInfo head, String reason, long wallTimeMillis) {
        CatalogLineage.Builder lineage = command.getTopologyBuilder().getLineageBuilder();
        if (lineage.getVersionFloor() < head.getVersion()) {
            // A backup can be ahead of the clocks of a forced recovery.
            lineage.setVersionFloor(skipLostNumbers(
                    head.getVersion() + SAFETY_MARGIN,
                    wallTimeMillis,
                    new Random(command.getTopology().getGeneration().getId())));
        }
        VersionInfo.Builder info = createNextVersionInfo(head.getVersion(), command.getTopology())
                .setAuthor(RECOVERY_AUTHOR)
                .setComment("The rules of version %d. %s".formatted(head.getVersion(), reason))
                .setCreatedAtMillis(wallTimeMillis)
                .setRuleCount(head.getRuleCount())
                .setContentHash(ContentHashes.extend(head.getContentHash(), ByteString.EMPTY));
        command.setActivatedVersion(info.getVersion())
                .addVersions(StoredVersion.newBuilder().setInfo(info).setRequestKey("recovery:" + info.getVersion()));
    }
}
