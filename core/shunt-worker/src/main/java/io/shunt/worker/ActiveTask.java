package io.shunt.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.shunt.protocol.Peer;
import io.shunt.protocol.RowMatcher;
import io.shunt.protocol.wire.Task;
import io.shunt.protocol.wire.TaskOutput;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A task from its arrival to its last output. While a slice holds it, only the slice's thread touches the fields under
 * "progress"; at all other times the event loop owns it.
 */
final class ActiveTask {
    /**
     * A screen is due after this share of its timeout, and a sweep at its deadline. So screens go first, except that a
     * sweep that is about to miss can delay one by at most this share.
     */
    private static final double SCREEN_DUE_SHARE = 1.0 / 3;

    private static final long MIN_REPORT_INTERVAL_NANOS = MILLISECONDS.toNanos(8);
    private static final long MAX_REPORT_INTERVAL_NANOS = MILLISECONDS.toNanos(40);

    static final Comparator<ActiveTask> EARLIEST_DUE_FIRST =
            Comparator.<ActiveTask>comparingLong(task -> task.dueNanos).thenComparingLong(task -> task.sequence);

    /** Task ids are unique for each coordinator. */
    record Key(Peer coordinator, long taskId) {}

    final Key key;
    final Task request;
    final long arrivalNanos;
    /** When the coordinator sent the task, apart from the usual network delay. */
    final long sentAtNanos;

    final long dueNanos;
    final TaskScores scores;
    private final long sequence;

    List<ByteString> payloads;

    @Nullable
    RowMatcher matcher;

    long pageId;
    /** The size of the page that {@link #payloads} share their array with. */
    int pageBytes;

    boolean hasExpiryTimer;
    boolean isInSlice;
    long reportedAtNanos;
    /** This task's share of the queue's backlog. */
    long backlogNanos;

    // Progress.
    int nextRowIndex;
    long spentCpuNanos;
    TaskOutput.Builder output = TaskOutput.newBuilder();

    ActiveTask(Peer coordinator, Task request, long arrivalNanos, long delayNanos, long sequence) {
        this.key = new Key(coordinator, request.getId());
        this.request = request;
        this.arrivalNanos = arrivalNanos;
        this.sentAtNanos = arrivalNanos - delayNanos;
        this.dueNanos = sentAtNanos + (long) (request.getTimeoutNanos() * (request.getSweep() ? 1 : SCREEN_DUE_SHARE));
        this.sequence = sequence;
        this.payloads = request.getPayloadsList();
        this.reportedAtNanos = arrivalNanos;
        this.scores = new TaskScores(this, request);
    }

    long getDeadlineNanos() {
        return sentAtNanos + request.getTimeoutNanos();
    }

    /** Returns how long the task may wait without an acknowledgement, which costs a packet. */
    long getReportIntervalNanos(long nowNanos) {
        return Math.clamp((getDeadlineNanos() - nowNanos) / 10, MIN_REPORT_INTERVAL_NANOS, MAX_REPORT_INTERVAL_NANOS);
    }

    boolean isFinished() {
        return nextRowIndex == payloads.size() || output.getRejection() != TaskOutput.Rejection.NONE;
    }

    /** Blends the coordinator's estimate, which counts as a few rows, with the cost of the finished rows. */
    long estimateRowCpuNanos() {
        int priorRowCount = 8;
        return (request.getEstimatedRowCpuNanos() * priorRowCount + spentCpuNanos) / (priorRowCount + nextRowIndex) + 1;
    }

    long estimateRemainingCpuNanos() {
        return estimateRowCpuNanos() * (payloads.size() - nextRowIndex);
    }
}
