package io.shunt.worker.scoring;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.shunt.protocol.runtime.Cancellable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A running batch. It counts against the scorer's concurrency until it ends or has an overdue call. */
abstract class WatchedBatch {
    private static final long TOLERANCE_POLL_NANOS = MILLISECONDS.toNanos(10);

    final ScorerQueue queue;
    final long startNanos;
    boolean detached;

    /** Whether the worker has left the batch's process for the standby, so that a delay says nothing about the row. */
    boolean isSuperseded;

    private BatchRunner.@Nullable RunningBatch runningBatch;
    private int rowCount;
    private Cancellable watchdog = () -> {};

    WatchedBatch(ScorerQueue queue) {
        this.queue = queue;
        startNanos = queue.loop.nanoTime();
    }

    abstract long getOverdueNanos();

    abstract void onOverdue(BatchRunner.RunningCall call);

    abstract void onFinished(BatchResult result);

    /** Returns whether a call that has outlasted {@link #getOverdueNanos} gets more time. */
    boolean isDelayTolerated(long nowNanos) {
        return false;
    }

    final BatchRunner.RunningBatch getRunningBatch() {
        return requireNonNull(runningBatch);
    }

    void supersede() {
        isSuperseded = true;
    }

    final void start(List<ByteString> payloads) {
        rowCount = payloads.size();
        queue.runningBatches.addBatch(this, rowCount);
        long overdueNanos = getOverdueNanos();
        BatchRunner.RunningBatch batch =
                queue.getRunner().startBatch(payloads, queue.profile.getMaxBatchCpuNanos(), this::finish);
        runningBatch = batch;
        watchdog = queue.loop.schedule(overdueNanos, () -> checkProgress(batch, overdueNanos));
    }

    private void checkProgress(BatchRunner.RunningBatch batch, long overdueNanos) {
        long nowNanos = queue.loop.nanoTime();
        BatchRunner.RunningCall call = batch.truncateIfStartedBy(nowNanos - overdueNanos);
        if (call == null) {
            watchdog = queue.loop.schedule(
                    Math.min(batch.getCallStartNanos() - nowNanos, 0) + overdueNanos,
                    () -> checkProgress(batch, overdueNanos));
            return;
        }
        if (isDelayTolerated(nowNanos)) {
            watchdog = queue.loop.schedule(TOLERANCE_POLL_NANOS, () -> checkProgress(batch, overdueNanos));
            return;
        }
        detached = true;
        queue.runningBatches.removeBatch(this, rowCount);
        queue.runningBatches.addOverdueCalls(1);
        queue.profile.recordOutcome(/* hasFailed= */ true);
        onOverdue(call);
        queue.dispatchBatches();
    }

    private void finish(BatchResult result) {
        watchdog.cancel();
        queue.metrics.recordBatch(result);
        onFinished(result);
        if (detached) {
            queue.runningBatches.addOverdueCalls(-1);
        } else {
            queue.runningBatches.removeBatch(this, rowCount);
            queue.profile.recordOutcome(result.hasFailure());
            long elapsedNanos = queue.loop.nanoTime() - startNanos;
            queue.observer.onBatchEnded(
                    result.cpuNanos,
                    elapsedNanos - queue.profile.estimateUsualWaitNanos(result.cpuNanos, result.wallNanos),
                    (long) (elapsedNanos * queue.profile.computeCapacityShare(rowCount)));
        }
        queue.dispatchBatches();
    }
}
