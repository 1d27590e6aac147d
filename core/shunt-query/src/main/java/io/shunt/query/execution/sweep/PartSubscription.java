package io.shunt.query.execution.sweep;

import static java.util.Objects.requireNonNull;

import io.shunt.api.ErrorCode;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.Progress;
import io.shunt.protocol.wire.QueryTrace;
import io.shunt.query.admission.PinRounds;
import io.shunt.query.cost.NodeModel;
import io.shunt.query.cost.SchedulerConfig;
import io.shunt.query.execution.ClientRequest;
import io.shunt.query.execution.QueryExecution;
import io.shunt.query.execution.QueryTracker;
import io.shunt.query.execution.pipeline.RowPipeline;
import io.shunt.query.execution.trace.RequestTimeline;
import io.shunt.query.plan.Plan;
import io.shunt.query.plan.Snapshot;
import org.jspecify.annotations.Nullable;

/** One root's request for a part of its sweep, which a {@link PartExecution} computes. */
public final class PartSubscription extends QueryExecution {
    private final PartRegistry registry;
    private final PinRounds pins;
    private @Nullable PartExecution part;
    // Another root can rebase the part after this request has ended.
    private @Nullable Plan plan;
    private int replanCount;
    private int reusedRowCount;
    private long checkDueNanos;

    public PartSubscription(ClientRequest request, QueryTracker tracker, PartRegistry registry, PinRounds pins) {
        super(request, tracker);
        this.registry = registry;
        this.pins = pins;
        this.checkDueNanos = request.arrivalNanos() + tracker.getConfig().silenceNanos;
    }

    @Override
    protected void start(long nowNanos) {
        if (registry.getTopology().getEpoch() >= request.message().getPart().getTopologyEpoch()) {
            recordPinned();
            registry.subscribe(this, nowNanos);
        } else {
            registry.retainPart(request);
            // The root's pin is older than this one, so this one has at least the root's groups and members.
            requestPin(pins, _ -> registry.subscribe(this, nanoTime()));
        }
    }

    void setPart(PartExecution newPart) {
        part = newPart;
        plan = newPart.getPlan();
        if (newPart.getQuery().getRecall().hasStep()) {
            // The workers may have dropped the job's version long ago.
            pins.add(pin -> runStep(() -> newPart.advanceJoinVersion(Snapshot.of(pin), nanoTime())));
        }
    }

    void sendResult(RowPipeline pipeline) {
        runStep(() -> {
            if (!isResponding()) {
                plan = requireNonNull(part).getPlan();
                reusedRowCount = pipeline.getReuse().getReusedVerdictCount();
                replanCount = pipeline.getHistory().getReplanCount();
                respond(
                        requireNonNull(part).createSummary(),
                        tracker.aggregateRows(pipeline, pipeline.getLedger().getRows()));
            }
        });
    }

    @Override
    protected void onTick(long nowNanos) {
        if (part != null) {
            part.tick(nowNanos);
        }
        if (nowNanos >= checkDueNanos && !isEnded()) {
            SchedulerConfig config = tracker.getConfig();
            checkDueNanos = nowNanos
                    + config.silenceNanos
                    + Math.min(config.memoryNanos, config.getStepNanos(nowNanos - request.arrivalNanos()));
            if (getCatalogSilentNanos(nowNanos) > computeToleranceNanos(nowNanos)) {
                reportToRoot(Progress.newBuilder().setLacksCatalog(true));
            }
            if (part != null) {
                checkProgress(part, nowNanos);
            }
        }
    }

    private void checkProgress(PartExecution runningPart, long nowNanos) {
        if (lacksReplicas(runningPart, nowNanos)) {
            reportToRoot(Progress.newBuilder().setLacksReplicas(true));
        }
        if (!registry.needsNewerVersion(runningPart)) {
            return;
        }
        if (runningPart.getQuery().hasRecall()) {
            pins.add(pin -> runStep(() -> runningPart.advanceJoinVersion(Snapshot.of(pin), nanoTime())));
        } else {
            // All parts of a sweep must have one version.
            reportToRoot(Progress.newBuilder().setLacksRuleVersion(true));
        }
    }

    /** Returns 0 unless the part cannot continue without the catalog. A sweep that gets no delta joins its rows again. */
    private long getCatalogSilentNanos(long nowNanos) {
        if (part == null) {
            return pins.getWaitNanos(nowNanos);
        }
        if (!part.getQuery().hasRecall()) {
            return 0;
        }
        return Math.max(
                part.getPipeline().getDeltaSilentNanos(),
                registry.needsNewerVersion(part) ? pins.getWaitNanos(nowNanos) : 0);
    }

    private boolean lacksReplicas(PartExecution runningPart, long nowNanos) {
        return !runningPart.getPipeline().isInputKnown()
                && registry.getUnreachableNanos(runningPart.getPlan(), nowNanos) > computeToleranceNanos(nowNanos)
                && runningPart.describeDelay().getCode().equals(ErrorCode.INPUT_UNAVAILABLE.name());
    }

    /** A move discards the part's work, so a silence must also have lasted for as long as that work took. */
    private long computeToleranceNanos(long nowNanos) {
        return Math.max(
                Math.min(NodeModel.FAULT_MEMORY_NANOS, tracker.getConfig().getStepNanos(request.getTimeoutNanos())),
                (nowNanos - request.arrivalNanos()) / 2);
    }

    private void reportToRoot(Progress.Builder progress) {
        request.send(ClientMessage.newBuilder()
                .setProgress(progress.setRequestId(request.key().requestId())));
    }

    @Override
    protected void onEnded(long nowNanos) {
        if (part != null) {
            part.detach(this);
        } else {
            registry.releasePart(request.key());
        }
    }

    @Override
    protected long getReadRowCount() {
        return part == null ? 0 : part.getReadRowCount();
    }

    @Override
    protected Failure describeDelay() {
        return requireNonNull(part).describeDelay();
    }

    @Override
    public @Nullable Plan findPlan() {
        return plan;
    }

    @Override
    protected @Nullable RowPipeline findPipeline() {
        return part == null ? null : part.getPipeline();
    }

    @Override
    protected void writeHistory(QueryTrace.Builder trace, long nowNanos) {
        if (part != null) {
            part.getPipeline().getHistory().writeTo(trace, request.arrivalNanos(), nowNanos);
            trace.setReuse(part.getPipeline().getReuse().describeReuse());
        }
    }

    @Override
    protected RequestTimeline buildTimeline() {
        return buildTimeline(
                part == null ? null : part.getPipeline().getHistory().findAwaitedTask());
    }

    @Override
    public int getReplanCount() {
        return replanCount;
    }

    @Override
    public int getReusedRowCount() {
        return reusedRowCount;
    }
}
