package io.shunt.worker.scoring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Processor;
import io.shunt.protocol.wire.ScoreFailure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows that wait for one scorer, the earliest due first, and its running batches. Only the event loop calls it.
 *
 * <p>When a call is overdue, the other rows continue in another batch. When a call throws or is overdue, a control row
 * runs before the failure is reported, and shows whether the row or this worker is at fault. If that is overdue too, the
 * standby process takes over. Without one, rows are refused until the control row returns or its process is replaced. A
 * call with several rows is split before any of them is blamed. See journal/decisions/scorer-batches.md.
 */
final class ScorerQueue {
    /** With this many calls that have not returned, their process is replaced. */
    private static final int REPLACEMENT_OVERDUE_CALL_COUNT = 256;

    /** Bounds the threads until that replacement has ended them. */
    private static final int MAX_OVERDUE_CALL_COUNT = 2 * REPLACEMENT_OVERDUE_CALL_COUNT;

    /** A call that has been overdue for this long may hold a lock that later calls need, and the control row does not. */
    private static final long BLOCKING_CALL_NANOS = MILLISECONDS.toNanos(200);

    /** Of the calls in a stalled process, one that started this long after the first probably only waits for its lock. */
    private static final long BLOCKED_CALL_LAG_NANOS = MILLISECONDS.toNanos(2);

    private static final int MAX_ISOLATED_DUPLICATE_COUNT = 4;

    /** A control row may take this much longer than other rows. Until then, a row that holds a lock can move on and stall further workers. */
    private static final long CONTROL_MARGIN_NANOS = MILLISECONDS.toNanos(30);

    private static final long MAX_CONTROL_SAMPLE_NANOS = SECONDS.toNanos(5);

    /** Stand-ins have no locks, so only a slow machine delays their control row. */
    private static final long STAND_IN_CONTROL_MARGIN_NANOS = SECONDS.toNanos(1);

    private enum ControlOutcome {
        SCORED,
        THREW,
        UNAVAILABLE
    }

    private final EventLoop loop;
    private final ScorerMetrics metrics;
    private final Supplier<LoadedScorer> scorer;
    private final ScorerProfile profile;
    private final ScorerHealth health;
    private final SuspectedPayloads suspectedPayloads;
    private final ScorerExecutor.BatchObserver observer;
    private final NavigableSet<ScoreJob> queue = new TreeSet<>(ScoreJob.EARLIEST_DUE_FIRST);

    /** The parts of calls that failed. They take turns with {@link #queue}. */
    private final Queue<List<ScoreJob.Row>> splitBatches = new ArrayDeque<>();

    private final List<Assignment> assignments = new ArrayList<>();
    private final Map<ByteString, OverdueCall> overdueCallByPayload = new LinkedHashMap<>();
    private final Queue<ScoreJob> unflushedJobs = new ArrayDeque<>();
    private final PausedQueries pausedQueries = new PausedQueries();
    private @Nullable IsolatedExecutor isolatedExecutor;
    private long startedBatchCount;
    private long duplicateCount;
    private int runningRowCount;
    private int overdueCallCount;
    private int failoverCount;
    private boolean dispatchScheduled;

    /** The row that was scored last. If the scorer fails on it now, the fault is this worker's. */
    private ByteString controlPayload = ScorerProfile.INITIAL_CONTROL_PAYLOAD;

    /** Each is told the outcome of the next control row. */
    private final List<Consumer<ControlOutcome>> controlListeners = new ArrayList<>();

    /** Whether a control row is overdue. The scorer takes no rows meanwhile. */
    private boolean isStalled;

    private boolean isMadeUpRowHarmful;

    /** The wall time of the last control row that was scored. */
    private long controlNanos;

    /** When the last control row that was scored started. No call that was overdue by then blocked it. */
    private long controlStartNanos = Long.MIN_VALUE;

