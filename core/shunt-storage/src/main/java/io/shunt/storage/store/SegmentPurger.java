package io.shunt.storage.store;

import io.shunt.protocol.TopologyPinner;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Removes segments and tables from a {@link ScanStore}, and deletes their files. */
final class SegmentPurger {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentPurger.class);

    /** How long a node with a full disk waits for a pin. The catalog may lack its majority because it shares that disk. */
    private static final long FULL_DISK_PIN_TIMEOUT_MILLIS = 10_000;

    private final EventLoop loop;
    private final ScanStore store;
    private final TopologyPinner pinner;
    private final SegmentLog log;
    private final BackgroundExecutor writeExecutor;
    private final ScanStore.Listener listener;
    /** The segments to delete once the state is durable. */
    private final List<SegmentFile> expiredFiles = new ArrayList<>();

    /** The time at which the pending pin started, or null. */
    private Blocks.@Nullable Timestamp pinStartTime;

    SegmentPurger(
            EventLoop loop,
            ScanStore store,
            TopologyPinner pinner,
            SegmentLog log,
            BackgroundExecutor writeExecutor,
            ScanStore.Listener listener) {
        this.loop = loop;
        this.store = store;
        this.pinner = pinner;
        this.log = log;
        this.writeExecutor = writeExecutor;
        this.listener = listener;
    }

    /**
     * Purges the segments that had expired before a pin started, by the retention that the pin returns. A node that has missed
     * an increase thus purges nothing, unless its disk is full and it cannot reach the catalog. A pin that returns a
     * provisional retention counts as none.
     */
    void expireSegments() {
        var now = new Blocks.Timestamp(store.getTimestamp().uptimeMillis(), loop.wallTimeMillis());
        if (pinStartTime == null) {
            if (!listExpiredSegments(now).isEmpty()) {
                pinStartTime = now;
                pinner.pinTopology(() -> {
                    pinStartTime = null;
                    if (store.isLoaded() && !store.window.isRetentionProvisional()) {
                        purgeSegments(now);
                    } else if (store.isLoaded()) {
                        purgeUnpinnedIfFull(now);
                    }
                });
            }
        } else if (now.uptimeMillis() - pinStartTime.uptimeMillis() >= FULL_DISK_PIN_TIMEOUT_MILLIS) {
            purgeUnpinnedIfFull(now);
        }
        store.index.removeBefore(store.state.getWatermarkSecond());
    }

    private void purgeUnpinnedIfFull(Blocks.Timestamp time) {
        if (store.freeSpace.pollIsFull() || store.writer.getFailure() != null) {
            long watermarkSecond = store.state.getWatermarkSecond();
            purgeSegments(time);
            if (store.state.getWatermarkSecond() > watermarkSecond) {
                store.state.markWatermarkUnpinned();
            }
        }
    }

    private List<Segment> listExpiredSegments(Blocks.Timestamp time) {
        return store.getSegments().values().stream()
                .filter(segment -> store.purgePolicy.isExpired(segment, time) && !store.damage.contains(segment.id))
                .toList();
    }

    private void purgeSegments(Blocks.Timestamp time) {
        for (Segment segment : listExpiredSegments(time)) {
            if (tryRemoveSegment(segment)) {
                store.raiseWatermark(segment.maxEpochSecond + 1);
            }
        }
        store.index.removeBefore(store.state.getWatermarkSecond());
    }

    /** Deletes the file once the state is durable. Returns false if the segment is damaged, or is being written or compacted. */
    boolean tryRemoveSegment(Segment segment) {
        if (store.damage.contains(segment.id)
                || store.compactor.isUsing(segment)
                || !store.writer.closeSegment(segment.id)) {
            return false;
        }
        segment.file.streamIds().forEach(store.state.manifest::markRemoved);
        store.state.markDirty();
        expiredFiles.add(segment.file);
        store.getSegments().remove(segment.id);
        listener.onStationsChanged(segment.stations);
        return true;
    }

    /** Called whenever the state is durable. */
    void deleteExpiredFiles() {
        expiredFiles.forEach(this::deleteFile);
        expiredFiles.clear();
    }

    /** The store is being loaded again, which finds those files. */
    void forgetExpiredFiles() {
        expiredFiles.clear();
    }

    void deleteFile(SegmentFile file) {
        String fileName = file.formatName();
        writeExecutor.submit(
                () -> {
                    log.deleteFile(file);
                    return fileName;
                },
                _ -> LOG.debug("Purged segment {}", fileName),
                exception -> LOG.error("Cannot delete segment {}; the next start retries", fileName, exception));
    }
}
