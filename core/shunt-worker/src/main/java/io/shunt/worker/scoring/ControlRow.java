package io.shunt.worker.scoring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.ScoreFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Tells a row's fault from this worker's. After a call has thrown or become overdue, the scorer runs on a row that it has scored
 * before. If that is overdue too, the standby process takes over. Without one, the scorer is stalled until the control row returns
 * or its process is replaced.
 */
final class ControlRow {
    /** A control row may take this much longer than other rows. Until then, a row that holds a lock can move on and stall further workers. */
    private static final long CONTROL_MARGIN_NANOS = MILLISECONDS.toNanos(30);

    private static final long MAX_CONTROL_SAMPLE_NANOS = SECONDS.toNanos(5);

    /**
     * Applies to a control row that waits for no lock: that of a stand-in in the worker, or one whose thread is runnable. Its machine
     * is slow, which the start of another process would only make worse.
     */
    private static final long UNBLOCKED_CONTROL_MARGIN_NANOS = SECONDS.toNanos(1);

    enum Outcome {
        SCORED,
        THREW,
        UNAVAILABLE
    }

    private final ScorerQueue queue;
    private final ScorerHealth health;

    /** A row that was scored recently and quickly. If the scorer fails on it now, the fault is this worker's. */
    private ByteString controlPayload = ScorerProfile.INITIAL_CONTROL_PAYLOAD;

    /** Each is told the outcome of the next control row. */
    private final List<Consumer<Outcome>> controlListeners = new ArrayList<>();

    /** Whether a control row is overdue. The scorer takes no rows meanwhile. */
    private boolean isStalled;

    private boolean hasSyntheticProbeFailed;

    /** The wall time of the last control row that was scored. */
    private long controlNanos;

    /** When the last control row that was scored started. No call that was overdue by then blocked it. */
    private long controlStartNanos = Long.MIN_VALUE;

    private int failoverCount;
    private long minBatchNanos = Long.MAX_VALUE;

    ControlRow(ScorerQueue queue) {
        this.queue = queue;
        health = new ScorerHealth(queue.loop);
    }

    /** Passes the outcome of the next control row to {@code listener}. */
    void requestOutcome(Consumer<Outcome> listener) {
        controlListeners.add(listener);
    }

    /** Notes that the scorer has just scored {@code scoredPayload}, in a batch that took {@code wallNanos}. */
    void recordSuccess(ByteString scoredPayload, long wallNanos) {
        minBatchNanos = Math.min(minBatchNanos, wallNanos);
        // Repeated slow rows raise the timeout until they are no longer overdue. As the control row, one would delay
        // every verdict on another.
        if (wallNanos - minBatchNanos <= CONTROL_MARGIN_NANOS) {
            controlPayload = scoredPayload;
        }
        health.recordSuccess();
    }

    /**
     * Notes that a call has ended the shared process or exhausted its heap. Other calls may linger in that process, and a control
     * row that succeeds in its successor says nothing about them.
     */
    void recordProcessFailure() {
        queue.runningBatches.supersedeAll();
        queue.overdueCalls.abandonAll();
        requestOutcome(_ -> {});
    }

    ByteString getPayload() {
        return controlPayload;
    }

    boolean isBroken() {
        return health.isBroken();
    }

    boolean isStalled() {
        return isStalled;
    }

    int getFailoverCount() {
        return failoverCount;
    }

    void startBatchIfRequested() {
        if (isStalled) {
            controlListeners.forEach(listener -> listener.accept(Outcome.UNAVAILABLE));
            controlListeners.clear();
        } else if (!controlListeners.isEmpty() && queue.runningBatches.allowsAnotherBatch()) {
            new ControlBatch().start(List.of(controlPayload));
        }
    }

