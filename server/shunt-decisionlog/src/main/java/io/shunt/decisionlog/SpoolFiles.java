package io.shunt.decisionlog;

import io.shunt.decisionlog.spool.RecordClock;
import io.shunt.decisionlog.spool.Spool;
import io.shunt.protocol.codec.DecisionCodec;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.LoopIds;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.storage.write.QuorumWriter;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks which spool files have unconfirmed frames. It releases the others, syncs those that stay, and ships again from a file what
 * has left the heap. Only the event loop calls it.
 */
final class SpoolFiles {
    private static final Logger LOG = LoggerFactory.getLogger(SpoolFiles.class);
    /** The id under which gaps are tracked, which no file has. */
    private static final long GAPS_ID = 0;

    /** Less than the time that a coordinator takes to restart. */
    private static final long CLOCK_TOLERANCE_MILLIS = 200;

    /** A file that fails so many reads in a row is reported as a gap. Its reads go on, because the error can pass. */
    private static final int MAX_READ_FAILURE_COUNT = 3;

    private enum Age {
        NEW,
        /** It has been closed since the previous tick. */
        CLOSED,
        SYNCED
    }

    private record Replay(List<Frame> frames, boolean isIntact) {}

    private final class SpoolFile implements Shipper.Owner {
        final long id;
        /** No record of the file is earlier; 0 if no such time is known. */
        long firstMillis;

        long byteCount;
        int unconfirmedCount;
        boolean needsReplay;
        int readFailureCount;
        Age age = Age.NEW;

        SpoolFile(long id, long firstMillis) {
            this.id = id;
            this.firstMillis = firstMillis;
        }

        /** Returns whether only the file has some records, and no gap covers them. */
        boolean awaitsReplay() {
            return needsReplay && readFailureCount < MAX_READ_FAILURE_COUNT;
        }

        boolean isSettled() {
            return unconfirmedCount == 0 && !awaitsReplay();
        }

        @Override
        public void onConfirmed() {
            unconfirmedCount--;
            releaseIfConfirmed(this);
        }

        @Override
        public void onDropped() {
            unconfirmedCount--;
            needsReplay = true;
        }
    }

    private final EventLoop loop;
    private final Spool spool;
    private final Shipper shipper;
    private final FeedClock clock;
    private final LongAdder gapCounter;
    private final Map<Long, SpoolFile> fileById = new LinkedHashMap<>();
    private @Nullable SpoolFile activeFile;
    private long lastGapMillis;
    private boolean isReplaying;
    private boolean isClosed;

    SpoolFiles(NodeContext context, Spool spool, QuorumWriter writer, FeedClock clock) {
        this.loop = context.loop();
        this.spool = spool;
        this.clock = clock;
        this.shipper = new Shipper(context, writer, clock, spool.getRun().getClock(), this::replayNextFile);
        gapCounter = context.metrics().getCounter("decision_log_gaps_total");
        // After each crash the counter is 1 again, so an alert needs this to see the next.
        context.metrics()
                .registerGauge(
                        "decision_log_last_gap_seconds{loop=\"%d\"}".formatted(LoopIds.getLoopIndex(context.nodeId())),
                        () -> lastGapMillis / 1e3);
        Spool.Leftovers leftovers = spool.getLeftovers();
        for (long id : leftovers.fileIds()) {
            SpoolFile file = getFile(id, leftovers.confirmedMillis());
            file.needsReplay = true;
            file.byteCount = spool.getLeftoverBytes(id);
        }
        context.metrics()
                .registerGauge(
                        "decision_log_backlog_bytes",
                        () -> fileById.values().stream()
                                .filter(file -> file.age == Age.SYNCED)
                                .mapToLong(file -> file.byteCount)
                                .sum());
    }

    Shipper getShipper() {
        return shipper;
    }

    RecordClock.Time getTime() {
        return spool.getRun().getClock().getTime(loop);
    }

    /** Returns false if the spool has no space. */
    boolean tryAppend(Frame frame, long atMillis) {
        long id = spool.tryAppend(frame.batch());
        if (id == 0) {
            closeActiveFile();
            return false;
        }
        SpoolFile file = activeFile;
        if (file == null || file.id != id) {
            SpoolFile previous = file;
            file = getFile(id, atMillis);
            activeFile = file;
            if (previous != null) {
                releaseIfConfirmed(previous);
            }
        }
        file.firstMillis = Math.min(file.firstMillis, atMillis);
        file.byteCount += frame.batch().size();
        shipFrame(frame, file);
        return true;
    }

    /** Takes a file that the spool has written in the background. */
    void addFile(long id, List<Frame> frames, long atMillis) {
        SpoolFile file = getFile(id, atMillis);
        file.byteCount =
                frames.stream().mapToLong(frame -> frame.batch().size()).sum();
        if (shipper.isCongested()) {
            file.needsReplay = true;
        } else {
            frames.forEach(frame -> shipFrame(frame, file));
        }
    }

