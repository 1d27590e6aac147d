package io.shunt.query.execution.pipeline;

import static java.util.Objects.requireNonNull;

import io.shunt.protocol.ScorerSet;
import io.shunt.query.cost.DeltaFilterModel;
import io.shunt.query.cost.Estimates;
import io.shunt.query.cost.Lane;
import io.shunt.query.cost.ScorerModel;
import io.shunt.query.execution.trace.PlanHistory;
import io.shunt.query.plan.PhysicalPlan;
import io.shunt.query.plan.Plan;
import io.shunt.query.plan.Snapshot;
import io.shunt.query.plan.Statistic;
import io.shunt.query.replan.Reoptimizer;
import io.shunt.query.replan.Revision;
import io.shunt.query.replan.Trigger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The current {@link PhysicalPlan} of one {@link RowPipeline}, and the observations by which the {@link Reoptimizer} judges it. */
public final class AdaptivePlan implements Reoptimizer.Query {
    /** A screen with at most this many rows is dispatched before an estimate of its own could differ from its lane's. */
    private static final int MAX_SMALL_ROW_COUNT = 64;

    private final RowPipeline pipeline;
    private final RowScheduler scheduler;
    private final Reoptimizer reoptimizer;
    private Plan logicalPlan;
    private @Nullable PhysicalPlan physicalPlan;
    private long costedAtNanos;
    private double expectedRowCount;
    private @Nullable DeltaFilterModel deltaFilter;
    /** By scorer index. It is null until a query with a plan of its own has seen a demand, and the lane's shares apply until then. */
    private double @Nullable [] neededShares;

    AdaptivePlan(RowPipeline pipeline, RowScheduler scheduler, Plan logicalPlan) {
        this.pipeline = pipeline;
        this.scheduler = scheduler;
        this.reoptimizer = scheduler.getReoptimizer();
        this.logicalPlan = logicalPlan;
    }

    /** Plans about {@code rowCount} rows. It must precede the first row. */
    public void start(double rowCount, long nowNanos) {
        expectedRowCount = rowCount;
        PhysicalPlan previous = pipeline.getHistory().findLastPlan();
        Snapshot snapshot = logicalPlan.getSnapshot();
        if (previous == null || previous.logicalPlan().getSnapshot().equals(snapshot)) {
            reoptimizer.planQuery(this, logicalPlan, nowNanos);
        } else {
            boolean hasSameScorers = previous.logicalPlan().getSnapshot().scorerDigest() == snapshot.scorerDigest();
            String reason =
                    "the pin has " + (hasSameScorers ? "rule_version=" + snapshot.ruleVersion() : "other scorers");
            reoptimizer.restartQuery(this, logicalPlan, reason, nowNanos);
        }
    }

    /** Plans the reading of a recall, whose delta has been loaded. */
    public void startFilter(DeltaFilterModel filter, long nowNanos) {
        deltaFilter = filter;
        reoptimizer.planQuery(this, logicalPlan, nowNanos);
    }

    void review(long nowNanos) {
        reoptimizer.reviewPlan(this, nowNanos);
    }

    void rebase(Plan newPlan, long nowNanos) {
        reoptimizer.rebasePlan(this, newPlan, nowNanos);
    }

    /** Records that the work of {@code replacedEntry} moves to another node. */
    public void recordMove(Revision revision, PlanHistory.@Nullable Entry replacedEntry, long nowNanos) {
        pipeline.getHistory()
                .addRevision(revision, replacedEntry, pipeline.getLedger().getCheckpointedCount(), nowNanos);
        reoptimizer.replanAfterMove(this, revision, nowNanos);
    }

    /** Observes the first join of {@code row} under the current rule version. */
    void recordDemand(Row row, ScorerSet neededScorers, long nowNanos) {
        ScorerSet onDemandScorers = logicalPlan.getSnapshot().onDemandScorers();
        if (neededShares == null && !onDemandScorers.isEmpty() && !isSmallScreen()) {
            neededShares = IntStream.range(0, row.scores.length)
                    .mapToDouble(this::getNeededShare)
                    .toArray();
        }
        for (int position = 0; position < onDemandScorers.size(); position++) {
            int scorerIndex = onDemandScorers.get(position);
            boolean isNeeded = neededScorers.contains(scorerIndex);
            ScorerModel scorer = scheduler.getCostModel().getScorer(scorerIndex);
            scorer.recordNeed(scheduler.getLane(), isNeeded);
            if (neededShares != null) {
                neededShares[scorerIndex] = Estimates.updateShare(neededShares[scorerIndex], isNeeded);
            }
            if (!isNeeded && row.failedScorers.contains(scorerIndex)) {
                scorer.recordUnneededFailure(nowNanos);
                leaveOrder(scorerIndex, nowNanos);
            }
        }
    }

