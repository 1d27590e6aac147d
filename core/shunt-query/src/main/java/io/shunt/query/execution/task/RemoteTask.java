package io.shunt.query.execution.task;

import io.shunt.query.cost.Lane;
import io.shunt.query.cost.NodeModel;
import io.shunt.query.cost.NodePool;
import io.shunt.query.cost.Work;
import io.shunt.query.plan.Fragment;
import io.shunt.query.replan.Reoptimizer;
import io.shunt.query.replan.Revision;

/** A fragment that runs on another node: a read, a batch of rows, or a part of a sweep. The node replies once. */
public abstract class RemoteTask implements Reoptimizer.Target, NodeModel.RunningTask {
    /** The transport parses a frame of over 256 KiB in the background, where a probe overtakes it. */
    public static final int MAX_ORDERED_REQUEST_BYTES = 128 << 10;

    public final TaskTracker tracker;
    public final long id;
    public final long sentNanos;
    private final Fragment fragment;
    private final Lane lane;
    private final NodeModel node;
    private State state = State.RUNNING;
    private boolean replaced;
    private double predictedNanos;
    /** The latency that such a task seldom exceeds on a healthy node. */
    private long usualLatencyNanos;

    private long meanLatencyNanos;
    /** How much longer the task's round trip and rows take on its node than on a typical one. */
    private long slownessNanos;

    /** For how long this coordinator has stalled since it sent the task. */
    private long ownStallNanos;

    private long ownStallEndNanos;
    private long reportedAtNanos;
    private long endNanos = -1;

    public RemoteTask(TaskTracker tracker, Fragment fragment, Lane lane, NodeModel node, long nowNanos) {
        this.tracker = tracker;
        this.id = tracker.allocateTaskId();
        this.fragment = fragment;
        this.lane = lane;
        this.node = node;
        this.sentNanos = nowNanos;
        this.ownStallEndNanos = nowNanos;
        this.reportedAtNanos = nowNanos;
    }

    /** Returns whether no query needs the task's output any longer. */
    protected abstract boolean isObsolete();

    protected abstract void onReplaced(Revision revision, long nowNanos);

    protected abstract void sendCancellation();

    final void setPrediction(double newPredictedNanos, double meanExcessNanos, double usualExcessNanos) {
        predictedNanos = newPredictedNanos;
        usualLatencyNanos = (long) (newPredictedNanos + usualExcessNanos);
        meanLatencyNanos = (long) (newPredictedNanos + meanExcessNanos);
        Work work = getWork();
        double excessRoundTripNanos = node.getRoundTripNanos() - getPool().getRoundTripNanos();
        slownessNanos =
                (long) (Math.max(0, node.predictRunNanos(work) - getPool().predictMedianRunNanos(work))
                        + (excessRoundTripNanos > tracker.getConfig().silenceNanos ? excessRoundTripNanos : 0));
    }

    public final double getPredictedNanos() {
        return predictedNanos;
    }

    final void recordOwnStall(long stallNanos, long nowNanos) {
        ownStallNanos += Math.min(stallNanos, getElapsedNanos(nowNanos));
        ownStallEndNanos = nowNanos;
    }

    /** Returns when this coordinator last resumed from a stall, or {@link #sentNanos} if it has had none since then. */
    protected final long getOwnStallEndNanos() {
        return ownStallEndNanos;
    }

    public final long getOwnStallNanos() {
        return ownStallNanos;
    }

    public final void recordReport(long nowNanos) {
        reportedAtNanos = nowNanos;
    }

    protected final long getReportedAtNanos() {
        return reportedAtNanos;
    }

    public final boolean wasReported() {
        return reportedAtNanos > sentNanos;
    }

    /** Returns whether the node's reply to the probe of {@code probeNanos} lists this task, unless that is lost. */
    protected boolean precedesProbe(long probeNanos) {
        return sentNanos < probeNanos;
    }

    public final void recordEnd(State finalState, long nowNanos) {
        state = finalState;
        endNanos = nowNanos;
    }

    /** Returns -1 while the task runs. */
    public final long getEndNanos() {
        return endNanos;
    }

    /** Returns whether the task runs, and no other has taken over its work. */
    public final boolean isResponsible() {
        return state == State.RUNNING && !replaced;
    }

    @Override
    public final boolean isReplaced() {
        return replaced;
    }

    public String describeOutcome() {
        return switch (state) {
            case COMPLETED -> "completed";
            case REJECTED -> "rejected";
            case LOST, RETURNED, CANCELLED -> "superseded";
            case RUNNING -> replaced ? "superseded" : "unfinished";
        };
    }

    @Override
    public final void replace(Revision revision, long nowNanos) {
        replaced = true;
        onReplaced(revision, nowNanos);
    }

    @Override
    public final void probeNode(long nowNanos) {
        tracker.getHealth().probe(node, nowNanos);
    }

    @Override
    public final State getState() {
        return state;
    }

    @Override
    public final Fragment getFragment() {
        return fragment;
    }

    @Override
    public final Lane getLane() {
        return lane;
    }

    @Override
    public final NodeModel getNode() {
        return node;
    }

    @Override
    public final long getElapsedNanos(long nowNanos) {
        return nowNanos - sentNanos;
    }

    @Override
    public final double getWorkNanos() {
        return getWork().getTotalNanos();
    }

    @Override
    public double getLongCallWorkNanos() {
        return 0;
    }

    /** Returns the estimated work of the rows that a copy would score and join. */
    protected Work getWork() {
        return Work.NONE;
    }

    @Override
    public double estimateCopyPriceNanos() {
        return tracker.getCostModel().computeTaskPrice(getPool(), getWork());
    }

    @Override
    public final double getPoolPrice() {
        return tracker.getCostModel().getPrice(getPool());
    }

    private NodePool getPool() {
        return tracker.getCostModel().getPool(node);
    }

    @Override
    public long getMeanCopyNanos() {
        return meanLatencyNanos + ownStallNanos - slownessNanos;
    }

    @Override
    public long getUsualCopyNanos() {
        return getUsualLatencyNanos() - slownessNanos;
    }

    @Override
    public final long getUsualLatencyNanos() {
        return usualLatencyNanos + ownStallNanos;
    }

    @Override
    public final boolean isQuiet(long nowNanos) {
        return nowNanos - reportedAtNanos
                > tracker.getQuietLimitNanos(this, getUsualLatencyNanos(), wasReported(), nowNanos);
    }

    @Override
    public final boolean isProbeLate(long nowNanos) {
        return tracker.getHealth().getProbeWaitNanos(node, nowNanos)
                > 2 * getPool().getRoundTripNanos() + tracker.getConfig().tickNanos;
    }

    @Override
    public double getDelayNanos(Lane otherLane, long otherDueNanos, long nowNanos) {
        return 0;
    }

    @Override
    public final String toString() {
        return fragment.getLabel() + "@" + node;
    }
}
