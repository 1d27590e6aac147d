package io.shunt.query.cost;

import io.shunt.protocol.wire.ScorerStatistics;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Everything that one coordinator has learned about workers and rows, and the one objective that decides fusion and
 * batch size: the predicted wall time, plus the worker time that rows and packets take at the price of their pool.
 */
public final class CostModel {
    private final SchedulerConfig config;
    private final RowCostModel scoreCosts = new RowCostModel();
    private final RowCostModel joinCosts = new RowCostModel();
    private final NodePool intakePool = new NodePool();
    private final NodePool joinPool = new NodePool();

    private double workerShare = 1;
    private long scoreWaitNanos;

    public CostModel(SchedulerConfig config) {
        this.config = config;
    }

    /** Sets the share of its workers that this coordinator gets when all that use them are equally busy. */
    public void setWorkerShare(double share) {
        workerShare = share;
    }

    public double getWorkerShare() {
        return workerShare;
    }

    /** Makes drained workers usable while no other can join or score. It takes full effect with {@link #refresh}. */
    public void updateDrainFallback(long nowNanos) {
        boolean lacksScorer = !hasUndrainedScorer(nowNanos);
        intakePool.setDrainIgnored(lacksScorer);
        joinPool.setDrainIgnored(lacksScorer || !joinPool.hasUndrainedNode(_ -> true));
    }

    public boolean hasUndrainedScorer(long nowNanos) {
        Predicate<NodeModel> canScore = node -> !node.hasScorerFault(nowNanos);
        return intakePool.hasUndrainedNode(canScore) || joinPool.hasUndrainedNode(canScore);
    }

    public void refresh() {
        intakePool.refresh();
        joinPool.refresh();
        long[] waitNanos = Stream.concat(intakePool.getNodes().stream(), joinPool.getNodes().stream())
                .flatMapToLong(node ->
                        node.getLoad().getScorersList().stream()
                                .mapToLong(ScorerStatistics::getWaitNanos)
                                .max()
                                .stream())
                .sorted()
                .toArray();
        long medianNanos = waitNanos.length == 0 ? 0 : waitNanos[(waitNanos.length - 1) / 2];
        // A worker's window covers a shorter wait.
        scoreWaitNanos = 2 * medianNanos > config.maxBatchNanos ? medianNanos : 0;
    }

    /** Returns for how long a batch waits for its scorers on most workers, whatever its size, or 0 if that is short. Other batches run meanwhile. */
    public long getScoreWaitNanos() {
        return scoreWaitNanos;
    }

    /** Predicts the time that a row takes of all workers together, in the join or in scorers that wait. */
    public double predictBottleneckRowNanos() {
        double joinNanos = joinPool.predictDrainNanos(new Work(0, joinCosts.getMeanCpuNanos()));
        var scoring = new Work(scoreCosts.getMeanCpuNanos(), 0);
        return scoreWaitNanos == 0
                ? joinNanos
                : Math.max(
                        joinNanos,
                        1 / (1 / intakePool.predictDrainNanos(scoring) + 1 / joinPool.predictDrainNanos(scoring)));
    }

    /** Returns the cost of one call of a scorer. */
    public RowCostModel getScoreCosts() {
        return scoreCosts;
    }

    public RowCostModel getJoinCosts() {
        return joinCosts;
    }

    /** Returns the workers of every shard. */
    public List<NodeModel> listWorkers() {
        return Stream.concat(intakePool.getAllNodes().stream(), joinPool.getAllNodes().stream())
                .toList();
    }

    public NodePool getIntakePool() {
        return intakePool;
    }

    public NodePool getJoinPool() {
        return joinPool;
    }

    /**
     * Returns the running time of the batches into which {@code work} is best divided. Batches of length b finish after
     * b, and take work / b exchanges, so the sum of both costs is least at a square root.
     */
    public double computeBatchNanos(NodePool pool, Work work, long maxBatchNanos) {
        double bestNanos = Math.sqrt(getExchangeCost(pool) * pool.predictRunNanos(work));
        return Math.min(Math.max(bestNanos, pool.predictDrainNanos(work)), (double) maxBatchNanos);
    }

    /**
     * Returns whether to ship rows to an intake node for {@code scoring}, instead of fusing it with their join. No batch is
     * smaller than the first row, whose scoring takes {@code rowCpuNanos}.
     */
    public boolean prefersIntake(Work scoring, double rowCpuNanos, long slackNanos, long maxBatchNanos) {
        double batchShare = Math.min(
                1,
                Math.max(
                        rowCpuNanos / scoring.scoreNanos(),
                        computeBatchNanos(intakePool, scoring, maxBatchNanos) / intakePool.predictRunNanos(scoring)));
        Work batch = scoring.multiply(batchShare);
        double hopNanos = intakePool.getRoundTripNanos() + config.tickNanos;
        return computeCost(intakePool, batch, hopNanos, slackNanos) + getExchangeCost(intakePool)
                < computeCost(joinPool, batch, 0, slackNanos);
    }

    /** Returns whether a replica should score the rows that it reads, which takes no further exchange. */
    public boolean prefersScoringAtReplica(long slackNanos) {
        var row = new Work(scoreCosts.getMeanCpuNanos(), 0);
        return computeCost(intakePool, row, 0, slackNanos) <= computeCost(joinPool, row, 0, slackNanos);
    }

    /** Returns whether a full batch of scoring takes more CPU time than its exchange, or needs every worker's concurrency. */
    public boolean isScoringWorthAnExchange() {
        return scoreWaitNanos > 0
                || scoreCosts.getMeanCpuNanos() * config.maxBatchRowCount
                        > getPrice(intakePool) * config.exchangeCpuNanos;
    }

    /** Returns whether at least half of the usable join workers hold newer versions only, after an eviction or a restart. */
    public boolean isVersionDropped(long ruleVersion) {
        int usableCount = 0;
        int droppedCount = 0;
        for (NodeModel node : joinPool.getNodes()) {
            if (node.isUsable()) {
                usableCount++;
                droppedCount +=
                        node.getLoad().getNewestRuleVersion() > ruleVersion && node.lacksVersion(ruleVersion) ? 1 : 0;
            }
        }
        return droppedCount > 0 && 2 * droppedCount >= usableCount;
    }

    public boolean hasWorkingScorer(long scorerDigest, long nowNanos) {
        return intakePool.hasWorkingScorer(scorerDigest, nowNanos) || joinPool.hasWorkingScorer(scorerDigest, nowNanos);
    }

    private double computeCost(NodePool pool, Work work, double hopNanos, long slackNanos) {
        double runNanos = pool.predictRunNanos(work);
        // A delay weighs more as it approaches half of the slack, after which no replacement could finish.
        double urgency = 1 / Math.max(1e-3, 1 - 2 * (hopNanos + runNanos) / Math.max(1, slackNanos));
        return urgency * (hopNanos + runNanos) + getPrice(pool) * runNanos;
    }

    /** Returns the delay that one exchange with a worker of {@code pool} is worth. */
    public double getExchangeCost(NodePool pool) {
        return getPrice(pool) * pool.predictRunNanos(new Work(0, (double) config.exchangeCpuNanos));
    }

    /** Returns the delay that one unit of a worker's time adds for all queries together, as in an M/M/1 queue. */
    private double getPrice(NodePool pool) {
        double idleShare = 1 - Math.min(config.maxPricedUtilization, pool.getUtilization());
        return 1 / (idleShare * idleShare);
    }
}
