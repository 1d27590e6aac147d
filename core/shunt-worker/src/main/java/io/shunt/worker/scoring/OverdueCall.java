package io.shunt.worker.scoring;

import com.google.protobuf.ByteString;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.OwnTime;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A call that has kept its thread after the other rows left it. A repeat of its row waits for it and takes no further
 * thread. Once the last waiting row's deadline has passed, its thread is throttled.
 */
final class OverdueCall {
    final ByteString payload;
    final int queryHash;
    final long startNanos;
    final long overdueSinceNanos;

    /** The row's scores from the isolated process, which show that this call only waits for another. */
    int @Nullable [] isolatedScores;

    Cancellable isolatedJob = () -> {};

    private final EventLoop loop;
    private final BatchRunner.RunningBatch batch;
    private final List<ScoreJob.Row> waitingRows = new ArrayList<>();
    private final ActiveWork activeWork;
    private final OwnTime exclusiveTime = new OwnTime();
    private long exclusiveNanos;
    private long sampledAtNanos;
    private Cancellable expiryTimer = () -> {};
    private Cancellable sampleTimer = () -> {};
    private long deadlineNanos;
    private boolean isAbandoned;
    private boolean isExempt;

    OverdueCall(
            EventLoop loop,
            ByteString payload,
            int queryHash,
            long startNanos,
            BatchRunner.RunningBatch batch,
            ActiveWork activeWork) {
        this.activeWork = activeWork;
        this.loop = loop;
        this.payload = payload;
        this.queryHash = queryHash;
        this.startNanos = startNanos;
        this.batch = batch;
        overdueSinceNanos = loop.nanoTime();
    }

    long sampleOwnNanos() {
        return batch.sampleOwnNanos();
    }

    /** Returns the sampled time in which the worker had no other {@link ActiveWork}, whether or not this call had a core. */
    long getExclusiveNanos() {
        return exclusiveNanos;
    }

    /** An abandoned call is not sampled, and keeps its own time for the next query. */
    private void repeatSamples() {
        var _ = batch.sampleOwnNanos();
        boolean isExclusive =
                getState() != BatchRunner.CallState.BLOCKED && activeWork.isExclusiveSince(this, sampledAtNanos);
        sampledAtNanos = loop.nanoTime();
        exclusiveNanos = exclusiveTime.addSample(sampledAtNanos, 0, isExclusive);
        sampleTimer.cancel();
        sampleTimer = loop.schedule(OwnTime.INTERVAL_NANOS, this::repeatSamples);
    }

    void addWaitingRow(ScoreJob.Row row) {
        long nowNanos = loop.nanoTime();
        waitingRows.removeIf(other -> other.job().deadlineNanos <= nowNanos);
        waitingRows.add(row);
        if (row.job().deadlineNanos > deadlineNanos) {
            deadlineNanos = row.job().deadlineNanos;
            isAbandoned = false;
            activeWork.addItem(this);
            batch.setThrottled(false);
            repeatSamples();
            expiryTimer.cancel();
            expiryTimer = loop.schedule(deadlineNanos - nowNanos, this::stopWaiting);
        }
    }

    /** Throttles the call before its deadline, unless another query still waits for it. */
    void releaseIfCancelled() {
        if (waitingRows.stream().allMatch(row -> row.job().cancelled)) {
            expiryTimer.cancel();
            deadlineNanos = 0;
            stopWaiting();
        }
    }

    private void stopWaiting() {
        activeWork.removeItem(this);
        sampleTimer.cancel();
        waitingRows.clear();
        isAbandoned = true;
        batch.setThrottled(!isExempt);
    }

    /** An exempt call is not throttled, because other calls may be waiting for a lock that it holds. */
    void setExempt(boolean exempt) {
        isExempt = exempt;
        batch.setThrottled(isAbandoned && !exempt);
    }

    BatchRunner.CallState getState() {
        return batch.getCallState();
    }

    List<ScoreJob.Row> getWaitingRows() {
        return waitingRows;
    }

    /** Gives up on the outcome, so that the call does not keep its process alive. */
    void abandon() {
        close();
        batch.setThrottled(true);
    }

    void close() {
        activeWork.removeItem(this);
        isolatedJob.cancel();
        sampleTimer.cancel();
        expiryTimer.cancel();
        waitingRows.clear();
    }
}
