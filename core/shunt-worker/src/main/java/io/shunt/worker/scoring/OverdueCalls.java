package io.shunt.worker.scoring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.protocol.wire.ScoreFailure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The overdue calls of one {@link ScorerQueue} that each have one row, and the rows that wait for them. */
final class OverdueCalls {
    /** A call that has been overdue for this long may hold a lock that later calls need, and the control row does not. */
    private static final long BLOCKING_CALL_NANOS = MILLISECONDS.toNanos(200);

    /** A call that has computed for this long may be spinning on such a lock. */
    private static final long SPIN_LOCK_NANOS = SECONDS.toNanos(1);

    private static final long STATE_POLL_NANOS = MILLISECONDS.toNanos(10);

    private static final int MAX_ISOLATED_DUPLICATE_COUNT = 4;

    private final ScorerQueue queue;
    private final Map<ByteString, OverdueCall> callByPayload = new LinkedHashMap<>();
    private long duplicateCount;

    OverdueCalls(ScorerQueue queue) {
        this.queue = queue;
    }

    @Nullable
    OverdueCall findCall(ScoreJob.Row row) {
        return callByPayload.isEmpty() ? null : callByPayload.get(row.getPayload());
    }

    long sampleOwnNanos(ByteString payload) {
        OverdueCall call = callByPayload.get(payload);
        return call == null ? 0 : call.sampleOwnNanos();
    }

    long getExclusiveNanos(ByteString payload) {
        OverdueCall call = callByPayload.get(payload);
        return call == null ? 0 : call.getExclusiveNanos();
    }

    void releaseCall(ByteString payload) {
        Optional.ofNullable(callByPayload.get(payload)).ifPresent(OverdueCall::releaseIfCancelled);
    }

    OverdueCall addCall(ScoreJob.Row row, long startNanos, BatchRunner.RunningBatch batch) {
        var call =
                new OverdueCall(queue.loop, row.getPayload(), row.getQueryHash(), startNanos, batch, queue.activeWork);
        callByPayload.put(call.payload, call);
        waitForCall(call, row);
        duplicateIfBlocked(call, row.job().deadlineNanos);
        return call;
    }

    void removeCall(OverdueCall call) {
        callByPayload.remove(call.payload, call);
        call.close();
    }

    /**
     * Gives up the calls that became overdue after {@code controlStartNanos}, because their process has stalled. The rows of
     * {@linkplain #selectSuspects some} are suspected, and the others run again.
     */
    void abandonStalledCalls(long controlStartNanos) {
        List<OverdueCall> stalledCalls = new ArrayList<>();
        for (OverdueCall call : callByPayload.values()) {
            if (call.overdueSinceNanos > controlStartNanos) {
                stalledCalls.add(call);
            } else if (!call.getWaitingRows().isEmpty()) {
                // It may have taken the lock after the previous control row.
                queue.reporter.pauseQuery(call.queryHash);
            }
        }
        List<OverdueCall> suspects = selectSuspects(stalledCalls);
        for (OverdueCall call : stalledCalls) {
            if (suspects.contains(call)) {
                suspectRows(call);
            } else {
                call.getWaitingRows().forEach(queue.waitingRows::requeueRow);
            }
            callByPayload.remove(call.payload);
            call.abandon();
        }
    }

    /**
     * Returns the calls that hold a lock for which another waits. A semaphore or a native lock has no known owner, and the suspects
     * are then the oldest call and those that still compute.
     */
    private List<OverdueCall> selectSuspects(List<OverdueCall> stalledCalls) {
        List<OverdueCall> lockOwners = callByPayload.values().stream()
                .filter(call -> call.getState() == BatchRunner.CallState.HOLDS_AWAITED_LOCK)
                .toList();
        if (!lockOwners.isEmpty() || stalledCalls.isEmpty()) {
            return lockOwners;
        }
        OverdueCall oldest = Collections.min(stalledCalls, Comparator.comparingLong(call -> call.startNanos));
        return stalledCalls.stream()
                .filter(call -> call.equals(oldest) || call.getState() == BatchRunner.CallState.RUNNABLE)
                .toList();
    }

