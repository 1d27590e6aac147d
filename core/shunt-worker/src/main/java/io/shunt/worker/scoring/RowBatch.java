package io.shunt.worker.scoring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.protocol.wire.ScoreFailure;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Scores rows of jobs. */
final class RowBatch extends WatchedBatch {
    /** Applies to a call that computes before any has shown the scorer's cost, as when a rule first needs an {@code on_demand} one. */
    private static final long FIRST_CALL_TIMEOUT_NANOS = MILLISECONDS.toNanos(100);

    /** Empty once the batch is overdue, so that a call that never returns retains no job. */
    private List<ScoreJob.Row> rows;

    private @Nullable OverdueCall overdueCall;
    private int overdueRowIndex;
    private final int startConcurrency;

    RowBatch(ScorerQueue queue, List<ScoreJob.Row> rows) {
        super(queue);
        this.rows = rows;
        startConcurrency = queue.runningBatches.getBatchCount() + 1;
    }

    @Override
    long getOverdueNanos() {
        return queue.profile.getOverdueNanos(rows.size());
    }

    @Override
    boolean isDelayTolerated(long nowNanos) {
        return !queue.profile.hasSamples()
                && nowNanos - startNanos < FIRST_CALL_TIMEOUT_NANOS
                && getRunningBatch().getCallState() == BatchRunner.CallState.RUNNABLE;
    }

    boolean containsQuery(int queryHash) {
        return rows.stream().anyMatch(row -> row.getQueryHash() == queryHash);
    }

    private boolean hasSharedCall() {
        return queue.profile.hasBatchCalls() && rows.size() > 1;
    }

    @Override
    void onOverdue(BatchRunner.RunningCall runningCall) {
        overdueRowIndex = runningCall.earlierRows().getEndIndex();
        if (isSuperseded) {
            releaseRows(runningCall.earlierRows(), overdueRowIndex);
            getRunningBatch().setThrottled(true);
            return;
        }
        if (hasSharedCall()) {
            splitOverdueCall(rows);
            rows = List.of();
        } else {
            ScoreJob.Row row = rows.get(overdueRowIndex);
            releaseRows(runningCall.earlierRows(), overdueRowIndex + 1);
            overdueCall = queue.overdueCalls.addCall(row, runningCall.startNanos(), getRunningBatch());
        }
        if (queue.runningBatches.needsNewProcess()) {
            queue.replaceProcess();
        }
    }

    /** Each step of a bisection would wait for another timeout, so every row gets a call of its own, unless the process has stalled. */
    private void splitOverdueCall(List<ScoreJob.Row> callRows) {
        int initialFailoverCount = queue.control.getFailoverCount();
        queue.control.requestOutcome(outcome -> {
            getRunningBatch().setThrottled(true);
            for (ScoreJob.Row row : callRows) {
                if (outcome == ControlRow.Outcome.UNAVAILABLE
                        || queue.control.getFailoverCount() != initialFailoverCount) {
                    queue.reporter.reportSuspicion(row, ScoreException.OVERDUE_FAILURE);
                } else {
                    queue.waitingRows.addSplitBatch(List.of(row));
                }
            }
        });
    }

    @Override
    void onFinished(BatchResult result) {
        ScoreFailure lastFailure = result.findLastFailure();
        if (result.getEndIndex() > 0 && lastFailure == null) {
            queue.profile.recordCost(result.getEndIndex(), result.cpuNanos, result.wallNanos);
            queue.profile.recordLatency(
                    startConcurrency, result.getEndIndex(), result.wallNanos, queue.loop.nanoTime());
        }
        if (overdueCall != null) {
            boolean hasOutcome = result.getStartIndex() <= overdueRowIndex && overdueRowIndex < result.getEndIndex();
            for (ScoreJob.Row row : overdueCall.getWaitingRows()) {
                if (hasOutcome) {
                    reportOutcome(row, result, overdueRowIndex);
                } else {
                    queue.waitingRows.requeueRow(row);
                }
            }
            queue.overdueCalls.removeCall(overdueCall);
        } else if (hasSharedCall() && lastFailure != null) {
            onSharedCallFailed(lastFailure);
        } else if (!detached) {
            releaseRows(result, result.getEndIndex());
        }
        if (result.isFatal()) {
            // A superseded batch ran in a process that the worker has already left.
            if (isSuperseded) {
                queue.control.requestOutcome(_ -> {});
            } else {
                queue.control.recordProcessFailure();
            }
        }
    }

    private void onSharedCallFailed(ScoreFailure failure) {
        if (failure.getCause() == ScoreFailure.Cause.THREW) {
            queue.waitingRows.addSplitBatch(rows.subList(0, rows.size() / 2));
            queue.waitingRows.addSplitBatch(rows.subList(rows.size() / 2, rows.size()));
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
                queue.control.recordSuccess(rows.get(index).getPayload(), result.wallNanos);
            }
        }
        rows.subList(0, result.getStartIndex()).forEach(queue.waitingRows::requeueRow);
        rows.subList(firstUnstartedIndex, rows.size()).forEach(queue.waitingRows::requeueRow);
        rows = List.of();
    }

    private void reportOutcome(ScoreJob.Row row, BatchResult result, int indexInBatch) {
        ScoreFailure failure = result.findFailure(indexInBatch);
        if (failure == null) {
            queue.reporter.reportScores(
                    row, new int[] {result.getScore(indexInBatch)}, result.rowCpuNanos[indexInBatch]);
        } else {
            onRowFailed(row, failure);
        }
    }

    private void onRowFailed(ScoreJob.Row row, ScoreFailure failure) {
        if (failure.getCause() == ScoreFailure.Cause.UNAVAILABLE) {
            queue.control.recordFault(failure);
            queue.reporter.reportFailure(row, failure);
        } else if (failure.getCause() == ScoreFailure.Cause.FATAL) {
            queue.reporter.reportSuspicion(row, failure);

        } else {
            queue.control.requestOutcome(outcome -> queue.reporter.reportFailure(
                    row,
                    switch (outcome) {
                        case SCORED -> failure;
                        case THREW -> RowReporter.withCause(failure, ScoreFailure.Cause.BROKEN);
                        case UNAVAILABLE -> RowReporter.withCause(failure, ScoreFailure.Cause.UNAVAILABLE);
                    }));
        }
    }
}
