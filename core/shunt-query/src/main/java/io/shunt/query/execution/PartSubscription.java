package io.shunt.query.execution;

import static java.util.Objects.requireNonNull;

import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.QueryTrace;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.query.admission.PinRounds;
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
    private long versionCheckedNanos;

    public PartSubscription(ClientRequest request, QueryTracker tracker, PartRegistry registry, PinRounds pins) {
        super(request, tracker);
        this.registry = registry;
        this.pins = pins;
        this.versionCheckedNanos = request.arrivalNanos();
    }

    @Override
    void start(long nowNanos) {
        if (registry.getTopology().getEpoch() >= request.message().getPart().getTopologyEpoch()) {
            recordPinned();
            registry.subscribe(this, nowNanos);
        } else {
            // The root's pin is older than this one, so this one has at least the root's topology.
            requestPin(pins, _ -> registry.subscribe(this, nanoTime()));
        }
    }

    void setPart(PartExecution newPart) {
        part = newPart;
        plan = newPart.getPlan();
    }

    void sendResult(RowPipeline pipeline) {
        runStep(() -> {
            if (!isResponding()) {
                plan = requireNonNull(part).getPlan();
                replanCount = pipeline.getHistory().getReplanCount();
                respond(
                        ResultSummary.newBuilder(),
                        tracker.aggregateRows(pipeline, pipeline.getLedger().getRows()));
            }
        });
    }

    @Override
    void onTick(long nowNanos) {
        if (part != null) {
            part.tick(nowNanos);
            if (part.getQuery().hasRecall() && nowNanos - versionCheckedNanos > SweepExecution.SHORT_SWEEP_NANOS) {
                versionCheckedNanos = nowNanos;
                pins.add(pin -> runStep(() -> requireNonNull(part).advanceJoinVersion(Snapshot.of(pin), nanoTime())));
            }
        }
    }

    @Override
    void onEnded(long nowNanos) {
        if (part != null) {
            part.detach(this);
        }
    }

    @Override
    long getReadRowCount() {
        return part == null ? 0 : part.getReadRowCount();
    }

    @Override
    Failure describeDelay() {
        return requireNonNull(part).describeDelay();
    }

    @Override
    @Nullable
    Plan findPlan() {
        return plan;
    }

    @Override
    @Nullable
    RowPipeline findPipeline() {
        return part == null ? null : part.getPipeline();
    }

    @Override
    void writeHistory(QueryTrace.Builder trace, long nowNanos) {
        if (part != null) {
            part.getPipeline().getHistory().writeTo(trace, request.arrivalNanos(), nowNanos);
        }
    }

    @Override
    RequestTimeline buildTimeline() {
        return buildTimeline(
                part == null ? null : part.getPipeline().getHistory().findAwaitedTask());
    }

    @Override
    public int getReplanCount() {
        return replanCount;
    }
}
