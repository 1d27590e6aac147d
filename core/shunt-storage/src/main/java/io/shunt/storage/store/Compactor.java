package io.shunt.storage.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.storage.disk.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces runs of old segments by tables, one step at a time. A table counts once its file is complete and synced. Its segments are
 * deleted afterwards, and {@link #resolveLeftovers} ends what a crash has interrupted.
 */
final class Compactor {
    private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);
    /** Beyond it, neither the minimum age nor the minimum retention applies, because a start reads every segment. */
    private static final long MAX_SEGMENT_TOTAL_BYTES = 4L << 30;

    /** The pause after a step, as a multiple of its duration, so that queries keep most of a limited CPU. */
    private static final int PAUSE_RATIO = 7;

    private static final long MAX_PAUSE_NANOS = SECONDS.toNanos(1);
    private static final long RETRY_NANOS = MINUTES.toNanos(1);
    /** The reads that were planned before a replacement end within it. */
    private static final long DELETION_DELAY_NANOS = SECONDS.toNanos(10);

    private static final class Job {
        final SegmentFile file;
        final List<Segment> sources;
        final TableEncoder encoder;
        final boolean isUrgent;
        final BlockReader blocks;
        int sourceIndex;
        int writtenBytes;

        Job(List<Segment> sources, boolean isUrgent, boolean usesColumns, Disk disk) {
            this.file = new SegmentFile(sources.getFirst().id, sources.getLast().id, true);
            this.sources = sources;
            this.encoder = new TableEncoder(file, sources, usesColumns);
            this.isUrgent = isUrgent;
            this.blocks = new BlockReader(disk);
        }
    }

    /** {@code table} is present for the last part. */
    @SuppressWarnings("ArrayRecordComponent") // Parts are never compared.
    private record Part(byte[] bytes, @Nullable Segment table) {}

    private final EventLoop loop;
    private final ScanStore store;
    private final Disk disk;
    private final BackgroundExecutor writeExecutor;
    private final BackgroundExecutor readExecutor;
    private final LongAdder tableCounter;
    private @Nullable Job job;
    /** The file of a failed job, until it is deleted. A start could not resolve it beside a later table of the same segments. */
    private @Nullable SegmentFile failedFile;

    private long nextStartNanos;
    /** The tables whose segments have not been deleted yet. */
    private final Set<Segment> newTables = new HashSet<>();

    Compactor(
            NodeContext context,
            ScanStore store,
            Disk disk,
            BackgroundExecutor writeExecutor,
            BackgroundExecutor readExecutor) {
        this.loop = context.loop();
        this.store = store;
        this.disk = disk;
        this.writeExecutor = writeExecutor;
        this.readExecutor = readExecutor;
        this.tableCounter = context.metrics().getCounter("storage_tables_written_total");
    }

    /** Deletes either the table or its segments wherever the disk has both. Only the write thread calls it. */
    static void resolveLeftovers(Disk disk) throws IOException {
        List<String> fileNames = disk.listFiles();
        NavigableSet<Integer> segmentIds = new TreeSet<>(Segment.parseIds(fileNames));
        for (SegmentFile table : SegmentFile.parseNames(fileNames).stream()
                .filter(SegmentFile::isTable)
                .toList()) {
            Set<Integer> sourceIds = segmentIds.subSet(table.firstId(), true, table.lastId(), true);
            if (sourceIds.isEmpty()) {
                continue;
            }
            // Sources are deleted only once the table is durable, but one can also be missing because of a fault.
            if (sourceIds.size() == table.streamIds().count() || !isSealed(disk, table)) {
                disk.delete(table.formatName());
            } else {
                for (int id : sourceIds) {
                    disk.delete(Segment.formatFileName(id));
                }
            }
        }
    }

    private static boolean isSealed(Disk disk, SegmentFile table) throws IOException {
        disk.sync(table.formatName());
        return IndexDelta.verifyBlocks(table, disk.readUncached(table.formatName(), ScanStore.MAX_SEGMENT_BYTES))
                .sealed;
    }

    boolean isUsing(Segment segment) {
        return newTables.contains(segment) || (job != null && job.sources.contains(segment));
    }

    /** The store is being opened again, which resolves the files of unfinished jobs. */
    void abandonJob() {
        job = null;
        newTables.clear();
    }

    /** Starts a job if one is due. The store must be loaded, and have no unrepaired damage. */
    void startJob() {
        if (job != null || loop.nanoTime() < nextStartNanos) {
            return;
        }
        if (failedFile != null) {
            deleteFailedFile(failedFile);
            return;
        }
        boolean isUrgent = store.getSegments().values().stream()
                        .filter(segment -> !segment.file.isTable())
                        .mapToLong(segment -> segment.length)
                        .sum()
                > MAX_SEGMENT_TOTAL_BYTES;
        List<Segment> sources = isUrgent
                        || store.window.getRetentionMillis()
                                >= store.thresholds.minTableRetention().toMillis()
                ? findRun(isUrgent)
                : List.of();
        if (!sources.isEmpty() && store.freeSpace.pollHasSpace()) {
            job = new Job(sources, isUrgent, store.state.allowsColumns(), disk);
            encodePart(job);
        }
    }

    /** A table expires as a whole, so its segments span no more time than one segment may. */
    private List<Segment> findRun(boolean isUrgent) {
        NavigableMap<Integer, Segment> segmentById = store.getSegments();
        // A segment is sealed and synced before the first commit of a later one.
        int endId = segmentById.sequencedValues().reversed().stream()
                .filter(segment -> segment.length > 0)
                .mapToInt(segment -> segment.id)
                .findFirst()
                .orElse(0);
        long maxSecond = MILLISECONDS.toSeconds(loop.wallTimeMillis())
                - store.thresholds.minTableAge().toSeconds();
        List<Segment> run = new ArrayList<>();
        long byteCount = 0;
        for (Segment segment : segmentById.headMap(endId, false).values()) {
            boolean isIntact = !segment.file.isTable()
                    && segment.intactBytes > 0
                    && segment.gaps.isEmpty()
                    && !store.state.manifest.wasDamaged(segment.id);
            boolean isOld = isUrgent || segment.maxEpochSecond < maxSecond;
            if (!run.isEmpty() && !(isIntact && isOld && canFollow(run, segment))) {
                if (byteCount >= store.thresholds.minTableSourceBytes() && isOld) {
                    return run;
                }
                run.clear();
                byteCount = 0;
            }
            if (isIntact && isOld) {
                run.add(segment);
                byteCount += segment.length;
                if (byteCount >= store.thresholds.targetTableSourceBytes()) {
                    return run;
                }
            }
        }
        return List.of();
    }

    private boolean canFollow(List<Segment> run, Segment segment) {
        int previousId = run.getLast().id;
        return segment.id == previousId + 1
                && previousId != store.state.manifest.getLastUncheckedId()
                && segment.lastUptimeMillis - run.getFirst().lastUptimeMillis <= store.getMaxSegmentAgeMillis();
    }

    private void encodePart(Job running) {
        if (!running.equals(job)) {
            return;
        }
        long startNanos = loop.nanoTime();
        Segment source =
                running.sourceIndex < running.sources.size() ? running.sources.get(running.sourceIndex++) : null;
        readExecutor.submit(
                () -> {
                    if (source != null) {
                        running.blocks.readRows(source, 0, source.length, running.encoder::addRow);
                    }
                    Segment table = source == null ? running.encoder.finish() : null;
                    return new Part(running.encoder.takeOutput(), table);
                },
                part -> writePart(running, part, loop.nanoTime() - startNanos),
                exception -> failJob(running, exception));
    }

    /** Each part is synced, so that no long sync delays a commit. */
    private void writePart(Job running, Part part, long encodingNanos) {
        if (!running.equals(job)) {
            return;
        }
        int offset = running.writtenBytes;
        running.writtenBytes += part.bytes().length;
        writeExecutor.submit(
                () -> {
                    disk.write(running.file.formatName(), offset, part.bytes());
                    disk.sync(running.file.formatName());
                    return part;
                },
                _ -> {
                    if (part.table() == null) {
                        long pauseNanos = running.isUrgent ? 0 : Math.min(PAUSE_RATIO * encodingNanos, MAX_PAUSE_NANOS);
                        loop.schedule(pauseNanos, () -> encodePart(running));
                    } else if (running.equals(job)) {
                        finishJob(running, part.table());
                    }
                },
                exception -> failJob(running, exception));
    }

    private void finishJob(Job finished, Segment table) {
        job = null;
        tableCounter.increment();
        store.replaceSegments(finished.sources, table);
        newTables.add(table);
        loop.schedule(DELETION_DELAY_NANOS, () -> {
            if (newTables.remove(table)) {
                finished.sources.forEach(source -> store.purger.deleteFile(source.file));
            }
        });
        if (store.findDamagedFile() == null) {
            startJob();
        }
    }

    private void failJob(Job failed, Exception exception) {
        if (!failed.equals(job)) {
            return;
        }
        job = null;
        LOG.error("Cannot write table {}; keeping its segments", failed.file.formatName(), exception);
        deleteFailedFile(failed.file);
        if (exception instanceof BlockReader.CorruptionException corruption) {
            store.reportReadFailure(corruption.segment, exception);
        }
    }

    private void deleteFailedFile(SegmentFile file) {
        failedFile = file;
        nextStartNanos = loop.nanoTime() + RETRY_NANOS;
        writeExecutor.submit(
                () -> {
                    disk.delete(file.formatName());
                    return file;
                },
                _ -> failedFile = null,
                exception -> LOG.error("Cannot delete table {}; retrying", file.formatName(), exception));
    }
}
