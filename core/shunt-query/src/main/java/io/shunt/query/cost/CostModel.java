package io.shunt.query.cost;

import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ScorerStatistics;
import io.shunt.protocol.wire.WorkerLoad;
import io.shunt.query.plan.Site;
import io.shunt.query.plan.Snapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Everything that one coordinator has learned about workers, operators and rows. One objective decides plans and
 * batch sizes: the predicted wall time, plus the worker time that rows and packets take at the price of their pool.
 */
public final class CostModel implements ScorerCosts {
    /** The assumed CPU time of encoding, copying and parsing one byte of a message, at both ends. */
    static final double CPU_NANOS_PER_BYTE = 5;

    /** It leaves time for a second attempt and for the join. */
    private static final double MAX_INTAKE_SLACK_SHARE = 0.45;

    /** A sweep hardly notices batches that take this share of its timeout. */
    private static final double MIN_BATCH_TIMEOUT_SHARE = 1.0 / 64;

    /** From this contention on, a machine has no CPU time to spare, however idle a worker on it is. */
    private static final double FULL_CONTENTION = 0.6;

    /** Messages take about an eighth of a worker's CPU limit, and its queue grows well before that is reached. */
    private static final double MAX_UNLIMITED_CPU_SHARE = 0.7;

    /** On full machines, the rows of a batch of screens may take this multiple of the CPU time of its exchange. */
    private static final double CONTENDED_BATCH_EXCHANGE_RATIO = 10;

    private final SchedulerConfig config;
    /** By scorer index. */
    private final List<ScorerModel> scorers = new ArrayList<>();

    private final RowCostModel joinCosts = new RowCostModel();
    private final NodePool intakePool = new NodePool();
    private final NodePool joinPool = new NodePool();

    private double workerShare = 1;
    private double fairShare = 1;
    private double rowBytes = 200;
    private long missingScorerDigest;
    private long missingScorersEndNanos = Long.MIN_VALUE;
    // The scorers of the query that was planned last.
    private ScorerSet alwaysScorers = ScorerSet.NONE;
    private ScorerSet onDemandScorers = ScorerSet.NONE;

    public CostModel(SchedulerConfig config) {
        this.config = config;
    }

    /** Sets the share of its join workers that this coordinator gets when all that use them are equally busy. */
    public void setFairShare(double share) {
        fairShare = share;
    }

    public double getFairShare() {
        return fairShare;
    }

    /** Sets the share of a worker's window that this coordinator may fill. It is at least the fair share. */
    public void setWorkerShare(double share) {
        workerShare = share;
    }

    public double getWorkerShare() {
        return workerShare;
    }

    /**
     * Returns the longest running time of a batch of a query with this timeout. A worker runs the batches of all its shards in
     * turn, and a sweep waits for the slowest of many workers, so a short sweep's batch is no longer than its shard's window.
     */
    public long getMaxBatchNanos(NodePool pool, Lane lane, long timeoutNanos) {
        long maxNanos = config.getMaxBatchNanos(timeoutNanos);
        if (lane == Lane.SCREEN) {
            return Math.max(
                    maxNanos, Math.min(2 * config.getStepNanos(timeoutNanos), predictContendedBatchNanos(pool)));
        }
        if (!pool.equals(joinPool)) {
            return maxNanos;
        }
        double windowNanos = config.windowBatchCount * workerShare * config.maxBatchNanos;
        return Math.min(maxNanos, (long) Math.max(windowNanos, MIN_BATCH_TIMEOUT_SHARE * timeoutNanos));
    }

    /**
     * Returns the running time of a batch that is worth its exchange on {@code pool}'s machines. Their workers are slow because
     * they wait for cores, and fewer rows in each batch would make those cores scarcer still.
     */
    private long predictContendedBatchNanos(NodePool pool) {
        if (pool.getContention() == 0) {
            return 0;
        }
        var rowWork = new Work(predictNeededScoreNanos(), pool.equals(joinPool) ? joinCosts.getMeanCpuNanos() : 0);
        double cpuNanos = pool.getContention() * CONTENDED_BATCH_EXCHANGE_RATIO * config.exchangeCpuNanos;
        return (long) pool.predictRunNanos(rowWork.multiply(cpuNanos / Math.max(1, rowWork.getTotalNanos())));
    }

