package io.shunt.query.execution.read;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.FailedRow;
import io.shunt.api.RowKey;
import io.shunt.api.ShuntException;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.StepCounter;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.ScoreFailure;
import io.shunt.protocol.wire.SweepQuery;
import io.shunt.query.execution.ClientRequest;
import io.shunt.query.execution.pipeline.PipelineFactory;
import io.shunt.query.execution.pipeline.RowPipeline;
import io.shunt.query.execution.result.RecallComparison.NeededScores;
import io.shunt.query.execution.trace.PlanHistory;
import io.shunt.query.plan.Plan;
import io.shunt.query.plan.Planner;
import io.shunt.query.plan.Snapshot;
import io.shunt.rules.DeltaIndex;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Scores the candidates of a recall job under its {@code since_scorer_digest}, in a second pipeline whose verdicts are ignored. A row has
 * the same index in both pipelines.
 */
public final class PreviousScoring implements RowPipeline.Listener {
    private final RowPipeline owner;
    private final RowPipeline pipeline;
    private final SweepQuery query;
    private final Topology topology;
    private final boolean listsFailedRows;
    private final RecallScores scores = new RecallScores();

    /** {@code owner} is the pipeline of {@code request}, and fails if this one does. */
    public PreviousScoring(
            PipelineFactory pipelines,
            RowPipeline owner,
            ClientRequest request,
            PlanHistory history,
            Topology topology) {
        this.owner = owner;
        this.topology = topology;
        SweepQuery ownerQuery = request.message().getSweep();
        this.listsFailedRows = ownerQuery.getListFailedRows();
        this.query = ownerQuery.toBuilder()
                .setScorerDigest(ownerQuery.getRecall().getStep().getSinceScorerDigest())
                .setListFailedRows(true)
                .build();
        this.pipeline = pipelines.createPipeline(
                createPlan(owner.getPlan().getSnapshot()),
                new ClientRequest(
                        request.key(),
                        request.message().toBuilder().setSweep(query).build(),
                        request.arrivalNanos(),
                        request.deadlineNanos(),
                        request.status()),
                history,
                this);
    }

    private Plan createPlan(Snapshot active) {
        return Planner.planPart(query, active.withScorers(topology, query.getScorerDigest()), topology);
    }

    void start(long nowNanos) {
        pipeline.getAdaptivePlan().start(0, nowNanos);
    }

    void addRow(RowKey key, ByteString payload, long nowNanos) {
        pipeline.runStep(nowNanos, () -> pipeline.startRow(pipeline.addRow(key, payload), nowNanos));
    }

    void tick(int maxUnfinishedRowCount, long nowNanos) {
        pipeline.runStep(nowNanos, () -> {
            pipeline.getLedger().queueStaleRows(maxUnfinishedRowCount, nowNanos);
            pipeline.getReuse().reviewSubscriptions(nowNanos);
        });
    }

    /** Continues under the rule version of {@code newest}, because the workers may have dropped the present one. */
    public void advanceJoinVersion(Snapshot newest, long nowNanos) {
        pipeline.runStep(nowNanos, () -> pipeline.getVersionSwitch().rebase(createPlan(newest), nowNanos));
    }

    boolean isJoined() {
        return pipeline.getLedger().getUnfinishedCount() == 0
                && pipeline.getRebaser().isCurrent();
    }

    /** See {@link RecallScores#createSearch}. */
    Supplier<Map<Integer, NeededScores>> createSearch(DeltaIndex delta) {
        ScorerSet onDemandScorers = pipeline.getPlan().getSnapshot().onDemandScorers();
        return scores.createSearch(
                pipeline,
                (scan, _) -> new NeededScores(
                        ScorerSet.NONE,
                        delta.findNeededScorers(scan, onDemandScorers, StepCounter.abortWhen(pipeline::isClosed))));
    }

    public RowPipeline getPipeline() {
        return pipeline;
    }

    /** The input never closes, so there is no such call. */
    @Override
    public void onRowsFinished(long nowNanos) {}

    @Override
    public void onPipelineFailed(Failure failure) {
        owner.fail(failure);
    }

    /** The job repeats the step, because an outage of a scorer says nothing about the row. */
    @Override
    public void checkFailedRow(FailedRow row, ScoreFailure.Cause cause) {
        if (cause == ScoreFailure.Cause.BROKEN && !listsFailedRows) {
            throw new ShuntException(
                    ErrorCode.INPUT_UNAVAILABLE,
                    "scorer=%s of since_scorer_digest fails on every scan; repair it, or start the job with on_score_error=list: %s"
                            .formatted(row.scorer(), row.message()));
        }
    }
}
