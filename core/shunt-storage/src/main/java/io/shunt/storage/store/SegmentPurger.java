package io.shunt.storage.store;

import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Removes segments and tables from a {@link ScanStore}, and deletes their files. */
final class SegmentPurger {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentPurger.class);

    private final EventLoop loop;
    private final ScanStore store;
    private final SegmentLog log;
    private final BackgroundExecutor writeExecutor;
    private final ScanStore.Listener listener;
    /** The segments to delete once the state is durable. */
    private final List<SegmentFile> expiredFiles = new ArrayList<>();

    SegmentPurger(
            EventLoop loop,
            ScanStore store,
            SegmentLog log,
            BackgroundExecutor writeExecutor,
            ScanStore.Listener listener) {
        this.loop = loop;
        this.store = store;
        this.log = log;
        this.writeExecutor = writeExecutor;
        this.listener = listener;
    }

    void expireSegments() {
        var now = new Blocks.Timestamp(store.getTimestamp().uptimeMillis(), loop.wallTimeMillis());
        List<Segment> expiredSegments = store.getSegments().values().stream()
                .filter(segment -> store.purgePolicy.isExpired(segment, now))
                .toList();
        for (Segment segment : expiredSegments) {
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
