package io.shunt.storage.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.storage.row.RowBuffer;
import io.shunt.storage.row.RowFilter;
import io.shunt.storage.row.RowSet;
import io.shunt.storage.row.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Group commit: appends the rows that arrived since the previous commit to the {@link SegmentLog}. */
public final class SegmentWriter {
    public static final int MAX_PENDING_BYTES = 4 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(SegmentWriter.class);
    /** The longest interval between commits. See journal/decisions/batch-timers.md. */
    private static final long MAX_COMMIT_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

    /** The cost of a commit of merged rows alone. */
    private static final long MERGE_COMMIT_COST_NANOS = MILLISECONDS.toNanos(4);

    /** The heap that a batch takes until its acknowledgement, even if all its rows are duplicates. */
    private static final int PENDING_ACK_BYTES = 256;

    private static final int MAX_RETAINED_BUFFER_BYTES = 1 << 20;

    /** The part of the store that a commit needs. */
    interface Owner {
        Blocks.Timestamp getTimestamp();

        int getTargetSegmentBytes();

        long getMaxSegmentAgeMillis();

        int getJournalCopyCount();

        int allocateSegmentId();

        void onCommit(IndexDelta delta);

        /** Follows each series of actions from {@link #runAfterCommit}. */
        void afterWaiters();
    }

    private static final class Commit {
        RowBuffer rows = new RowBuffer();
        final List<Runnable> waiters = new ArrayList<>();
        int ackBytes;
        /** The time that the commit takes from the token bucket, or -1 without a write of a coordinator. */
        long costNanos = -1;
    }

    private final EventLoop loop;
    private final SegmentLog log;
    private final BackgroundExecutor executor;
    private final Owner owner;
    private final LongAdder commitCounter;
    private final LongAdder failureCounter;
    private Commit next = new Commit();
    /** The commit that is being written or awaits a retry, if it has rows. */
    private Commit current = new Commit();

    /** The actions of {@link #runWhenReadable} that have not run yet. */
    private final List<Runnable> readWaiters = new ArrayList<>();

    /** The size of all committed rows, which is the position of the first unwritten one. */
    private long committedBytes;
    /** Reads must include the unwritten rows before this position. */
    private long readableBytes;

    private boolean scheduled;
    private boolean suspended = true;
    private boolean writing;
    private long earliestStartNanos;

    /** The segment that receives the next commit, or 0 if that commit starts a new one. */
    private int segmentId;

    private int segmentLength;
    private long segmentStartMillis;
    private @Nullable String failure;

    SegmentWriter(NodeContext context, SegmentLog log, BackgroundExecutor executor, Owner owner) {
        this.loop = context.loop();
        this.log = log;
        this.executor = executor;
        this.owner = owner;
        this.commitCounter = context.metrics().getCounter("storage_commits_total");
        this.failureCounter = context.metrics().getCounter("storage_commit_failures_total");
    }

    /** Returns false while the disk is too far behind to accept more rows. */
    public boolean hasCapacity() {
        return !suspended
                && next.rows.getSize() < MAX_PENDING_BYTES
                && next.ackBytes + current.ackBytes < MAX_PENDING_BYTES;
    }

    /** Returns true while a merge should wait, so that it leaves capacity for writes and keeps commits short. */
    public boolean isBacklogged() {
        return next.rows.getSize() >= MAX_PENDING_BYTES / 8;
    }

    /** Returns why the last commit failed, or null if it succeeded. */
    public @Nullable String getFailure() {
        return failure;
    }

    void append(byte[] rows, int offset) {
        next.rows.append(rows, offset);
        scheduleCommit();
    }

    /**
     * Like {@link #runAfterCommit}, for a coordinator that writes every {@code intervalNanos}. Commits are half of the shortest
     * such interval apart, which delays no write unless over two coordinators write here.
     */
    public void runAfterWrite(int batchCount, long intervalNanos, Runnable action) {
        long costNanos = Math.clamp(intervalNanos / 2, 0, MAX_COMMIT_INTERVAL_NANOS);
        next.costNanos = next.costNanos < 0 ? costNanos : Math.min(next.costNanos, costNanos);
        addWaiter(action, batchCount * PENDING_ACK_BYTES);
    }

    /** Runs {@code action} when every row appended so far is durable, which can be within this call. */
    public void runAfterCommit(Runnable action) {
        addWaiter(action, 0);
    }

    /** Runs {@code action} when every row appended so far is durable, or a commit has failed and reads take them from memory. */
    public void runWhenReadable(Runnable action) {
        readWaiters.add(action);
        if (failure != null) {
            loop.execute(this::releaseReadWaiters);
            return;
        }
        runAfterCommit(() -> {
            if (readWaiters.remove(action)) {
                action.run();
            }
        });
    }

    public boolean hasUnwrittenRowsToRead() {
        return committedBytes < readableBytes;
    }

