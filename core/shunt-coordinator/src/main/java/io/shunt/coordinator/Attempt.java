package io.shunt.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.planner.Fragment;
import io.shunt.planner.HedgeTimer;
import io.shunt.protocol.wire.ExecutionMessage;
import io.shunt.protocol.wire.TaskOutput;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One fragment on one worker. */
final class Attempt {
    private static final long MIN_GRACE_NANOS = MILLISECONDS.toNanos(4);

    enum State {
        RUNNING,
        COMPLETED,
        /** Another attempt committed or took over its rows. */
        SUPERSEDED,
        REJECTED,
        /** The query ended first. */
        UNFINISHED
    }

    final Query query;
    final int index;
    final long taskId;
    final int revisionIndex;
    final Fragment<Row> fragment;
    final WorkerLink link;
    final long startNanos;

    /** The rows that the worker scores or joins, by its row index. For a read they are known from its page. */
    List<Row> rows;
    /** The leading rows whose scores were shipped. */
    int shippedScoreCount;
    /** Set until the page of a read has arrived. */
    GroupRead.@Nullable Replica pendingRead;

    long pageId;
    int readRowCount;

    State state = State.RUNNING;
    TaskOutput.Rejection rejection = TaskOutput.Rejection.NONE;
    /** Whether another attempt has taken over the rows, while this one may still finish first. */
    boolean duplicated;

    boolean duplicationWasTried;
    int moveCount;
    int committedRowCount;
    long actualCpuNanos;
    long firstReplyNanos = -1;
    long endNanos = -1;
    /** When the worker last mentioned the task, or else when it was sent. */
    long reportedAtNanos;

    long rowsReceivedAtNanos;
    long expectedFinishNanos;
    long nextReviewNanos;
    private int firstOpenIndex;

    Attempt(
            Query query,
            int index,
            long taskId,
            int revisionIndex,
            Fragment<Row> fragment,
            WorkerLink link,
            long startNanos) {
        this.query = query;
        this.index = index;
        this.taskId = taskId;
        this.revisionIndex = revisionIndex;
        this.fragment = fragment;
        this.link = link;
        this.startNanos = startNanos;
        this.rows = fragment.rows();
        this.reportedAtNanos = startNanos;
        this.rowsReceivedAtNanos = startNanos;
        this.expectedFinishNanos = startNanos + fragment.durationNanos();
    }

    boolean joins() {
        return fragment.operator().joins();
    }

    void recordProgress(long nowNanos, long remainingNanos) {
        reportedAtNanos = nowNanos;
        expectedFinishNanos = nowNanos + remainingNanos;
    }

    /** Returns whether the worker has been quiet for longer than its last prediction and the slack justify. */
    boolean isQuiet(long nowNanos, long slackNanos) {

        long graceNanos = Math.max(MIN_GRACE_NANOS, (expectedFinishNanos - reportedAtNanos) / 2);
        // Before the task is due, any reply shows that its worker is alive.
        long quietNanos = Math.min(nowNanos - reportedAtNanos, link.node.getReportAgeNanos(nowNanos));
        return nowNanos > expectedFinishNanos + graceNanos
                || quietNanos > ProgressLimits.getQuietWorkerNanos(slackNanos)
                || nowNanos - reportedAtNanos > ProgressLimits.getQuietTaskNanos(slackNanos);
    }

    /** Returns whether the worker answered a later probe without listing this task, whose output is not just late. */
    boolean isLost(long nowNanos, long slackNanos) {
        return link.answeredProbeNanos > reportedAtNanos
                && nowNanos - reportedAtNanos > ProgressLimits.getLossTimeoutNanos(slackNanos);
    }

    /** For a policy that moves no work: fails the query if the connection has broken, so that its client sends it again. */
    void requireConnection() {
        if (link.suspect && link.suspectSinceNanos >= startNanos) {
            throw new ShuntException(ErrorCode.INPUT_UNAVAILABLE, "cause=disconnect: " + describe() + " was lost");
        }
    }

    /** Returns whether this or any other attempt has committed all the rows at this attempt's stage. */
    boolean isSatisfied() {
        while (firstOpenIndex < rows.size() && !isOpen(rows.get(firstOpenIndex))) {
            firstOpenIndex++;
        }
        return firstOpenIndex == rows.size();
    }

    /** Returns the uncommitted rows for which this attempt is responsible. */
    List<Row> getOwnedRows() {
        // The page of a read lists a row twice if the replica stored it twice.
        return rows.stream().filter(row -> equals(row.getOwner())).distinct().toList();
    }

    /** Ends a running attempt, and cancels it unless the worker has ended it. */
    void end(State finalState, long nowNanos) {
        if (state != State.RUNNING) {
            return;
        }
        state = finalState;
        endNanos = nowNanos;
        link.node.recordEnd(HedgeTimer.getRelativeLatency(fragment, nowNanos - startNanos));
        if (finalState == State.SUPERSEDED || finalState == State.UNFINISHED) {
            link.send(ExecutionMessage.newBuilder().setCancelTaskId(taskId));
        }
    }

    String describe() {
        return fragment.operator().getLabel() + "@" + link.node.getId();
    }

    private boolean isOpen(Row row) {
        return !row.isRecovering && (joins() ? row.match == null : row.scores == null);
    }
}
