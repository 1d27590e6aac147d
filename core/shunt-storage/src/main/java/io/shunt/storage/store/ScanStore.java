package io.shunt.storage.store;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.FeatureGate;
import io.shunt.protocol.Topology;
import io.shunt.protocol.TopologyPinner;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.TimeRange;
import io.shunt.storage.CopyThrottle;
import io.shunt.storage.MergePermits;
import io.shunt.storage.disk.OverlayDisk;
import io.shunt.storage.retention.PeerClocks;
import io.shunt.storage.retention.PurgePolicy;
import io.shunt.storage.retention.RetentionWindow;
import io.shunt.storage.retention.Watermark;
import io.shunt.storage.row.DecisionRows;
import io.shunt.storage.row.RowBuffer;
import io.shunt.storage.row.Rows;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The scans on one node's disk: it appends to the segments, which a {@link StoreLoader} loads and a {@link SegmentPurger} deletes. It knows nothing of peers. */
public final class ScanStore implements SegmentWriter.Owner {
    public static final long DISK_RETRY_NANOS = SECONDS.toNanos(1);
    /** An operator creates this file to let the next start answer reads without the rows that no replica has. */
    public static final String ACCEPT_LOSS_FILE_NAME = "accept-loss";

    private static final Logger LOG = LoggerFactory.getLogger(ScanStore.class);
    private static final long MAINTENANCE_INTERVAL_NANOS = SECONDS.toNanos(1);
    static final int MAX_SEGMENT_BYTES = 2 * FileThresholds.DEFAULT.targetTableSourceBytes();
    private static final int SEGMENTS_PER_RETENTION = 16;

    public interface Listener {
        /** The store has read its state, and is loading its segments. It may have lost rows that it held before. */
        void onOpened();

        /** The segments are read. The store counts as loaded only after {@code onChecked} has run. */
        void checkStartPosition(Runnable onChecked);

        /** A commit is durable, and not acknowledged yet. */
        void onCommit();

        /** The segments are loaded, or the state has become durable. */
        void onProgress();

        /** A segment has gained or lost its rows of {@code stations}. */
        void onStationsChanged(Set<StoredStation> stations);

        /** Asks the peers about their disks, and returns whether by their earlier answers they can replace lost rows. */
        boolean requestRowReplacement();

        /** Returns whether no group relies on this disk. */
        boolean isSpare();

        /** The actions that waited for a commit have run. */
        void afterWaiters();
    }

    public final ScanIndex index;
    public final DurableState state;
    public final SegmentWriter writer;
    public final RetentionWindow window;
    public final PeerClocks clocks;
    public final PurgePolicy purgePolicy;
    public final MergePermits mergePermits;
    public final CopyThrottle copyThrottle = new CopyThrottle();
    public final FreeSpace freeSpace;
    public final FeedHorizon feedHorizon;
    public final RetiredSegments retiredSegments;

    final FileThresholds thresholds;
    final SegmentDamage damage;
    final Compactor compactor;
    final SegmentPurger purger;

    private final EventLoop loop;
    private final Listener listener;
    private final StoreLoader loader;
    private final NavigableMap<Integer, Segment> segments = new TreeMap<>();

    private boolean isOnlyReplica;
    private int lastSegmentId;
    private long committedPosition;
    private long uptimeOffsetMillis;

