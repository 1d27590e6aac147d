package io.shunt.query.execution.sweep;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.shunt.protocol.codec.ResultPages;
import io.shunt.protocol.runtime.LoopIds;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.CoordinatorStatus;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.protocol.wire.WorkerLoad;
import io.shunt.query.cost.CostModel;
import io.shunt.query.cost.Lane;
import io.shunt.query.cost.NodeModel;
import io.shunt.query.cost.NodePool;
import io.shunt.query.cost.Work;
import io.shunt.query.execution.task.RemoteTask;
import io.shunt.query.execution.task.TaskTracker;
import io.shunt.query.execution.trace.PlanHistory;
import io.shunt.query.plan.Fragment;
import io.shunt.query.replan.Revision;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The request for a part of a sweep, to one coordinator. */
public final class PartTask extends RemoteTask {
    ResultPages result = new ResultPages(ByteBuffer::allocateDirect);
    final PlanHistory.Entry history;
    final RunTimeBounds runTime;
    /** The task was replaced for being later than its sweep's other parts, and may still finish first. */
    boolean isRaced;

    /** The task's coordinator has reported that it cannot reach the replicas of the scans, or those of the catalog. */
    boolean lackedReplicas;

    /** The task's coordinator has refused it, because its event loop is full. */
    boolean wasShed;

    /** The task's coordinator has reported that its workers have dropped the rule version. */
    boolean lacksRuleVersion;

    long readRowCount;

    /** The rows that the coordinator had read, plus those that it had finished, at its last probe reply. */
    long progress;

    private final ExchangeSource source;
    private long receivedBytes;
    private long parseTimeoutNanos;
    private Cancellation cancellation = Cancellation.UNSENT;

    /** The tasks whose computation this one continues, and whose cancellation waits until its request has arrived. */
    private final List<PartTask> predecessors = new ArrayList<>(0);

    private enum Cancellation {
        UNSENT,
        /** It could overtake a successor's request, and end the computation to which that attaches. */
        DEFERRED,
        SENT
    }

    PartTask(
            TaskTracker tracker,
            Fragment fragment,
            NodeModel node,
            ExchangeSource source,
            PlanHistory planHistory,
            @Nullable PartTask replacedTask,
            long nowNanos) {
        super(tracker, fragment, Lane.SWEEP, node, nowNanos);
        this.source = source;
        this.runTime = new RunTimeBounds(nowNanos);
        this.history = planHistory.addEntry(this, replacedTask == null ? null : replacedTask.history);
    }

    public static WorkerLoad toNodeLoad(CoordinatorStatus status) {
        return WorkerLoad.newBuilder()
                .setUtilization(status.getLoad())
                .setOwnLoad(status.hasOwnLoad() ? status.getOwnLoad() : status.getLoad())
                .setDraining(status.getDraining())
                .setDeferredShare(status.getDeferredShare())
                .build();
    }

    /** The part's deadline is earlier by a round trip, so that the cause of its timeout still reaches the root. */
    void send(Request request) {
        long slackNanos = getSlackNanos(sentNanos);
        long timeoutNanos =
                slackNanos - Math.min(slackNanos / 50, (long) getNode().getRoundTripNanos() + MILLISECONDS.toNanos(5));
        if (request.getSerializedSize() > MAX_ORDERED_REQUEST_BYTES) {
            parseTimeoutNanos = tracker.getConfig().getStepNanos(slackNanos);
        }
        Request.Builder message =
                request.toBuilder().setId(id).setTimeoutMicros(Math.max(1, NANOSECONDS.toMicros(timeoutNanos)));
        tracker.startTask(
                this, Envelope.newBuilder().setClient(ClientMessage.newBuilder().setRequest(message)), 0);
    }

    public void onMessage(ClientMessage message, long nowNanos) {
        recordReport(nowNanos);
        if (message.getResponse().hasFailure()) {
            tracker.endTask(this, State.CANCELLED, nowNanos);
            source.onFailure(this, message.getResponse().getFailure(), nowNanos);
            return;
        }
        readRowCount = Math.max(readRowCount, message.getProgress().getReadRowCount());
        lacksRuleVersion |= message.getProgress().getLacksRuleVersion();
        result.add(message);
        receivedBytes += message.getSerializedSize();
        ResultSummary summary = result.findCompleteSummary();
        if (summary != null) {
            history.rowCount = (int) summary.getRowCount();
            tracker.endTask(this, State.COMPLETED, nowNanos);
            source.onResult(this, nowNanos);
        } else if (message.getProgress().getLacksReplicas()) {
            source.onReplicasUnreachable(this, "replicas", nowNanos);
        } else if (message.getProgress().getLacksCatalog()) {
            source.onReplicasUnreachable(this, "catalog", nowNanos);
        }
    }

