package io.shunt.catalog.backup;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.catalog.CatalogState;
import io.shunt.catalog.ScorerChanges;
import io.shunt.catalog.SettingChanges;
import io.shunt.catalog.TopologyChanges;
import io.shunt.catalog.history.ContentHashes;
import io.shunt.catalog.history.HistoryLimits;
import io.shunt.catalog.history.MatcherUpgrade;
import io.shunt.catalog.placement.PlacementChanges;
import io.shunt.catalog.recovery.Lineages;
import io.shunt.catalog.recovery.RevokedTokens;
import io.shunt.catalog.scorer.ScorerUsage;
import io.shunt.protocol.ClusterIdentities;
import io.shunt.protocol.GroupChanges;
import io.shunt.protocol.ProtocolVersions;
import io.shunt.protocol.RetentionIncreases;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.CanonicalEncoding;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.Sha256;
import io.shunt.protocol.wire.BackupPage;
import io.shunt.protocol.wire.BackupSummary;
import io.shunt.protocol.wire.CatalogCommand;
import io.shunt.protocol.wire.CatalogLineage;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.RestoreOptions;
import io.shunt.protocol.wire.StoredVersion;
import io.shunt.protocol.wire.TokenRole;
import io.shunt.protocol.wire.VersionInfo;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;

/** Splits the catalog into backup pages, and turns pages into commands. */
public final class Backups {
    private static final int TARGET_PAGE_BYTES = 4 << 20;
    private static final int FIRST_CHECKSUM_FORMAT_VERSION = 3;

    /** Above the numbers that a forced recovery takes from the clock, and far below the largest integer that JSON readers represent exactly. */
    private static final long MAX_SKIPPED_VERSION_COUNT = 10_000_000_000_000L;

    private Backups() {}

    /** Returns the versions after {@code afterVersion}, up to {@code lastVersion} or the page size, and at least one. */
    public static BackupPage createPage(CatalogState state, long afterVersion, long lastVersion) {
        if (afterVersion < 0 || afterVersion >= lastVersion) {
            throw ShuntException.invalidArgument(
                    "after_version=%d, expected less than the active version %d".formatted(afterVersion, lastVersion));
        }
        BackupPage.Builder page = BackupPage.newBuilder()
                .setFormatVersion(CatalogState.FORMAT_VERSION)
                .setTopology(state.topology().toBuilder().clearRecallJobs());
        long byteCount = 0;
        for (StoredVersion stored : state.listVersions(afterVersion, lastVersion)) {
            byteCount += stored.getSerializedSize();
            if (byteCount > TARGET_PAGE_BYTES && page.getVersionsCount() > 0) {
                return page.build();
            }
            page.addVersions(stored);
        }
        return page.setIsLast(true).build();
    }

