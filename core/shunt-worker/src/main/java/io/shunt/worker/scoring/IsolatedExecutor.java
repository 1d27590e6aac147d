package io.shunt.worker.scoring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.OwnTime;
import io.shunt.protocol.wire.ScoreFailure;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Scores jobs of one row in the isolated process of a {@link ScorerSandbox}. A row runs alone, directly after another was
 * scored there, so whatever happens to the process counts against that row. Only the event loop calls it.
 */
final class IsolatedExecutor {
    private static final long POLL_NANOS = MILLISECONDS.toNanos(5);
    private static final long MIN_OVERDUE_NANOS = MILLISECONDS.toNanos(50);
    private static final int OVERDUE_MULTIPLE = 4;
    private static final long CONTROL_OVERDUE_NANOS = MILLISECONDS.toNanos(250);

    /** The first call of a process may load a model. */
    private static final long FIRST_CONTROL_TIMEOUT_NANOS = SECONDS.toNanos(30);

    private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(60);

    private final EventLoop loop;

    private final ScorerSandbox sandbox;
    private final Supplier<ByteString> controlPayloads;
    private final NavigableSet<ScoreJob> queue = new TreeSet<>(ScoreJob.EARLIEST_DUE_FIRST);
    private @Nullable Call call;
    private Cancellable timer = () -> {};
    private boolean isProcessNew = true;

    /** The wall time of the last control row that was scored. */
    private long controlNanos;

    IsolatedExecutor(EventLoop loop, ScorerSandbox sandbox, Supplier<ByteString> controlPayloads) {

        this.loop = loop;

        this.sandbox = sandbox;
        this.controlPayloads = controlPayloads;
    }

    /** The job's listener is never called within this call. */
    Cancellable submitJob(ScoreJob job) {
        if (queue.isEmpty() && call == null) {
            schedule(0, () -> dispatchCall(false));
        }
        queue.add(job);
        return () -> {
            job.cancelled = true;
            queue.remove(job);
        };
    }

    int getQueuedJobCount() {
        return queue.size();
    }

    long sampleOwnNanos(ByteString payload) {
        return call != null && call.isReported && !call.isKilled && call.job.payloads.contains(payload)
                ? call.sampleEvidenceNanos()
                : 0;
    }

    private void dispatchCall(boolean followsSuccess) {
        while (!queue.isEmpty() && queue.first().deadlineNanos <= loop.nanoTime()) {
            queue.removeFirst();
        }
        if (call != null) {
            call.checkProgress();
        } else if (queue.isEmpty()) {
            schedule(IDLE_TIMEOUT_NANOS, sandbox::killIsolatedProcess);
            return;
        } else if (sandbox.prepareIsolatedProcess()) {
            call = new Call(followsSuccess ? queue.removeFirst() : queue.first(), !followsSuccess);

        } else {
            isProcessNew = true;
        }
        schedule(POLL_NANOS, () -> dispatchCall(false));
    }

    private void schedule(long delayNanos, Runnable action) {
        timer.cancel();
        timer = loop.schedule(delayNanos, action);
    }

    /** The row of {@code job}, or the control row that precedes it. */
    private final class Call {
        private final ScoreJob job;
        private final boolean isControl;
        private final boolean isMadeUp;
        private final BatchRunner.RunningBatch batch;
        private final long startNanos = loop.nanoTime();
        private final boolean isFirstOfProcess = isProcessNew;
        private long reportedAtNanos;
        private boolean isReported;
        private boolean isKilled;

        Call(ScoreJob job, boolean isControl) {
            this.job = job;
            this.isControl = isControl;
            isMadeUp = isControl && controlPayloads.get().equals(ScorerProfile.INITIAL_CONTROL_PAYLOAD);
            batch = sandbox.getIsolatedRunner()
                    .startBatch(
                            isControl ? List.of(controlPayloads.get()) : job.payloads, Long.MAX_VALUE, this::finish);
        }