    private void leaveOrder(int scorerIndex, long nowNanos) {
        if (getPhysicalPlan().shape().scorersBeforeJoin().contains(scorerIndex)) {
            String name = logicalPlan.getSnapshot().scorerNames().get(scorerIndex);
            reoptimizer.reviseIfCheaper(
                    this, Trigger.REJECTION, "scorer=" + name + " failed on a row that does not need it", nowNanos);
        }
    }

    @Override
    public void recordRevision(Revision revision, long nowNanos) {
        pipeline.getHistory().addRevision(revision, null, pipeline.getLedger().getCheckpointedCount(), nowNanos);
    }

    @Override
    public void applyPlan(PhysicalPlan plan, @Nullable String observation, long nowNanos) {
        PhysicalPlan previous = physicalPlan;
        physicalPlan = plan;
        logicalPlan = plan.logicalPlan();
        costedAtNanos = nowNanos;
        if (previous == null
                || observation != null
                || plan.choices().size() > previous.choices().size()) {
            pipeline.getHistory().addPlan(plan, observation, nowNanos);
        }
        if (previous != null
                && !previous.shape().scorersBeforeJoin().equals(plan.shape().scorersBeforeJoin())) {
            pipeline.getLedger().requeueWaitingRows(nowNanos);
        }
    }

    Plan getLogicalPlan() {
        return logicalPlan;
    }

    @Override
    public PhysicalPlan getPhysicalPlan() {
        return requireNonNull(physicalPlan, "the pipeline has not been planned");
    }

    @Override
    public long getCostedAtNanos() {
        return costedAtNanos;
    }

    @Override
    public boolean isSmallScreen() {
        return scheduler.getLane() == Lane.SCREEN && expectedRowCount <= MAX_SMALL_ROW_COUNT;
    }

    @Override
    public double getEstimate(Statistic statistic) {
        return switch (statistic.kind()) {
            case NEEDED_SHARE -> getNeededShare(statistic.scorerIndex());
            case FILTER_SELECTIVITY -> requireNonNull(deltaFilter).getSelectivity();
            case CACHE_HIT_SHARE -> usesCache() ? pipeline.getReuse().predictScoreHitShare() : 0;
            case JOIN_UTILIZATION -> scheduler.getCostModel().getJoinPool().getUtilization();
        };
    }

    private double getNeededShare(int scorerIndex) {
        return neededShares != null
                ? neededShares[scorerIndex]
                : scheduler.getCostModel().getScorer(scorerIndex).getNeededShare(scheduler.getLane());
    }

    @Override
    public double estimateRowCount() {
        double ownRowCount = isSmallScreen() ? 0 : pipeline.getUnfinishedRowCount() + estimateUnreadRowCount();
        return Math.max(ownRowCount, scheduler.getMeanQueuedRowCount());
    }

    /** Returns how many more rows workers will probably have to join. */
    double estimateUnreadRowCount() {
        return pipeline.isInputKnown()
                ? 0
                : Math.max(0, expectedRowCount - pipeline.getLedger().getRows().size())
                        * pipeline.getReuse().predictJoinShare();
    }

    @Override
    public long getDeadlineNanos() {
        return pipeline.getDeadlineNanos();
    }

    @Override
    public long getMaxBatchNanos() {
        return pipeline.getDeadlines().getMaxBatchNanos();
    }

    @Override
    public boolean usesCache() {
        return pipeline.getReuse().looksUpRows();
    }

    @Override
    public boolean allowsScoringAtReplica() {
        return physicalPlan == null
                && logicalPlan.canScoreAtReplica()
                && pipeline.getScoreFailures().allowsScoringAtReplica();
    }

    @Override
    public @Nullable DeltaFilterModel findDeltaFilter() {
        return deltaFilter;
    }
}