    /** Skips the versions that the catalog already has, so an interrupted restore can start again at its first page. */
    public static CatalogCommand.Builder createRestoreCommand(
            CatalogState state, HistoryLimits limits, RestoreOptions options, BackupPage page, long wallTimeMillis) {
        CatalogState.checkFormatVersion(page.getFormatVersion());
        ProtocolVersions.RELEASE.checkClusterVersion(page.getTopology().getClusterVersion());
        if (BackupSections.isSection(page)) {
            return restoreSection(state, limits, options, page);
        }
        List<String> scorerNames = getRestoredScorerNames(state.topology(), page.getTopology());
        boolean omitsScorers = !scorerNames.containsAll(page.getTopology().getScorerNamesList());
        if (omitsScorers) {
            ScorerUsage.checkVersions(page.getVersionsList(), scorerNames);
        }
        if (page.getVersionsCount() == 0) {
            throw ShuntException.invalidArgument("the backup page has no version");
        }
        long abandonedVersion = findFirstAbandonedVersion(state, page);
        if (abandonedVersion > 0) {
            return createRestoreCommand(state.discardVersions(abandonedVersion), limits, options, page, wallTimeMillis)
                    .setFirstDiscardedVersion(abandonedVersion);
        }
        CatalogCommand.Builder command = CatalogState.createCommand().setRestoring(!page.getIsLast());
        VersionInfo head = state.getVersion(state.headVersion()).getInfo();
        for (StoredVersion stored : page.getVersionsList()) {
            VersionInfo info = stored.getInfo();
            long version = info.getVersion();
            if (version >= 1
                    && state.hasVersion(version)
                    && info.equals(state.getVersion(version).getInfo())) {
                continue;
            }
            if (hasOwnVersions(state)) {
                throw new ShuntException(
                        ErrorCode.VERSION_CONFLICT,
                        "the catalog has version %d; a restore needs a new catalog".formatted(state.headVersion()));
            }
            checkRestorable(
                    state.topology(),
                    page.getTopology(),
                    Math.max(version, options.getSummary().getLastVersion()));
            checkFollows(stored, head);
            head = info;
            command.addVersions(stored);
        }
        if (command.getVersionsCount() > 0) {
            if (options.hasSummary()) {
                checkSummary(state.topology(), page.getTopology(), limits, options);
            }
            limits.checkRestore(state.history(), command.getVersionsList());
        }
        VersionInfo backupHead = page.getVersionsList().getLast().getInfo();
        if (page.getIsLast() && command.getVersionsCount() == 0) {
            checkAlreadyRestored(state, options, backupHead.getVersion());
        } else if (page.getIsLast()) {
            if (omitsScorers) {
                // An activation since the earlier pages may have changed scorerNames.
                ScorerUsage.checkVersions(state.listVersions(0, state.headVersion()), scorerNames);
            }
            command.setTopology(restoreTopology(
                            BackupSections.restoreApprovalState(state, page.getTopology()),
                            page.getTopology(),
                            head.getVersion(),
                            options,
                            wallTimeMillis))
                    .setActivatedVersion(head.getVersion());
            Lineages.republishIfSuperseded(command, backupHead, wallTimeMillis);
        } else if (command.getVersionsCount() > 0
                && !options.hasVersionFloor()
                && !hasSurvivors(state.topology(), page.getTopology().getEpoch(), head.getVersion())) {
            throw createMissingFloorError();
        }
        return command;
    }

    /** A catalog with versions of its own ignores the page. The backup's next pages tell whether it is restored already. */
    private static CatalogCommand.Builder restoreSection(
            CatalogState state, HistoryLimits limits, RestoreOptions options, BackupPage page) {
        if (hasOwnVersions(state)) {
            return CatalogState.createCommand();
        }
        checkRestorable(
                state.topology(), page.getTopology(), options.getSummary().getLastVersion());
        checkSummary(state.topology(), page.getTopology(), limits, options);
        return BackupSections.createRestoreCommand(
                state, page, options.getSummary().getLastVersion());
    }

    /** Returns the names of the scorers that {@link #restoreTopology} leaves active. */
    private static List<String> getRestoredScorerNames(ClusterState current, ClusterState backup) {
        return !Lineages.descendsFrom(current, backup) && ScorerChanges.hasOutdatedScorers(current, backup)
                ? backup.getScorerNamesList()
                : current.getScorerNamesList();
    }

    private static boolean hasOwnVersions(CatalogState state) {
        return state.activeVersion() > 0 || (state.headVersion() > 0 && !state.restoring());
    }

    /** Returns {@code page} as a file stores it. A version's content hash covers only its rules. */
    public static BackupPage addChecksum(BackupPage page) {
        return page.toBuilder()
                .setChecksum(Sha256.hash(CanonicalEncoding.encode(page)))
                .build();
    }

    /** Reverses {@link #addChecksum}, or throws {@link ShuntException}. */
    public static BackupPage removeChecksum(BackupPage stored) {
        BackupPage page = stored.toBuilder().clearChecksum().build();
        boolean hasChecksum = stored.getFormatVersion() >= FIRST_CHECKSUM_FORMAT_VERSION
                || !stored.getChecksum().isEmpty();
        if (hasChecksum && !stored.getChecksum().equals(Sha256.hash(CanonicalEncoding.encode(page)))) {
            throw ShuntException.invalidArgument("the backup is corrupt: a page does not match its checksum");
        }
        return page;
    }

    /** Throws {@link ShuntException} unless {@code stored} is intact and directly follows {@code previous}. */
    public static void checkFollows(StoredVersion stored, VersionInfo previous) {
        VersionInfo info = stored.getInfo();
        if (info.getVersion() <= previous.getVersion()
                || CatalogCodec.getPreviousVersion(info) != previous.getVersion()
                || !ContentHashes.extend(previous.getContentHash(), stored.getDelta())
                        .equals(info.getContentHash())) {
            throw ShuntException.invalidArgument("version=%d of the backup is corrupt or does not follow version %d"
                    .formatted(info.getVersion(), previous.getVersion()));
        }
    }

