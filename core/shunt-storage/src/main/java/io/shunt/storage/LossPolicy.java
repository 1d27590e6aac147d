package io.shunt.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.protocol.runtime.EventLoop;
import io.shunt.storage.retention.RetentionWindow;
import io.shunt.storage.retention.Watermark;
import io.shunt.storage.store.ScanStore;
import java.util.List;

/** Decides whether one replica has lost rows, and when it may serve without rows that it cannot recover. */
final class LossPolicy {
    private final EventLoop loop;
    private final ScanStore store;
    private final int groupId;
    private long recoveryStartNanos;

    LossPolicy(EventLoop loop, ScanStore store, int groupId) {
        this.loop = loop;
        this.store = store;
        this.groupId = groupId;
        this.recoveryStartNanos = loop.nanoTime();
    }

    void recordRecoveryStart() {
        recoveryStartNanos = loop.nanoTime();
    }

    /** Also true for a serving replica whose replaced rows wait in memory for a full disk. */
    boolean hasLostRows() {
        return store.state.hasLostRows(groupId) || store.findDamagedFile() != null;
    }

    /** Returns whether this replica has lost rows, and a peer's purge up to {@code unpinnedSecond} has missed an increase. */
    boolean isSecondBadDisk(long unpinnedSecond) {
        return hasLostRows() && !isLossAccepted() && store.purgePolicy.hasMissedIncrease(unpinnedSecond);
    }

    /** Clears the durable record of a loss, if there is one and the recovered rows are on the disk. */
    boolean tryClearLoss() {
        boolean canClear = store.state.hasLostRows(groupId) && !store.writer.hasUnwrittenRowsToRead();
        if (canClear) {
            store.state.setLostRows(groupId, false);
        }
        return canClear;
    }

    /** Makes lookups and the feed report a gap, if the operator has accepted a loss at this start. */
    void recordAcceptance() {
        if (store.acceptsLoss()) {
            // A cursor reports each value once, so a further loss needs a higher one whatever the clock says.
            store.state.raiseAcceptedLoss(
                    groupId,
                    Math.max(
                            store.state.getAcceptedLossNanos(groupId) + 1,
                            Math.max(store.feedHorizon.getPresentNanos(), store.feedHorizon.getClockNanos())));
        }
    }

    boolean isLossAccepted() {
        return store.acceptsLoss() || haveEarlierRowsExpired();
    }

    private boolean haveEarlierRowsExpired() {
        return loop.nanoTime() - recoveryStartNanos
                > MILLISECONDS.toNanos(store.window.getRetentionMillis() + RetentionWindow.MAX_FUTURE_MILLIS);
    }

    /** If a loss ends because its rows have expired, a longer retention must not bring their range back. */
    void raiseWatermarkIfExpired() {
        if (haveEarlierRowsExpired()) {
            store.inheritWatermark(Watermark.of(store.purgePolicy.getAgreedExpirySecond()));
        }
    }

    /**
     * This disk may be old without knowing it, so it cannot vouch for rows that its merged peers have purged. Returns false
     * if their retention has not ended, and a further peer may still have them.
     */
    boolean tryInheritWatermark(Recovery recovery, boolean lostRows) {
        Watermark watermark = recovery.getSupportedWatermark(lostRows);
        if (store.acceptsLoss() && store.purgePolicy.coversUnexpiredRows(watermark)) {
            store.inheritWatermark(watermark.reset());
            return true;
        }
        if (recovery.hasUnmergedPeer() && store.purgePolicy.coversRowsInRetention(watermark)) {
            return false;
        }
        // A peer that has missed an increase is the one bad disk, so this one is intact and must keep its rows.
        inheritWatermark(lostRows ? watermark : store.purgePolicy.limitToExpiredRows(watermark));
        return true;
    }

    /** The peers may not have accepted the loss yet, and their record must not renew this store's refusals. */
    void inheritWatermark(Watermark watermark) {
        store.inheritWatermark(
                store.acceptsLoss() ? watermark.reset().raise(watermark.getSecond(), List.of()) : watermark);
    }

    String describeLoss() {
        String damagedFile = store.findDamagedFile();
        return ("group %d may have lost confirmed scans: %s, and too few other replicas are intact; "
                        + "create the file scans/%s and restart to accept the loss")
                .formatted(
                        groupId,
                        damagedFile == null
                                ? "this disk is empty or old"
                                : "file " + damagedFile + " is corrupt, missing or unreadable",
                        ScanStore.ACCEPT_LOSS_FILE_NAME);
    }
}
