package io.shunt.decisionlog;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.runtime.EventLoop;
import io.shunt.query.execution.result.Decisions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds the records of all event loops in mapped files, where they survive the process, until the writer has copied them to
 * the log. They get their times and ids under its lock, so a log's lines are in order of both. Thread-safe, but only the
 * writer's thread may seal, release and replace segments.
 *
 * <p>Linux writes a file back 30 s after it was first changed, and the next store to each page can then wait for the disk.
 * So segments are replaced before that age. See journal/decisions/record-before-sending.md.
 */
final class RecordBuffer {
    static final int SEGMENT_COUNT = 8;

    /** The ids that each {@link Batch} leaves to the writer. */
    static final int RESERVED_ID_COUNT = 4_096;

    private static final Logger LOG = LoggerFactory.getLogger(RecordBuffer.class);
    private static final long REPLACEMENT_AGE_NANOS = SECONDS.toNanos(15);
    private static final long MAX_AGE_NANOS = SECONDS.toNanos(28);

    /** Encoding more would delay the event loops by over a millisecond or two. */
    private static final int MAX_DECISIONS_BYTES = 1 << 20;

    /** The sealed segments, oldest first. Records with {@code endMillis} and the reserved ids may follow them in the log. */
    record Batch(List<BufferSegment> segments, long endMillis, DecisionId firstReservedId) {}

    private final EventLoop clock;
    private final long runId = new SecureRandom().nextLong();
    private final Path directory;
    private final int segmentBytes;
    private final RecordEncoder encoder = new RecordEncoder();
    private final List<BufferSegment> sealedSegments = new ArrayList<>();

    /** The most recently used is first, because its pages are in the CPU's cache. */
    private final Deque<BufferSegment> freeSegments = new ArrayDeque<>();

    private final AtomicLong usedBytes = new AtomicLong();
    private @Nullable BufferSegment activeSegment;
    private DecisionId nextId;

    /** On a full disk, old segments are the only place for records. */
    private boolean hasReplacementFailed;

    /** Seals the segments in which earlier runs have left records. */
    RecordBuffer(EventLoop clock, Path logDirectory, long capacityBytes) {
        this.clock = clock;
        directory = locateDirectory(logDirectory);
        segmentBytes = Math.toIntExact(capacityBytes / SEGMENT_COUNT);
        try {
            nextId = new DecisionId(runId, recoverSegments());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot open the decision records in " + directory, e);
        }
        replaceOldSegments();
    }

    static Path locateDirectory(Path logDirectory) {
        return Path.of(logDirectory.toAbsolutePath().normalize() + ".buffer");
    }

    /** Returns a sequence number above all those of the recovered records. */
    private long recoverSegments() throws IOException {
        Map<BufferSegment, Long> lastNumberBySegment = new LinkedHashMap<>();
        for (Path file : BufferSegment.listFiles(directory)) {
            var segment = new BufferSegment(file, Files.size(file), clock.nanoTime() - MAX_AGE_NANOS);
            var _ = segment.readFrames(
                    frame -> lastNumberBySegment.put(segment, frame.getLastId().sequenceNumber()));
            (lastNumberBySegment.containsKey(segment) ? sealedSegments : freeSegments).add(segment);
        }
        sealedSegments.sort(Comparator.comparingLong(segment -> lastNumberBySegment.getOrDefault(segment, 0L)));
        return lastNumberBySegment.values().stream().reduce(-1L, Math::max) + 1;
    }

    /** Returns false if {@code decisions} are too large, or no segment can take them now. */
    synchronized boolean tryAppend(Decisions decisions) {
        if (decisions.sizeBytes() > MAX_DECISIONS_BYTES) {
            return false;
        }
        long nowMillis = clock.wallTimeMillis();
        encoder.startFrame(nextId, nowMillis);
        for (Decisions.Decision decision : decisions.items()) {
            encoder.addDecision(decisions, decision);
        }
        int frameBytes = FrameCodec.HEADER_BYTES + encoder.getBufferedByteCount();
        if (frameBytes > segmentBytes) {
            return false;
        }
        while (activeSegment == null || !isWritable(activeSegment) || !activeSegment.tryAppend(encoder.getFrame())) {
            sealActiveSegment();
            activeSegment =
                    freeSegments.stream().filter(this::isWritable).findFirst().orElse(null);
            if (activeSegment == null) {
                return false;
            }
            freeSegments.remove(activeSegment);
        }
        nextId = nextId.plus(encoder.getRecordCount());
        usedBytes.addAndGet(frameBytes);
        return true;
    }

