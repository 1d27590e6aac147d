package io.shunt.query.execution.sweep;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.ShuntException;
import io.shunt.protocol.FeatureGate;
import io.shunt.protocol.Pin;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.codec.ResultPages;
import io.shunt.protocol.codec.RuleCodec;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.PartQuery;
import io.shunt.protocol.wire.QueryTrace;
import io.shunt.protocol.wire.RecallQuery;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.protocol.wire.SweepQuery;
import io.shunt.query.admission.MemoryBudget;
import io.shunt.query.admission.PinRounds;
import io.shunt.query.execution.ClientRequest;
import io.shunt.query.execution.QueryExecution;
import io.shunt.query.execution.QueryTracker;
import io.shunt.query.execution.delta.DeltaService;
import io.shunt.query.execution.pipeline.PipelineFactory;
import io.shunt.query.execution.pipeline.RowPipeline;
import io.shunt.query.execution.read.RowCounter;
import io.shunt.query.execution.result.PartAggregation;
import io.shunt.query.execution.task.RemoteTask;
import io.shunt.query.execution.trace.PlanHistory;
import io.shunt.query.execution.trace.RequestTimeline;
import io.shunt.query.plan.Plan;
import io.shunt.query.plan.PlanNode;
import io.shunt.query.plan.Planner;
import io.shunt.query.plan.Snapshot;
import io.shunt.rules.RuleValidator;
import io.shunt.rules.ScanFilter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The root of a sweep. It has each part computed by the home of its stations, pins once meanwhile, and merges results that all
 * have the pinned snapshot.
 */
public final class SweepExecution extends QueryExecution {
    /**
     * Most sweeps end within this time. One that runs longer counts its rows and may need a newer version, and a repeat of
     * its call finds its finished parts for as long.
     */
    static final long SHORT_SWEEP_NANOS = MILLISECONDS.toNanos(500);

    private final SweepQuery query;
    private final PinRounds pins;
    private final PartRouter router;
    private final DeltaService deltas;
    private final PlanHistory history;
    private final List<ExchangeSource> sources = new ArrayList<>();
    private final Map<String, String> homeIdByStation = new HashMap<>();
    private final MemoryBudget.Reservation memory;
    private long reservedBytes;
    private @Nullable Plan plan;
    /** {@link #query}, with a scorer digest only if the last pin found that inactive. */
    private SweepQuery partQuery;

    private long versionCheckedNanos;
    private @Nullable RowCounter counter;
    /** Null unless the parts have started and the first pin is outstanding. */
    private @Nullable Speculation speculation;

    /** Parts that started under an earlier pin. After a {@code failure}, they have been released. */
    private record Speculation(long topologyEpoch, @Nullable Failure failure) {}