    public ScanStore(
            NodeContext context,
            TopologyPinner pinner,
            OverlayDisk disk,
            FileThresholds thresholds,
            BackgroundExecutor writeExecutor,
            BackgroundExecutor readExecutor,
            Listener listener) {
        this.loop = context.loop();
        this.thresholds = thresholds;
        this.listener = listener;
        this.index = new ScanIndex(loop);
        this.window = new RetentionWindow(loop);
        var log = new SegmentLog(disk);
        var stateFiles = new StateFiles(disk);
        this.writer = new SegmentWriter(context, log, writeExecutor, this);
        this.purger = new SegmentPurger(loop, this, pinner, log, writeExecutor, listener);
        this.state = new DurableState(loop, stateFiles, writeExecutor, this::onStateSaved);
        this.clocks = new PeerClocks(loop);
        this.purgePolicy = new PurgePolicy(window, clocks, state::getWatermark);
        this.uptimeOffsetMillis = -NANOSECONDS.toMillis(loop.nanoTime());
        Metrics metrics = context.metrics();
        this.damage = new SegmentDamage(state, metrics);
        this.mergePermits = new MergePermits(loop);
        this.feedHorizon = new FeedHorizon(loop, state, window);
        this.freeSpace = new FreeSpace(disk, readExecutor);
        this.compactor = new Compactor(context, this, disk, writeExecutor, readExecutor);
        this.retiredSegments = new RetiredSegments(this, disk, readExecutor);
        this.loader = new StoreLoader(loop, this, disk, log, stateFiles, writeExecutor, readExecutor, listener);
        metrics.registerGauge("storage_rows", index::getRowCount);
        metrics.registerGauge("storage_cache_bytes", index::getCacheBytes);
        metrics.registerGauge("storage_watermark_seconds", state::getWatermarkSecond);
        metrics.registerGauge("storage_disk_bytes", this::getSegmentBytes);
    }

    private void onStateSaved() {
        damage.isRepairUnsaved = false;
        purger.deleteExpiredFiles();
        listener.onProgress();
    }

    public long getSegmentBytes() {
        return segments.values().stream().mapToLong(segment -> segment.length).sum();
    }

    /** Returns a lower bound on the epoch second of every row, which is {@link Long#MAX_VALUE} for an empty, loaded store. */
    public long getFirstRowSecond() {
        long minSecond = segments.values().stream()
                .mapToLong(segment -> segment.minEpochSecond)
                .min()
                .orElse(Long.MAX_VALUE);
        return Math.max(state.getWatermarkSecond(), isLoaded() ? minSecond : 0);
    }

    public void start() {
        loader.start();
        loop.schedule(MAINTENANCE_INTERVAL_NANOS, this::runMaintenance);
    }

    public boolean isOpen() {
        return loader.isOpen();
    }

    public boolean isLoaded() {
        return loader.isLoaded();
    }

    /** Returns the name of a file that lacks rows or is unreadable, or null if none is known. */
    public @Nullable String findDamagedFile() {
        return loader.isWaitingForJournal() ? Journal.FILE_NAME : damage.findFileName();
    }

    /** Returns the name of the last segment or table, or without one that of the state. */
    public String findNewestFileName() {
        return segments.isEmpty()
                ? StateFiles.FILE_NAMES.getFirst()
                : segments.lastEntry().getValue().fileName;
    }

    public long getStartPosition() {
        return loader.getStartPosition();
    }

    /** Returns the end of this process's last commit, or 0. */
    public long getCommittedPosition() {
        return committedPosition;
    }

    /** Sets whether this node is the only replica of some group. */
    public void setOnlyReplica(boolean newIsOnlyReplica) {
        isOnlyReplica = newIsOnlyReplica;
    }

    public boolean acceptsLoss() {
        return loader.acceptsLoss();
    }

    /**
     * Records that the groups that {@code isRecovered} selects have recovered, so that the known damage does not count at a
     * later start. Any other group of this disk keeps it as a loss of rows.
     */
    public void markRepaired(IntPredicate isRecovered) {
        loader.markRepaired(isRecovered);
    }

    public @Nullable String getUnreadyReason() {
        String reason = loader.getUnreadyReason();
        return reason == null && hasPurgedUnexpiredRows()
                ? "this disk has purged scans by an earlier retention while it was full; free space, so that it can copy them again"
                : reason;
    }

    private boolean hasPurgedUnexpiredRows() {
        return window.isFromCatalog() && purgePolicy.hasMissedIncrease(state.getUnpinnedWatermarkSecond());
    }

    /** Returns the segments by id. Only the loader and the purger may change them. */
    NavigableMap<Integer, Segment> getSegments() {
        return segments;
    }

    /** Returns a station with unpurged rows that {@code filter} selects, or null. An accepted loss covers earlier rows. */
    public @Nullable StoredStation findStation(Predicate<StoredStation> filter) {
        return segments.tailMap(state.manifest.getLastUncheckedId(), false).values().stream()
                .flatMap(segment -> segment.stations.stream())
                .filter(filter)
                .findFirst()
                .orElse(null);
    }

