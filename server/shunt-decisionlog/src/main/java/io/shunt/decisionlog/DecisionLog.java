package io.shunt.decisionlog;

import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.LoopGroup;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.DecisionsRequest;
import io.shunt.protocol.wire.Failure;
import io.shunt.query.execution.result.DecisionRecorder;
import io.shunt.query.execution.result.Decisions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Records the verdicts that this coordinator sends to its callers: all those of a screen, and the flagged ones of a sweep.
 *
 * <p>The event loop appends a result's records to a {@link RecordBuffer} in mapped files, and a background thread copies
 * them to the log and syncs it. A result that is large, or finds the buffer full, waits until that thread has written it.
 */
public final class DecisionLog implements DecisionRecorder {
    /** The log's directory in a coordinator's data directory. */
    public static final String DIRECTORY_NAME = "decisions";

    private static final long BATCH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long REPLACEMENT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final String nodeId;
    private final Path directory;
    private final RecordBuffer buffer;
    private final LoopGroup<DecisionLog> loopLogs;

    // Confined to the event loop.
    private final EventLoop loop;
    private final BackgroundExecutor executor;
    private final BackgroundWrites backgroundWrites;

    /** They run once the batch is on the executor's queue. */
    private final List<Runnable> followers = new ArrayList<>();

    private boolean hasUnflushedRecords;
    private boolean isFlushPending;
    private boolean hasWriteFailed;
    private boolean hasSeenEmptyCatalog;
    private boolean closed;
    private Cancellable flushTimer = () -> {};

    // Confined to the executor.
    private final LogWriter writer;

    /**
     * Keeps at most {@code maxBytes} in {@code directory}, and {@code bufferBytes} beside it.
     * The executor should run nothing else.
     */
    public DecisionLog(
            NodeContext context, BackgroundExecutor executor, Path directory, long maxBytes, long bufferBytes) {
        this.nodeId = context.nodeId();
        this.directory = directory;
        this.loop = context.loop();
        this.executor = executor;
        loopLogs = new LoopGroup<>();
        loopLogs.add(loop, this);
        writer = new LogWriter(context, directory, maxBytes, bufferBytes);
        buffer = writer.getBuffer();
        backgroundWrites = new BackgroundWrites(executor, writer, this::onRecordsAdded);
        context.metrics().registerGauge("decision_log_backlog_bytes", buffer::getUsedBytes);
        isFlushPending = true;
        flush();
        scheduleReplacement();
    }

    /**
     * Lets another event loop write to the files of {@code first}, within the same limits. {@code executor} must run on the
     * same thread as that of {@code first}.
     */
    public DecisionLog(DecisionLog first, EventLoop loop, BackgroundExecutor executor) {
        this.loop = loop;
        this.executor = executor;
        nodeId = first.nodeId;
        directory = first.directory;
        buffer = first.buffer;
        writer = first.writer;
        backgroundWrites = new BackgroundWrites(executor, writer, this::onRecordsAdded);
        loopLogs = first.loopLogs;
        loopLogs.add(loop, this);
    }

    @Override
    public boolean tryRecordNow(Decisions decisions) {
        if (!buffer.tryAppend(decisions)) {
            return false;
        }
        onRecordsAdded();
        return true;
    }

    @Override
    public Cancellable recordInBackground(Decisions decisions, Runnable onRecorded, Consumer<Failure> onFailure) {
        return backgroundWrites.addJob(decisions, onRecorded, onFailure);
    }

    @Override
    public boolean isOverloaded() {
        return hasWriteFailed || buffer.isHalfFull();
    }

    @Override
    public boolean isExhausted() {
        return hasWriteFailed && !buffer.hasFreeSegment();
    }

    @Override
    public void onEmptyCatalog() {
        if (!hasSeenEmptyCatalog) {
            hasSeenEmptyCatalog = true;
            executor.submit(() -> LogMarker.LATE.delete(directory), _ -> {}, _ -> hasSeenEmptyCatalog = false);
        }
    }

    /** Frees the mappings of a log that is discarded without {@link #close}. */
    public void unmapBuffer() throws IOException {
        buffer.close();
    }

    /** Writes what every event loop has queued, marks the log as complete and runs {@code onClosed}. Only the event loop calls it. */
    public void close(Runnable onClosed) {
        loopLogs.awaitActions(
                loop,
                (log, onFlushed) -> {
                    log.closed = true;
                    log.flushTimer.cancel();
                    log.flush();
                    onFlushed.run();
                },
                () -> {
                    long nowMillis = loop.wallTimeMillis();
                    executor.submit(() -> writer.close(nowMillis), _ -> onClosed.run(), _ -> onClosed.run());
                });
    }

    /** Opens a search between two writes, so that it sees whole lines, and the records of every query that has ended. */
    void openSearch(
            DecisionsRequest request,
            LogReader.Shared shared,
            Consumer<DecisionSearch> onOpened,
            Consumer<Exception> onFailure) {
        loopLogs.awaitActions(
                loop,
                DecisionLog::addFollower,
                () -> executor.submit(
                        () -> {
                            var search = new DecisionSearch(
                                    nodeId,
                                    directory,
                                    request.getParcel(),
                                    request.hasFrom() ? ScanCodec.decodeTime(request.getFrom()) : null,
                                    shared);
                            if (writer.hasFailed()) {
                                search.addGap("the newest records are waiting for a disk that fails");
                            }
                            return search;
                        },
                        onOpened,
                        onFailure));
    }

    private void addFollower(Runnable follower) {
        followers.add(follower);
        scheduleFlush();
    }

    private void scheduleReplacement() {
        loop.schedule(REPLACEMENT_INTERVAL_NANOS, () -> {
            if (!closed) {
                executor.submit(
                        Executors.callable(buffer::replaceOldSegments, true),
                        _ -> scheduleReplacement(),
                        _ -> scheduleReplacement());
            }
        });
    }

    private void onRecordsAdded() {
        hasUnflushedRecords = true;
        scheduleFlush();
    }

    private void scheduleFlush() {
        if (!isFlushPending && !closed) {
            isFlushPending = true;
            flushTimer = loop.schedule(BATCH_DELAY_NANOS, this::flush);
        }
    }

    private void flush() {
        hasUnflushedRecords = false;
        executor.submit(writer::flushBuffer, this::onFlushEnded, _ -> onFlushEnded(false));
        followers.forEach(Runnable::run);
        followers.clear();
    }

    private void onFlushEnded(boolean isWritten) {
        isFlushPending = false;
        hasWriteFailed = !isWritten;
        if (hasWriteFailed || !followers.isEmpty() || hasUnflushedRecords) {
            scheduleFlush();
        }
    }
}
