package io.shunt.storage.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.StoreState;
import io.shunt.storage.disk.Disk;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens a {@link ScanStore} at a start or after a failed read: it restores the state and the journal, and loads the segments. */
final class StoreLoader {
    private static final Logger LOG = LoggerFactory.getLogger(StoreLoader.class);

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

    private final EventLoop loop;
    private final ScanStore store;
    private final Disk disk;
    private final SegmentLog log;
    private final StateFiles stateFiles;
    private final BackgroundExecutor writeExecutor;
    private final BackgroundExecutor readExecutor;
    private final ScanStore.Listener listener;
    private final Deque<SegmentFile> unloadedFiles = new ArrayDeque<>();

    private Phase phase = Phase.OPENING;
    private boolean isRetryingRead;
    private boolean acceptsLoss;
    /** The end of the log that this process or an earlier, unchecked one found, or -1 before the journal is read. */
    private long startPosition = -1;

    private @Nullable String openFailure;

    StoreLoader(
            EventLoop loop,
            ScanStore store,
            Disk disk,
            SegmentLog log,
            StateFiles stateFiles,
            BackgroundExecutor writeExecutor,
            BackgroundExecutor readExecutor,
            ScanStore.Listener listener) {
        this.loop = loop;
        this.store = store;
        this.disk = disk;
        this.log = log;
        this.stateFiles = stateFiles;
        this.writeExecutor = writeExecutor;
        this.readExecutor = readExecutor;
        this.listener = listener;
    }

    void start() {
        open(/* mayDiscardJournal= */ false);
    }

    boolean isOpen() {
        return phase != Phase.OPENING;
    }

    boolean isWaitingForJournal() {
        return phase == Phase.WAITING_FOR_JOURNAL;
    }

    boolean isLoaded() {
        return phase == Phase.LOADED;
    }

    long getStartPosition() {
        return startPosition;
    }

    boolean acceptsLoss() {
        return acceptsLoss;
    }

    @Nullable
    String getUnreadyReason() {
        return switch (phase) {
            case OPENING -> openFailure != null ? openFailure : "opening the scan store";
            case WAITING_FOR_JOURNAL ->
                ("cannot read file %s, and too few other replicas are known to be intact; "
                                + "create the file scans/%s to accept the loss of its last scans")
                        .formatted(Journal.FILE_NAME, ScanStore.ACCEPT_LOSS_FILE_NAME);
            case LOADING -> "loading scans: %d segments remain".formatted(unloadedFiles.size());
            case LOADED ->
                Optional.ofNullable(store.state.getFailure())
                        .or(() -> Optional.ofNullable(store.writer.getFailure()))
                        .orElse(store.damage.isRepairUnsaved ? "recording the repair of a file" : null);
        };
    }

    void markRepaired(IntPredicate isRecovered) {
        if (store.damage.findFileName() != null && !acceptsLoss) {
            markRowsLost(isRecovered.negate());
        }
        acceptsLoss = false;
        store.damage.markRepaired(store.getSegments());
    }

    private void markRowsLost(IntPredicate isAffectedGroup) {
        store.state.getGroupIds().stream()
                .filter(isAffectedGroup::test)
                .forEach(groupId -> store.state.setLostRows(groupId, true));
    }

    void reload() {
        if (phase == Phase.LOADED) {
            phase = Phase.OPENING;
            store.writer.suspend();
            store.compactor.abandonJob();
            open(/* mayDiscardJournal= */ false);
        }
    }

