package io.shunt.planner;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;

/** Everything that one coordinator has learned about its workers and about the cost of rows. */
public final class CostModel {
    private static final double RESIDUAL_GAIN = 1.0 / 256;

    /** A larger error is a straggler, which must not make others look on time. */
    private static final long MAX_RESIDUAL_NANOS = MILLISECONDS.toNanos(15);

    private final RowCostModel scoreCosts;
    private final RowCostModel joinCosts;
    private NodePool intakePool = new NodePool(List.of(), 0, 1);
    private NodePool joinPool = new NodePool(List.of(), 0, 1);

    private final boolean spreadsCoordinators;
    private final double spareUtilization;

    /** The time that fragments take beyond their other estimates, such as a reply's wait for the coordinator's tick. */
    private double screenResidualNanos;

    private double sweepResidualNanos;

    public CostModel(Policy policy) {
        spreadsCoordinators = policy.selection() != Policy.Selection.GLOBAL_MINIMUM;
        spareUtilization = policy.spareUtilization();
        scoreCosts = new RowCostModel(policy.streamCosts());
        joinCosts = new RowCostModel(policy.streamCosts());
    }

    /** Sets the workers that can be given shipped rows, and this coordinator's rank among all coordinators. */
    public void setNodes(List<NodeModel> nodes, int coordinatorRank, int totalCoordinatorCount) {
        int coordinatorIndex = spreadsCoordinators ? coordinatorRank : 0;
        int coordinatorCount = spreadsCoordinators ? totalCoordinatorCount : 1;
        intakePool = new NodePool(
                nodes.stream()
                        .filter(node -> node.getMachineClass() == MachineClass.INTAKE)
                        .toList(),
                coordinatorIndex,
                coordinatorCount);
        joinPool = new NodePool(
                nodes.stream()
                        .filter(node -> node.getMachineClass() != MachineClass.INTAKE)
                        .toList(),
                coordinatorIndex,
                coordinatorCount);
    }

    public void refresh(long nowNanos, long ruleVersion) {
        intakePool.refresh(nowNanos, 0);
        joinPool.refresh(nowNanos, ruleVersion);
    }

    public RowCostModel getScoreCosts() {
        return scoreCosts;
    }

    public RowCostModel getJoinCosts() {
        return joinCosts;
    }

    public NodePool getJoinPool() {
        return joinPool;
    }

    /** Returns whether the join workers have too little spare CPU time to spend it on packets. */
    public boolean isJoinCongested() {
        return joinPool.getUtilization() >= spareUtilization;
    }

    public NodePool getIntakePool() {
        return intakePool;
    }

    NodePool getPool(NodeModel node) {
        return node.getMachineClass() == MachineClass.INTAKE ? intakePool : joinPool;
    }

    /** Learns the systematic error of the predicted durations from a fragment that took {@code actualNanos}. */
    public void recordCompletion(Fragment<?> fragment, long actualNanos, boolean sweep) {
        double stepNanos = RESIDUAL_GAIN * Math.min(actualNanos - fragment.durationNanos(), MAX_RESIDUAL_NANOS);
        if (sweep) {
            sweepResidualNanos = Math.clamp(sweepResidualNanos + stepNanos, 0, (double) MAX_RESIDUAL_NANOS);
        } else {
            screenResidualNanos = Math.clamp(screenResidualNanos + stepNanos, 0, (double) MAX_RESIDUAL_NANOS);
        }
    }

    /** Estimates the CPU time of the stages that {@code row} still needs, with or without its join. */
    public long estimateCpuNanos(PlannedRow row, boolean joins) {
        long usualNanos = (row.isScored() ? 0 : scoreCosts.estimateCpuNanos(row.getStreamHash()))
                + (joins ? joinCosts.estimateCpuNanos(row.getStreamHash()) : 0);
        return (long) (usualNanos * row.getCostRatio());
    }

    public long estimateCpuNanos(List<? extends PlannedRow> rows, boolean joins) {
        long cpuNanos = 0;
        for (PlannedRow row : rows) {
            cpuNanos += estimateCpuNanos(row, joins);
        }
        return cpuNanos;
    }

    /** Predicts the time from dispatch until {@code node} starts on a fragment, plus the time for its reply. */
    long predictLatencyNanos(NodeModel node, PlanContext context) {
        NodePool pool = getPool(node);
        double share = context.sweep() ? pool.getPrecedingShare(context.slackNanos()) : 1;
        return node.predictRoundTripNanos(context.nowNanos())
                + (long) (context.sweep() ? sweepResidualNanos : screenResidualNanos)
                + (long) (share * pool.predictWaitNanos(node, context.nowNanos(), context.sweep()));
    }

    long predictRunNanos(NodeModel node, long cpuNanos, long nowNanos, boolean sweep) {
        return (long) (cpuNanos / node.predictSpeed(nowNanos, sweep));
    }

    /** Predicts how long the join pool as a whole takes for {@code cpuNanos} more work. */
    long predictJoinNanos(long cpuNanos, PlanContext context) {
        double share = context.sweep() ? joinPool.getPrecedingShare(context.slackNanos()) : 1;
        return (long)
                (share * joinPool.getMeanWaitNanos(context.sweep()) + cpuNanos / joinPool.getCapacity(context.sweep()));
    }
}
