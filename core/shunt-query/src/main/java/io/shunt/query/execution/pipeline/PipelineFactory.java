package io.shunt.query.execution.pipeline;

import io.shunt.protocol.Pin;
import io.shunt.protocol.codec.ScanParser;
import io.shunt.query.admission.MemoryBudget;
import io.shunt.query.execution.ClientRequest;
import io.shunt.query.execution.delta.DeltaService;
import io.shunt.query.execution.screen.ScreenGroup;
import io.shunt.query.execution.trace.PlanHistory;
import io.shunt.query.plan.Plan;
import io.shunt.query.plan.Planner;
import io.shunt.query.plan.Snapshot;
import io.shunt.query.reuse.ResultReuse;
import io.shunt.query.scoring.ScoreRecovery;
import org.jspecify.annotations.Nullable;

/** Creates the pipelines of one lane. */
public final class PipelineFactory {
    private final RowScheduler scheduler;
    private final MemoryBudget memory;
    private final ScoreRecovery recovery;
    private final DeltaService deltas;
    private final ResultReuse results;
    private final ScanParser parser = new ScanParser();
    private @Nullable Plan screenPlan;
    private @Nullable Pin lastPin;
    private @Nullable ScreenGroup openGroup;

    public PipelineFactory(
            RowScheduler scheduler,
            MemoryBudget memory,
            ScoreRecovery recovery,
            DeltaService deltas,
            ResultReuse results) {
        this.results = results;
        this.deltas = deltas;
        this.scheduler = scheduler;
        this.memory = memory;
        this.recovery = recovery;
    }

    public RowPipeline createPipeline(
            Plan plan, ClientRequest request, PlanHistory history, RowPipeline.Listener listener) {
        Object queryKey =
                request.message().hasSweep() ? request.message().getSweep().getQueryId() : request.key();
        return new RowPipeline(
                scheduler,
                createReservation(queryKey),
                recovery,
                deltas,
                results,
                parser,
                plan,
                request,
                history,
                listener);
    }

    /** Returns the plan that all screens with this pin share. */
    @SuppressWarnings("ReferenceEquality") // The screens of a batch have one pin, and comparing snapshots is slow.
    public Plan getScreenPlan(Pin pin) {
        if (screenPlan != null && pin == lastPin) {
            return screenPlan;
        }
        lastPin = pin;
        Snapshot snapshot = Snapshot.of(pin);
        if (screenPlan == null || !screenPlan.getSnapshot().equals(snapshot)) {
            screenPlan = Planner.planScreen(snapshot);
        }
        return screenPlan;
    }

    /** Returns the newest group that further screens might join. */
    public @Nullable ScreenGroup findOpenGroup() {
        return openGroup;
    }

    public void setOpenGroup(@Nullable ScreenGroup group) {
        openGroup = group;
    }

    public MemoryBudget.Reservation createReservation(Object queryKey) {
        return memory.createReservation(scheduler.getLane(), queryKey);
    }

    /** Returns whether {@code pipeline} has rows to join under a version that its workers have dropped. */
    public boolean needsNewerVersion(RowPipeline pipeline) {
        return pipeline.getUnfinishedRowCount() > 0
                && scheduler
                        .getCostModel()
                        .isVersionDropped(pipeline.getPlan().getSnapshot().ruleVersion());
    }

    public DeltaService getDeltaService() {
        return deltas;
    }

    public ScanParser getParser() {
        return parser;
    }

    public RowScheduler getScheduler() {
        return scheduler;
    }
}