    /** Returns the version from which {@code page} replaces the incomplete restore of another backup, or 0. */
    private static long findFirstAbandonedVersion(CatalogState state, BackupPage page) {
        if (!state.restoring()) {
            return 0;
        }
        List<VersionInfo> present = state
                .listVersions(
                        CatalogCodec.getPreviousVersion(page.getVersions(0).getInfo()), state.headVersion())
                .stream()
                .limit(page.getVersionsCount())
                .map(StoredVersion::getInfo)
                .toList();
        boolean isPrefix = present.equals(page.getVersionsList().stream()
                .limit(present.size())
                .map(StoredVersion::getInfo)
                .toList());
        // The last page must append a version, with which it ends the restore.
        return !isPrefix || (page.getIsLast() && present.size() == page.getVersionsCount())
                ? present.getFirst().getVersion()
                : 0;
    }

    private static void checkRestorable(ClusterState current, ClusterState backup, long backupVersion) {
        long highestVersion = current.getLineage().getHighestVersion();
        if (current.getRequireApproval()
                && highestVersion == 0
                && !current.getLineage().getIsForced()) {
            throw new ShuntException(
                    ErrorCode.PERMISSION_DENIED,
                    "require_approval=true, and this catalog has lost no rules that a restore would bring back; turn the setting off first");
        }
        if (highestVersion > 0
                && ClusterIdentities.getOriginalCatalogId(current) != ClusterIdentities.getOriginalCatalogId(backup)) {
            throw new ShuntException(
                    ErrorCode.VERSION_CONFLICT,
                    "the backup is of another catalog, and this cluster has used the versions up to %d for other rules; restore it into a new cluster, and export its rules there"
                            .formatted(highestVersion));
        }
        long reusedVersion = Lineages.findReusedVersion(current, backup, backupVersion);
        if (reusedVersion > 0) {
            throw new ShuntException(
                    ErrorCode.VERSION_CONFLICT,
                    "the backup is of another copy of this catalog, and this cluster has used version=%d for other rules; restore it into a new cluster, and export its rules there"
                            .formatted(reusedVersion));
        }
    }

    private static void checkAlreadyRestored(CatalogState state, RestoreOptions options, long backupVersion) {
        VersionInfo head = state.getVersion(state.headVersion()).getInfo();
        if (head.getVersion() > backupVersion && head.getAuthor().equals(MatcherUpgrade.AUTHOR)) {
            head = state.getVersion(CatalogCodec.getPreviousVersion(head)).getInfo();
        }
        boolean isRepublished = head.getAuthor().equals(Lineages.RECOVERY_AUTHOR)
                && CatalogCodec.getPreviousVersion(head) == backupVersion;

        if (head.getVersion() != backupVersion && !isRepublished) {
            throw new ShuntException(
                    ErrorCode.VERSION_CONFLICT,
                    "the catalog has version %d, which follows the backup; to return to the backup's rules, run: shunt rules rollback %d"
                            .formatted(head.getVersion(), backupVersion));
        }
        if (options.hasNewToken() && !state.topology().getTokensList().contains(options.getNewToken())) {
            throw new ShuntException(
                    ErrorCode.VERSION_CONFLICT, "the backup is already restored, so the tokens were not replaced");
        }
    }

    /** Throws the {@link ShuntException} that a later page would, because an incomplete restore blocks rule changes. */
    private static void checkSummary(
            ClusterState current, ClusterState backup, HistoryLimits limits, RestoreOptions options) {
        BackupSummary summary = options.getSummary();
        List<String> scorerNames = getRestoredScorerNames(current, backup);
        summary.getScorerUsesList().forEach(use -> ScorerUsage.checkUse(use, scorerNames));
        limits.checkRestoredSize(summary.getHistoryBytes());
        if (options.hasVersionFloor()) {
            checkFloor(options.getVersionFloor(), summary.getLastVersion());
        } else if (!hasSurvivors(current, summary.getEpoch(), summary.getLastVersion())) {
            throw createMissingFloorError();
        }
    }

    private static void checkFloor(long floor, long backupVersion) {
        if (floor < backupVersion || floor > backupVersion + MAX_SKIPPED_VERSION_COUNT) {
            throw ShuntException.invalidArgument("version_floor=%d, expected from the backup's version %d to %d"
                    .formatted(floor, backupVersion, backupVersion + MAX_SKIPPED_VERSION_COUNT));
        }
    }

