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
import io.shunt.query.replan.Trigger;
import org.jspecify.annotations.Nullable;

/** The read of one slice of a recall from one replica. */
public final class SliceTask extends WorkerTask {
    final boolean listsRows;
    final PlanHistory.Entry history;

    private final RowPipeline pipeline;
    private final SliceRead read;

    SliceTask(
            TaskTracker tracker,
            RowPipeline pipeline,
            SliceRead read,
            NodeModel node,
            boolean listsRows,
            @Nullable SliceTask replacedTask,
            long nowNanos) {
        super(tracker, pipeline.getPlan().createReadFragment(0), Lane.SWEEP, node, nowNanos);
        this.pipeline = pipeline;
        this.read = read;
        this.listsRows = listsRows;
        this.history = pipeline.getHistory().addEntry(this, replacedTask == null ? null : replacedTask.history);
    }

    void send(SliceRequest.Builder request) {
        sendTask(
                getFragment().createTask().setSlice(request),
                pipeline.getTiming().getDueNanos(sentNanos),
                pipeline.getDeadlineNanos(),
                0);
    }

    @Override
    protected State commitOutput(TaskOutput output, long nowNanos) {
        SliceReply reply = output.getSlice();
        if (reply.getStatus() != ScanPage.Status.PARTIAL && reply.getStatus() != ScanPage.Status.COMPLETE) {
            pipeline.runStep(nowNanos, () -> read.onRefusal(getNode(), getRefusal(reply.getStatus()), nowNanos));
            return State.REJECTED;
        }
        history.rowCount = (int) reply.getDigest().getRowCount();
        pipeline.runStep(nowNanos, () -> read.onReply(this, reply, nowNanos));
        return State.COMPLETED;
    }

    @Override
    protected void onReplaced(Trigger trigger, String reason, long nowNanos) {
        if (!isObsolete()) {
            pipeline.getHistory()
                    .addRevision(trigger, reason, history, pipeline.getLedger().getCheckpointedCount(), nowNanos);
            read.onReplaced(this, nowNanos);
        }
    }

    @Override
    protected boolean isObsolete() {
        return pipeline.isClosed() || read.isEnded();
    }

    /** A slice is one of thousands, so it is late long before its query is. */
    @Override
    public long getSlackNanos(long nowNanos) {
        return Math.min(pipeline.getDeadlineNanos() - nowNanos, SECONDS.toNanos(1));
    }

    @Override
    public boolean isReplacement() {
        return history.getRevisionIndex() > 0;
    }

    @Override
    public boolean exceededEstimate() {
        return false;
    }
}