        void checkProgress() {
            long nowNanos = loop.nanoTime();
            BatchRunner.RunningCall overdueCall = batch.truncateIfStartedBy(nowNanos
                    - (isControl ? CONTROL_OVERDUE_NANOS : MIN_OVERDUE_NANOS)
                    - OVERDUE_MULTIPLE * controlNanos);
            if (overdueCall == null || isKilled) {
                return;
            }
            if (!isControl) {
                if (!isReported) {
                    isReported = true;
                    reportedAtNanos = nowNanos;
                    job.listener.onFailure(0, ScoreException.OVERDUE_FAILURE);
                }
                isKilled = job.cancelled || nowNanos >= job.deadlineNanos || yieldToQueuedRows(nowNanos);
            } else if (isFirstOfProcess && nowNanos - startNanos < FIRST_CONTROL_TIMEOUT_NANOS) {
                for (ScoreJob queued = queue.pollFirst(); queued != null; queued = queue.pollFirst()) {
                    queued.listener.onFailure(
                            0,
                            ScoreException.createFailure(ScoreFailure.Cause.UNAVAILABLE, "the control row is overdue"));
                }
            } else {
                // An earlier row may have left a lock held.
                isKilled = true;
            }
            if (isKilled) {
                sandbox.killIsolatedProcess();
            }
        }

        /**
         * Returns the call's own time, less its wait for a core. An isolated row fails on half of the own time that another needs,
         * and a row that has waited as long as it has computed loses that discount.
         */
        long sampleEvidenceNanos() {
            long ownNanos = batch.sampleOwnNanos();
            long waitNanos = loop.nanoTime() - reportedAtNanos - ownNanos - OwnTime.INTERVAL_NANOS;
            return ownNanos - Math.clamp(waitNanos, 0, ownNanos / 2);
        }

        /**
         * Returns whether the call must end. The rows divide the time of the most urgent one equally. A call that is no evidence yet
         * yields only to a more urgent row, and then runs again.
         */
        private boolean yieldToQueuedRows(long nowNanos) {
            long ownNanos = sampleEvidenceNanos();
            if (queue.isEmpty()
                    || nowNanos - startNanos < (queue.first().deadlineNanos - nowNanos) / (queue.size() + 1)) {
                return false;
            }
            if (ownNanos >= job.minOwnNanos) {
                job.listener.onCallEnded(ownNanos);
                return true;
            }
            return queue.first().deadlineNanos - nowNanos < (job.deadlineNanos - nowNanos) / 2 && queue.add(job);
        }

        void finish(BatchResult result) {
            call = null;
            isProcessNew = false;
            ScoreFailure failure = result.findFirstRowFailure();
            if (isMadeUp && failure != null && failure.getCause() == ScoreFailure.Cause.THREW) {
                // A scorer may reject the made-up row, and its answer shows that the process works.
                failure = null;
            }
            if (failure == null && isControl) {
                controlNanos = result.wallNanos;
            } else if (failure == null) {
                job.listener.onScores(0, new int[] {result.getScore(0)}, new long[] {result.getCpuNanos()});
            } else if (!isKilled) {
                reportFailure(failure);
            }
            // The first call of a process says nothing about the usual duration.
            dispatchCall(failure == null && !isKilled && !isFirstOfProcess);
        }

        private void reportFailure(ScoreFailure failure) {
            if (!isControl) {
                job.listener.onFailure(0, failure);
                return;
            }
            sandbox.killIsolatedProcess();
            // In a process that has run other rows, the failure may be their effect.
            if (isFirstOfProcess && queue.remove(job)) {
                job.listener.onFailure(
                        0,
                        failure.getCause() == ScoreFailure.Cause.UNAVAILABLE
                                ? failure
                                : failure.toBuilder()
                                        .setCause(ScoreFailure.Cause.BROKEN)
                                        .build());
            }
        }
    }
}