    private static boolean hasSurvivors(ClusterState current, long backupEpoch, long backupVersion) {
        CatalogLineage lineage = current.getLineage();
        return lineage.getIsForced()
                || (backupVersion <= lineage.getHighestVersion()
                        && backupEpoch <= lineage.getHighestEpoch()
                        && !Lineages.hasSkippedEpoch(current, backupEpoch));
    }

    private static ShuntException createMissingFloorError() {
        return new ShuntException(
                ErrorCode.CONFIRMATION_REQUIRED,
                "no surviving node knows which versions and revocations followed the backup; pass --version-floor with at least the highest version that its cluster ever published, which also replaces every token");
    }

    /** The backup's tokens are never restored, because any of them may have been revoked since. */
    private static ClusterState restoreTopology(
            ClusterState current,
            ClusterState backup,
            long backupVersion,
            RestoreOptions options,
            long wallTimeMillis) {
        CatalogLineage lineage = current.getLineage();
        boolean isBackupKnown = Lineages.descendsFrom(current, backup);
        if (hasSurvivors(current, backup.getEpoch(), backupVersion)
                && options.equals(RestoreOptions.getDefaultInstance())) {
            // A new epoch makes the replicas announce the version at once.
            ClusterState.Builder next = current.toBuilder().setEpoch(current.getEpoch() + 1);
            if (isBackupKnown) {
                return next.build();
            }
            if (lineage.getIsForced()) {
                if (!retiresStations(current, backup)) {
                    restoreStations(next, backup, wallTimeMillis);
                }
                Lineages.continueLineage(next, backup, backupVersion, backupVersion);
                next.getLineageBuilder().setIsForced(true);
                adoptDisks(next, current, backup);
            }
            ScorerChanges.restoreScorers(next, backup);
            return SettingChanges.restoreSettings(current, next.build(), backup, wallTimeMillis);
        }
        if (!options.hasVersionFloor() || !options.getNewToken().getRolesList().contains(TokenRole.OPERATOR)) {
            throw createMissingFloorError();
        }
        long floor = options.getVersionFloor();
        checkFloor(floor, backupVersion);
        ClusterState.Builder topology = current.toBuilder();
        RevokedTokens.revokeAll(topology);
        if (lineage.getAwaitsRestore()) {
            topology.setRetentionMillis(backup.getRetentionMillis());
        }
        if (!isBackupKnown && !retiresStations(current, backup)) {
            restoreStations(topology, backup, wallTimeMillis);
        }
        if (!isBackupKnown) {
            ScorerChanges.restoreScorers(topology, backup);
        }
        Lineages.continueLineage(topology, backup, floor, backupVersion);
        // The floor is a guess. As in a forced recovery, a right clock exceeds every lost number.
        topology.getLineageBuilder()
                .setVersionFloor(Math.max(topology.getLineage().getVersionFloor(), wallTimeMillis));
        adoptDisks(topology, current, backup);
        if (lineage.getAwaitsRestore()) {
            RetentionIncreases.markUnconfirmed(topology);
        }
        // Without a record of the backup's catalog, either every disk is new, or one may have the scans of a later
        // station.
        // Records that precede the backup are on old disks, which lack the later scans.
        boolean hasCurrentRecord =
                ClusterIdentities.getOriginalCatalogId(current) == ClusterIdentities.getOriginalCatalogId(backup)
                        && hasSurvivors(current, backup.getEpoch(), backupVersion);
        boolean mayLackScans =
                lineage.getAwaitsRestore() || (!hasCurrentRecord && backup.getStartedGroupIdsCount() > 0);
        // The cluster file may only be out of date, and an omitted station may still have scans.
        if (mayLackScans || retiresStations(current, backup)) {
            topology.getLineageBuilder().setStationsLostAtMillis(wallTimeMillis);
        }
        ClusterState next = TopologyChanges.apply(
                topology.build(),
                CatalogRequest.newBuilder()
                        .setCreateToken(options.getNewToken())
                        .build());
        return isBackupKnown || lineage.getAwaitsRestore()
                ? next
                : SettingChanges.restoreSettings(current, next, backup, wallTimeMillis);
    }

    /** Only a node that the start of {@code current} has not surveyed can still have a disk of the backup's cluster. */
    private static void adoptDisks(ClusterState.Builder restored, ClusterState current, ClusterState backup) {
        if (current.getLineage().getHasUnknownPredecessor() || restored.getMembersCount() > current.getMembersCount()) {
            ClusterIdentities.addPredecessor(restored, backup);
        }
    }