    /** Ships a gap from {@code fromMillis}, unless that is 0, to the present. */
    void addGap(long fromMillis, String reason) {
        long nowMillis = getTime().getLatestMillis();
        Instant from = fromMillis == 0 || fromMillis > nowMillis ? null : Instant.ofEpochMilli(fromMillis);
        LOG.warn("Decision records since {} may be missing: {}", from == null ? "an unknown time" : from, reason);
        gapCounter.increment();
        lastGapMillis = nowMillis;
        SpoolFile gaps = getFile(GAPS_ID, fromMillis);
        gaps.firstMillis = Math.min(gaps.firstMillis, fromMillis);
        long nowNanos = loop.nanoTime();
        gaps.unconfirmedCount++;
        shipper.ship(Frame.ofGap(DecisionCodec.encodeGap(from, Instant.ofEpochMilli(nowMillis), reason)), () -> {
            // If this coordinator's clock is behind, the gap has ended before the lost records.
            long latestMillis = clock.findLatestMillis(nowNanos);
            if (latestMillis > nowMillis + CLOCK_TOLERANCE_MILLIS) {
                shipFrame(
                        Frame.ofGap(DecisionCodec.encodeGap(
                                from, Instant.ofEpochMilli(latestMillis + CLOCK_TOLERANCE_MILLIS), reason)),
                        gaps);
            }
            gaps.onConfirmed();
        });
    }

    boolean hasUnconfirmedGap() {
        return fileById.containsKey(GAPS_ID);
    }

    boolean isConfirmed() {
        return fileById.values().stream().allMatch(SpoolFile::isSettled);
    }

    /** Returns a test of whether every frame of this run so far is confirmed, or covered by a confirmed gap. */
    BooleanSupplier createBarrier() {
        closeActiveFile();
        Set<Long> leftoverIds = Set.copyOf(spool.getLeftovers().fileIds());
        List<SpoolFile> files = fileById.values().stream()
                .filter(file -> !leftoverIds.contains(file.id))
                .toList();
        return () -> files.stream().allMatch(file -> file.isSettled() && !(file.needsReplay && hasUnconfirmedGap()));
    }

    /** Returns a time before which every record is confirmed, or covered by a confirmed gap. */
    long getConfirmedMillis() {
        return fileById.values().stream()
                .filter(file -> !file.needsReplay || file.awaitsReplay())
                .mapToLong(file -> file.firstMillis)
                .reduce(getTime().getEarliestMillis(), Math::min);
    }

    /** Returns a time that no record precedes which is neither confirmed nor in the heap, if there is such a record. */
    OptionalLong findBacklogMillis() {
        return fileById.values().stream()
                .filter(SpoolFile::awaitsReplay)
                .mapToLong(file -> file.firstMillis)
                .min();
    }

    /** Closes the active file, and syncs those that were unconfirmed at the previous tick too. */
    void tick() {
        closeActiveFile();
        for (SpoolFile file : fileById.values()) {
            if (file.age == Age.CLOSED && file.id != GAPS_ID) {
                spool.syncFile(file.id);
            }
            file.age = file.age == Age.NEW ? Age.CLOSED : Age.SYNCED;
        }
        replayNextFile();
    }

    /** No file is released afterwards. */
    void close() {
        closeActiveFile();
        isClosed = true;
    }

    private void closeActiveFile() {
        SpoolFile file = activeFile;
        activeFile = null;
        spool.closeActiveFile();
        if (file != null) {
            releaseIfConfirmed(file);
        }
    }

    private SpoolFile getFile(long id, long firstMillis) {
        return fileById.computeIfAbsent(id, _ -> new SpoolFile(id, firstMillis));
    }

    private void shipFrame(Frame frame, SpoolFile file) {
        file.unconfirmedCount++;
        shipper.ship(frame, file);
    }

    private void releaseIfConfirmed(SpoolFile file) {
        if (file.unconfirmedCount == 0 && !file.needsReplay && !file.equals(activeFile) && !isClosed) {
            fileById.remove(file.id);
            if (file.id != GAPS_ID) {
                spool.releaseFile(file.id);
            }
        }
    }

    private void replayNextFile() {
        if (isReplaying || isClosed) {
            return;
        }
        for (SpoolFile file : fileById.values()) {
            if (file.needsReplay && file.unconfirmedCount == 0 && !file.equals(activeFile)) {
                if (shipper.canTakeBacklog()) {
                    replayFile(file);
                }
                return;
            }
        }
    }

    private void replayFile(SpoolFile file) {
        isReplaying = true;
        spool.readFile(
                file.id,
                content ->
                        new Replay(content.frames().stream().map(Frame::decode).toList(), content.isIntact()),
                replay -> finishReplay(file, replay),
                exception -> handleReadFailure(file, exception));
    }

    private void handleReadFailure(SpoolFile file, Exception exception) {
        isReplaying = false;
        if (file.awaitsReplay()) {
            LOG.warn("Cannot read file_id={} of the decision spool; retrying: {}", file.id, exception.toString());
            if (++file.readFailureCount == MAX_READ_FAILURE_COUNT) {
                addGap(
                        file.firstMillis,
                        "a file of the coordinator's spool is unreadable; its records follow if a later read succeeds");
            }
        }
        // The other files go first.
        fileById.remove(file.id);
        fileById.put(file.id, file);
    }

    private void finishReplay(SpoolFile file, Replay replay) {
        isReplaying = false;
        file.needsReplay = false;
        file.readFailureCount = 0;
        if (!replay.isIntact()) {
            addGap(
                    file.firstMillis,
                    "a file of the coordinator's spool was damaged or deleted before its records were replicated");
        }
        file.byteCount = replay.frames().stream()
                .mapToLong(frame -> frame.batch().size())
                .sum();
        replay.frames().forEach(frame -> shipFrame(frame, file));
        releaseIfConfirmed(file);
        replayNextFile();
    }
}