    /** Gives up every call, because its process has failed. Any of their rows may have caused that. */
    void abandonAll() {
        for (OverdueCall call : callByPayload.values()) {
            if (!call.getWaitingRows().isEmpty()) {
                suspectRows(call);
            }
            call.abandon();
        }
        callByPayload.clear();
    }

    private void suspectRows(OverdueCall call) {
        queue.reporter.pauseQuery(call.queryHash);
        List.copyOf(call.getWaitingRows())
                .forEach(row -> queue.reporter.reportSuspicion(row, ScoreException.OVERDUE_FAILURE));
    }

    void waitForCall(OverdueCall call, ScoreJob.Row row) {
        call.addWaitingRow(row);
        // Until a control row has finished, the whole worker may be slow or paused.
        if (!row.job().cancelled) {
            queue.control.requestOutcome(outcome -> {
                if (!call.getWaitingRows().contains(row)) {
                    return;
                }
                if (outcome == ControlRow.Outcome.UNAVAILABLE) {
                    queue.reporter.reportSuspicion(row, ScoreException.OVERDUE_FAILURE);
                } else {
                    queue.reporter.reportFailure(row, ScoreException.OVERDUE_FAILURE);
                }
            });
        }
    }

    /**
     * Also runs the row of {@code call} alone if an earlier call may be blocking it, so that it is not blamed for that. That starts a
     * process, which would take the CPU time of a call that is only slow.
     */
    private void duplicateIfBlocked(OverdueCall call, long deadlineNanos) {
        if (!queue.hasSandbox()
                || queue.countIsolatedJobs() >= MAX_ISOLATED_DUPLICATE_COUNT
                || callByPayload.size() == 1) {
            return;
        }
        long nowNanos = queue.loop.nanoTime();
        boolean followsBlockingCall = callByPayload.values().stream()
                .anyMatch(other -> call.overdueSinceNanos - other.overdueSinceNanos >= BLOCKING_CALL_NANOS);
        boolean mayBeBlocked = followsBlockingCall
                && (call.getState() == BatchRunner.CallState.WAITING
                        || nowNanos - call.overdueSinceNanos >= SPIN_LOCK_NANOS);
        boolean isBlockedForLong = call.getState() == BatchRunner.CallState.BLOCKED
                && (nowNanos - call.overdueSinceNanos >= SPIN_LOCK_NANOS
                        || callByPayload.values().stream()
                                .anyMatch(other -> other.sampleOwnNanos() >= BLOCKING_CALL_NANOS));
        if (!isBlockedForLong && !mayBeBlocked) {
            if (nowNanos + STATE_POLL_NANOS < deadlineNanos) {
                call.isolatedJob = queue.loop.schedule(STATE_POLL_NANOS, () -> duplicateIfBlocked(call, deadlineNanos));
            }
            return;
        }
        var listener = new ScoreListener() {
            @Override
            public void onScores(int rowIndex, int[] scores, long[] cpuNanos) {
                call.isolatedScores = scores;
                call.getWaitingRows().forEach(row -> queue.reporter.reportScores(row, scores, cpuNanos[0]));
                call.getWaitingRows().clear();
                queue.replaceProcess();
                queue.dispatchBatches();
            }

            @Override
            public void onFailure(int rowIndex, ScoreFailure failure) {}
        };
        // A negative sequence number differs from that of every other job.
        call.isolatedJob = queue.submitIsolatedJob(new ScoreJob(
                List.of(call.payload), _ -> 0, deadlineNanos, deadlineNanos, listener, - ++duplicateCount));
    }

    void setExempt(boolean isExempt) {
        callByPayload.values().forEach(call -> call.setExempt(isExempt));
    }
}
