package io.shunt.query.execution;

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
abstract sealed class WorkerTask extends RemoteTask permits BatchTask, RowCounter.CountTask, ReadTask, SliceTask {
    private TaskOutput.Rejection rejection = TaskOutput.Rejection.UNAVAILABLE;

    WorkerTask(TaskTracker tracker, Fragment fragment, Lane lane, NodeModel node, long nowNanos) {
        super(tracker, fragment, lane, node, nowNanos);
    }

    /** Commits the output, and returns the state in which the task ends. */
    abstract State commitOutput(TaskOutput output, long nowNanos);

    final State onOutput(TaskOutput output, long nowNanos) {
        if (output.getRejection() != TaskOutput.Rejection.NONE) {
            rejection = output.getRejection();
        }
        return commitOutput(output, nowNanos);
    }

    /** Returns why a read was refused, given the status of its reply, which is unset if the worker rejected the task. */
    final ScanPage.Status getRefusal(ScanPage.Status replyStatus) {
        return rejection == TaskOutput.Rejection.BUSY ? ScanPage.Status.BUSY : replyStatus;
    }

    final void sendTask(Task.Builder task, long dueNanos, long deadlineNanos, double predictedRunNanos) {
        task.setId(id)
                .setDueNanos(dueNanos - sentNanos)
                .setTimeoutNanos(Math.max(1, deadlineNanos - sentNanos))
                .setSweep(getLane() == Lane.SWEEP);
        tracker.startTask(
                this,
                Envelope.newBuilder().setExecution(ExecutionMessage.newBuilder().setTask(task)),
                predictedRunNanos);
    }

    @Override
    final void sendCancellation() {
        tracker.getHealth()
                .send(
                        getNode(),
                        Envelope.newBuilder()
                                .setExecution(ExecutionMessage.newBuilder().setCancelTaskId(id)));
    }

    @Override
    final String describeOutcome() {
        return super.describeOutcome()
                + (getState() == State.REJECTED ? ": " + rejection.name().toLowerCase(Locale.ROOT) : "");
    }
}