    private boolean isWritable(BufferSegment segment) {
        return hasReplacementFailed || clock.nanoTime() - segment.getCreatedNanos() < MAX_AGE_NANOS;
    }

    private void sealActiveSegment() {
        if (activeSegment != null) {
            sealedSegments.add(activeSegment);
            activeSegment = null;
        }
    }

    /** Returns the segments that are sealed already, oldest first. */
    synchronized List<BufferSegment> listSealedSegments() {
        return List.copyOf(sealedSegments);
    }

    synchronized Batch sealBatch() {
        sealActiveSegment();
        var batch = new Batch(listSealedSegments(), clock.wallTimeMillis(), nextId);
        nextId = nextId.plus(RESERVED_ID_COUNT);
        return batch;
    }

    /** Frees a sealed segment whose records are in the log. */
    void releaseSegment(BufferSegment segment) throws IOException {
        usedBytes.addAndGet(-segment.getUsedBytes());
        segment.clear();
        boolean isFaulty = segment.isFaulty();
        synchronized (this) {
            if (sealedSegments.remove(segment) && !isFaulty) {
                freeSegments.addFirst(segment);
            }
        }
        if (isFaulty) {
            segment.delete();
        }
    }

    /** Replaces the free segments that Linux will soon write back, and creates those that are missing. */
    void replaceOldSegments() {
        try {
            for (int count = 0; count < 2 * SEGMENT_COUNT && replaceOldSegment(); count++) {}
            synchronized (this) {
                hasReplacementFailed = false;
            }
        } catch (IOException e) {
            boolean isFirstFailure;
            synchronized (this) {
                isFirstFailure = !hasReplacementFailed;
                hasReplacementFailed = true;
            }
            if (isFirstFailure) {
                LOG.warn("cannot renew the buffer of the decision log: {}", e.toString());
            }
        }
    }

    /** Creates a segment or deletes a surplus one, and returns false if neither is needed. */
    private boolean replaceOldSegment() throws IOException {
        BufferSegment surplusSegment = null;
        synchronized (this) {
            int segmentCount = freeSegments.size() + sealedSegments.size() + (activeSegment == null ? 0 : 1);
            BufferSegment oldSegment = freeSegments.stream()
                    .filter(segment -> clock.nanoTime() - segment.getCreatedNanos() >= REPLACEMENT_AGE_NANOS)
                    .findFirst()
                    .orElse(null);
            if (oldSegment == null && segmentCount >= SEGMENT_COUNT) {
                return false;
            }
            if (oldSegment != null && segmentCount > SEGMENT_COUNT) {
                freeSegments.remove(oldSegment);
                surplusSegment = oldSegment;
            }
        }
        if (surplusSegment != null) {
            surplusSegment.delete();
        } else {
            BufferSegment segment = BufferSegment.create(directory, segmentBytes, clock.nanoTime());
            synchronized (this) {
                freeSegments.addFirst(segment);
            }
        }
        return true;
    }

    long getRunId() {
        return runId;
    }

    long getUsedBytes() {
        return usedBytes.get();
    }

    synchronized boolean hasFreeSegment() {
        return !freeSegments.isEmpty();
    }

    boolean isHalfFull() {
        return usedBytes.get() > (long) segmentBytes * SEGMENT_COUNT / 2;
    }

    /** Keeps the files, so that the next run has a buffer even on a full disk. */
    synchronized void close() throws IOException {
        sealActiveSegment();
        sealedSegments.addAll(freeSegments);
        freeSegments.clear();
        while (!sealedSegments.isEmpty()) {
            sealedSegments.removeLast().close();
        }
    }
}
