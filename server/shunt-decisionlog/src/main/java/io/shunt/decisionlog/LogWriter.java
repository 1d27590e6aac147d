package io.shunt.decisionlog;

import io.shunt.json.JsonBuffer;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.query.execution.result.Decisions;
import java.io.IOException;
import java.io.SyncFailedException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies records from the {@link RecordBuffer} to the log. After a failed write, the next one repeats it. Not thread-safe. */
final class LogWriter {
    private static final int WRITE_SIZE_BYTES = 512 << 10;
    private static final Logger LOG = LoggerFactory.getLogger(LogWriter.class);

    private final LongAdder writtenCount;
    private final LongAdder lostCount;
    private final Path directory;
    private final RecordBuffer buffer;
    private final LogFiles files;
    private final RecordEncoder encoder = new RecordEncoder();
    private final long startMillis;
    private final boolean followsUnloggedRun;

    /** The lines of the next write. */
    private final JsonBuffer pendingLines = new JsonBuffer();

    private int pendingRecordCount;
    private @Nullable Frame lastPendingFrame;
    private @Nullable DecisionId lastWrittenId;
    private long lastWrittenMillis;
    private boolean hasWrittenStart;
    private boolean hasFileRecoveredRecords;
    private boolean failed;
    private boolean closed;
    private long unsyncedRecordCount;
    private long firstUnsyncedMillis = Long.MAX_VALUE;
    private long firstLossMillis = Long.MAX_VALUE;

    LogWriter(NodeContext context, Path directory, long maxBytes, long bufferBytes) {
        this.directory = directory;
        startMillis = context.loop().wallTimeMillis();
        lastWrittenMillis = startMillis;
        followsUnloggedRun = LogMarker.UNLOGGED.exists(directory);
        if (!followsUnloggedRun && LogFiles.isNew(directory)) {
            LogMarker.LATE.create(directory);
        }
        LogMarker.UNLOGGED.create(directory);
        buffer = new RecordBuffer(context.loop(), directory, bufferBytes);
        writtenCount = context.metrics().getCounter("decision_log_records_total");
        lostCount = context.metrics().getCounter("decision_log_dropped_total");
        files = new LogFiles(
                directory,
                maxBytes,
                previousFiles -> RecordEncoder.encodeEvent("header", System.currentTimeMillis(), json -> {
                    json.writeNumberProperty("format", RecordEncoder.FORMAT);
                    json.writeStringProperty("coordinator", context.nodeId());
                    Instant endTime = previousFiles.endTime();
                    if (endTime != null) {
                        json.writeStringProperty("previous_files_end", endTime.toString());
                    }
                    json.writeNumberProperty("previous_file_bytes", previousFiles.lastFileBytes());
                }));
    }

    /** Any thread may call it. */
    RecordBuffer getBuffer() {
        return buffer;
    }

    /** Returns whether the last write left records in the buffer, or a loss unreported. */
    boolean hasFailed() {
        return failed;
    }

    /** Writes and syncs the buffer's records, and returns whether that succeeded. */
    boolean flushBuffer() {
        try {
            var _ = writeBuffer();
            files.sync();
            unsyncedRecordCount = 0;
            firstUnsyncedMillis = Long.MAX_VALUE;
            failed = false;
        } catch (IOException | RuntimeException e) {
            recordFailure(e);
        }
        return !failed;
    }

    /** Writes the next of {@code remainingItems} behind the buffer's records, without a sync, and returns whether more remain. */
    boolean writeDecisions(Decisions decisions, Iterator<Decisions.Decision> remainingItems) throws IOException {
        if (closed) {
            throw new IOException("the coordinator is stopping");
        }
        try {
            RecordBuffer.Batch batch = writeBuffer();
            encoder.startFrame(batch.firstReservedId(), batch.endMillis());
            while (encoder.getBufferedByteCount() < WRITE_SIZE_BYTES
                    && encoder.getRecordCount() < RecordBuffer.RESERVED_ID_COUNT
                    && remainingItems.hasNext()) {
                encoder.addDecision(decisions, remainingItems.next());
            }
            Frame frame = encoder.getFrame();
            firstUnsyncedMillis = Math.min(firstUnsyncedMillis, frame.atMillis());
            writeLines(frame.lines(), frame.recordCount(), frame);
            return remainingItems.hasNext();
        } catch (IOException e) {
            recordFailure(e);
            throw e;
        }
    }

    /** Marks the log as complete unless the last write failed, and returns whether it did. */
    boolean close(long nowMillis) {
        closed = true;
        try (files) {
            buffer.close();
            if (!failed) {
                files.append(ByteBuffer.wrap(RecordEncoder.encodeEvent("stop", nowMillis, _ -> {})));
                files.sync();
                files.saveLastSequenceNumber();
                var _ = LogMarker.UNLOGGED.delete(directory);
            }
        } catch (IOException e) {
            LOG.error("cannot close the decision log: {}", e.toString());
            failed = true;
        }
        return !failed;
    }

