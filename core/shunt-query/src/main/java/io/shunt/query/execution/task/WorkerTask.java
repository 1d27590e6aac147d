package io.shunt.query.execution.task;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.ExecutionMessage;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.Task;
import io.shunt.protocol.wire.TaskOutput;
import io.shunt.query.cost.Lane;
import io.shunt.query.cost.NodeModel;
import io.shunt.query.plan.Fragment;
import java.util.Locale;

/** A task that a worker answers with one {@link TaskOutput}. */
public abstract class WorkerTask extends RemoteTask {
    private static final long MAX_PARSE_TIMEOUT_NANOS = SECONDS.toNanos(1);

    private TaskOutput.Rejection rejection = TaskOutput.Rejection.UNAVAILABLE;
    /** For how long a probe may overtake the task, or a probe's reply its output. It is 0 unless either can be a large frame. */
    private long parseTimeoutNanos;

    public WorkerTask(TaskTracker tracker, Fragment fragment, Lane lane, NodeModel node, long nowNanos) {
        super(tracker, fragment, lane, node, nowNanos);
    }

    /** Commits the output, and returns the state in which the task ends. */
    protected abstract State commitOutput(TaskOutput output, long nowNanos);

    final State onOutput(TaskOutput output, long nowNanos) {
        if (output.getRejection() != TaskOutput.Rejection.NONE) {
            rejection = output.getRejection();
        }
        return commitOutput(output, nowNanos);
    }

    /** Returns why a read was refused, given the status of its reply, which is unset if the worker rejected the task. */
    public final ScanPage.Status getRefusal(ScanPage.Status replyStatus) {
        return rejection == TaskOutput.Rejection.BUSY ? ScanPage.Status.BUSY : replyStatus;
    }

    public final void sendTask(Task.Builder task, long dueNanos, long deadlineNanos, double predictedRunNanos) {
        Task request = task.setId(id)
                .setDueNanos(dueNanos - sentNanos)
                .setTimeoutNanos(Math.max(1, deadlineNanos - sentNanos))
                .setSweep(getLane() == Lane.SWEEP)
                .build();
        // Most first pages are small, and a false loss repeats only that page instead of a whole list.
        if (request.getSerializedSize() > MAX_ORDERED_REQUEST_BYTES
                || !request.getRange().getCursor().isEmpty()
                || request.getSlice().getListsRows()) {
            parseTimeoutNanos =
                    Math.min(MAX_PARSE_TIMEOUT_NANOS, tracker.getConfig().getStepNanos(deadlineNanos - sentNanos));
        }
        tracker.startTask(
                this,
                Envelope.newBuilder().setExecution(ExecutionMessage.newBuilder().setTask(request)),
                predictedRunNanos);
    }

    @Override
    protected final boolean precedesProbe(long probeNanos) {
        return (parseTimeoutNanos == 0 ? sentNanos : getReportedAtNanos() + parseTimeoutNanos) < probeNanos;
    }

    @Override
    protected final void sendCancellation() {
        tracker.getHealth()
                .send(
                        getNode(),
                        Envelope.newBuilder()
                                .setExecution(ExecutionMessage.newBuilder().setCancelTaskId(id)));
    }

    @Override
    public final String describeOutcome() {
        return super.describeOutcome()
                + (getState() == State.REJECTED ? ": " + rejection.name().toLowerCase(Locale.ROOT) : "");
    }
}
