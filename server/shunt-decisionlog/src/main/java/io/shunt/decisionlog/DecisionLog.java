package io.shunt.decisionlog;

import io.shunt.api.Verdict;
import io.shunt.protocol.BackgroundExecutor;
import io.shunt.protocol.Cancellable;
import io.shunt.protocol.EventLoop;
import io.shunt.protocol.NodeContext;
import io.shunt.protocol.RowMatcher;
import io.shunt.protocol.ScanCodec;
import io.shunt.protocol.wire.DecisionsRequest;
import io.shunt.query.execution.EndedQuery;
import io.shunt.query.execution.QueryObserver;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records every verdict of a screen, and every verdict of a sweep that is not clear.
 *
 * <p>The event loop encodes a small screen at once, and appends any other query to the batch. One batch at a time is
 * completed, written and synced in the background. A record that cannot be queued or written is counted in
 * {@code decision_log_dropped_total} and reported by a {@code gap} record, and so is a run that ended without {@link #close}.
 */
public final class DecisionLog implements QueryObserver {
    /** The log's directory in a coordinator's data directory. */
    public static final String DIRECTORY_NAME = "decisions";

    /** A batch takes no further screen, or no further sweep, once it has this many rows of that kind. */
    static final int MAX_BATCH_ROW_COUNT = 100_000;

    private static final Logger LOG = LoggerFactory.getLogger(DecisionLog.class);
    private static final long BATCH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int WRITE_SIZE_BYTES = 512 << 10;

    /** Retaining small screens would make young collections the coordinator's largest cost. See journal/roofline.md. */
    private static final int MAX_INLINE_ROW_COUNT = 32;

    private sealed interface Entry {}

    private record QueryEntry(long atMillis, EndedQuery query) implements Entry {}

    private record EncodedEntry(ByteBuffer lines, int recordCount) implements Entry {}

    private static final class Batch {
        final List<Entry> entries = new ArrayList<>();
        /** They run once the batch is on the executor's queue. */
        final List<Runnable> followers = new ArrayList<>();

        long firstMillis = Long.MAX_VALUE;
        long screenRowCount;
        long sweepRowCount;
        long droppedRowCount;
        boolean hasLargeQuery;
    }

    private final String nodeId;
    private final Path directory;

    // Confined to the event loop.
    private final EventLoop loop;
    private final BackgroundExecutor executor;
    private final RecordEncoder inlineEncoder;
    private Batch batch = new Batch();
    private boolean isFlushPending;
    private Cancellable flushTimer = () -> {};

    /** A query's memory is outside the coordinator's budget once it has ended, so only one large one is retained. */
    private boolean retainsLargeQuery;

    // Confined to the executor.
    private final LogFiles files;
    private RecordEncoder encoder;
    private long unreportedDropCount;
    private long firstDropMillis;

    private final LongAdder writtenCount;
    private final LongAdder droppedCount;

    /** Keeps at most {@code maxBytes} in {@code directory}. The executor should run nothing else. */
    public DecisionLog(NodeContext context, BackgroundExecutor executor, Path directory, long maxBytes) {
        this.nodeId = context.nodeId();
        this.directory = directory;
        this.loop = context.loop();
        this.executor = executor;
        encoder = new RecordEncoder();
        inlineEncoder = new RecordEncoder();
        writtenCount = context.metrics().getCounter("decision_log_records_total");
        droppedCount = context.metrics().getCounter("decision_log_dropped_total");
        files = new LogFiles(
                directory,
                maxBytes,
                previousFileSize -> RecordEncoder.encodeEvent("header", System.currentTimeMillis(), json -> {
                    json.writeNumberProperty("format", RecordEncoder.FORMAT);
                    json.writeNumberProperty("matching", RowMatcher.MATCHING_VERSION);
                    json.writeStringProperty("coordinator", context.nodeId());
                    json.writeNumberProperty("previous_file_bytes", previousFileSize);
                }));
        long nowMillis = loop.wallTimeMillis();
        runInBackground(() -> writeStart(nowMillis), () -> {});
    }

    @Override
    public void onQueryEnded(EndedQuery query) {
        int rowCount = query.getDecisionCount();
        if (rowCount == 0) {
            return;
        }
        batch.firstMillis = Math.min(batch.firstMillis, loop.wallTimeMillis());
        boolean isLarge = rowCount >= MAX_BATCH_ROW_COUNT;
        if ((query.isSweep() ? batch.sweepRowCount : batch.screenRowCount) >= MAX_BATCH_ROW_COUNT
                || (isLarge && retainsLargeQuery)) {
            batch.droppedRowCount += rowCount;
            droppedCount.add(rowCount);
            return;
        }
        retainsLargeQuery |= isLarge;
        batch.hasLargeQuery |= isLarge;
        if (query.isSweep() || rowCount > MAX_INLINE_ROW_COUNT) {
            takeInlineRecords();
            batch.entries.add(new QueryEntry(loop.wallTimeMillis(), query));
        } else {
            for (int index = 0; index < rowCount; index++) {
                inlineEncoder.addDecision(loop.wallTimeMillis(), query, query.getDecision(index));
            }
            if (inlineEncoder.getBufferedByteCount() >= WRITE_SIZE_BYTES) {
                takeInlineRecords();
            }
        }
        batch.sweepRowCount += query.isSweep() ? rowCount : 0;
        batch.screenRowCount += query.isSweep() ? 0 : rowCount;
        scheduleFlush();
    }

    /** Writes what is queued, marks the log as complete and runs {@code onClosed}. Only the event loop calls it. */
    public void close(Runnable onClosed) {
        flushTimer.cancel();
        flush();
        long nowMillis = loop.wallTimeMillis();
        runInBackground(
                () -> {
                    reportDrops(nowMillis);
                    files.append(ByteBuffer.wrap(RecordEncoder.encodeEvent("stop", nowMillis, _ -> {})));
                    files.close();
                },
                onClosed);
    }

    /** Opens a search between two writes, so that it sees whole lines, and the records of every query that has ended. */
    void openSearch(DecisionsRequest request, Consumer<DecisionSearch> onOpened, Consumer<Exception> onFailure) {
        batch.followers.add(() -> executor.submit(
                () -> new DecisionSearch(
                        nodeId,
                        directory,
                        request.getParcel(),
                        request.hasFrom() ? ScanCodec.decodeTime(request.getFrom()) : null),
                onOpened,
                onFailure));
        scheduleFlush();
    }

    private void takeInlineRecords() {
        if (inlineEncoder.getRecordCount() > 0) {
            batch.entries.add(takeRecords(inlineEncoder));
        }
    }

    private static EncodedEntry takeRecords(RecordEncoder source) {
        int recordCount = source.getRecordCount();
        return new EncodedEntry(source.takeLines(), recordCount);
    }

    private void scheduleFlush() {
        if (!isFlushPending
                && (batch.screenRowCount + batch.sweepRowCount + batch.droppedRowCount > 0
                        || !batch.followers.isEmpty())) {
            isFlushPending = true;
            flushTimer = loop.schedule(BATCH_DELAY_NANOS, this::flush);
        }
    }

    private void flush() {
        takeInlineRecords();
        Batch flushed = batch;
        batch = new Batch();
        long nowMillis = loop.wallTimeMillis();
        runInBackground(() -> writeBatch(flushed, nowMillis), () -> {
            isFlushPending = false;
            retainsLargeQuery = batch.hasLargeQuery;
            scheduleFlush();
        });
        flushed.followers.forEach(Runnable::run);
    }

    private interface IoTask {
        void run() throws IOException;
    }

    private void runInBackground(IoTask task, Runnable onEnded) {
        executor.submit(
                () -> {
                    task.run();
                    return true;
                },
                _ -> onEnded.run(),
                failure -> {
                    LOG.error("cannot write the decision log: {}", failure.toString());
                    onEnded.run();
                });
    }

    private void writeStart(long nowMillis) throws IOException {
        String lastLine = Files.isDirectory(directory) ? LogFiles.readLastLine(directory) : null;
        boolean isComplete = lastLine == null || lastLine.startsWith("{\"type\":\"stop\"");
        files.append(ByteBuffer.wrap(
                isComplete
                        ? RecordEncoder.encodeEvent("start", nowMillis, _ -> {})
                        : RecordEncoder.encodeEvent(
                                "gap",
                                nowMillis,
                                json -> json.writeStringProperty(
                                        "reason", "the previous run crashed, and may have lost its last records"))));
    }

    private void writeBatch(Batch written, long nowMillis) throws IOException {
        if (unreportedDropCount == 0) {
            firstDropMillis = written.firstMillis;
        }
        unreportedDropCount += written.droppedRowCount;
        // An upper bound on the records, which is exact for screens.
        long unwrittenCount = written.screenRowCount + written.sweepRowCount;
        try {
            for (Entry entry : written.entries) {
                switch (entry) {
                    case EncodedEntry records -> {
                        unwrittenCount -= writeRecords(takeRecords(encoder));
                        unwrittenCount -= writeRecords(records);
                    }
                    case QueryEntry(long atMillis, EndedQuery query) -> {
                        for (int index = 0; index < query.getDecisionCount(); index++) {
                            EndedQuery.Decision decision = query.getDecision(index);
                            if (query.isSweep() && decision.match().verdict() == Verdict.CLEAR) {
                                unwrittenCount--;
                                continue;
                            }
                            encoder.addDecision(atMillis, query, decision);
                            if (encoder.getBufferedByteCount() >= WRITE_SIZE_BYTES) {
                                unwrittenCount -= writeRecords(takeRecords(encoder));
                            }
                        }
                    }
                }
            }
            unwrittenCount -= writeRecords(takeRecords(encoder));
        } finally {
            if (unwrittenCount > 0) {
                droppedCount.add(unwrittenCount);
                unreportedDropCount += unwrittenCount;
                encoder = new RecordEncoder();
            }
        }
        reportDrops(nowMillis);
        files.sync();
    }

    private int writeRecords(EncodedEntry records) throws IOException {
        if (records.recordCount() > 0) {
            files.append(records.lines());
            writtenCount.add(records.recordCount());
        }
        return records.recordCount();
    }

    private void reportDrops(long nowMillis) throws IOException {
        if (unreportedDropCount > 0) {
            String reason = "a slow or failed disk lost up to " + unreportedDropCount + " records";
            LOG.warn("decision log: {}", reason);
            files.append(ByteBuffer.wrap(RecordEncoder.encodeEvent("gap", nowMillis, json -> {
                json.writeStringProperty(
                        "from", Instant.ofEpochMilli(firstDropMillis).toString());
                json.writeStringProperty("reason", reason);
            })));
            unreportedDropCount = 0;
        }
    }
}
