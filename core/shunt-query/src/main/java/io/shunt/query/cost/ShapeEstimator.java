package io.shunt.query.cost;

import static java.util.Objects.requireNonNull;

import io.shunt.protocol.ScorerSet;
import io.shunt.query.plan.Cost;
import io.shunt.query.plan.PlanShape;
import io.shunt.query.plan.PlannedFragment;
import io.shunt.query.plan.Site;
import io.shunt.query.plan.Snapshot;
import io.shunt.query.plan.Statistic;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** Divides the shapes of one query into fragments, and estimates their costs at one moment. */
final class ShapeEstimator {
    /** Bounds the cost of scoring at a replica when nearly every row is in the cache. */
    private static final double MIN_MISS_SHARE = 1e-3;

    private final CostModel model;
    private final Snapshot snapshot;
    private final QueryStatistics query;
    private final ToDoubleFunction<Statistic> estimates;
    private final long nowNanos;

    ShapeEstimator(CostModel model, Snapshot snapshot, QueryStatistics query, long nowNanos) {
        this(model, snapshot, query, query::getEstimate, nowNanos);
    }

    private ShapeEstimator(
            CostModel model,
            Snapshot snapshot,
            QueryStatistics query,
            ToDoubleFunction<Statistic> estimates,
            long nowNanos) {
        this.model = model;
        this.snapshot = snapshot;
        this.query = query;
        this.estimates = estimates;
        this.nowNanos = nowNanos;
    }

    /** Returns an estimator for the case that {@code statistic} has {@code value}. */
    ShapeEstimator withEstimate(Statistic statistic, double value) {
        return new ShapeEstimator(
                model,
                snapshot,
                query,
                other -> other.equals(statistic) ? value : estimates.applyAsDouble(other),
                nowNanos);
    }

    double getEstimate(Statistic statistic) {
        return estimates.applyAsDouble(statistic);
    }

    /** Returns the cost of one row that no other query computes. */
    Cost estimateCost(PlanShape shape) {
        ScorerSet scorers = shape.scorersBeforeJoin();
        Cost cost = Cost.ZERO;
        if (shape.scoresAtReplica()) {
            // A replica also scores the rows that turn out to be in the cache. Its read is an exchange in every shape.
            double missShare = Math.max(MIN_MISS_SHARE, 1 - getEstimate(Statistic.CACHE_HIT_SHARE));
            cost = estimateFragment(new PlannedFragment(scorers, false, Site.REPLICA, 1))
                    .multiply(1 / missShare);
        }
        for (PlannedFragment fragment : listFragments(shape, shape.scoresAtReplica() ? scorers : ScorerSet.NONE)) {
            cost = cost.plus(estimateFragment(fragment));
        }
        return cost;
    }

    Cost estimateFilterCost(PlanShape shape) {
        return requireNonNull(query.findDeltaFilter())
                .estimateCost(shape.filterSite(), getEstimate(Statistic.FILTER_SELECTIVITY), model.getRowBytes());
    }

    /** Returns the fragments through which a shipped row with the scores of {@code knownScorers} passes. */
    List<PlannedFragment> listFragments(PlanShape shape, ScorerSet knownScorers) {
        List<PlannedFragment> fragments = new ArrayList<>();
        addPass(shape.scorersBeforeJoin().minus(knownScorers), shape.scoreSite(), 1, fragments);
        ScorerSet laterScorers = snapshot.onDemandScorers().minus(shape.scorersBeforeJoin());
        if (!laterScorers.isEmpty()) {
            addPass(laterScorers, shape.demandSite(), estimateNeedingShare(laterScorers), fragments);
        }
        return fragments;
    }