    /** Makes drained workers usable while no other can join or score. */
    private void updateDrainFallback(long nowNanos) {
        boolean lacksScorer = !hasUndrainedScorer(nowNanos);
        intakePool.setDrainIgnored(lacksScorer);
        joinPool.setDrainIgnored(lacksScorer || !joinPool.hasUndrainedNode(_ -> true));
    }

    public boolean hasUndrainedScorer(long nowNanos) {
        Predicate<NodeModel> canScore = node -> !node.hasScorerFault(nowNanos);
        return intakePool.hasUndrainedNode(canScore) || joinPool.hasUndrainedNode(canScore);
    }

    /** Like {@link #refresh()}, and also updates what depends on the age of the workers' reports. */
    public void refresh(long nowNanos) {
        updateDrainFallback(nowNanos);
        refresh();
        intakePool.refreshContention(nowNanos - 2 * config.memoryNanos);
        joinPool.refreshContention(nowNanos - 2 * config.memoryNanos);
    }

    public void refresh() {
        intakePool.refresh();
        joinPool.refresh();
        for (int index = 0; index < scorers.size(); index++) {
            long waitNanos = computeMedian(index, ScorerStatistics::getWaitNanos);
            // A worker's window covers a shorter wait.
            boolean isLong = 2 * waitNanos > config.maxBatchNanos;
            scorers.get(index)
                    .setWaitNanos(
                            isLong ? waitNanos : 0,
                            isLong ? computeMedian(index, ScorerStatistics::getRowWaitNanos) : 0);
        }
    }

    private long computeMedian(int scorerIndex, ToLongFunction<ScorerStatistics> getValue) {
        long[] values =
                new long[intakePool.getNodes().size() + joinPool.getNodes().size()];
        int count = 0;
        for (NodePool pool : List.of(intakePool, joinPool)) {
            for (NodeModel node : pool.getNodes()) {
                WorkerLoad load = node.getLoad();
                for (int position = 0; position < load.getScorersCount(); position++) {
                    if (load.getScorers(position).getScorerIndex() == scorerIndex) {
                        values[count++] = getValue.applyAsLong(load.getScorers(position));
                        break;
                    }
                }
            }
        }
        Arrays.sort(values, 0, count);
        return count == 0 ? 0 : values[(count - 1) / 2];
    }

    /** Sets the scorers of the queries to come, for predictions that concern a whole lane. */
    void setScorers(Snapshot snapshot) {
        alwaysScorers = snapshot.computeAlwaysScorers();
        onDemandScorers = snapshot.onDemandScorers();
    }

    /** Returns for how long a batch waits for {@code batchScorers} on most workers, whatever its size, or 0 if that is short. Other batches run meanwhile. */
    public long getScoreWaitNanos(ScorerSet batchScorers) {
        long waitNanos = 0;
        for (int position = 0; position < batchScorers.size(); position++) {
            waitNanos =
                    Math.max(waitNanos, getScorer(batchScorers.get(position)).getWaitNanos());
        }
        return waitNanos;
    }

    /** Returns the longest wait of any scorer. */
    public long getScoreWaitNanos() {
        return getScoreWaitNanos(alwaysScorers.plus(onDemandScorers));
    }

    /** Predicts the time that a row takes of all workers together, in the join or in scoring, whichever is scarcer. */
    public double predictBottleneckRowNanos() {
        double joinNanos = joinPool.predictDrainNanos(new Work(0, joinCosts.getMeanCpuNanos()));
        var scoring = new Work(predictNeededScoreNanos(), 0);
        return Math.max(
                joinNanos, 1 / (1 / intakePool.predictDrainNanos(scoring) + 1 / joinPool.predictDrainNanos(scoring)));
    }