    /**
     * Returns whether {@code current} is a new cluster that omits stations of {@code backup} on purpose. An outdated cluster
     * file has a token of the backup, and lacks only added stations, each of which has a group of its own.
     */
    private static boolean retiresStations(ClusterState current, ClusterState backup) {
        Topology configured = new Topology(current);
        Topology stored = new Topology(backup);
        List<ReplicaGroup> incompleteGroups = backup.getGroupsList().stream()
                .filter(group -> group.getStationsList().stream()
                        .anyMatch(id -> configured.findMember(id) == null
                                && (stored.findMember(id) != null || configured.findGroup(id) == null)))
                .toList();
        CatalogLineage lineage = current.getLineage();
        if (incompleteGroups.isEmpty() || lineage.getHighestEpoch() > 0 || lineage.getAwaitsRestore()) {
            return false;
        }
        List<Long> tokenIds = RevokedTokens.listIds(current.getTokensList());
        return incompleteGroups.stream().anyMatch(group -> group.getStationsCount() > 1)
                || (Collections.disjoint(tokenIds, RevokedTokens.listIds(backup.getTokensList()))
                        && Collections.disjoint(tokenIds, backup.getRevokedTokenIdsList()));
    }

    /** A cluster file has the groups of the first stations only. On other machines, the backup's groups hold no scans. */
    private static void restoreStations(ClusterState.Builder topology, ClusterState backup, long wallTimeMillis) {
        List<Member> intakeNodes = new Topology(backup).getMembers(NodeRole.INTAKE);
        Topology current = new Topology(topology.build());
        List<Member> missingNodes = intakeNodes.stream()
                .filter(node -> current.findMember(node.getId()) == null)
                .toList();
        boolean hasSameNodes = missingNodes.isEmpty() || !Collections.disjoint(intakeNodes, topology.getMembersList());
        CatalogLineage lineage = topology.getLineage();
        // A forced recovery may have taken a group from the cluster file while its members were down.
        Predicate<ReplicaGroup> isProvisional = group ->
                lineage.getAwaitsRestore() || (lineage.getIsForced() && !current.isGroupStarted(group.getId()));
        // A recovery may also have found only older records of the backup's own cluster.
        boolean hasOlderRecords =
                ClusterIdentities.getClusterId(current.getState()) == ClusterIdentities.getClusterId(backup);
        Predicate<ReplicaGroup> isStale = group -> hasOlderRecords
                && backup.getGroupsList().stream().anyMatch(stored -> GroupChanges.isLaterConfiguration(stored, group));
        Predicate<ReplicaGroup> isReplaceable = isProvisional.or(isStale);
        // Surviving disks need the later configuration of a group. New disks keep the one that they have started.
        List<ReplicaGroup> groups = backup.getGroupsList().stream()
                .map(stored -> topology.getGroupsList().stream()
                        .filter(group -> GroupChanges.isLaterConfiguration(group, stored)
                                || (!isReplaceable.test(group) && GroupChanges.isLaterConfiguration(stored, group)))
                        .findFirst()
                        .orElse(stored))
                .toList();
        // Surviving disks have the backup's groups even if the cluster file's were generated again.
        if (hasSameNodes && topology.getGroupsList().stream().allMatch(isReplaceable.or(groups::contains))) {
            if (topology.getGroupsList().stream().anyMatch(isStale)) {
                // Its former members may have confirmed scans since the recovery.
                topology.getLineageBuilder()
                        .setStationsLostAtMillis(Math.max(lineage.getStationsLostAtMillis(), wallTimeMillis));
            }
            topology.addAllMembers(missingNodes).clearGroups().addAllGroups(groups);
        }
        // The backup may have another group under the id of an empty one.
        topology.clearEmptyGroupIds();
        TopologyChanges.placeNewStations(topology);
        Topology restored = new Topology(topology.build());
        backup.getClosedStationsList().stream()
                .filter(station -> restored.findGroup(station) != null && !restored.isStationClosed(station))
                .forEach(topology::addClosedStations);
        backup.getGroupsList().stream()
                .filter(topology.getGroupsList()::contains)
                .map(ReplicaGroup::getId)
                .filter(backup.getShrunkGroupIdsList()::contains)
                .forEach(topology::addShrunkGroupIds);
        PlacementChanges.markDefaultSize(
                topology,
                group -> backup.getGroupsList().contains(group)
                        && backup.getDefaultSizeGroupIdsList().contains(group.getId()));
    }
}