    ScorerQueue(
            NodeContext context,
            Supplier<LoadedScorer> scorer,
            double cpuCores,
            SuspectedPayloads suspectedPayloads,
            ScorerExecutor.BatchObserver observer) {
        this.scorer = scorer;
        this.suspectedPayloads = suspectedPayloads;
        this.observer = observer;
        loop = context.loop();
        metrics = new ScorerMetrics(context.metrics(), scorer.get().name());
        profile = new ScorerProfile(scorer.get().limits(), cpuCores);
        health = new ScorerHealth(loop);
    }

    ScorerProfile getProfile() {
        return profile;
    }

    int getOverdueCallCount() {
        return overdueCallCount;
    }

    boolean isBroken() {
        return health.isBroken() || overdueCallCount >= MAX_OVERDUE_CALL_COUNT;
    }

    Cancellable submitJob(ScoreJob job) {
        queue.add(job);
        if (!dispatchScheduled) {
            // The jobs of all messages that have arrived then share a batch.
            dispatchScheduled = true;
            loop.execute(() -> {
                dispatchScheduled = false;
                dispatchBatches();
            });
        }
        return () -> {
            job.cancelled = true;
            queue.remove(job);
        };
    }

    Cancellable submitIsolatedJob(ScoreJob job) {
        ScorerSandbox sandbox = scorer.get().sandbox();
        if (sandbox == null) {
            return submitJob(job);
        }
        if (isolatedExecutor == null) {
            isolatedExecutor = new IsolatedExecutor(loop, sandbox, () -> controlPayload);
        }
        return isolatedExecutor.submitJob(job);
    }

    private void dispatchBatches() {
        // A listener may cancel its job, which then starts no further rows.
        flushListeners();
        long nowNanos = loop.nanoTime();
        suspectedPayloads.removeExpiredRows(nowNanos);
        pausedQueries.removeEndedPauses(nowNanos);
        startControlBatch();
        while (!(queue.isEmpty() && splitBatches.isEmpty()) && allowsAnotherBatch()) {
            boolean takesSplitBatch = !splitBatches.isEmpty() && (queue.isEmpty() || startedBatchCount % 2 == 0);
            List<ScoreJob.Row> rows = takesSplitBatch
                    ? splitBatches.remove().stream()
                            .filter(row -> isAwaited(row) && admitRow(row))
                            .toList()
                    : takeRows();
            if (!rows.isEmpty()) {
                startedBatchCount++;
                new RowAssignment(rows)
                        .start(rows.stream().map(ScoreJob.Row::getPayload).toList());
            }
            startControlBatch();
        }
        flushListeners();
    }

    private void startControlBatch() {
        if (isStalled) {
            controlListeners.forEach(listener -> listener.accept(ControlOutcome.UNAVAILABLE));
            controlListeners.clear();
        } else if (!controlListeners.isEmpty() && allowsAnotherBatch()) {
            new ControlAssignment().start(List.of(controlPayload));
        }
    }

    private void flushListeners() {
        for (ScoreJob job = unflushedJobs.poll(); job != null; job = unflushedJobs.poll()) {
            job.needsFlush = false;
            job.listener.flush();
        }
    }

    private boolean allowsAnotherBatch() {
        return profile.allowsAnotherBatch(assignments.size(), runningRowCount);
    }

    private boolean isAwaited(ScoreJob.Row row) {
        return !row.job().cancelled && loop.nanoTime() < row.job().deadlineNanos;
    }

    /** Takes the rows of one batch from the leading jobs. */
    private List<ScoreJob.Row> takeRows() {
        long nowNanos = loop.nanoTime();
        int maxRowCount = profile.getMaxBatchRowCount();
        List<ScoreJob.Row> rows = new ArrayList<>();
        while (rows.size() < maxRowCount && !queue.isEmpty()) {
            ScoreJob job = queue.first();
            job.cancelled |= nowNanos >= job.deadlineNanos;
            while (rows.size() < maxRowCount && !job.cancelled && !job.unstartedRows.isEmpty()) {
                ScoreJob.Row row = job.takeRow();
                if (admitRow(row)) {
                    rows.add(row);
                }
            }
            if (job.cancelled || job.unstartedRows.isEmpty()) {
                queue.remove(job);
            }
        }
        return rows;
    }

