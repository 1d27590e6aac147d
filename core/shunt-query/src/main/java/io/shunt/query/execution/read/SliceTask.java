package io.shunt.query.execution.read;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.SliceReply;
import io.shunt.protocol.wire.SliceRequest;
import io.shunt.protocol.wire.TaskOutput;
import io.shunt.query.cost.Lane;
import io.shunt.query.cost.NodeModel;
import io.shunt.query.execution.pipeline.RowPipeline;
import io.shunt.query.execution.task.TaskTracker;
import io.shunt.query.execution.task.WorkerTask;
import io.shunt.query.execution.trace.PlanHistory;
import io.shunt.query.replan.Revision;
import org.jspecify.annotations.Nullable;

/** The read of one slice from one replica. */
final class SliceTask extends WorkerTask {
    final boolean listsRows;

    private final PlanHistory.@Nullable Entry history;
    private final SliceReader.Owner owner;
    private final SliceRead read;

    SliceTask(
            TaskTracker tracker,
            SliceReader.Owner owner,
            SliceRead read,
            NodeModel node,
            boolean listsRows,
            @Nullable SliceTask replacedTask,
            long nowNanos) {
        super(tracker, owner.getFragment(), Lane.SWEEP, node, nowNanos);
        this.owner = owner;
        this.read = read;
        this.listsRows = listsRows;
        RowPipeline pipeline = owner.findPipeline();
        this.history = pipeline == null
                ? null
                : pipeline.getHistory().addEntry(this, replacedTask == null ? null : replacedTask.history);
    }

    void send(SliceRequest.Builder request) {
        sendTask(getFragment().createTask().setSlice(request), owner.getDeadlineNanos(), owner.getDeadlineNanos(), 0);
    }

    @Override
    protected State commitOutput(TaskOutput output, long nowNanos) {
        SliceReply reply = output.getSlice();
        if (reply.getStatus() != ScanPage.Status.PARTIAL && reply.getStatus() != ScanPage.Status.COMPLETE) {
            owner.runStep(nowNanos, () -> read.onRefusal(getNode(), getRefusal(reply.getStatus()), nowNanos));
            return State.REJECTED;
        }
        if (history != null) {
            history.rowCount = (int) reply.getDigest().getRowCount();
        }
        owner.runStep(nowNanos, () -> read.onReply(this, reply, nowNanos));
        return State.COMPLETED;
    }

    @Override
    protected void onReplaced(Revision revision, long nowNanos) {
        if (isObsolete()) {
            return;
        }
        RowPipeline pipeline = owner.findPipeline();
        if (pipeline != null) {
            pipeline.getAdaptivePlan().recordMove(revision, history, nowNanos);
        }
        read.onReplaced(this, nowNanos);
    }

    @Override
    protected boolean isObsolete() {
        return owner.isEnded() || read.isEnded();
    }

    /** A slice is one of thousands, so it is late long before its query is. */
    @Override
    public long getSlackNanos(long nowNanos) {
        return Math.min(owner.getDeadlineNanos() - nowNanos, SECONDS.toNanos(1));
    }

    @Override
    public boolean isReplacement() {
        return history != null && history.getRevisionIndex() > 0;
    }

    @Override
    public boolean exceededEstimate() {
        return false;
    }
}