    public void recordProgress(long newProgress) {
        progress = newProgress;
    }

    /** Returns whether no later message can overtake the request. A large one is parsed in the background. */
    boolean hasArrived() {
        return parseTimeoutNanos == 0 || wasReported() || getState() != State.RUNNING;
    }

    /** Defers the cancellation of {@code earlier} until {@link #cancelPredecessors}, if that could overtake this task's request. */
    void addPredecessor(PartTask earlier) {
        if (!hasArrived() && earlier.getNode().equals(getNode()) && earlier.cancellation == Cancellation.UNSENT) {
            earlier.cancellation = Cancellation.DEFERRED;
            predecessors.add(earlier);
            predecessors.addAll(earlier.predecessors);
            earlier.predecessors.clear();
        }
    }

    void cancelPredecessors() {
        for (PartTask earlier : predecessors) {
            earlier.cancellation = Cancellation.UNSENT;
            earlier.sendCancellation();
        }
        predecessors.clear();
    }

    void updateRunTime(long nowNanos) {
        runTime.update(getNode().isSuspect(), getReportedAtNanos(), nowNanos);
    }

    /** Frees the pages of an ended task, which the sweep's history would otherwise retain. */
    void discardResult() {
        if (receivedBytes > 0) {
            result = new ResultPages(ByteBuffer::allocateDirect);
            receivedBytes = 0;
        }
    }

    /** Returns whether {@code other} is an event loop of the same coordinator. */
    boolean runsOnMachineOf(NodeModel other) {
        return LoopIds.getNodeId(getNode().getId()).equals(LoopIds.getNodeId(other.getId()));
    }

    public long getReceivedBytes() {
        return receivedBytes;
    }

    /** Returns whether the task runs, and its part needs no further one. */
    boolean isExpectedToFinish() {
        return getState() == State.RUNNING
                && (!isReplaced() || (isRaced && !getNode().isFailed()));
    }

    /** A substitute may have none of the rows in its cache. */
    @Override
    protected Work getWork() {
        CostModel model = tracker.getCostModel();
        return new Work(model.predictNeededScoreNanos(), model.getJoinCosts().getMeanCpuNanos())
                .multiply(source.getStatistics().getMeanRowCount());
    }

    /** A coordinator that has reported the part replans its tasks itself, and a copy would only join the same queues. */
    @Override
    public boolean canBeRaced() {
        return source.getStatistics().awaitsOnlyStragglers() && !wasReported();
    }

    @Override
    public long getMeanCopyNanos() {
        return source.getStatistics().getTypicalLatencyNanos() + predictJoinNanos();
    }

    /** After a stall of the root, a result may be among its unread input. */
    @Override
    public long getUsualCopyNanos() {
        return Math.max(
                source.getStatistics().getUsualLatencyNanos() + predictJoinNanos(),
                getOwnStallEndNanos() - sentNanos + tracker.getConfig().tickNanos);
    }

    private long predictJoinNanos() {
        NodePool pool = tracker.getCostModel().getJoinPool();
        return (long) (pool.getRoundTripNanos() + pool.predictDrainNanos(getWork()));
    }

    /**
     * The copy's rows run on many workers at once, so only the delay that they add to other queries counts. Another batch
     * waits for them only if the other workers of its sample are busy too.
     */
    @Override
    public double estimateCopyPriceNanos() {
        double utilization = tracker.getCostModel().getJoinPool().getUtilization();
        return super.estimateCopyPriceNanos()
                * (1 - 1 / getPoolPrice())
                * Math.pow(utilization, tracker.getConfig().sampleSize - 1);
    }

    @Override
    protected boolean isObsolete() {
        return source.isObsolete();
    }

    @Override
    protected void onReplaced(Revision revision, long nowNanos) {
        source.onTaskReplaced(this, revision, nowNanos);
    }

    @Override
    protected boolean precedesProbe(long probeNanos) {
        return sentNanos + (wasReported() ? 0 : parseTimeoutNanos) < probeNanos;
    }

    @Override
    protected void sendCancellation() {
        if (cancellation != Cancellation.UNSENT) {
            return;
        }
        cancellation = Cancellation.SENT;
        tracker.getHealth()
                .send(
                        getNode(),
                        Envelope.newBuilder()
                                .setClient(ClientMessage.newBuilder()
                                        .setCancelRequestId(id)
                                        .setIsSweepShed(source.isSweepShed())));
    }

    @Override
    public long getSlackNanos(long nowNanos) {
        return source.getDeadlineNanos() - nowNanos;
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
