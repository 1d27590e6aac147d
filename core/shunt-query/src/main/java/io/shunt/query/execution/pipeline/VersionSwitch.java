package io.shunt.query.execution.pipeline;

import io.shunt.protocol.ScorerSet;
import io.shunt.query.cost.Lane;
import io.shunt.query.plan.Plan;

/** Moves a {@link RowPipeline} to a newer rule version, by joining its rows again or with the {@link VerdictRebaser}, whichever is cheaper. */
public final class VersionSwitch {
    private final RowPipeline pipeline;
    private final RowScheduler scheduler;
    private final PipelineStages stages;
    private final RowLedger ledger;

    VersionSwitch(RowPipeline pipeline, RowScheduler scheduler, PipelineStages stages) {
        this.pipeline = pipeline;
        this.scheduler = scheduler;
        this.stages = stages;
        this.ledger = pipeline.getLedger();
    }

    /** Continues with {@code newPlan}, which differs only in its rule version. Scores stay valid. */
    public void rebase(Plan newPlan, long nowNanos) {
        pipeline.getAdaptivePlan().rebase(newPlan, nowNanos);
        discardDemands(nowNanos);
        // Sweeps share their delta, and together they would double the load.
        // Late passes could change the rows of a screen that a shared pipeline has already answered.
        if (pipeline.isShared() || (pipeline.getLane() == Lane.SCREEN && isRejoinBrief())) {
            rejoinRows(nowNanos);
        } else {
            pipeline.getRebaser().startPass();
        }
    }

    /** Forgets which {@code on_demand} scores the rows without a verdict need, and their failures. Another rule version may need others. */
    public void discardDemands(long nowNanos) {
        if (!pipeline.getPlan().getSnapshot().onDemandScorers().isEmpty()) {
            ledger.discardDemands(nowNanos);
            pipeline.getScoreFailures().retryOnDemandFailures(nowNanos);
            if (ledger.getUnfinishedCount() > 0) {
                pipeline.addToBacklog();
            }
        }
    }

    /** Returns whether joining again takes less than fetching and compiling a delta, which is about as long as two batches. */
    public boolean isRejoinBrief() {
        return predictRejoinNanos() < 2 * scheduler.getConfig().maxBatchNanos;
    }

    /** Predicts the time in which the workers join all finished rows again. */
    public double predictRejoinNanos() {
        double rowCount = ledger.getRows().size() - ledger.getUnfinishedCount();
        return scheduler.getAdmission().predictDrainNanos(rowCount)
                + rowCount / scheduler.getConfig().maxBatchRowCount * scheduler.getConfig().exchangeCpuNanos;
    }

    /** Predicts the time that one thread takes for {@code joinCount} joins with the whole catalog. */
    public double predictLocalJoinNanos(double joinCount) {
        return joinCount * scheduler.getCostModel().getJoinCosts().getMeanCpuNanos();
    }

    /** Discards every verdict, including those that are being computed. */
    public void rejoinRows(long nowNanos) {
        pipeline.getRebaser().clear();
        pipeline.getHistory().discardVerdicts();
        ledger.discardVerdicts(nowNanos);
        pipeline.getReuse().offerRowsAgain(stages.listQueuedRows());
        ledger.checkCoverage();
        if (!pipeline.isFinished()) {
            pipeline.addToBacklog();
        }
    }

    /** Has one joined row joined again. The {@link VerdictRebaser} must have released it. */
    public void rejoinRow(int rowIndex, long nowNanos) {
        restartRow(ledger.reopenRow(rowIndex), nowNanos);
    }

    /** Like {@link #rejoinRow}, after the row has been scored by {@code comparedScorers}. The join sees {@code visibleScorers} of them. */
    public void rejoinRecallRow(int rowIndex, ScorerSet visibleScorers, ScorerSet comparedScorers, long nowNanos) {
        Row row = ledger.reopenRow(rowIndex);
        row.visibleScorers = visibleScorers;
        row.comparedScorers = comparedScorers;
        restartRow(row, nowNanos);
    }

    private void restartRow(Row row, long nowNanos) {
        row.demand = null;
        // The verdict of other scorers has seen no on_demand score, for which the row may have been reopened.
        row.defersJoin = false;
        row.reopenedDiscardCount = pipeline.getHistory().getDiscardCount();
        pipeline.addToBacklog();
        pipeline.startRow(row, nowNanos);
    }
}