    /** Returns whether {@code row} may run in the shared process. Otherwise it fails, or waits for an equal row's overdue call. */
    private boolean admitRow(ScoreJob.Row row) {
        ScoreFailure refusal = findRefusal(row);
        OverdueCall call = overdueCallByPayload.isEmpty() ? null : overdueCallByPayload.get(row.getPayload());
        if (refusal != null) {
            reportFailure(row, refusal);
        } else if (call != null && call.isolatedScores != null) {
            reportScores(row, call.isolatedScores, 0);
        } else if (call != null) {
            waitForCall(call, row);
        }
        return refusal == null && call == null;
    }

    private @Nullable ScoreFailure findRefusal(ScoreJob.Row row) {
        if (isStalled || overdueCallCount >= MAX_OVERDUE_CALL_COUNT) {
            return ScoreException.createFailure(
                    ScoreFailure.Cause.UNAVAILABLE, overdueCallCount + " earlier calls have not returned");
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

    private void waitForCall(OverdueCall call, ScoreJob.Row row) {
        call.addWaitingRow(row);
        // Until a control row has finished, the whole worker may be slow or paused.
        if (!row.job().cancelled) {
            controlListeners.add(outcome -> {
                if (!call.getWaitingRows().contains(row)) {
                    return;
                }
                if (outcome == ControlOutcome.UNAVAILABLE) {
                    reportSuspicion(row, ScoreException.OVERDUE_FAILURE);
                } else {
                    reportFailure(row, ScoreException.OVERDUE_FAILURE);
                }
            });
        }
    }

    /** Reports a row that was running when its process ended or stalled. */
    private void reportSuspicion(ScoreJob.Row row, ScoreFailure failure) {
        pauseQuery(row.getQueryHash());
        reportFailure(
                row, withCause(failure, hasSandbox() ? ScoreFailure.Cause.SUSPECTED : ScoreFailure.Cause.UNAVAILABLE));
    }

    private void pauseQuery(int queryHash) {
        ScorerSandbox sandbox = scorer.get().sandbox();
        if (sandbox != null) {
            pausedQueries.addQuery(queryHash, sandbox, loop.nanoTime());
        }
    }

    /** Leaves the stalled process for the standby, and returns false if that is not possible. */
    private boolean failOver() {
        ScorerSandbox sandbox = scorer.get().sandbox();
        if (sandbox == null || !health.tryFailOver(sandbox)) {
            return false;
        }
        failoverCount++;
        assignments.forEach(Assignment::supersede);
        List<OverdueCall> stalledCalls = new ArrayList<>();
        for (OverdueCall call : overdueCallByPayload.values()) {
            if (call.overdueSinceNanos > controlStartNanos) {
                stalledCalls.add(call);
            } else if (!call.getWaitingRows().isEmpty()) {
                // It may have taken the lock after the previous control row.
                pauseQuery(call.queryHash);
            }
        }
        stalledCalls.sort(Comparator.comparingLong(call -> call.startNanos));
        for (OverdueCall call : stalledCalls) {
            if (call.startNanos - stalledCalls.getFirst().startNanos < BLOCKED_CALL_LAG_NANOS) {
                pauseQuery(call.queryHash);
                List.copyOf(call.getWaitingRows()).forEach(row -> reportSuspicion(row, ScoreException.OVERDUE_FAILURE));
            } else {
                call.getWaitingRows().forEach(this::requeueRow);
            }
            overdueCallByPayload.remove(call.payload);
            call.abandon();
        }
        return true;
    }

    private void requeueRow(ScoreJob.Row row) {
        if (!row.job().cancelled) {
            row.job().unstartedRows.set(row.index());
            queue.add(row.job());
        }
    }

    /** Also runs the row of {@code call} alone if an earlier call may be blocking it, so that it is not blamed for that. */
    private void duplicateIfBlocked(OverdueCall call, long deadlineNanos) {
        if (!hasSandbox()
                || (isolatedExecutor != null && isolatedExecutor.getQueuedJobCount() >= MAX_ISOLATED_DUPLICATE_COUNT)
                || overdueCallByPayload.values().stream()
                        .noneMatch(other -> call.overdueSinceNanos - other.overdueSinceNanos >= BLOCKING_CALL_NANOS)) {
            return;
        }
        var listener = new ScoreListener() {
            @Override
            public void onScores(int rowIndex, int[] scores, long[] cpuNanos) {
                call.isolatedScores = scores;
                call.getWaitingRows().forEach(row -> reportScores(row, scores, cpuNanos[0]));
                call.getWaitingRows().clear();
                replaceProcess();
                dispatchBatches();
            }

            @Override
            public void onFailure(int rowIndex, ScoreFailure failure) {}
        };
        // A negative sequence number differs from that of every other job.
        call.isolatedJob = submitIsolatedJob(new ScoreJob(
                List.of(call.payload), _ -> 0, deadlineNanos, deadlineNanos, listener, - ++duplicateCount));
    }

    private void exemptOverdueCalls(boolean isExempt) {
        overdueCallByPayload.values().forEach(call -> call.setExempt(isExempt));
    }

    private boolean hasSandbox() {
        return scorer.get().sandbox() != null;
    }

    private void replaceProcess() {
        ScorerSandbox sandbox = scorer.get().sandbox();
        if (sandbox != null) {
            sandbox.replaceSharedProcess();
        }
    }

    private static ScoreFailure withCause(ScoreFailure failure, ScoreFailure.Cause cause) {
        return failure.toBuilder().setCause(cause).build();
    }

    private void reportScores(ScoreJob.Row row, int[] scores, long cpuNanos) {
        row.job().listener.onScores(row.index(), scores, new long[] {cpuNanos});
        requestFlush(row.job());
    }

    private void reportFailure(ScoreJob.Row row, ScoreFailure failure) {
        metrics.recordFailure(failure);
        row.job().listener.onFailure(row.index(), failure);
        requestFlush(row.job());
    }

    private void requestFlush(ScoreJob job) {
        if (!job.needsFlush) {
            job.needsFlush = true;
            unflushedJobs.add(job);
        }
    }

    private void recordFault(ScoreFailure failure) {
        // The made-up control row may be the only one that ends or stalls the process.
        isMadeUpRowHarmful |=
                failure.getCause() == ScoreFailure.Cause.FATAL || failure.getCause() == ScoreFailure.Cause.OVERDUE;
        boolean isRepeatable = !controlPayload.equals(ScorerProfile.INITIAL_CONTROL_PAYLOAD) || !isMadeUpRowHarmful;
        health.recordFailure(failure, () -> {
            if (isRepeatable) {
                controlListeners.add(_ -> {});
                dispatchBatches();
            }
        });
    }

    /** A running batch. It counts against the scorer's concurrency until it ends or has an overdue call. */
    private abstract class Assignment {
        final long startNanos = loop.nanoTime();
        Processor.IsolatedThread thread = _ -> {};
        boolean detached;

        /** Whether the worker has left the batch's process for the standby, so that a delay says nothing about the row. */
        boolean isSuperseded;

        private int rowCount;
        private Cancellable watchdog = () -> {};

        abstract long getOverdueNanos();

        abstract void onOverdue(BatchRunner.RunningCall call);

        abstract void onFinished(BatchResult result);

        void supersede() {
            isSuperseded = true;
        }

        final void start(List<ByteString> payloads) {
            assignments.add(this);
            rowCount = payloads.size();
            runningRowCount += rowCount;
            long overdueNanos = getOverdueNanos();
            BatchRunner.RunningBatch batch =
                    scorer.get().runner().startBatch(payloads, profile.getMaxBatchCpuNanos(), this::finish);
            thread = batch;
            watchdog = loop.schedule(overdueNanos, () -> checkProgress(batch, overdueNanos));
        }

        private void checkProgress(BatchRunner.RunningBatch batch, long overdueNanos) {
            long nowNanos = loop.nanoTime();
            BatchRunner.RunningCall call = batch.truncateIfStartedBy(nowNanos - overdueNanos);
            if (call == null) {
                watchdog = loop.schedule(
                        Math.min(batch.getCallStartNanos() - nowNanos, 0) + overdueNanos,
                        () -> checkProgress(batch, overdueNanos));
                return;
            }
            detached = true;
            releaseConcurrency();
            overdueCallCount++;
            profile.recordOutcome(/* hasFailed= */ true);
            onOverdue(call);
            dispatchBatches();
        }

        private void releaseConcurrency() {
            assignments.remove(this);
            runningRowCount -= rowCount;
        }

        private void finish(BatchResult result) {
            watchdog.cancel();
            metrics.recordBatch(result);
            onFinished(result);
            if (detached) {
                overdueCallCount--;
            } else {
                releaseConcurrency();
                profile.recordOutcome(result.hasFailure());
                long elapsedNanos = loop.nanoTime() - startNanos;
                observer.onBatchEnded(
                        result.cpuNanos,
                        elapsedNanos - profile.estimateUsualWaitNanos(result.cpuNanos, result.wallNanos),
                        (long) (elapsedNanos * profile.computeCapacityShare(rowCount)));
            }
            dispatchBatches();
        }
    }

    /** Scores rows of jobs. */
    private final class RowAssignment extends Assignment {
        /** Empty once the batch is overdue, so that a call that never returns retains no job. */
        private List<ScoreJob.Row> rows;

        private @Nullable OverdueCall overdueCall;
        private int overdueRowIndex;

        RowAssignment(List<ScoreJob.Row> rows) {
            this.rows = rows;
        }

        @Override
        long getOverdueNanos() {
            return profile.getOverdueNanos(rows.size());
        }

        private boolean hasSharedCall() {
            return profile.hasBatchCalls() && rows.size() > 1;
        }

        @Override
        void onOverdue(BatchRunner.RunningCall runningCall) {
            overdueRowIndex = runningCall.earlierRows().getEndIndex();
            if (isSuperseded) {
                releaseRows(runningCall.earlierRows(), overdueRowIndex);
                thread.setThrottled(true);
                return;
            }
            if (hasSharedCall()) {
                splitOverdueCall(rows);
                rows = List.of();
            } else {
                ScoreJob.Row row = rows.get(overdueRowIndex);
                releaseRows(runningCall.earlierRows(), overdueRowIndex + 1);
                var call =
                        new OverdueCall(loop, row.getPayload(), row.getQueryHash(), runningCall.startNanos(), thread);
                overdueCall = call;
                overdueCallByPayload.put(call.payload, call);
                waitForCall(call, row);
                duplicateIfBlocked(call, row.job().deadlineNanos);
            }
            if (overdueCallCount >= REPLACEMENT_OVERDUE_CALL_COUNT) {
                replaceProcess();
            }
        }

        /** Each step of a bisection would wait for another timeout, so every row gets a call of its own, unless the process has stalled. */
        private void splitOverdueCall(List<ScoreJob.Row> callRows) {
            int initialFailoverCount = failoverCount;
            controlListeners.add(outcome -> {
                thread.setThrottled(true);
                for (ScoreJob.Row row : callRows) {
                    if (outcome == ControlOutcome.UNAVAILABLE || failoverCount != initialFailoverCount) {
                        reportSuspicion(row, ScoreException.OVERDUE_FAILURE);
                    } else {
                        splitBatches.add(List.of(row));
                    }
                }
            });
        }

        @Override
        void onFinished(BatchResult result) {
            ScoreFailure lastFailure = result.findLastFailure();
            if (result.getEndIndex() > 0 && lastFailure == null) {
                profile.recordCost(result.getEndIndex(), result.cpuNanos, result.wallNanos);
            }
            if (overdueCall != null) {
                boolean hasOutcome =
                        result.getStartIndex() <= overdueRowIndex && overdueRowIndex < result.getEndIndex();
                for (ScoreJob.Row row : overdueCall.getWaitingRows()) {
                    if (hasOutcome) {
                        reportOutcome(row, result, overdueRowIndex);
                    } else {
                        requeueRow(row);
                    }
                }
                overdueCallByPayload.remove(overdueCall.payload, overdueCall);
                overdueCall.close();
            } else if (hasSharedCall() && lastFailure != null) {
                onSharedCallFailed(lastFailure);
            } else if (!detached) {
                releaseRows(result, result.getEndIndex());
            }
        }

        private void onSharedCallFailed(ScoreFailure failure) {
            if (failure.getCause() == ScoreFailure.Cause.THREW) {
                splitBatches.add(rows.subList(0, rows.size() / 2));
                splitBatches.add(rows.subList(rows.size() / 2, rows.size()));
            } else {
                // Each step of a bisection would end another process. In isolation, only the row at fault ends one.
                rows.forEach(row -> onRowFailed(row, failure));
            }
        }

        /** Reports the outcomes of {@code result}, and queues the rows before them and those from {@code firstUnstartedIndex} again. */
        private void releaseRows(BatchResult result, int firstUnstartedIndex) {
            for (int index = result.getStartIndex(); index < result.getEndIndex(); index++) {
                reportOutcome(rows.get(index), result, index);
                if (result.findFailure(index) == null) {
                    controlPayload = rows.get(index).getPayload();
                    health.recordSuccess();
                }
            }
            rows.subList(0, result.getStartIndex()).forEach(ScorerQueue.this::requeueRow);
            rows.subList(firstUnstartedIndex, rows.size()).forEach(ScorerQueue.this::requeueRow);
            rows = List.of();
        }

        private void reportOutcome(ScoreJob.Row row, BatchResult result, int indexInBatch) {
            ScoreFailure failure = result.findFailure(indexInBatch);
            if (failure == null) {
                reportScores(row, new int[] {result.getScore(indexInBatch)}, result.rowCpuNanos[indexInBatch]);
            } else {
                onRowFailed(row, failure);
            }
        }

        private void onRowFailed(ScoreJob.Row row, ScoreFailure failure) {
            if (failure.getCause() == ScoreFailure.Cause.UNAVAILABLE) {
                recordFault(failure);
                reportFailure(row, failure);
            } else if (failure.getCause() == ScoreFailure.Cause.FATAL) {
                reportSuspicion(row, failure);
                controlListeners.add(_ -> {});
            } else {
                controlListeners.add(outcome -> reportFailure(
                        row,
                        switch (outcome) {
                            case SCORED -> failure;
                            case THREW -> withCause(failure, ScoreFailure.Cause.BROKEN);
                            case UNAVAILABLE -> withCause(failure, ScoreFailure.Cause.UNAVAILABLE);
                        }));
            }
        }
    }

    /** Scores the control row, for the failures that preceded its start. */
    private final class ControlAssignment extends Assignment {
        private final List<Consumer<ControlOutcome>> listeners;
        private Cancellable stallTimer = () -> {};

        ControlAssignment() {
            listeners = List.copyOf(controlListeners);
            controlListeners.clear();
        }

        @Override
        long getOverdueNanos() {
            return profile.getOverdueNanos(1)
                    + 2 * controlNanos
                    + (hasSandbox() ? CONTROL_MARGIN_NANOS : STAND_IN_CONTROL_MARGIN_NANOS);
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
                thread.setThrottled(true);
                return;
            }
            isStalled = true;
            exemptOverdueCalls(hasSandbox());
            recordFault(ScoreException.OVERDUE_FAILURE);
            listeners.forEach(listener -> listener.accept(ControlOutcome.UNAVAILABLE));
            stallTimer = loop.schedule(health.takeStallTimeoutNanos(), () -> {
                thread.setThrottled(true);
                exemptOverdueCalls(false);
                replaceProcess();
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
            ControlOutcome outcome = failure == null
                    ? ControlOutcome.SCORED
                    : failure.getCause() == ScoreFailure.Cause.THREW
                            ? ControlOutcome.THREW
                            : ControlOutcome.UNAVAILABLE;
            if (failure == null) {
                controlNanos = Math.min(result.wallNanos, MAX_CONTROL_SAMPLE_NANOS);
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
            exemptOverdueCalls(false);
            stallTimer.cancel();
            if (failure == null) {
                // Another control row shows whether all calls are this slow now.
                controlListeners.add(_ -> {});
            }
        }
    }
}