    /** Applies the catalog's retention. Call it again whenever the store has opened, because the disk records the retention too. */
    public void updateRetention(Topology topology) {
        window.update(topology);
        ClusterState catalogState = topology.getState();
        // A recovery can return to cluster version 6, whose catalog marks no retention as unconfirmed.
        boolean isLost = !FeatureGate.V0_6.isOpen(catalogState) && state.hasLostRetention(topology);
        boolean isUnconfirmed = catalogState.getIsRetentionUnconfirmed();
        if (isLost || isUnconfirmed) {
            window.extendRetention(state.getRetentionMillis());
        }
        // A dead node can keep it unconfirmed for good. A pending increase needs the retention of the earlier purges.
        boolean keepsRecord = isLost
                || catalogState.getLineage().getAwaitsRestore()
                || (isUnconfirmed && catalogState.getRetentionIncrease().hasPending());
        if (isOpen() && !keepsRecord) {
            state.recordRetention(
                    window.getRetentionMillis(),
                    topology.getState().getRetentionIncrease().getShortestRetentionMillis(),
                    topology.getLastLossMillis());
        }
    }

    /** Drops the rows before {@code epochSecond}. */
    void raiseWatermark(long epochSecond) {
        if (epochSecond > state.getWatermarkSecond()) {
            state.setWatermark(state.getWatermark()
                    .raise(epochSecond, index.listSeconds(state.getWatermarkSecond(), epochSecond)));
        }
    }

    /** Stops vouching for the seconds that {@code other} has purged. */
    public void inheritWatermark(Watermark other) {
        raiseWatermark(other.getSecond());
        state.setWatermark(state.getWatermark().unite(other));
    }

    /** Returns the times in the retention for which the store has its rows. */
    public TimeRange getAcceptedRange() {
        return limitToWatermark(window.getRange());
    }

    public TimeRange getWritableRange() {
        return limitToWatermark(window.getWritableRange());
    }

    private TimeRange limitToWatermark(TimeRange range) {
        long watermarkNanos = SECONDS.toNanos(state.getWatermarkSecond());
        return watermarkNanos > range.getFromNanos()
                ? range.toBuilder().setFromNanos(watermarkNanos).build()
                : range;
    }

    /** Returns whether the watermark would refuse a scan with the time of this node's wall clock. */
    public boolean isWatermarkAhead() {
        return state.getWatermarkSecond() > MILLISECONDS.toSeconds(loop.wallTimeMillis());
    }

    /**
     * Appends the rows that {@code filter} selects by offset, except known duplicates, and returns the count of the scans. The
     * caller has checked {@link SegmentWriter#hasCapacity}.
     *
     * @param minCachedSecond no earlier second enters the cache
     */
    public int append(RowBuffer buffer, IntPredicate filter, long minCachedSecond) {
        byte[] rows = buffer.getArray();
        int appendedCount = 0;
        Bucket bucket = null;
        long bucketSecond = 0;
        for (int offset = 0; offset < buffer.getSize(); offset += Rows.getLength(rows, offset)) {
            long epochSecond = Rows.getEpochSecond(rows, offset);
            if (!filter.test(offset) || epochSecond < state.getWatermarkSecond()) {
                continue;
            }
            if (bucket == null || epochSecond != bucketSecond) {
                boolean isFirstBucket = bucket == null;
                bucket = index.openBucket(Rows.getGroupId(rows, offset), epochSecond, epochSecond >= minCachedSecond);
                if (isFirstBucket) {
                    index.prefetch(bucket, buffer);
                }
                bucketSecond = epochSecond;
            }
            if (index.addRow(bucket, rows, offset)) {
                writer.append(rows, offset);
                appendedCount += DecisionRows.isScan(rows, offset) ? 1 : 0;
            }
        }
        return appendedCount;
    }

