package io.shunt.storage.store;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.StoreState;
import io.shunt.protocol.wire.TimeRange;
import io.shunt.storage.CopyThrottle;
import io.shunt.storage.MergePermits;
import io.shunt.storage.disk.Disk;
import io.shunt.storage.disk.OverlayDisk;
import io.shunt.storage.retention.PeerClocks;
import io.shunt.storage.retention.PurgePolicy;
import io.shunt.storage.retention.RetentionWindow;
import io.shunt.storage.row.DecisionRows;
import io.shunt.storage.row.RowBuffer;
import io.shunt.storage.row.Rows;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The scans on one node's disk: loads the segments, appends to them and purges them. It knows nothing of peers. */
public final class ScanStore implements SegmentWriter.Owner {
    public static final long DISK_RETRY_NANOS = SECONDS.toNanos(1);
    /** An operator creates this file to let the next start answer reads without the rows that no replica has. */
    public static final String ACCEPT_LOSS_FILE_NAME = "accept-loss";

    private static final Logger LOG = LoggerFactory.getLogger(ScanStore.class);
    private static final long MAINTENANCE_INTERVAL_NANOS = SECONDS.toNanos(1);
    static final int MAX_SEGMENT_BYTES = 2 * Compactor.TARGET_SOURCE_BYTES;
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

