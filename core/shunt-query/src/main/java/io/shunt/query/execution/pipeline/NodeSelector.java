package io.shunt.query.execution.pipeline;

import io.shunt.query.cost.CostModel;
import io.shunt.query.cost.Estimates;
import io.shunt.query.cost.NodeModel;
import io.shunt.query.cost.NodePool;
import io.shunt.query.cost.NodeRanking;
import io.shunt.query.cost.SchedulerConfig;
import io.shunt.query.cost.Work;
import io.shunt.query.execution.task.HealthMonitor;
import io.shunt.query.plan.Fragment;
import io.shunt.query.plan.Snapshot;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Chooses the worker for a batch: the best of a random sample of those that are free, able and fast enough. */
public final class NodeSelector {
    private final SchedulerConfig config;
    private final CostModel model;
    private final NodeRanking ranking;
    private final HealthMonitor health;
    private final RandomGenerator random;

    /** {@code hasFreeNode} tells whether some worker could take other rows. */
    record Selection(@Nullable NodeModel node, boolean hasFreeNode) {}

    public NodeSelector(
            SchedulerConfig config,
            CostModel model,
            NodeRanking ranking,
            HealthMonitor health,
            RandomGenerator random) {
        this.config = config;
        this.model = model;
        this.ranking = ranking;
        this.health = health;
        this.random = random;
    }

    /** Probes the workers whose reports are old. */
    void refreshWorkers(long nowNanos) {
        for (NodePool pool : List.of(model.getIntakePool(), model.getJoinPool())) {
            pool.getNodes().forEach(node -> health.refresh(node, nowNanos));
        }
    }

    /**
     * Selects a worker for the leading rows of {@code head}.
     *
     * @param prefetchNanos the running time of which a worker's window has {@code window_batches} beyond its running batches
     * @param backlogNanos how long the rows would wait for the typical workers
     */
    Selection selectNode(
            NodePool pool,
            StageExecution head,
            Fragment fragment,
            Work work,
            double prefetchNanos,
            double backlogNanos,
            long nowNanos) {
        RowPipeline pipeline = head.pipeline;
        Snapshot snapshot = pipeline.getPlan().getSnapshot();
        Attempt replacedAttempt = head.getRows().getFirst().attempt;
        NodeModel previousNode = replacedAttempt == null ? null : replacedAttempt.task.getNode();
        double maxResponseNanos =
                Estimates.OUTLIER_RATIO * (pool.getRoundTripNanos() + config.tickNanos + pool.predictRunNanos(work))
                        + Math.min(backlogNanos, (pipeline.getDeadlineNanos() - nowNanos) / 2.0)
                        + head.getBlockedNanos(nowNanos);
        // If every scorer is broken, rows must still be tried in order to fail with that cause.
        boolean needsScorer = fragment.getScorerCount() > 0
                && model.hasWorkingScorers(snapshot.scorerDigest(), fragment.scorers(), nowNanos);
        // Calls that contend inside a scorer wait longer as the window grows, so the deadline bounds it. A join is
        // exempt, or less urgent scoring would keep its window full.
        long scoreWaitNanos = fragment.getScorerCount() == 0
                ? model.getScoreWaitNanos()
                : Math.min(model.getScoreWaitNanos(), 2 * config.getStepNanos(pipeline.getTimeoutNanos()));
        long maxBatchNanos = model.getMaxBatchNanos(pool, pipeline.getLane(), pipeline.getTimeoutNanos());
        double windowNanos = config.windowBatchCount * model.getWorkerShare() * (prefetchNanos + scoreWaitNanos);
        List<NodeModel> nodes = pool.getNodes();
        int firstIndex = random.nextInt(Math.max(1, nodes.size()));
        NodeModel bestNode = null;
        double bestRank = Double.POSITIVE_INFINITY;
        boolean hasFreeNode = false;
        for (int offset = 0, sampleCount = 0; offset < nodes.size() && sampleCount < config.sampleSize; offset++) {
            NodeModel node = nodes.get((firstIndex + offset) % nodes.size());
            int parallelism = node.getLoad().getParallelism();
            double queuedNanos =
                    node.getQueuedNanos(pipeline.getLane(), pipeline.getTiming().getDueNanos(nowNanos), nowNanos);
            if (queuedNanos >= (parallelism - 1) * (maxBatchNanos + scoreWaitNanos) + windowNanos || node.isSuspect()) {
                continue;
            }
            hasFreeNode = true;
            double runNanos = node.predictRunNanos(work);
            if (!node.isUsable()
                    || node.getRoundTripNanos() + runNanos > maxResponseNanos
                    || (fragment.hasJoin() && node.lacksVersion(snapshot.ruleVersion()))) {
                health.refresh(node, nowNanos);
            } else if ((!needsScorer || node.canScore(snapshot.scorerDigest(), fragment.scorers(), nowNanos))
                    && !head.isPausedOn(node, nowNanos)) {
                // If every screen preferred the few fastest nodes, the sweeps' batches would starve there.
                double rankedNanos = Math.max(runNanos, pool.predictMedianRunNanos(work));
                // The utilization stands for the batches that other coordinators have sent since the report.
                double finishNanos = node.getRoundTripNanos()
                        + rankedNanos * (node.getTaskCount() + node.getLoad().getUtilization()) / parallelism
                        + node.predictJoinBacklogNanos(nowNanos)
                        + rankedNanos;
                // A slow node is also erratic.
                double rank = ranking.computeRank(
                        node, finishNanos * Math.max(1, rankedNanos / pool.predictRunNanos(work)), previousNode);
                sampleCount += Double.isInfinite(rank) || node.getTaskCount() >= parallelism ? 0 : 1;
                if (rank < bestRank) {
                    bestNode = node;
                    bestRank = rank;
                }
            }
        }
        return new Selection(bestNode, hasFreeNode);
    }
}