    /** Handles a failed read as a restart would: the store forgets its index and loads what is still intact. */
    void reportReadFailure(Segment segment, Exception cause) {
        // A segment that was purged or reloaded during the read says nothing about the disk.
        if (isLoaded() && segment.equals(segments.get(segment.id))) {
            LOG.error("Cannot read segment {}; reloading the scan store", segment.fileName, cause);
            damage.suspectId = segment.id;
            reload();
        }
    }

    /** Opens a loaded store again, which also lowers a watermark that is ahead. */
    public void reload() {
        loader.reload();
    }

    /** Forgets every segment. The next new one follows {@code newLastSegmentId}. */
    void clearSegments(int newLastSegmentId) {
        segments.clear();
        purger.forgetExpiredFiles();
        index.removeBefore(Long.MAX_VALUE);
        lastSegmentId = newLastSegmentId;
    }

    /** Continues the uptime from {@code uptimeMillis} of an earlier process, unless it has passed that. */
    void raiseUptime(long uptimeMillis) {
        uptimeOffsetMillis += Math.max(0, uptimeMillis - getTimestamp().uptimeMillis());
    }

    /** Takes the lower of two clocks, so that a forward step does not hide how far a scan is ahead of the present. */
    @Override
    public Blocks.Timestamp getTimestamp() {
        return new Blocks.Timestamp(
                uptimeOffsetMillis + NANOSECONDS.toMillis(loop.nanoTime()),
                Math.min(loop.wallTimeMillis(), window.getSteadyMillis()));
    }

    @Override
    public int getTargetSegmentBytes() {
        return thresholds.targetSegmentBytes();
    }

    @Override
    public long getMaxSegmentAgeMillis() {
        return Math.max(1_000, window.getRetentionMillis() / SEGMENTS_PER_RETENTION);
    }

    /** A damaged last entry looks like an interrupted commit. Where no peer has its rows, a second copy must. */
    @Override
    public int getJournalCopyCount() {
        return isOnlyReplica ? 2 : 1;
    }

    @Override
    public int allocateSegmentId() {
        var segment = new Segment(++lastSegmentId);
        segment.newestRowUptimeMillis = getTimestamp().uptimeMillis();
        segments.put(segment.id, segment);
        return segment.id;
    }

    @Override
    public void onCommit(IndexDelta delta) {
        Segment segment = requireNonNull(segments.get(delta.segment().id));
        int stationCount = segment.stations.size();
        segment.extend(delta.segment());
        index.apply(delta, state.getWatermarkSecond(), /* loaded= */ false);
        if (segment.stations.size() > stationCount) {
            listener.onStationsChanged(delta.segment().stations);
        }
        committedPosition = Segment.toPosition(segment.id, delta.segment().length);
        listener.onCommit();
    }

    @Override
    public void afterWaiters() {
        listener.afterWaiters();
    }

    private void runMaintenance() {
        loop.schedule(MAINTENANCE_INTERVAL_NANOS, this::runMaintenance);
        index.evictIdleBuckets();
        if (!loader.isLoaded() || !window.isFromCatalog()) {
            return;
        }
        if (purgePolicy.isPremature(state.getWatermarkSecond()) && listener.isSpare()) {
            // The watermark would discard copied rows. A copy inherits those of its sources.
            state.setWatermark(Watermark.ZERO);
            reload();
        } else if (hasPurgedUnexpiredRows() && !freeSpace.pollIsFull() && writer.getFailure() == null) {
            LOG.warn(
                    "This disk has purged scans by an earlier retention while it was full; recovering them from its peers");
            // As on an empty disk, the recovery inherits the watermarks of the peers.
            state.getGroupIds().forEach(groupId -> state.setLostRows(groupId, true));
            state.setWatermark(Watermark.ZERO);
            reload();
        } else {
            purger.expireSegments();
            retiredSegments.deleteSegments(/* afterId= */ 0);
            loader.retryUnreadableSegment();
            if (damage.findFileName() == null && writer.getFailure() == null) {
                compactor.startJob();
            }
        }
    }

    /** The index does not change, because {@code table} has the same rows. */
    void replaceSegments(List<Segment> sources, Segment table) {
        sources.forEach(source -> segments.remove(source.id));
        segments.put(table.id, table);
    }
}