    /** Predicts the CPU time of the scores that a row needs. */
    public double predictNeededScoreNanos() {
        double cpuNanos = sumMeanScoreNanos(alwaysScorers);
        for (int position = 0; position < onDemandScorers.size(); position++) {
            ScorerModel scorer = getScorer(onDemandScorers.get(position));
            cpuNanos += scorer.getNeededShare() * scorer.getCosts().getMeanCpuNanos();
        }
        return cpuNanos;
    }

    public ScorerModel getScorer(int scorerIndex) {
        while (scorers.size() <= scorerIndex) {
            scorers.add(new ScorerModel());
        }
        return scorers.get(scorerIndex);
    }

    /** Returns the mean CPU time of one call of each of {@code rowScorers}. */
    public double sumMeanScoreNanos(ScorerSet rowScorers) {
        double cpuNanos = 0;
        for (int position = 0; position < rowScorers.size(); position++) {
            cpuNanos += getScorer(rowScorers.get(position)).getCosts().getMeanCpuNanos();
        }
        return cpuNanos;
    }

    @Override
    public void recordScoreNanos(int scorerIndex, int streamHash, long cpuNanos) {
        getScorer(scorerIndex).getCosts().record(streamHash, cpuNanos);
    }

    @Override
    public float estimateScoreNanos(ScorerSet rowScorers, int streamHash) {
        float cpuNanos = 0;
        for (int position = 0; position < rowScorers.size(); position++) {
            cpuNanos += getScorer(rowScorers.get(position)).getCosts().estimateCpuNanos(streamHash);
        }
        return cpuNanos;
    }

    public void recordRowBytes(int byteCount) {
        rowBytes = Estimates.updateSlow(rowBytes, byteCount);
    }

    double getRowBytes() {
        return rowBytes;
    }

    SchedulerConfig getConfig() {
        return config;
    }

    /** Returns the workers of {@code site}. Replicas are intake nodes. */
    public NodePool getPool(Site site) {
        return site == Site.JOIN_POOL ? joinPool : intakePool;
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
        return computeBatchNanos(pool, computePrice(pool.getUtilization()), work, maxBatchNanos);
    }

    double computeBatchNanos(NodePool pool, double price, Work work, long maxBatchNanos) {
        double bestNanos = Math.sqrt(price * predictExchangeNanos(pool) * pool.predictRunNanos(work));
        return Math.min(Math.max(bestNanos, pool.predictDrainNanos(work)), (double) maxBatchNanos);
    }

    /**
     * Like {@link #computeBatchNanos}, for screens whose batches leave every {@code intervalNanos}. The price of an exchange
     * is already in that interval, and a longer batch would delay every screen of it.
     */
    public double computeScreenBatchNanos(NodePool pool, Work work, long intervalNanos, long maxBatchNanos) {
        return Math.min(Math.max((double) intervalNanos, pool.predictDrainNanos(work)), (double) maxBatchNanos);
    }

    /**
     * Returns whether a row whose scoring takes {@code rowCpuNanos} should leave its planned intake pool for a join worker,
     * because it would take longer there and leave no time for a replacement.
     */
    public boolean isTooUrgentForIntake(double rowCpuNanos, long slackNanos) {
        var work = new Work(rowCpuNanos, 0);
        double intakeNanos = intakePool.getRoundTripNanos() + config.tickNanos + intakePool.predictRunNanos(work);
        return intakeNanos > MAX_INTAKE_SLACK_SHARE * slackNanos && intakeNanos > joinPool.predictRunNanos(work);
    }

    /** Returns whether a full batch for {@code batchScorers} takes more CPU time than its exchange, or needs every worker's concurrency. */
    public boolean exceedsExchangeCost(ScorerSet batchScorers) {
        return getScoreWaitNanos(batchScorers) > 0
                || sumMeanScoreNanos(batchScorers) * config.maxBatchRowCount
                        > computePrice(intakePool.getUtilization()) * config.exchangeCpuNanos;
    }

