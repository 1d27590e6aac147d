package io.shunt.worker.scoring;

import com.google.protobuf.ByteString;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.ScoreFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the rows that wait for one scorer in batches. When a call is overdue, the other rows continue in another batch. A call with
 * several rows is split, and a {@link ControlRow} runs, before any row is blamed. Only the event loop calls it and its components.
 * See journal/decisions/scorer-batches.md.
 */
final class ScorerQueue {
    final EventLoop loop;
    final ScorerMetrics metrics;
    final ScorerProfile profile;
    final ScorerExecutor.BatchObserver observer;
    final ActiveWork activeWork;
    final WaitingRows waitingRows = new WaitingRows();
    final PausedQueries pausedQueries = new PausedQueries();
    final RunningBatches runningBatches;
    final OverdueCalls overdueCalls;
    final ControlRow control;
    final RowReporter reporter;

    private final Supplier<LoadedScorer> scorer;
    private final SuspectedPayloads suspectedPayloads;
    private @Nullable IsolatedExecutor isolatedExecutor;
    private boolean dispatchScheduled;
    private boolean isClosed;

    ScorerQueue(
            NodeContext context,
            long scorerDigest,
            Supplier<LoadedScorer> scorer,
            double cpuCores,
            SuspectedPayloads suspectedPayloads,
            ActiveWork activeWork,
            ScorerExecutor.BatchObserver observer) {
        this.activeWork = activeWork;
        this.scorer = scorer;
        this.suspectedPayloads = suspectedPayloads;
        this.observer = observer;
        loop = context.loop();
        metrics = new ScorerMetrics(context.metrics(), scorer.get().name(), scorerDigest);
        profile = new ScorerProfile(scorer.get().limits(), cpuCores);
        runningBatches = new RunningBatches(profile, activeWork);
        overdueCalls = new OverdueCalls(this);
        control = new ControlRow(this);
        reporter = new RowReporter(this);
    }

    ScorerProfile getProfile() {
        return profile;
    }

    int getOverdueCallCount() {
        return runningBatches.getOverdueCallCount();
    }

    boolean isBroken() {
        return control.isBroken() || runningBatches.hasTooManyOverdueCalls();
    }

    Cancellable submitJob(ScoreJob job) {
        waitingRows.addJob(job);
        if (!dispatchScheduled) {
            // The jobs of all messages that have arrived then share a batch.
            dispatchScheduled = true;
            loop.execute(() -> {
                dispatchScheduled = false;
                dispatchBatches();
            });
        }
        return () -> waitingRows.cancelJob(job);
    }

    /** The standby may serve the row only while its query, which may have further harmful rows, cannot end the shared process. */
    Cancellable submitSuspectedRow(int queryHash, ScoreJob job) {
        ScorerSandbox sandbox = findSandbox();
        if (sandbox != null
                && getOverdueCallCount() == 0
                && !runningBatches.containsQuery(queryHash)
                && sandbox.tryIsolateStandby()) {
            reporter.pauseQuery(queryHash);
        }
        return submitIsolatedJob(job);
    }

    Cancellable submitIsolatedJob(ScoreJob job) {
        ScorerSandbox sandbox = findSandbox();
        if (sandbox == null) {
            return submitJob(job);
        }
        if (isolatedExecutor == null) {
            isolatedExecutor = new IsolatedExecutor(loop, sandbox, control::getPayload);
        }
        return isolatedExecutor.submitJob(job);
    }

    /** Returns the {@link io.shunt.protocol.runtime.OwnTime} of a call for {@code payload} that has not returned, or 0. */
    long sampleOwnNanos(ByteString payload) {
        return Math.max(
                overdueCalls.sampleOwnNanos(payload),
                isolatedExecutor == null ? 0 : isolatedExecutor.sampleOwnNanos(payload));
    }

    int countIsolatedJobs() {
        return isolatedExecutor == null ? 0 : isolatedExecutor.getQueuedJobCount();
    }

    /** Starts no further batch, not even for a control row. */
    void close() {
        isClosed = true;
    }

    void dispatchBatches() {
        if (isClosed) {
            return;
        }
        // A listener may cancel its job, which then starts no further rows.
        reporter.flushListeners();
        long nowNanos = loop.nanoTime();
        suspectedPayloads.removeExpiredRows(nowNanos);
        pausedQueries.removeEndedPauses(nowNanos);
        control.startBatchIfRequested();
        while (!waitingRows.isEmpty() && runningBatches.allowsAnotherBatch()) {
            List<ScoreJob.Row> rows =
                    waitingRows.takeBatch(profile.getMaxBatchRowCount(), this::admitRow, loop.nanoTime());
            if (!rows.isEmpty()) {
                List<ByteString> payloads = new ArrayList<>(rows.size());
                for (int index = 0; index < rows.size(); index++) {
                    payloads.add(rows.get(index).getPayload());
                }
                new RowBatch(this, rows).start(payloads);
            }
            control.startBatchIfRequested();
        }
        reporter.flushListeners();
    }

    /** Returns whether {@code row} may run in the shared process. Otherwise it fails, or waits for an equal row's overdue call. */
    private boolean admitRow(ScoreJob.Row row) {
        ScoreFailure refusal = findRefusal(row);
        OverdueCall call = overdueCalls.findCall(row);
        if (refusal != null) {
            reporter.reportFailure(row, refusal);
        } else if (call != null && call.isolatedScores != null) {
            reporter.reportScores(row, call.isolatedScores, 0);
        } else if (call != null) {
            overdueCalls.waitForCall(call, row);
        }
        return refusal == null && call == null;
    }

    private @Nullable ScoreFailure findRefusal(ScoreJob.Row row) {
        if (control.isStalled() || runningBatches.hasTooManyOverdueCalls()) {
            return ScoreException.createFailure(
                    ScoreFailure.Cause.UNAVAILABLE, getOverdueCallCount() + " earlier calls have not returned");
        }
        if (suspectedPayloads.containsPayload(row.getPayload()) && hasSandbox()) {
            return ScoreException.createFailure(
                    ScoreFailure.Cause.SUSPECTED, "the row may have ended or stalled another scorer process");
        }
        if (pausedQueries.hasQueries() && pausedQueries.containsQuery(row.getQueryHash())) {
            return ScoreException.createFailure(
                    ScoreFailure.Cause.QUERY_PAUSED,
                    "another row of the query may have ended or stalled the scorer process");
        }
        return null;
    }

    BatchRunner getRunner() {
        return scorer.get().runner();
    }

    /** Returns null for a stand-in that runs in the worker. */
    @Nullable
    ScorerSandbox findSandbox() {
        return scorer.get().sandbox();
    }

    boolean hasSandbox() {
        return findSandbox() != null;
    }

    void replaceProcess() {
        ScorerSandbox sandbox = findSandbox();
        if (sandbox != null) {
            sandbox.replaceSharedProcess();
        }
    }
}