        /** The actions that waited for a commit have run. */
        void afterWaiters();
    }

    private enum Phase {
        OPENING,
        WAITING_FOR_JOURNAL,
        LOADING,
        LOADED
    }

    private record Directory(
            List<StoreState> stateCopies,
            List<SegmentFile> files,
            SegmentLog.@Nullable Tail tail,
            boolean acceptsLoss) {}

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

    private final EventLoop loop;
    private final Disk disk;
    private final SegmentLog log;
    private final StateFiles stateFiles;
    private final BackgroundExecutor writeExecutor;
    private final BackgroundExecutor readExecutor;
    private final Listener listener;
    private final SegmentDamage damage;
    private final Compactor compactor;
    private final NavigableMap<Integer, Segment> segments = new TreeMap<>();
    private final Deque<SegmentFile> unloadedFiles = new ArrayDeque<>();
    /** The segments to delete once the state is durable. */
    private final List<SegmentFile> expiredFiles = new ArrayList<>();

    private Phase phase = Phase.OPENING;
    private boolean isRetryingRead;
    private boolean acceptsLoss;
    private boolean isOnlyReplica;
    private int lastSegmentId;
    /** The end of the log that this process or an earlier, unchecked one found, or -1 before the journal is read. */
    private long startPosition = -1;

    private long committedPosition;
    private long uptimeOffsetMillis;
    private @Nullable String openFailure;

    public ScanStore(
            NodeContext context,
            OverlayDisk disk,
            BackgroundExecutor writeExecutor,
            BackgroundExecutor readExecutor,
            Listener listener) {
        this.loop = context.loop();
        this.disk = disk;
        this.writeExecutor = writeExecutor;
        this.readExecutor = readExecutor;
        this.listener = listener;
        this.index = new ScanIndex(loop);
        this.window = new RetentionWindow(loop);
        this.log = new SegmentLog(disk);
        this.stateFiles = new StateFiles(disk);
        this.writer = new SegmentWriter(context, log, writeExecutor, this);
        this.state = new DurableState(loop, stateFiles, writeExecutor, () -> {
            deleteExpiredSegments();
            listener.onProgress();
        });
        this.clocks = new PeerClocks(loop);
        this.purgePolicy = new PurgePolicy(window, clocks, state.watermark);
        this.uptimeOffsetMillis = -NANOSECONDS.toMillis(loop.nanoTime());
        Metrics metrics = context.metrics();
        this.damage = new SegmentDamage(state, metrics);
        this.mergePermits = new MergePermits(loop);
        this.feedHorizon = new FeedHorizon(loop, state, window);
        this.freeSpace = new FreeSpace(disk, readExecutor);
        this.compactor = new Compactor(context, this, disk, writeExecutor, readExecutor);
        this.retiredSegments = new RetiredSegments(this, disk, readExecutor);
        metrics.registerGauge("storage_rows", index::getRowCount);
        metrics.registerGauge("storage_cache_bytes", index::getCacheBytes);
        metrics.registerGauge("storage_watermark_seconds", state::getWatermarkSecond);
        metrics.registerGauge("storage_disk_bytes", this::getSegmentBytes);
    }

    public long getSegmentBytes() {
        return segments.values().stream().mapToLong(segment -> segment.length).sum();
    }

    public void start() {
        open(/* mayDiscardJournal= */ false);
        loop.schedule(MAINTENANCE_INTERVAL_NANOS, this::runMaintenance);
    }

    public boolean isOpen() {
        return phase != Phase.OPENING;
    }

    public boolean isLoaded() {
        return phase == Phase.LOADED;
    }

    /** Returns the name of a file that lacks rows or is unreadable, or null if none is known. */
    public @Nullable String findDamagedFile() {
        return phase == Phase.WAITING_FOR_JOURNAL ? Journal.FILE_NAME : damage.findFileName();
    }

    public long getStartPosition() {
        return startPosition;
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
        return acceptsLoss;
    }

    /**
     * Records that the groups that {@code isRecovered} selects have recovered, so that the known damage does not count at a
     * later start. Any other group of this disk keeps it as a loss of rows.
     */
    public void markRepaired(IntPredicate isRecovered) {
        if (damage.findFileName() != null && !acceptsLoss) {
            markRowsLost(isRecovered.negate());
        }
        acceptsLoss = false;
        damage.markRepaired(segments);
    }

    private void markRowsLost(IntPredicate isAffectedGroup) {
        state.getGroupIds().stream().filter(isAffectedGroup::test).forEach(groupId -> state.setLostRows(groupId, true));
    }

    public @Nullable String getUnreadyReason() {
        return switch (phase) {
            case OPENING -> openFailure != null ? openFailure : "opening the scan store";
            case WAITING_FOR_JOURNAL ->
                ("cannot read file %s, and too few other replicas are known to be intact; "
                                + "create the file scans/%s to accept the loss of its last scans")
                        .formatted(Journal.FILE_NAME, ACCEPT_LOSS_FILE_NAME);
            case LOADING -> "loading scans: %d segments remain".formatted(unloadedFiles.size());
            case LOADED -> state.getFailure() != null ? state.getFailure() : writer.getFailure();
        };
    }

    /** Returns the segments by id. The caller must not change them. */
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

    public void raiseWatermark(long epochSecond) {
        if (epochSecond > state.getWatermarkSecond()) {
            state.watermark.raise(epochSecond, index.listSeconds(state.getWatermarkSecond(), epochSecond));
            state.markDirty();
        }
    }

    public TimeRange getAcceptedRange() {
        TimeRange range = window.getRange();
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
        if (phase == Phase.LOADED && segment.equals(segments.get(segment.id))) {
            LOG.error("Cannot read segment {}; reloading the scan store", segment.fileName, cause);
            damage.suspectSegment = segment;
            reload();
        }
    }

    /** Opens a loaded store again, which also lowers a watermark that is ahead. */
    public void reload() {
        if (phase == Phase.LOADED) {
            phase = Phase.OPENING;
            writer.suspend();
            compactor.abandonJob();
            open(/* mayDiscardJournal= */ false);
        }
    }

    /** Takes the lower of two clocks, so that a forward step does not hide how far a scan is ahead of the present. */
    @Override
    public Blocks.Timestamp getTimestamp() {
        return new Blocks.Timestamp(
                uptimeOffsetMillis + NANOSECONDS.toMillis(loop.nanoTime()),
                Math.min(loop.wallTimeMillis(), window.getSteadyMillis()));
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

    /** Lists the directory on the write executor, so that a running commit ends first. */
    private void open(boolean mayDiscardJournal) {
        writeExecutor.submit(() -> readDirectory(mayDiscardJournal), this::finishOpen, exception -> {
            if (openFailure == null) {
                LOG.error("Cannot open the scan store; retrying", exception);
            }
            openFailure = "cannot open the scan store: " + exception.getMessage();
            loop.schedule(DISK_RETRY_NANOS, () -> open(mayDiscardJournal));
        });
    }

    private Directory readDirectory(boolean mayDiscardJournal) throws IOException {
        List<StoreState> stateCopies = stateFiles.read();
        // This precedes the recovery of the last segment, which a table may have replaced if the later ones have
        // expired.
        Compactor.resolveLeftovers(disk);
        SegmentLog.Tail recoveredTail = log.recover(mayDiscardJournal);
        List<String> fileNames = disk.listFiles();
        if (recoveredTail != null) {
            disk.delete(ACCEPT_LOSS_FILE_NAME);
        }
        return new Directory(
                stateCopies,
                SegmentFile.parseNames(fileNames),
                recoveredTail,
                fileNames.contains(ACCEPT_LOSS_FILE_NAME));
    }

    /** The journal may hold the only local copy of a commit, and its error may pass, so it is kept until peers can replace it. */
    private void waitForJournal(Directory directory) {
        acceptsLoss = directory.acceptsLoss();
        if (phase != Phase.WAITING_FOR_JOURNAL) {
            LOG.error("Cannot read file {}; retrying until peers can replace its rows", Journal.FILE_NAME);
            phase = Phase.WAITING_FOR_JOURNAL;
            state.restore(directory.stateCopies());
            listener.onOpened();
        }
        boolean isReplaceable = listener.requestRowReplacement();
        if (isReplaceable) {
            markRowsLost(_ -> true);
        }
        loop.schedule(DISK_RETRY_NANOS, () -> open(isReplaceable && state.isSaved()));
    }

    private void finishOpen(Directory directory) {
        openFailure = null;
        SegmentLog.Tail tail = directory.tail();
        if (tail == null) {
            waitForJournal(directory);
            return;
        }
        phase = Phase.LOADING;
        segments.clear();
        expiredFiles.clear();
        index.removeBefore(Long.MAX_VALUE);
        state.restore(directory.stateCopies());
        unloadedFiles.addAll(directory.files().reversed());
        List<Integer> segmentIds = directory.files().stream()
                .flatMapToInt(SegmentFile::streamIds)
                .boxed()
                .toList();
        state.manifest.initialize(segmentIds);
        damage.tail = tail;
        acceptsLoss = directory.acceptsLoss();
        lastSegmentId = Math.max(tail.segmentId(), state.manifest.getLastRemovedId());
        lastSegmentId = Math.max(lastSegmentId, segmentIds.isEmpty() ? 0 : segmentIds.getLast());
        if (startPosition < 0) {
            boolean isTailPurged = state.manifest.getLastRemovedId() == lastSegmentId;
            startPosition = state.getUncheckedStartPosition() >= 0
                    ? state.getUncheckedStartPosition()
                    : Segment.toPosition(lastSegmentId, isTailPurged ? Integer.MAX_VALUE : tail.committedLength());
            state.setUncheckedStart(startPosition);
        }
        state.manifest
                .findMissingIds(segmentIds, lastSegmentId)
                .forEach(id -> damage.recordDamage(SegmentFile.ofSegment(id), "is missing"));
        if (acceptsLoss) {
            state.watermark.reset();
            state.manifest.markUnchecked(lastSegmentId);
        } else if (isWatermarkAhead()) {
            // The index omits rows below the watermark, so it can be lowered only before the segments are loaded.
            LOG.warn(
                    "Lowering the purge watermark={}, which is later than the wall clock",
                    Instant.ofEpochSecond(state.getWatermarkSecond()));
            state.watermark.lower(MILLISECONDS.toSeconds(loop.wallTimeMillis()));
        }
        listener.onOpened();
        loadNextSegment();
    }

    /** Loads the newest segment first. It has the uptime to continue from, so writes wait for no other. */
    private void loadNextSegment() {
        SegmentFile file = unloadedFiles.peekFirst();
        if (file == null) {
            // The age of an unreadable segment is unknown, and the next start may be able to read it.
            long uptimeMillis = getTimestamp().uptimeMillis();
            segments.values().stream()
                    .filter(segment -> segment.intactBytes == 0)
                    .forEach(segment -> segment.newestRowUptimeMillis = uptimeMillis);
            writer.resume();
            listener.checkStartPosition(() -> {
                phase = Phase.LOADED;
                listener.onProgress();
            });
            return;
        }
        boolean isSuspect = file.lastId() == damage.suspectSegment.id;
        boolean trustsSummary = file.isTable()
                && !isSuspect
                && !damage.contains(file.lastId())
                && !state.manifest.wasDamaged(file.lastId());
        readExecutor.submit(
                () -> trustsSummary ? loadTable(file) : IndexDelta.compute(file, 0, readSegment(file, isSuspect)),
                delta -> {
                    damage.checkIntegrity(delta.segment());
                    finishLoad(delta);
                },
                exception -> {
                    LOG.error("Cannot read segment {}", file.formatName(), exception);
                    damage.recordUnreadable(file);
                    finishLoad(IndexDelta.createEmpty(file));
                });
    }

    /** Runs on the read executor's thread. Damage to the rest of the table shows when it is read or scrubbed. */
    private IndexDelta loadTable(SegmentFile file) throws IOException {
        try {
            return Table.readSummary(disk, file);
        } catch (IOException exception) {
            LOG.error("Cannot read the summary of table {}; reading its rows", file.formatName(), exception);
            return IndexDelta.compute(file, 0, readSegment(file, /* isSuspect= */ true));
        }
    }

    /** Runs on the read executor's thread. */
    private byte[] readSegment(SegmentFile file, boolean isSuspect) throws IOException {
        String fileName = file.formatName();
        return isSuspect ? disk.readUncached(fileName, MAX_SEGMENT_BYTES) : disk.read(fileName, 0, MAX_SEGMENT_BYTES);
    }

    /** Reloads the store if a read error has passed before peers replaced the segment's rows. */
    private void retryUnreadableSegment() {
        Integer id = damage.findUnreadableId();
        Segment segment = id == null ? null : segments.get(id);
        if (id != null && segment != null && !isRetryingRead) {
            isRetryingRead = true;
            boolean isSuspect = id == damage.suspectSegment.id;
            readExecutor.submit(
                    () -> readSegment(segment.file, isSuspect).length,
                    _ -> {
                        isRetryingRead = false;
                        if (id.equals(damage.findUnreadableId())) {
                            reload();
                        }
                    },
                    _ -> isRetryingRead = false);
        }
    }

    private void finishLoad(IndexDelta delta) {
        Segment segment = delta.segment();
        if (segment.id == Segment.getId(state.getUncheckedStartPosition()) && !segment.sealed) {
            // The segment can have a commit whose journal entry is damaged.
            startPosition = Math.max(startPosition, Segment.toPosition(segment.id, segment.length));
            state.setUncheckedStart(startPosition);
        }
        long lagMillis = Math.max(0, segment.lastUptimeMillis - getTimestamp().uptimeMillis());
        uptimeOffsetMillis += lagMillis;
        if (segment.intactBytes > 0) {
            writer.resume();
        }
        segments.put(segment.id, segment);
        index.apply(delta, state.getWatermarkSecond(), /* loaded= */ true);
        segment.extents.getExtents().stream()
                .filter(Extent::hasDecisions)
                .forEach(extent -> feedHorizon.recordLoadedRow(extent.maxNanos));
        listener.onStationsChanged(segment.stations);
        unloadedFiles.removeFirst();
        loadNextSegment();
    }

    private void runMaintenance() {
        loop.schedule(MAINTENANCE_INTERVAL_NANOS, this::runMaintenance);
        index.evictIdleBuckets();
        if (phase == Phase.LOADED && window.isFromCatalog()) {
            expireSegments();
            retiredSegments.deleteSegments(/* afterId= */ 0);
            retryUnreadableSegment();
            if (damage.findFileName() == null && writer.getFailure() == null) {
                compactor.startJob();
            }
        }
    }

    private void expireSegments() {
        var now = new Blocks.Timestamp(getTimestamp().uptimeMillis(), loop.wallTimeMillis());
        List<Segment> expiredSegments = segments.values().stream()
                .filter(segment -> purgePolicy.isExpired(segment, now))
                .toList();
        for (Segment segment : expiredSegments) {
            if (tryRemoveSegment(segment)) {
                raiseWatermark(segment.maxEpochSecond + 1);
            }
        }
        index.removeBefore(state.getWatermarkSecond());
    }

    /** Deletes the file once the state is durable. Returns false if the segment is damaged, or is being written or compacted. */
    boolean tryRemoveSegment(Segment segment) {
        if (damage.contains(segment.id) || compactor.isUsing(segment) || !writer.closeSegment(segment.id)) {
            return false;
        }
        segment.file.streamIds().forEach(state.manifest::markRemoved);
        state.markDirty();
        expiredFiles.add(segment.file);
        segments.remove(segment.id);
        listener.onStationsChanged(segment.stations);
        return true;
    }

    /** The index does not change, because {@code table} has the same rows. */
    void replaceSegments(List<Segment> sources, Segment table) {
        sources.forEach(source -> segments.remove(source.id));
        segments.put(table.id, table);
    }

    private void deleteExpiredSegments() {
        expiredFiles.forEach(this::deleteFile);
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
