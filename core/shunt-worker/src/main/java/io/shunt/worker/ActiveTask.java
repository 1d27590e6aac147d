package io.shunt.worker;

import com.google.protobuf.ByteString;
import io.shunt.protocol.RowMatcher;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.Task;
import io.shunt.protocol.wire.TaskOutput;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A task from its arrival to its one output. While a {@link JoinSlice} holds it, only the slice's thread touches its
 * output; at all other times the event loop owns it.
 */
final class ActiveTask {
    /** Task ids are unique for each coordinator. */
    record Key(Peer coordinator, long taskId) {}

    /** Bounds the time for which one output occupies the event loops of the worker and of the coordinator. */
    static final int MAX_MATCH_COUNT = 10_000;

    final Key key;
    final Task request;
    final long arrivalNanos;
    final long dueNanos;
    final long deadlineNanos;
    final long sequence;
    final ScorerSet onDemandScorers;
    /** The scorers whose scores are shipped, or computed by this task. */
    final ScorerSet knownScorers;

    /** The {@code on_demand} scores that the rules see in every row, or null if they see those that the row needs. */
    final @Nullable ScorerSet visibleScorers;

    final TaskOutput.Builder output = TaskOutput.newBuilder();
    /** The number of the scorers of the digest, if the task joins. */
    private final int scorerCount;
    /** The rows that the task processes. Scoring that reaches the time limit shortens the list. */
    List<ByteString> payloads;
    /** The heap that the request and its page hold. */
    long heldBytes;

    /** Background threads read it to abort their work. */
    volatile boolean isEnded;

    @Nullable
    RowMatcher matcher;

    @Nullable
    TaskScores scores;
    /** The wall time of the task's slices so far. */
    long joinNanos;
    /** The rule ids in the output. */
    int matchCount;

    ActiveTask(Peer coordinator, Task request, long arrivalNanos, long delayNanos, long sequence) {
        this.key = new Key(coordinator, request.getId());
        this.request = request;
        this.arrivalNanos = arrivalNanos;
        this.dueNanos = arrivalNanos - delayNanos + request.getDueNanos();
        this.deadlineNanos = arrivalNanos - delayNanos + request.getTimeoutNanos();
        this.sequence = sequence;
        this.payloads = request.getPayloadsList();
        onDemandScorers = ScorerSet.copyOf(request.getOnDemandScorerIndexesList());
        knownScorers = ScorerSet.copyOf(request.getShippedScorerIndexesList())
                .plus(ScorerSet.copyOf(request.getScorerIndexesList()));
        visibleScorers =
                request.getHasVisibleScorers() ? ScorerSet.copyOf(request.getVisibleScorerIndexesList()) : null;
        scorerCount = knownScorers.plus(onDemandScorers).size();
    }

    static int compareDueTimes(ActiveTask left, ActiveTask right) {
        return left.dueNanos != right.dueNanos
                ? Long.compare(left.dueNanos, right.dueNanos)
                : Long.compare(left.sequence, right.sequence);
    }

    int getUnjoinedRowCount() {
        return payloads.size() - output.getJoinedRowCount();
    }

    void addMatch(int rowIndex, RowJoin.Result result) {
        if (result.match() != null) {
            output.addMatches(result.match().toBuilder().setRowIndex(rowIndex));
        }
    }

    /** Adds the next row to the output, which {@link CostlyRows} has joined. */
    void addCostlyRow(RowJoin.Result result, long cpuNanos) {
        addMatch(output.getJoinedRowCount(), result);
        output.addJoinCpuNanos(cpuNanos).setJoinedRowCount(output.getJoinedRowCount() + 1);
        matchCount += result.matchCount();
    }

    void failJoin(RuntimeException failure) {
        output.clear().setRejection(TaskOutput.Rejection.FAILED).setFailureMessage(failure.toString());
    }

    /** Returns the CPU time that the join of the remaining rows usually takes. */
    long getUnjoinedWorkNanos() {
        return getUnjoinedRowCount() * request.getRowJoinWorkNanos();
    }

    /** Returns whether the join has ended, has a full output, or has reached the time limit with too much left to just finish it. */
    boolean isJoinOver() {
        return getUnjoinedRowCount() == 0
                || output.getRejection() != TaskOutput.Rejection.NONE
                || matchCount >= MAX_MATCH_COUNT
                || (joinNanos > request.getTimeLimitNanos() && 4 * getUnjoinedRowCount() > output.getJoinedRowCount());
    }

    /** Returns the shipped and the computed scores of a row by scorer index, or null if it could not be scored. */
    int @Nullable [] findScores(int rowIndex) {
        int shippedCount = request.getShippedScorerIndexesCount();
        int[] rowScores = new int[scorerCount];
        for (int position = 0; position < shippedCount; position++) {
            rowScores[request.getShippedScorerIndexes(position)] =
                    request.getScores(rowIndex * shippedCount + position);
        }
        return scores == null || scores.copyScores(rowIndex, rowScores) ? rowScores : null;
    }
}