    /**
     * Returns whether the intake nodes' machines have no CPU time to spare for cheap scorers that the join workers can run too. If
     * they share those machines, scoring on intake nodes would only add an exchange for each batch.
     */
    public boolean avoidsIntakeNodes(long scorerDigest, ScorerSet batchScorers, long nowNanos) {
        return getBindingContention(intakePool) >= FULL_CONTENTION
                && getScoreWaitNanos(batchScorers) == 0
                && sumMeanScoreNanos(batchScorers) < config.exchangeCpuNanos
                && joinPool.hasWorkingScorers(scorerDigest, batchScorers, nowNanos);
    }

    /** Returns the contention of {@code pool}, or 0 if the join workers' own CPU limits are the tighter bound. */
    private double getBindingContention(NodePool pool) {
        return joinPool.getCpuShare() < MAX_UNLIMITED_CPU_SHARE ? pool.getContention() : 0;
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

    /** Records that a worker has refused a row because it lacks {@code scorerDigest}. Returns false if that was just recorded. */
    public boolean recordMissingScorers(long scorerDigest, long nowNanos) {
        if (scorerDigest == missingScorerDigest && nowNanos < missingScorersEndNanos) {
            return false;
        }
        missingScorerDigest = scorerDigest;
        missingScorersEndNanos = nowNanos + NodeModel.FAULT_MEMORY_NANOS;
        return true;
    }

    /** Returns whether a worker has just lacked {@code scorerDigest}, and the last report of each says that it cannot score. */
    public boolean isMissingOnAllWorkers(long scorerDigest, long nowNanos) {
        return nowNanos < missingScorersEndNanos
                && scorerDigest == missingScorerDigest
                && !intakePool.hasScoringWorker()
                && !joinPool.hasScoringWorker();
    }

    public boolean hasWorkingScorers(long scorerDigest, ScorerSet taskScorers, long nowNanos) {
        return intakePool.hasWorkingScorers(scorerDigest, taskScorers, nowNanos)
                || joinPool.hasWorkingScorers(scorerDigest, taskScorers, nowNanos);
    }

    /** Returns the delay that one exchange with a worker of {@code pool} is worth. */
    public double getExchangeCost(NodePool pool) {
        return computePrice(pool.getUtilization()) * predictExchangeNanos(pool);
    }

    /** Returns the cost of a delay. Its weight rises as it approaches half of the slack, after which no replacement could finish. */
    public static double weighDelay(double delayNanos, long slackNanos) {
        return delayNanos / Math.max(1e-3, 1 - 2 * delayNanos / Math.max(1, slackNanos));
    }

    /** Returns the delay that one task with {@code work} adds to other queries. */
    public double computeTaskPrice(NodePool pool, Work work) {
        return getPrice(pool) * (pool.predictRunNanos(work) + predictExchangeNanos(pool));
    }

    public double getPrice(NodePool pool) {
        return computePrice(pool.getUtilization());
    }

    /** Returns the intake pool for an intake node, and the join pool for any other. */
    public NodePool getPool(NodeModel node) {
        return node.getMember().getRole() == NodeRole.INTAKE ? intakePool : joinPool;
    }

    private double predictExchangeNanos(NodePool pool) {
        return pool.predictRunNanos(new Work(0, (double) config.exchangeCpuNanos));
    }

    /**
     * Returns the price by which a plan chooses between pools. A batch waits only if each worker of its sample is busy, or
     * each core of the chosen worker's machine.
     */
    double computePlacementPrice(NodePool pool, double utilization) {
        return computePrice(Math.max(
                StrictMath.pow(
                        utilization, Math.min(config.sampleSize, pool.getNodes().size())),
                config.maxPricedUtilization * getBindingContention(pool) / FULL_CONTENTION));
    }

    /** Returns the delay that one unit of a worker's time adds for all queries together, as in an M/M/1 queue. */
    double computePrice(double utilization) {
        double idleShare = 1 - Math.min(config.maxPricedUtilization, utilization);
        return 1 / (idleShare * idleShare);
    }
}
