package io.shunt.storage;

import io.shunt.protocol.GroupChanges;
import io.shunt.protocol.wire.GroupChange;
import io.shunt.protocol.wire.GroupCopyProgress;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.storage.retention.Watermark;
import io.shunt.storage.store.ScanStore;
import java.util.HashSet;
import java.util.Set;

/**
 * One member's part of a change: it merges every second from a source quorum, and then has each row that an earlier epoch
 * has confirmed. No earlier epoch can confirm another, because a source answers only in the new epoch. A joining member
 * copies in time windows, the newest first. A member that is a source counts itself, and has one window.
 */
final class GroupCopy {
    private static final long FIRST_WINDOW_SECONDS = 4;
    private static final long MIN_WINDOW_LIMIT_SECONDS = 64;
    private static final long WINDOWS_PER_RETENTION = 32;

    private final ScanStore store;
    private final ReplicaGroup group;
    private final boolean isJoining;
    private final long startSecond;
    /** The sources whose rows of the present window are durable here. */
    private final Set<String> mergedSourceIds = new HashSet<>();

    private long windowFromSecond;
    private long copiedFromSecond = Long.MAX_VALUE;
    private long sourceRowCount;
    /** Whether a catalog majority has the change, so that a source that loses its disk learns of it again. */
    private boolean isPinned;

    GroupCopy(ScanStore store, ReplicaGroup group, String ownId, long startSecond) {
        this.store = store;
        this.group = group;
        this.isJoining = GroupChanges.isJoining(group, ownId);
        this.startSecond = startSecond;
        this.windowFromSecond = isJoining ? Math.max(0, startSecond - FIRST_WINDOW_SECONDS) : 0;
    }

    /** Ends the copy of a source that has finished it before a restart. */
    void restoreCompletion() {
        if (store.state.getCopiedEpoch(group.getId()) == group.getEpoch()) {
            copiedFromSecond = 0;
        }
    }

    /**
     * A superseding change can need every source. One that has finished its copy then stands for all, so that the loss of
     * another's disk does not stall the change. See journal/bugs/superseded-change-has-no-spare-source.md.
     */
    private boolean hasNoSpareSource() {
        return group.getChange().getSourcesCount() <= group.getChange().getSourceQuorum();
    }

    void recordPin() {
        isPinned = true;
        store.freeSpace.startCheck();
        finishWindowIfMerged();
    }

    boolean isComplete() {
        return copiedFromSecond == 0;
    }

    /** Returns the epoch second from which the copy is complete. */
    long getCopiedFromSecond() {
        return copiedFromSecond;
    }

    boolean needsMerge(String peerId) {
        return isPinned
                && !isComplete()
                && group.getChange().getSourcesList().contains(peerId)
                && !mergedSourceIds.contains(peerId);
    }

    Merge.Scope getScope() {
        return isJoining
                ? new Merge.Scope(Merge.Purpose.COPY, windowFromSecond, copiedFromSecond)
                : Merge.Scope.RECOVERY;
    }

    /** The peer of {@code merge} was serving, and its rows are durable here. Returns whether the merge counts. */
    boolean recordMerge(Merge merge) {
        Watermark watermark = merge.getPeerWatermark();
        long watermarkSecond = watermark.getSecond();
        boolean hasPurgedRows = watermarkSecond > Math.max(windowFromSecond, store.state.getWatermarkSecond());
        // Another source may still have the rows that this one has purged before the end of their retention.
        if (!needsMerge(merge.peerId)
                || !merge.scope.equals(getScope())
                || (hasPurgedRows && store.purgePolicy.isPremature(watermarkSecond))) {
            return false;
        }
        if (hasPurgedRows || watermarkSecond <= store.state.getWatermarkSecond()) {
            store.inheritWatermark(watermark);
        } else {
            store.inheritWatermark(watermark.selectFrom(windowFromSecond));
        }
        sourceRowCount = merge.getPeerRowCount();
        mergedSourceIds.add(merge.peerId);
        if (merge.hadPeerCopied() && hasNoSpareSource()) {
            mergedSourceIds.addAll(group.getChange().getSourcesList());
        }
        finishWindowIfMerged();
        return true;
    }

    private void finishWindowIfMerged() {
        GroupChange change = group.getChange();
        if (mergedSourceIds.size() + (isJoining ? 0 : 1) < change.getSourceQuorum()) {
            return;
        }
        mergedSourceIds.clear();
        copiedFromSecond = windowFromSecond;
        if (!isJoining && hasNoSpareSource() && change.getSourceQuorum() > 1) {
            store.state.setCopiedEpoch(group.getId(), group.getEpoch());
        }
        long retentionSeconds = store.window.getRetentionMillis() / 1_000;
        long copiedSeconds = startSecond - copiedFromSecond;
        long windowSeconds = Math.min(
                3 * copiedSeconds, Math.max(MIN_WINDOW_LIMIT_SECONDS, retentionSeconds / WINDOWS_PER_RETENTION));
        windowFromSecond = copiedSeconds >= retentionSeconds ? 0 : Math.max(0, copiedFromSecond - windowSeconds);
    }

    GroupCopyProgress describeProgress(boolean isServing) {
        long rowCount = store.index.getRowCount(group.getId());
        return GroupCopyProgress.newBuilder()
                .setGroupId(group.getId())
                .setGroupEpoch(group.getEpoch())
                // This store takes no row below its watermark.
                .setIsComplete(isComplete()
                        && isServing
                        && store.state.isSaved()
                        && !store.purgePolicy.isPremature(store.state.getWatermarkSecond()))
                .setRowCount(rowCount)
                .setRemainingRowCount(isComplete() ? 0 : Math.max(0, sourceRowCount - rowCount))
                .setLacksSpace(isJoining
                        && (store.writer.getFailure() != null || (!isComplete() && store.freeSpace.isReserveReached())))
                .build();
    }
}