    /** Lists the directory on the write executor, so that a running commit ends first. */
    private void open(boolean mayDiscardJournal) {
        writeExecutor.submit(() -> readDirectory(mayDiscardJournal), this::finishOpen, exception -> {
            if (openFailure == null) {
                LOG.error("Cannot open the scan store; retrying", exception);
            }
            openFailure = "cannot open the scan store: " + exception.getMessage();
            loop.schedule(ScanStore.DISK_RETRY_NANOS, () -> open(mayDiscardJournal));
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
            disk.delete(ScanStore.ACCEPT_LOSS_FILE_NAME);
        }
        return new Directory(
                stateCopies,
                SegmentFile.parseNames(fileNames),
                recoveredTail,
                fileNames.contains(ScanStore.ACCEPT_LOSS_FILE_NAME));
    }

    /** The journal may hold the only local copy of a commit, and its error may pass, so it is kept until peers can replace it. */
    private void waitForJournal(Directory directory) {
        acceptsLoss = directory.acceptsLoss();
        if (phase != Phase.WAITING_FOR_JOURNAL) {
            LOG.error("Cannot read file {}; retrying until peers can replace its rows", Journal.FILE_NAME);
            phase = Phase.WAITING_FOR_JOURNAL;
            store.state.restore(directory.stateCopies());
            listener.onOpened();
        }
        boolean isReplaceable = listener.requestRowReplacement();
        if (isReplaceable) {
            markRowsLost(_ -> true);
        }
        loop.schedule(ScanStore.DISK_RETRY_NANOS, () -> open(isReplaceable && store.state.isSaved()));
    }

    private void finishOpen(Directory directory) {
        openFailure = null;
        SegmentLog.Tail tail = directory.tail();
        if (tail == null) {
            waitForJournal(directory);
            return;
        }
        phase = Phase.LOADING;
        store.state.restore(directory.stateCopies());
        unloadedFiles.addAll(directory.files().reversed());
        List<Integer> segmentIds = directory.files().stream()
                .flatMapToInt(SegmentFile::streamIds)
                .boxed()
                .toList();
        store.state.manifest.initialize(segmentIds);
        store.damage.tail = tail;
        acceptsLoss = directory.acceptsLoss();
        int lastSegmentId = Math.max(tail.segmentId(), store.state.manifest.getLastRemovedId());
        lastSegmentId = Math.max(lastSegmentId, segmentIds.isEmpty() ? 0 : segmentIds.getLast());
        lastSegmentId = Math.max(
                lastSegmentId,
                store.damage.recordPreviousSegments(store.getSegments().values()));
        store.clearSegments(lastSegmentId);
        if (startPosition < 0) {
            boolean isTailPurged = store.state.manifest.getLastRemovedId() == lastSegmentId;
            startPosition = store.state.getUncheckedStartPosition() >= 0
                    ? store.state.getUncheckedStartPosition()
                    : Segment.toPosition(lastSegmentId, isTailPurged ? Integer.MAX_VALUE : tail.committedLength());
            store.state.setUncheckedStart(startPosition);
        }
        store.state
                .manifest
                .findMissingIds(segmentIds, lastSegmentId)
                .forEach(id -> store.damage.recordDamage(SegmentFile.ofSegment(id), "is missing"));
        if (acceptsLoss) {
            store.state.setWatermark(store.state.getWatermark().reset());
            store.state.manifest.markUnchecked(lastSegmentId);
        } else if (store.isWatermarkAhead()) {
            // The index omits rows below the watermark, so it can be lowered only before the segments are loaded.
            LOG.warn(
                    "Lowering the purge watermark={}, which is later than the wall clock",
                    Instant.ofEpochSecond(store.state.getWatermarkSecond()));
            store.state.setWatermark(store.state.getWatermark().lower(MILLISECONDS.toSeconds(loop.wallTimeMillis())));
        }
        listener.onOpened();
        loadNextSegment();
    }

    /** Loads the newest segment first. It has the uptime to continue from, so writes wait for no other. */
    private void loadNextSegment() {
        SegmentFile file = unloadedFiles.peekFirst();
        if (file == null) {
            // The age of an unreadable segment is unknown, and the next start may be able to read it.
            long uptimeMillis = store.getTimestamp().uptimeMillis();
            store.getSegments().values().stream()
                    .filter(segment -> segment.intactBytes == 0)
                    .forEach(segment -> segment.newestRowUptimeMillis = uptimeMillis);
            store.writer.resume();
            listener.checkStartPosition(() -> {
                phase = Phase.LOADED;
                listener.onProgress();
            });
            return;
        }
        boolean isSuspect = file.lastId() == store.damage.suspectId;
        boolean trustsSummary = file.isTable()
                && !isSuspect
                && !store.damage.contains(file.lastId())
                && !store.state.manifest.wasDamaged(file.lastId());
        // An accepted loss must include all damage, so that start cannot leave it to the scrubber.
        boolean verifiesTable = acceptsLoss;
        readExecutor.submit(
                () -> trustsSummary
                        ? loadTable(file, verifiesTable)
                        : IndexDelta.compute(file, 0, readSegment(file, isSuspect)),
                delta -> {
                    store.damage.checkIntegrity(delta.segment());
                    finishLoad(delta);
                },
                exception -> {
                    LOG.error("Cannot read segment {}", file.formatName(), exception);
                    store.damage.recordUnreadable(file);
                    finishLoad(IndexDelta.createEmpty(file));
                });
    }

    /** Runs on the read executor's thread. Unless it {@code verifiesTable}, the {@link Scrubber} does that next. */
    private IndexDelta loadTable(SegmentFile file, boolean verifiesTable) throws IOException {
        try {
            IndexDelta delta = Table.readSummary(disk, file);
            if (verifiesTable) {
                Scrubber.verifyFile(disk, file, delta.segment().listIntactRanges());
            } else {
                delta.segment().isUnread = true;
            }
            return delta;
        } catch (IOException exception) {
            LOG.error("Table {} is damaged or unreadable; reading its rows", file.formatName(), exception);
            return IndexDelta.compute(file, 0, readSegment(file, /* isSuspect= */ true));
        }
    }

    /** Runs on the read executor's thread. */
    private byte[] readSegment(SegmentFile file, boolean isSuspect) throws IOException {
        String fileName = file.formatName();
        return isSuspect
                ? disk.readUncached(fileName, ScanStore.MAX_SEGMENT_BYTES)
                : disk.read(fileName, 0, ScanStore.MAX_SEGMENT_BYTES);
    }

    /** Reloads the store if a read error has passed before peers replaced the segment's rows. */
    void retryUnreadableSegment() {
        Integer id = store.damage.findUnreadableId();
        Segment segment = id == null ? null : store.getSegments().get(id);
        if (id != null && segment != null && !isRetryingRead) {
            isRetryingRead = true;
            boolean isSuspect = id == store.damage.suspectId;
            readExecutor.submit(
                    () -> readSegment(segment.file, isSuspect).length,
                    _ -> {
                        isRetryingRead = false;
                        if (id.equals(store.damage.findUnreadableId())) {
                            reload();
                        }
                    },
                    _ -> isRetryingRead = false);
        }
    }

    private void finishLoad(IndexDelta delta) {
        Segment segment = delta.segment();
        if (segment.id == Segment.getId(store.state.getUncheckedStartPosition()) && !segment.sealed) {
            // The segment can have a commit whose journal entry is damaged.
            startPosition = Math.max(startPosition, Segment.toPosition(segment.id, segment.length));
            store.state.setUncheckedStart(startPosition);
        }
        store.raiseUptime(segment.lastUptimeMillis);
        if (segment.intactBytes > 0) {
            store.writer.resume();
        }
        store.getSegments().put(segment.id, segment);
        store.index.apply(delta, store.state.getWatermarkSecond(), /* loaded= */ true);
        segment.extents.getExtents().stream()
                .filter(Extent::hasDecisions)
                .forEach(extent -> store.feedHorizon.recordLoadedRow(extent.maxNanos));
        listener.onStationsChanged(segment.stations);
        unloadedFiles.removeFirst();
        loadNextSegment();
    }
}
