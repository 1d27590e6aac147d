package io.shunt.catalog;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.BackupPage;
import io.shunt.protocol.wire.CatalogCommand;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.StoredVersion;
import io.shunt.protocol.wire.VersionInfo;
import java.util.List;

/** Splits the catalog into backup pages, and turns pages into commands. */
final class Backups {
    private static final int TARGET_PAGE_BYTES = 4 << 20;

    private Backups() {}

    /** Returns the versions after {@code afterVersion}, up to {@code lastVersion} or the page size, and at least one. */
    static BackupPage createPage(CatalogState state, long afterVersion, long lastVersion) {
        if (afterVersion < 0 || afterVersion >= lastVersion) {
            throw ShuntException.invalidArgument(
                    "after_version=%d, expected less than the active version %d".formatted(afterVersion, lastVersion));
        }
        BackupPage.Builder page = BackupPage.newBuilder()
                .setFormatVersion(CatalogState.FORMAT_VERSION)
                .setTopology(state.topology());
        long byteCount = 0;
        for (long version = afterVersion + 1; version <= lastVersion; version++) {
            StoredVersion stored = state.getVersion(version);
            byteCount += stored.getSerializedSize();
            if (byteCount > TARGET_PAGE_BYTES && page.getVersionsCount() > 0) {
                return page.build();
            }
            page.addVersions(stored);
        }
        return page.setIsLast(true).build();
    }

    /** Skips the versions that the catalog already has, so an interrupted restore can start again at its first page. */
    static CatalogCommand.Builder createRestoreCommand(CatalogState state, BackupPage page) {
        CatalogState.checkFormatVersion(page.getFormatVersion());
        List<String> scorerNames = page.getTopology().getScorerNamesList();
        if (!state.topology().getScorerNamesList().containsAll(scorerNames)) {
            throw ShuntException.invalidArgument("the backup needs scorers=%s, but the cluster has %s"
                    .formatted(scorerNames, state.topology().getScorerNamesList()));
        }
        CatalogCommand.Builder command = CatalogState.createCommand().setRestoring(!page.getIsLast());
        long head = state.headVersion();
        ByteString headHash = state.getContentHash(head);
        for (StoredVersion stored : page.getVersionsList()) {
            VersionInfo info = stored.getInfo();
            long version = info.getVersion();
            if (version >= 1
                    && version <= state.headVersion()
                    && info.equals(state.getVersion(version).getInfo())) {
                continue;
            }
            if (state.activeVersion() > 0 || (state.headVersion() > 0 && !state.restoring())) {
                throw new ShuntException(
                        ErrorCode.VERSION_CONFLICT,
                        "the catalog has version %d; a restore needs a new catalog".formatted(state.headVersion()));
            }
            headHash = ContentHashes.extend(headHash, stored.getDelta());
            if (version != head + 1 || !headHash.equals(info.getContentHash())) {
                throw ShuntException.invalidArgument(
                        "version=%d of the backup is corrupt or does not follow version %d".formatted(version, head));
            }
            head++;
            command.addVersions(stored);
        }
        if (page.getIsLast() && command.getVersionsCount() > 0) {
            command.setTopology(mergeTopology(state.topology(), page.getTopology()))
                    .setActivatedVersion(head);
        }
        return command;
    }

    /** Members come from the new cluster file. The backup adds its tokens. */
    private static ClusterState mergeTopology(ClusterState current, ClusterState backup) {
        ClusterState.Builder merged = current.toBuilder().setEpoch(current.getEpoch() + 1);
        backup.getTokensList().stream()
                .filter(grant ->
                        current.getTokensList().stream().noneMatch(other -> TopologyChanges.isSameToken(grant, other)))
                .forEach(merged::addTokens);
        // Scans are on the disks that the backup's groups name, so those groups apply if their nodes still exist.
        Topology topology = new Topology(current);
        if (backup.getGroupsList().stream()
                .flatMap(group -> group.getReplicasList().stream())
                .allMatch(nodeId -> topology.findGroup(nodeId) != null)) {
            merged.clearGroups()
                    .addAllGroups(ReplicaPlacement.addGroups(current.getMembersList(), backup.getGroupsList()));
        }
        return merged.build();
    }
}