    /** Like {@link RowSet#copyMatches}, for the unwritten rows. Those that were committed since are in the segments. */
    long copyUnwrittenMatches(RowFilter filter, long startPosition, RowBuffer output, int targetBytes) {
        long basePosition = committedBytes;
        for (RowBuffer buffer : List.of(current.rows, next.rows)) {
            byte[] rows = buffer.getArray();
            for (int offset = Math.clamp(startPosition - basePosition, 0, buffer.getSize());
                    offset < buffer.getSize();
                    offset += Rows.getLength(rows, offset)) {
                if (filter.matches(rows, offset)) {
                    if (output.getSize() >= targetBytes) {
                        return basePosition + offset;
                    }
                    output.append(rows, offset);
                }
            }
            basePosition += buffer.getSize();
        }
        return -1;
    }

    private void releaseReadWaiters() {
        if (!readWaiters.isEmpty()) {
            readableBytes = committedBytes + current.rows.getSize() + next.rows.getSize();
            List<Runnable> waiters = List.copyOf(readWaiters);
            readWaiters.clear();
            waiters.forEach(Runnable::run);
        }
    }

    private void addWaiter(Runnable action, int ackBytes) {
        Commit commit = next.rows.getSize() > 0 ? next : current;
        if (commit.rows.getSize() > 0) {
            commit.waiters.add(action);
            commit.ackBytes += ackBytes;
        } else {
            action.run();
            owner.afterWaiters();
        }
    }

    /** Starts no commit until {@link #resume}. */
    void suspend() {
        suspended = true;
    }

    /** Continues in a new segment, if suspended. The commit that ran at the suspension must have ended. */
    void resume() {
        if (suspended) {
            suspended = false;
            segmentId = 0;
            scheduleCommit();
        }
    }

    /** Ensures that nothing more is appended to a segment. Returns false if a commit is writing to it. */
    boolean closeSegment(int id) {
        if (id == segmentId) {
            if (writing) {
                return false;
            }
            segmentId = 0;
        }
        return true;
    }

    private void scheduleCommit() {
        if (scheduled || writing) {
            return;
        }
        scheduled = true;
        long delayNanos = earliestStartNanos - loop.nanoTime();
        if (delayNanos > 0) {
            loop.schedule(delayNanos, this::startCommit);
        } else {
            loop.execute(this::startCommit);
        }
    }

    private void startCommit() {
        scheduled = false;
        if (suspended || current.rows.getSize() + next.rows.getSize() == 0) {
            return;
        }
        if (current.rows.getSize() == 0) {
            Commit empty = current;
            current = next;
            next = empty;
        }
        Blocks.Timestamp timestamp = owner.getTimestamp();
        boolean segmentFull = segmentLength >= owner.getTargetSegmentBytes()
                || (segmentLength > 0
                        && timestamp.uptimeMillis() - segmentStartMillis >= owner.getMaxSegmentAgeMillis());
        if (segmentId == 0 || segmentFull) {
            segmentId = owner.allocateSegmentId();
            segmentLength = 0;
            segmentStartMillis = timestamp.uptimeMillis();
        }
        writing = true;
        // A token bucket: idle time earns one interval of credit, so that sparse writes are not delayed.
        long nowNanos = loop.nanoTime();
        earliestStartNanos = Math.max(earliestStartNanos, nowNanos - MAX_COMMIT_INTERVAL_NANOS)
                + (current.costNanos < 0 ? MERGE_COMMIT_COST_NANOS : current.costNanos);
        current.costNanos = -1;
        int id = segmentId;
        RowBuffer rows = current.rows;
        int journalCopyCount = owner.getJournalCopyCount();
        executor.submit(() -> log.append(id, rows, timestamp, journalCopyCount), this::finishCommit, this::retryCommit);
    }

    private void finishCommit(IndexDelta delta) {
        if (failure != null) {
            LOG.info("Writing scans again");
            failure = null;
        }
        commitCounter.increment();
        writing = false;
        segmentLength = delta.segment().length;
        committedBytes += current.rows.getSize();
        owner.onCommit(delta);
        if (current.rows.getArray().length > MAX_RETAINED_BUFFER_BYTES) {
            current.rows = new RowBuffer();
        }
        current.rows.clear();
        List<Runnable> waiters = List.copyOf(current.waiters);
        current.waiters.clear();
        current.ackBytes = 0;
        if (next.rows.getSize() > 0) {
            scheduleCommit();
        }
        waiters.forEach(Runnable::run);
        owner.afterWaiters();
    }

    /** Writes the rows again, because after a failed sync the kernel may have discarded them. */
    private void retryCommit(Exception exception) {
        if (failure == null) {
            LOG.error("Cannot write segment {}; retrying", Segment.formatFileName(segmentId), exception);
        }
        failure = "cannot write scans: " + exception.getMessage();
        failureCounter.increment();
        writing = false;
        earliestStartNanos = loop.nanoTime() + ScanStore.DISK_RETRY_NANOS;
        scheduleCommit();
        releaseReadWaiters();
    }
}