    void recordFault(ScoreFailure failure) {
        // The synthetic control row may be the only one that ends or stalls the process. Beside another overdue call,
        // it
        // may have waited for that.
        hasSyntheticProbeFailed |= failure.getCause() == ScoreFailure.Cause.FATAL
                || (failure.getCause() == ScoreFailure.Cause.OVERDUE && queue.getOverdueCallCount() == 1);
        boolean isRepeatable =
                !controlPayload.equals(ScorerProfile.INITIAL_CONTROL_PAYLOAD) || !hasSyntheticProbeFailed;
        health.recordFailure(failure, () -> {
            if (isRepeatable) {
                controlListeners.add(_ -> {});
                queue.dispatchBatches();
            }
        });
    }

    /** Leaves the stalled process for the standby, and returns false if that is not possible. */
    private boolean failOver() {
        ScorerSandbox sandbox = queue.findSandbox();
        if (sandbox == null || !health.tryFailOver(sandbox)) {
            return false;
        }
        failoverCount++;
        queue.runningBatches.supersedeAll();
        queue.overdueCalls.abandonStalledCalls(controlStartNanos);
        return true;
    }

    /** Scores the control row, for the failures that preceded its start. */
    private final class ControlBatch extends WatchedBatch {
        private final List<Consumer<Outcome>> listeners;
        private Cancellable stallTimer = () -> {};

        ControlBatch() {
            super(ControlRow.this.queue);
            listeners = List.copyOf(controlListeners);
            controlListeners.clear();
        }

        @Override
        long getOverdueNanos() {
            return queue.profile.getOverdueNanos(1) + 2 * controlNanos + CONTROL_MARGIN_NANOS;
        }

        @Override
        boolean isDelayTolerated(long nowNanos) {
            return !isSuperseded
                    && (!queue.hasSandbox() || getRunningBatch().getCallState() == BatchRunner.CallState.RUNNABLE)
                    && nowNanos - startNanos < getOverdueNanos() + UNBLOCKED_CONTROL_MARGIN_NANOS;
        }

        @Override
        void supersede() {
            if (!isSuperseded) {
                controlListeners.addAll(listeners);
            }
            super.supersede();
        }

        @Override
        void onOverdue(BatchRunner.RunningCall call) {
            if (isSuperseded || failOver()) {
                supersede();
                getRunningBatch().setThrottled(true);
                return;
            }
            isStalled = true;
            queue.overdueCalls.setExempt(queue.hasSandbox());
            recordFault(ScoreException.OVERDUE_FAILURE);
            listeners.forEach(listener -> listener.accept(Outcome.UNAVAILABLE));
            stallTimer = queue.loop.schedule(health.takeStallTimeoutNanos(), () -> {
                getRunningBatch().setThrottled(true);
                queue.overdueCalls.setExempt(false);
                queue.replaceProcess();
            });
        }

        @Override
        void onFinished(BatchResult result) {
            if (isSuperseded) {
                return;
            }
            if (result.getEndIndex() == 0 && !detached) {
                // Its process ended before it started.
                controlListeners.addAll(listeners);
                return;
            }
            ScoreFailure failure = result.findFirstRowFailure();
            Outcome outcome = failure == null
                    ? Outcome.SCORED
                    : failure.getCause() == ScoreFailure.Cause.THREW ? Outcome.THREW : Outcome.UNAVAILABLE;
            if (failure == null) {
                controlNanos = Math.min(result.wallNanos, MAX_CONTROL_SAMPLE_NANOS);
                minBatchNanos = Math.min(minBatchNanos, result.wallNanos);
                controlStartNanos = Math.max(controlStartNanos, startNanos);
                health.recordSuccess();
            } else {
                recordFault(failure);
            }
            if (!detached) {
                listeners.forEach(listener -> listener.accept(outcome));
                return;
            }
            isStalled = false;
            queue.overdueCalls.setExempt(false);
            stallTimer.cancel();
            if (failure == null) {
                // Another control row shows whether all calls are this slow now.
                controlListeners.add(_ -> {});
            }
        }
    }
}