    private void recordFailure(Exception failure) {
        discardPendingLines();
        if (failure instanceof SyncFailedException) {
            lostCount.add(unsyncedRecordCount);
            unsyncedRecordCount = 0;
            firstLossMillis = Math.min(firstLossMillis, firstUnsyncedMillis);
        }
        if (!failed) {
            LOG.error("cannot write the decision log, so queries fail once its buffer is full: {}", failure.toString());
        }
        failed = true;
    }

    private RecordBuffer.Batch writeBuffer() throws IOException {
        // A crash's gap precedes the recovered records, because a power loss can have left only some of them.
        writeStart();
        // If this fails, the active segment stays open, so retries do not waste the buffer's capacity.
        writeSegments(buffer.listSealedSegments());
        RecordBuffer.Batch batch = buffer.sealBatch();
        writeSegments(batch.segments());
        selectFile(batch.endMillis(), /* isRecovered= */ false);
        writeLoss(batch.endMillis());
        return batch;
    }

    private void writeSegments(List<BufferSegment> segments) throws IOException {
        for (BufferSegment segment : segments) {
            boolean isIntact = segment.readFrames(this::addFrame);
            writePendingLines();
            if (!isIntact) {
                firstLossMillis = Math.min(firstLossMillis, segment.getFirstMillis());
            }
            buffer.releaseSegment(segment);
        }
    }

    private void addFrame(Frame bufferedFrame) throws IOException {
        // A failed write or a crash can have interrupted the copy of a segment.
        Frame frame = bufferedFrame.skipThrough(lastWrittenId);
        if (frame.recordCount() == 0) {
            return;
        }
        selectFile(frame.atMillis(), frame.firstId().runId() != buffer.getRunId());
        writeLoss(frame.atMillis());
        ByteBuffer lines = frame.lines();
        pendingLines.appendBytes(lines.array(), lines.arrayOffset() + lines.position(), lines.remaining());
        pendingRecordCount += frame.recordCount();
        lastPendingFrame = frame;
        firstUnsyncedMillis = Math.min(firstUnsyncedMillis, frame.atMillis());
        if (pendingLines.getSize() >= WRITE_SIZE_BYTES) {
            writePendingLines();
        }
    }

    /** The lines of a file are in order of time. Recovered ones have their own file, because a search cannot seek in it. */
    private void selectFile(long atMillis, boolean isRecovered) throws IOException {
        long previousMillis = lastPendingFrame == null ? lastWrittenMillis : lastPendingFrame.atMillis();
        if (atMillis < previousMillis || isRecovered != hasFileRecoveredRecords) {
            writePendingLines();
            files.startFile();
            lastWrittenMillis = atMillis;
            hasFileRecoveredRecords = isRecovered;
        }
    }

    private void writePendingLines() throws IOException {
        if (lastPendingFrame != null) {
            writeLines(pendingLines.asByteBuffer(), pendingRecordCount, lastPendingFrame);
            discardPendingLines();
        }
    }

    private void writeLines(ByteBuffer lines, int recordCount, Frame lastFrame) throws IOException {
        files.append(lines);
        writtenCount.add(recordCount);
        unsyncedRecordCount += recordCount;
        lastWrittenId = lastFrame.getLastId();
        lastWrittenMillis = lastFrame.atMillis();
    }

    private void discardPendingLines() {
        pendingLines.clear();
        pendingRecordCount = 0;
        lastPendingFrame = null;
    }

    private void writeStart() throws IOException {
        if (hasWrittenStart) {
            return;
        }
        if (!buffer.listSealedSegments().isEmpty() && Files.isDirectory(directory)) {
            lastWrittenId = DecisionId.findLastId(LogFiles.list(directory));
        }
        String lastLine = Files.isDirectory(directory) ? LogFiles.readLastLine(directory) : null;
        boolean isLogClosed = lastLine == null || LogReader.isStopRecord(lastLine);
        boolean isComplete = isLogClosed && !followsUnloggedRun;
        String reason = isLogClosed
                ? "an earlier run crashed and lost its files, or wrote no log"
                : "the previous run crashed, and lost its last records if its machine or disk failed";
        files.append(ByteBuffer.wrap(
                isComplete
                        ? RecordEncoder.encodeEvent("start", startMillis, _ -> {})
                        : RecordEncoder.encodeEvent(
                                "gap", startMillis, json -> json.writeStringProperty("reason", reason))));
        hasWrittenStart = true;
    }

    /** The gap precedes every later record, because a crash's own gap starts at the last line. */
    private void writeLoss(long nowMillis) throws IOException {
        if (firstLossMillis != Long.MAX_VALUE) {
            String from = Instant.ofEpochMilli(firstLossMillis).toString();
            files.append(ByteBuffer.wrap(RecordEncoder.encodeEvent("gap", nowMillis, json -> {
                json.writeStringProperty("from", from);
                json.writeStringProperty("reason", "a failed sync or a damaged buffer may have lost records");
            })));
            LOG.warn("the decision log may lack records since {}", from);
            firstLossMillis = Long.MAX_VALUE;
        }
    }
}