    /** Throws {@link ShuntException} if the window or the filter is invalid. */
    public SweepExecution(
            ClientRequest request, QueryTracker tracker, PipelineFactory pipelines, PinRounds pins, PartRouter router) {
        super(request, tracker);
        this.query = request.message().getSweep();
        this.partQuery = query;
        this.pins = pins;
        this.router = router;
        this.deltas = pipelines.getDeltaService();
        this.history = tracker.createHistory();
        this.memory = pipelines.createReservation(getQueryId());
        Instant from = ScanCodec.decodeTime(query.getFrom());
        Instant to = ScanCodec.decodeTime(query.getTo());
        if (to.isBefore(from)) {
            throw ShuntException.invalidArgument("to=" + to + " is before from=" + from);
        }
        if (query.getWhere().getSerializedSize() > Limits.MAX_FILTER_BYTES) {
            throw new ShuntException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "where has %d bytes, expected at most %d"
                            .formatted(query.getWhere().getSerializedSize(), Limits.MAX_FILTER_BYTES));
        }
        if (query.hasRecall() && query.hasScorerDigest()) {
            throw ShuntException.invalidArgument("a recall takes no scorer_digest");
        }
        if (query.hasWhere()) {
            ScanFilter.validate(RuleCodec.decode(query.getWhere()));
        }
    }

    public static void checkRowCount(long rowCount) {
        if (rowCount > Limits.MAX_ROWS_PER_SWEEP) {
            throw new ShuntException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the sweep selects over %d rows; narrow its window, stations or filter"
                            .formatted(Limits.MAX_ROWS_PER_SWEEP));
        }
    }

    /** Returns the heap that a sweep's {@code where} and proposal take in its root, and again in each part. */
    static long estimateRequestBytes(SweepQuery query) {
        return ScanFilter.estimateParsedBytes(query.getWhere())
                + query.getRecall().getProposal().size();
    }

    @Override
    protected void start(long nowNanos) {
        memory.reserve(estimateRequestBytes(query));
        versionCheckedNanos = nowNanos;
        requestPin(pins, this::onPinned);
        Pin newestPin = pins.findNewestPin();
        // The parts of a recall, or of an earlier attempt, would lose their work to a request under an outdated
        // topology.
        if (!query.hasRecall()
                && query.getPartCoordinatorsCount() == 0
                && newestPin != null
                && newestPin.ruleVersion() > 0
                && newestPin.topology().getEpoch() == router.getTopology().getEpoch()) {
            startPartsBeforePin(newestPin, nowNanos);
        }
    }

    /** The parts run while the catalog answers. Nothing of theirs reaches the caller unless the sweep's own pin confirms them. */
    private void startPartsBeforePin(Pin newestPin, long nowNanos) {
        try {
            planParts(newestPin, selectSnapshot(newestPin), nowNanos);
        } catch (ShuntException _) {
            // The sweep's own pin decides whether it is refused.
            return;
        }
        speculation = new Speculation(router.getTopology().getEpoch(), null);
        startParts(nowNanos);
    }

    /**
     * The pin's topology has every station and replica that a writer used before this sweep arrived. Parts that started under
     * the same epoch and snapshot therefore read the right replicas, and they did so after that arrival.
     */
    private void onPinned(Pin pin) {
        long nowNanos = nanoTime();
        Speculation earlyStart = speculation;
        speculation = null;
        Snapshot previousSnapshot = plan == null ? null : plan.getSnapshot();
        Snapshot snapshot = selectSnapshot(pin);
        if (earlyStart == null
                || earlyStart.topologyEpoch() != router.getTopology().getEpoch()
                || !snapshot.equals(previousSnapshot)) {
            if (earlyStart != null) {
                // New parts rebase the cache's verdicts for later sweeps too, which running ones would not.
                sources.forEach(source -> source.release(nowNanos));
                sources.clear();
            }
            planParts(pin, snapshot, nowNanos);
            startParts(nowNanos);
        } else if (earlyStart.failure() != null) {
            fail(earlyStart.failure());
            return;
        }
        if (request.message().getProgressIntervalMicros() > 0) {
            sendProgress(nowNanos);
        }
        onPartResult();
    }

    /** Throws {@link ShuntException} if the sweep cannot run under {@code pin}. */
    private Snapshot selectSnapshot(Pin pin) {
        pin.topology()
                .checkStationsKnown(
                        ScanCodec.decodeTime(query.getFrom()), tracker.getLoop().wallTimeMillis());
        ClusterState state = pin.topology().getState();
        String feature = FeatureGate.V0_6.isOpen(state)
                ? null
                : RuleValidator.findGatedFeature(RuleCodec.decode(query.getWhere()));
        if (feature != null) {
            FeatureGate.V0_6.requireOpen(state, feature);
        }
        Snapshot active = query.getRecall().hasStep()
                ? Snapshot.ofJob(query.getRecall().getStep().getSnapshot(), pin)
                : Snapshot.of(pin);
        return query.hasScorerDigest() ? active.withScorers(pin.topology(), query.getScorerDigest()) : active;
    }

    private void planParts(Pin pin, Snapshot snapshot, long nowNanos) {
        partQuery = snapshot.scorerDigest() == pin.getScorerDigest()
                ? query.toBuilder().clearScorerDigest().build()
                : query;
        // A step has one part, although its group may have several homes, because each part would leave other slices.
        boolean isStep = query.getRecall().hasStep();
        plan = Planner.planSweep(
                query,
                snapshot,
                router.getTopology(),
                station -> selectHomeId(isStep ? query.getStations(0) : station, nowNanos));
        checkScorerChange(pin);
    }

    private void startParts(long nowNanos) {
        List<String> previousCoordinators =
                sources.isEmpty() ? query.getPartCoordinatorsList() : listPartCoordinators();
        List<ExchangeSource> previousSources = List.copyOf(sources);
        List<PlanNode.Exchange.Part> parts =
                ((PlanNode.Exchange) requireNonNull(plan).getLeaf()).parts();
        sources.clear();
        var statistics = new PartStatistics();
        for (PlanNode.Exchange.Part part : parts) {
            String previousCoordinator =
                    previousCoordinators.size() == parts.size() ? previousCoordinators.get(sources.size()) : null;
            sources.add(new ExchangeSource(
                    this, router, history, statistics, part, createPartRequest(part, plan.getSnapshot())));
            sources.getLast().start(previousCoordinator, nowNanos);
            if (previousSources.size() == parts.size()) {
                sources.getLast().takeOver(previousSources.get(sources.size() - 1));
            }
        }
        previousSources.forEach(source -> source.release(nowNanos));
    }

    /** A rebase keeps the parts that are running, although their groups may have moved. */
    private String selectHomeId(String station, long nowNanos) {
        return homeIdByStation.computeIfAbsent(
                station, _ -> router.selectHomeId(station, request.getTimeoutNanos(), nowNanos));
    }

    /** A preview compares no past verdicts. */
    private void checkScorerChange(Pin pin) {
        RecallQuery recall = query.getRecall();
        if (query.hasRecall() && recall.getProposal().isEmpty() && !recall.getIgnoresScorerChange()) {
            pin.topology().checkScorersUnchanged(recall.getSinceVersion());
        }
    }

    private Request createPartRequest(PlanNode.Exchange.Part part, Snapshot snapshot) {
        return Request.newBuilder()
                .setProgressIntervalMicros(query.hasRecall() ? request.message().getProgressIntervalMicros() : 0)
                .setTraceParent(getTraceParent())
                .setSweep(partQuery.toBuilder()
                        .setQueryId(getQueryId())
                        .clearCallId()
                        .clearPartCoordinators()
                        .setAllStations(false)
                        .clearStations()
                        .addAllStations(part.stations()))
                .setPart(PartQuery.newBuilder()
                        .setRuleVersion(snapshot.ruleVersion())
                        .setContentHash(snapshot.contentHash())
                        .setMatchingVersion(snapshot.matchingVersion())
                        .setScorerDigest(snapshot.scorerDigest())
                        .addAllScorerNames(snapshot.scorerNames())
                        .addAllOnDemandScorerIndexes(snapshot.onDemandScorers().indexes())
                        .setTopologyEpoch(router.getTopology().getEpoch())
                        .setTokenHash(requireNonNullElse(request.key().client().getTokenHash(), ByteString.EMPTY))
                        .setCallId(query.getCallId()))
                .build();
    }

    private void reserveResultBytes() {
        long resultBytes = history.sumPartResultBytes();
        memory.reserve(resultBytes - reservedBytes);
        reservedBytes = resultBytes;
    }

    /** Before the pin, the cause may be an outdated snapshot or topology, so the failure waits for it. */
    void onPartFailure(Failure failure, long nowNanos) {
        if (speculation == null) {
            fail(failure);
        } else {
            speculation = new Speculation(speculation.topologyEpoch(), failure);
            sources.forEach(source -> source.release(nowNanos));
        }
    }

    boolean isShed() {
        Failure failure = speculation != null && speculation.failure() != null ? speculation.failure() : getFailure();
        return failure != null && failure.getCode().equals(ErrorCode.OVERLOADED.name());
    }

    void onPartResult() {
        if (speculation != null) {
            return;
        }
        Snapshot snapshot = requireNonNull(plan).getSnapshot();
        List<ResultPages> results = new ArrayList<>(sources.size());
        long rowCount = 0;
        for (ExchangeSource source : sources) {
            ResultPages result = source.findResult();
            if (result == null) {
                continue;
            }
            ResultSummary summary = requireNonNull(result.findCompleteSummary());
            if (summary.getRuleVersion() != snapshot.ruleVersion()
                    || summary.getScorerDigest() != snapshot.scorerDigest()) {
                // Another root of the same call has rebased the part. A new pin has at least that root's version.
                requestPin(pins, this::onPinned);
                return;
            }
            results.add(result);
            // A recall counts far more rows than it holds.
            rowCount += query.hasRecall()
                    ? result.listPages().stream().mapToLong(List::size).sum()
                    : summary.getRowCount();
            checkRowCount(rowCount);
        }
        if (results.size() == sources.size()) {
            reserveResultBytes();
            respond(ResultSummary.newBuilder(), new PartAggregation(results, reservedBytes, deltas));
        } else {
            stopResponding();
        }
    }

    @Override
    protected void onTick(long nowNanos) {
        reserveResultBytes();
        sources.forEach(source -> source.restartIfIdle(nowNanos));
        if (speculation != null) {
            return;
        }
        if (nowNanos - versionCheckedNanos > SHORT_SWEEP_NANOS
                && sources.stream().anyMatch(ExchangeSource::lacksRuleVersion)) {
            versionCheckedNanos = nowNanos;
            pins.add(pin -> runStep(() -> {
                if (!isResponding() && pin.ruleVersion() > getRuleVersion()) {
                    onPinned(pin);
                }
            }));
        }
        if (plan != null
                && counter == null
                && !query.hasRecall()
                && nowNanos - request.arrivalNanos() > SHORT_SWEEP_NANOS) {
            counter = new RowCounter(
                    this,
                    plan.getSnapshot(),
                    router.getTaskTracker(),
                    router.getTopology(),
                    tracker.getLoop().random());
        }
        if (counter != null) {
            counter.continueReads(nowNanos);
        }
    }

    @Override
    protected void onEnded(long nowNanos) {
        memory.release();
        if (getFailure() != null || request.message().getProgressIntervalMicros() == 0) {
            sources.forEach(source -> source.release(nowNanos));
        } else if (request.deadlineNanos() - nowNanos > SHORT_SWEEP_NANOS) {
            tracker.getLoop().schedule(SHORT_SWEEP_NANOS, () -> sources.forEach(source -> source.release(nanoTime())));
        }
    }

    @Override
    protected List<String> listPartCoordinators() {
        return sources.stream().map(ExchangeSource::getCoordinatorId).toList();
    }

    @Override
    protected long getReadRowCount() {
        return sources.stream().mapToLong(ExchangeSource::getReadRowCount).sum();
    }

    @Override
    protected Failure describeDelay() {
        RemoteTask task = history.findAwaitedTask();
        return Failures.create(
                ErrorCode.DEADLINE_EXCEEDED,
                task == null || task.getNode().isSuspect()
                        ? "cause=silence: no coordinator of a part answered"
                        : "cause=queue: waiting for " + task);
    }

    @Override
    public @Nullable Plan findPlan() {
        return plan;
    }

    @Override
    protected @Nullable RowPipeline findPipeline() {
        return null;
    }

    @Override
    protected void writeHistory(QueryTrace.Builder trace, long nowNanos) {
        history.writeTo(trace, request.arrivalNanos(), nowNanos);
        sources.forEach(source -> source.writePartTrace(trace, request.arrivalNanos()));
    }

    @Override
    protected @Nullable RequestTimeline buildTimeline() {
        RemoteTask task = history.findAwaitedTask();
        RequestTimeline timeline = buildTimeline(task);
        // The timelines of the parts begin at the pin, and a silent coordinator has none.
        boolean wasPinnedLate =
                timeline.pinnedNanos() > timeline.sentNanos() + (timeline.endNanos() - timeline.sentNanos()) / 2;
        return wasPinnedLate || (task != null && task.getNode().isSuspect()) ? timeline : null;
    }

    @Override
    public int getReplanCount() {
        return history.getReplanCount()
                + sources.stream().mapToInt(ExchangeSource::getPartReplanCount).sum();
    }
}
