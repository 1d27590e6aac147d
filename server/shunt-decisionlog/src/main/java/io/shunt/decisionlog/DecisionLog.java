package io.shunt.decisionlog;

import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.LoopGroup;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.DecisionsRequest;
import io.shunt.query.admission.MemoryBudget;
import io.shunt.query.execution.Decisions;
import io.shunt.query.execution.EndedQuery;
import io.shunt.query.execution.QueryObserver;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Records the verdicts that this coordinator sends to its callers: all those of a screen, and the flagged ones of a sweep.
 *
 * <p>No query waits for the disk. Its verdicts wait in memory, in order, and a write that fails is repeated. The backlog
 * of large queries counts in the {@link MemoryBudget}, which refuses further ones, so their records are never dropped.
 * Small screens are never refused, so their records are dropped once their own backlog is full. That is counted in
 * {@code decision_log_dropped_total} and reported by a {@code gap} record, and so is a run that ended without {@link #close}.
 */
public final class DecisionLog implements QueryObserver {
    /** The log's directory in a coordinator's data directory. */
    public static final String DIRECTORY_NAME = "decisions";

    private static final long BATCH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final String nodeId;
    private final Path directory;
    private final Backlog backlog;
    private final LoopGroup<DecisionLog> loopLogs;

    // Confined to the event loop.
    private final EventLoop loop;
    private final BackgroundExecutor executor;

    /** They run once the batch is on the executor's queue. */
    private final List<Runnable> followers = new ArrayList<>();

    private boolean hasUnflushedRecords;
    private boolean isFlushPending;
    private boolean hasWriteFailed;
    private boolean closed;
    private Cancellable flushTimer = () -> {};

    // Confined to the executor.
    private final LogWriter writer;

    /**
     * Keeps at most {@code maxBytes} in {@code directory}, and {@code maxScreenBacklogBytes} of small screens in memory.
     * The executor should run nothing else.
     */
    public DecisionLog(
            NodeContext context,
            BackgroundExecutor executor,
            Path directory,
            long maxBytes,
            long maxScreenBacklogBytes) {
        this.nodeId = context.nodeId();
        this.directory = directory;
        this.loop = context.loop();
        this.executor = executor;
        loopLogs = new LoopGroup<>();
        loopLogs.add(loop, this);
        writer = new LogWriter(context, directory, maxBytes);
        backlog = new Backlog(loop, maxScreenBacklogBytes, writer.droppedCount);
        context.metrics().registerGauge("decision_log_backlog_bytes", backlog::getByteCount);
        isFlushPending = true;
        flush();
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
        backlog = first.backlog;
        writer = first.writer;
        loopLogs = first.loopLogs;
        loopLogs.add(loop, this);
    }

    @Override
    public void onQueryEnded(EndedQuery query) {
        Decisions decisions = query.findDecisions();
        if (decisions != null) {
            backlog.addDecisions(decisions);
            hasUnflushedRecords = true;
            scheduleFlush();
        }
    }

    @Override
    public long getBacklogBytes() {
        return backlog.getLargeQueryBytes();
    }

    @Override
    public boolean isOverloaded() {
        return hasWriteFailed || backlog.isHalfFull();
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

    private void scheduleFlush() {
        if (!isFlushPending && !closed) {
            isFlushPending = true;
            flushTimer = loop.schedule(BATCH_DELAY_NANOS, this::flush);
        }
    }

    private void flush() {
        hasUnflushedRecords = false;
        executor.submit(
                () -> {
                    Backlog.Batch batch = backlog.takeBatch();
                    batch.actions().forEach(action -> action.accept(writer));
                    // The list must not retain the records that are written.
                    batch.actions().clear();
                    return writer.writeQueue(batch.endMillis());
                },
                this::onFlushEnded,
                _ -> onFlushEnded(false));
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