    /**
     * Adds {@code scorers} and one join. Operators on one site are fused, unless one row would outlast a batch without a checkpoint, and
     * the work on each side of that checkpoint is worth its exchange.
     */
    private void addPass(ScorerSet scorers, Site site, double rowShare, List<PlannedFragment> fragments) {
        ScorerSet fused = ScorerSet.NONE;
        for (int scorerIndex : scorers.indexes()) {
            ScorerSet extended = fused.plus(ScorerSet.of(scorerIndex));
            double runNanos = model.getPool(site).predictRunNanos(new Work(model.sumMeanScoreNanos(extended), 0));
            double savedNanos = Math.min(
                    model.sumMeanScoreNanos(fused),
                    model.getScorer(scorerIndex).getCosts().getMeanCpuNanos());
            if (runNanos > query.getMaxBatchNanos() && savedNanos > model.getConfig().exchangeCpuNanos) {
                fragments.add(new PlannedFragment(fused, false, site, rowShare));
                extended = ScorerSet.of(scorerIndex);
            }
            fused = extended;
        }
        if (site != Site.JOIN_POOL && !fused.isEmpty()) {
            fragments.add(new PlannedFragment(fused, false, site, rowShare));
            fused = ScorerSet.NONE;
        }
        fragments.add(new PlannedFragment(fused, true, Site.JOIN_POOL, rowShare));
    }

    /** Returns the share of the rows that need any of {@code scorers}, as if their needs were independent. */
    private double estimateNeedingShare(ScorerSet scorers) {
        double otherShare = 1;
        for (int scorerIndex : scorers.indexes()) {
            otherShare *= 1 - getEstimate(Statistic.ofNeededShare(scorerIndex));
        }
        return 1 - otherShare;
    }

    private Cost estimateFragment(PlannedFragment fragment) {
        if (fragment.rowShare() == 0) {
            return Cost.ZERO;
        }
        double scoreNanos = 0;
        double occupiedNanos = 0;
        for (int scorerIndex : fragment.scorers().indexes()) {
            // After a join, each scorer runs only on the rows that need it.
            double callShare = fragment.rowShare() == 1
                    ? 1
                    : getEstimate(Statistic.ofNeededShare(scorerIndex)) / fragment.rowShare();
            ScorerModel scorer = model.getScorer(scorerIndex);
            scoreNanos += callShare * scorer.getCosts().getMeanCpuNanos();
            // A scorer that waits has limited concurrency, so an unneeded call delays others although it takes no CPU
            // time.
            occupiedNanos += callShare * scorer.getRowWaitNanos();
        }
        var rowWork =
                new Work(scoreNanos, fragment.joins() ? model.getJoinCosts().getMeanCpuNanos() : 0);
        NodePool pool = model.getPool(fragment.site());
        double price = model.computePlacementPrice(
                pool,
                fragment.site() == Site.JOIN_POOL ? getEstimate(Statistic.JOIN_UTILIZATION) : pool.getUtilization());
        double rowCount = Math.max(1, fragment.rowShare() * query.estimateRowCount());
        double rowNanos = Math.max(1, pool.predictRunNanos(rowWork));
        double batchNanos = model.computeBatchNanos(pool, price, rowWork.multiply(rowCount), query.getMaxBatchNanos());
        double batchRowCount =
                Math.clamp(batchNanos / rowNanos, 1, Math.min(rowCount, model.getConfig().maxBatchRowCount));

        boolean isShipped = fragment.site() != Site.REPLICA;
        double hopNanos = isShipped ? pool.getRoundTripNanos() + model.getConfig().tickNanos : 0;
        double waitNanos = hopNanos + model.getScoreWaitNanos(fragment.scorers());
        double bytes = isShipped ? model.getRowBytes() : 0;
        double shippingNanos = isShipped
                ? model.getConfig().exchangeCpuNanos / batchRowCount + CostModel.CPU_NANOS_PER_BYTE * bytes
                : 0;
        double latencyNanos = waitNanos + batchRowCount * rowNanos;
        double totalNanos = CostModel.weighDelay(latencyNanos, query.getDeadlineNanos() - nowNanos) / batchRowCount
                + price * (rowNanos + occupiedNanos + pool.predictRunNanos(new Work(0, shippingNanos)));
        return new Cost(rowWork.getTotalNanos() + shippingNanos, waitNanos / batchRowCount, bytes, totalNanos)
                .multiply(fragment.rowShare());
    }
}
