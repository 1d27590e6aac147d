package io.shunt.decisionlog;

import io.shunt.protocol.RowMatcher;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.query.execution.Decisions;
import java.io.IOException;
import java.io.SyncFailedException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes queued records in order. After a failed write, the next one continues with the same record. Not thread-safe. */
final class LogWriter {
    static final int WRITE_SIZE_BYTES = 512 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(LogWriter.class);

    /** Encoded decision records. */
    record Lines(int recordCount, ByteBuffer content) {
        static Lines takeFrom(RecordEncoder encoder) {
            return new Lines(encoder.getRecordCount(), encoder.takeLines());
        }
    }

    /** {@code source} returns null after its last lines. */
    private record Entry(Supplier<@Nullable Lines> source, Runnable onWritten) {}

    private static final Entry FILE_BREAK = new Entry(() -> null, () -> {});

    /** Any thread may add to it. */
    final LongAdder droppedCount;

    private final LongAdder writtenCount;
    private final Path directory;
    private final LogFiles files;
    private final RecordEncoder encoder = new RecordEncoder();
    private final Queue<Entry> queue = new ArrayDeque<>();
    private final long startMillis;
    private final boolean followsUnloggedRun;
    private @Nullable Lines unwrittenLines;
    private boolean hasWrittenStart;
    private boolean failed;
    private long unsyncedRecordCount;
    private long syncedMillis;
    private long unreportedLossCount;
    private long firstLossMillis = Long.MAX_VALUE;

    LogWriter(NodeContext context, Path directory, long maxBytes) {
        this.directory = directory;
        startMillis = context.loop().wallTimeMillis();
        syncedMillis = startMillis;
        followsUnloggedRun = UnloggedRunMarker.hasMarker(directory);
        UnloggedRunMarker.createMarker(directory);
        writtenCount = context.metrics().getCounter("decision_log_records_total");
        droppedCount = context.metrics().getCounter("decision_log_dropped_total");
        files = new LogFiles(
                directory,
                maxBytes,
                previousFiles -> RecordEncoder.encodeEvent("header", System.currentTimeMillis(), json -> {
                    json.writeNumberProperty("format", RecordEncoder.FORMAT);
                    json.writeNumberProperty("matching", RowMatcher.MATCHING_VERSION);
                    json.writeStringProperty("coordinator", context.nodeId());
                    Instant endTime = previousFiles.endTime();
                    if (endTime != null) {
                        json.writeStringProperty("previous_files_end", endTime.toString());
                    }
                    json.writeNumberProperty("previous_file_bytes", previousFiles.lastFileBytes());
                }));
    }

    void addLines(Lines lines, Runnable onWritten) {
        queue.add(new Entry(new ArrayDeque<>(List.of(lines))::poll, onWritten));
    }

    void addDecisions(long atMillis, Decisions decisions, Runnable onWritten) {
        Iterator<Decisions.Decision> items = decisions.items().iterator();
        queue.add(new Entry(
                () -> {
                    while (encoder.getBufferedByteCount() < WRITE_SIZE_BYTES && items.hasNext()) {
                        encoder.addDecision(atMillis, decisions, items.next());
                    }
                    return encoder.getRecordCount() == 0 ? null : Lines.takeFrom(encoder);
                },
                onWritten));
    }

    /** Makes the following records start a new file. */
    void addFileBreak() {
        queue.add(FILE_BREAK);
    }

    /** Makes the next write report that up to {@code recordCount} records since {@code fromMillis} are missing. */
    private void addLoss(long fromMillis, long recordCount) {
        if (recordCount > 0) {
            firstLossMillis = Math.min(firstLossMillis, fromMillis);
            unreportedLossCount += recordCount;
        }
    }

    /** Returns whether the last write left records in the queue, or a loss unreported. */
    boolean hasFailed() {
        return failed;
    }

    /** Writes and syncs the records that were queued up to {@code nowMillis}, and returns whether that succeeded. */
    boolean writeQueue(long nowMillis) {
        try {
            writeStart();
            while (!queue.isEmpty()) {
                writeEntry(queue.element());
                queue.remove().onWritten().run();
            }
            writeLoss(nowMillis);
            files.sync();
            unsyncedRecordCount = 0;
            syncedMillis = nowMillis;
            failed = false;
        } catch (IOException | RuntimeException e) {
            if (e instanceof SyncFailedException) {
                droppedCount.add(unsyncedRecordCount);
                addLoss(syncedMillis, unsyncedRecordCount);
                unsyncedRecordCount = 0;
            }
            if (!failed) {
                LOG.error("cannot write the decision log, so its records wait in memory: {}", e.toString());
            }
            failed = true;
        }
        return !failed;
    }

    /** Marks the log as complete unless the last write failed, and returns whether it did. */
    boolean close(long nowMillis) {
        try (files) {
            if (!failed) {
                files.append(ByteBuffer.wrap(RecordEncoder.encodeEvent("stop", nowMillis, _ -> {})));
                files.sync();
                files.saveLastSequenceNumber();
                UnloggedRunMarker.deleteMarker(directory);
            }
        } catch (IOException e) {
            LOG.error("cannot close the decision log: {}", e.toString());
            failed = true;
        }
        return !failed;
    }

    private void writeStart() throws IOException {
        if (hasWrittenStart) {
            return;
        }
        String lastLine = Files.isDirectory(directory) ? LogFiles.readLastLine(directory) : null;
        boolean isLogClosed = lastLine == null || LogReader.isStopRecord(lastLine);
        boolean isComplete = isLogClosed && !followsUnloggedRun;
        String reason = isLogClosed
                ? "an earlier run crashed and lost its files, or wrote no log"
                : "the previous run crashed, and may have lost its last records";
        files.append(ByteBuffer.wrap(
                isComplete
                        ? RecordEncoder.encodeEvent("start", startMillis, _ -> {})
                        : RecordEncoder.encodeEvent(
                                "gap", startMillis, json -> json.writeStringProperty("reason", reason))));
        hasWrittenStart = true;
    }

    private void writeEntry(Entry entry) throws IOException {
        if (entry.equals(FILE_BREAK)) {
            files.close();
        }
        if (unwrittenLines == null) {
            unwrittenLines = entry.source().get();
        }
        while (unwrittenLines != null) {
            files.append(unwrittenLines.content());
            writtenCount.add(unwrittenLines.recordCount());
            unsyncedRecordCount += unwrittenLines.recordCount();
            unwrittenLines = entry.source().get();
        }
    }

    private void writeLoss(long nowMillis) throws IOException {
        if (unreportedLossCount > 0) {
            files.append(encodeLoss(firstLossMillis, nowMillis, unreportedLossCount));
            LOG.warn("decision log: a failed sync lost up to {} records", unreportedLossCount);
            unreportedLossCount = 0;
            firstLossMillis = Long.MAX_VALUE;
        }
    }

    static ByteBuffer encodeLoss(long fromMillis, long toMillis, long recordCount) {
        return ByteBuffer.wrap(RecordEncoder.encodeEvent("gap", toMillis, json -> {
            json.writeStringProperty("from", Instant.ofEpochMilli(fromMillis).toString());
            json.writeStringProperty("reason", "a failed or stalled disk lost up to " + recordCount + " records");
        }));
    }
}
