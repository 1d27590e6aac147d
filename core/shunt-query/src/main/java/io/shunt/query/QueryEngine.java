package io.shunt.query;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.api.ShuntException;
import io.shunt.protocol.CoordinatorRouting;
import io.shunt.protocol.Pin;
import io.shunt.protocol.ScanWriter;
import io.shunt.protocol.Topology;
import io.shunt.protocol.VersionPinner;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.LargeRequestQueue;
import io.shunt.protocol.runtime.LocalPeer;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.CoordinatorStatus;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.GroupMoves;
import io.shunt.protocol.wire.LoadReport;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.Request;
import io.shunt.query.admission.AdmissionController;
import io.shunt.query.admission.Batcher;
import io.shunt.query.admission.HeapBudget;
import io.shunt.query.admission.InputShedder;
import io.shunt.query.admission.LoadMeter;
import io.shunt.query.admission.MemoryBudget;
import io.shunt.query.admission.OverloadController;
import io.shunt.query.admission.PinRounds;
import io.shunt.query.admission.SweepThrottle;
import io.shunt.query.assignment.AssignmentTracker;
import io.shunt.query.assignment.SlowStart;
import io.shunt.query.cost.CostModel;
import io.shunt.query.cost.Lane;
import io.shunt.query.cost.Optimizer;
import io.shunt.query.cost.SchedulerConfig;
import io.shunt.query.execution.ClientRequest;
import io.shunt.query.execution.QueryObserver;
import io.shunt.query.execution.QueryTracker;
import io.shunt.query.execution.delta.DeltaService;
import io.shunt.query.execution.pipeline.NodeSelector;
import io.shunt.query.execution.pipeline.PipelineFactory;
import io.shunt.query.execution.pipeline.RowScheduler;
import io.shunt.query.execution.result.DecisionRecorder;
import io.shunt.query.execution.result.RefusalSender;
import io.shunt.query.execution.screen.ScreenExecution;
import io.shunt.query.execution.screen.ScreenMetrics;
import io.shunt.query.execution.screen.StoreExecution;
import io.shunt.query.execution.sweep.PartRegistry;
import io.shunt.query.execution.sweep.PartRouter;
import io.shunt.query.execution.sweep.PartSubscription;
import io.shunt.query.execution.sweep.SweepExecution;
import io.shunt.query.execution.task.HealthMonitor;
import io.shunt.query.execution.task.SchedulerMetrics;
import io.shunt.query.execution.task.TaskTracker;
import io.shunt.query.execution.task.WorkerBorrower;
import io.shunt.query.replan.Reoptimizer;
import io.shunt.query.reuse.ResultReuse;
import io.shunt.query.scoring.ScoreRecovery;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the screens, sweeps and stores of one coordinator. While it has work it ticks: it reviews the running tasks,
 * expires queries, and sends the pins, writes and batches that are due. Only the event loop calls it.
 */
public final class QueryEngine implements Component {
    /** A pin that has been outstanding this long, beyond the round trips, counts as a full load. */
    private static final double FULL_LOAD_PIN_WAIT_NANOS = MILLISECONDS.toNanos(50);

    /** Below it, the price of the intake nodes is too low to keep scoring on overloaded join workers. */
    private static final double BUSY_INTAKE_UTILIZATION = 0.5;

    private final NodeContext context;
    private final EventLoop loop;
    private final SchedulerConfig config;
    private final CostModel model;
    private final HealthMonitor health;
    private final WorkerBorrower borrower;
    private final TaskTracker tasks;
    private final QueryTracker queries;
    private final ScoreRecovery scoreRecovery;
    private final PipelineFactory screens;
    private final PipelineFactory sweeps;
    private final AssignmentTracker assignments;
    private final SlowStart slowStart = new SlowStart();
    private final PartRouter router;
    private final PartRegistry parts;
    private final PinRounds pins;
    private final RefusalSender refusals;
    private final Batcher batcher;
    private final ScreenMetrics screenMetrics;
    private final LoadMeter loadMeter;
    private final InputShedder shedder;
    private final OverloadController overload;
    private final MemoryBudget memory;
    private final LargeRequestQueue largeRequests;
    private final Supplier<CoordinatorStatus> statusSource = this::getStatus;
    private CoordinatorStatus status = CoordinatorStatus.getDefaultInstance();
    private long statusNanos = Long.MIN_VALUE;
    private long topologyEpoch = -1;
    /** The epoch in which the routes last changed. Clients need no later one. */
    private long routesEpoch;

    private boolean draining;
    private boolean dispatchScheduled;
    private boolean defersInput;
    /** -1 while the engine is idle. */
    private long tickDueNanos = -1;

    private long reviewedAtNanos;

    public QueryEngine(
            NodeContext context,
            SchedulingPolicy policy,
            HeapBudget heap,
            long reuseCacheBytes,
            VersionPinner pinner,
            DeltaService deltas,
            ScanWriter writer,
            List<QueryObserver> observers,
            DecisionRecorder decisionRecorder) {
        this.context = context;
        loop = context.loop();
        config = policy.config();
        model = new CostModel(config);
        health = new HealthMonitor(context, config, model, LocalPeer.createLoopback(context.nodeId(), loop, this));
        borrower = new WorkerBorrower(config, model.getJoinPool(), health);
        context.metrics().registerGauge("borrowed_workers", model.getJoinPool()::getBorrowedCount);
        var metrics = new SchedulerMetrics(context.metrics());
        tasks = new TaskTracker(
                config,
                model,
                health,
                new Reoptimizer(config, new Optimizer(model, policy.scorerOrder()), policy.rules()),
                metrics,
                loop.random());
        pins = new PinRounds(pinner, loop, pin -> onTopology(pin.topology()));
        pins.setDelayedStartListener(this::scheduleDispatch);
        refusals = new RefusalSender(loop, pins);
        queries = new QueryTracker(context, config, observers, decisionRecorder, metrics, refusals);
        scoreRecovery = new ScoreRecovery(context, config, model);
        memory = new MemoryBudget(heap);
        largeRequests = new LargeRequestQueue(loop::nanoTime, loop::schedule, heap.getMaxHeapBytes());
        assignments = new AssignmentTracker(context, this::measureLoad);
        loadMeter = new LoadMeter(loop, config, assignments::hasCalmPeers);
        batcher = new Batcher(config, model, loadMeter, pins, writer, queries::getRunningCount);
        var selector = new NodeSelector(config, model, policy.ranking(), health, loop.random());
        var results = new ResultReuse(loop, context.metrics(), config, model, deltas, reuseCacheBytes);
        screens = new PipelineFactory(
                new RowScheduler(Lane.SCREEN, config, model, selector, tasks, batcher),
                memory,
                scoreRecovery,
                deltas,
                results);
        sweeps = new PipelineFactory(
                new RowScheduler(Lane.SWEEP, config, model, selector, tasks, batcher),
                memory,
                scoreRecovery,
                deltas,
                results);
        router = new PartRouter(tasks, assignments);
        parts = new PartRegistry(sweeps, router, loop);
        screenMetrics = new ScreenMetrics(context.metrics());
        shedder = new InputShedder(config);
        overload = new OverloadController(loop);
        context.metrics().registerGauge("buffered_row_bytes", memory::getUsedBytes);
    }

    /** Sets the node's CPU quota. Below one core, it limits the spare time that the event loop spends on short batches. */
    public void setCpuCores(double cores) {
        batcher.setCpuCores(cores);
    }

    @Override
    public void start() {
        pins.add(_ -> {});
        scheduleDispatch();
    }

    @Override
    public void onTopology(Topology topology) {
        if (topology.getEpoch() > topologyEpoch) {
            topologyEpoch = topology.getEpoch();
            pins.onTopology(topology);
            if (assignments.adoptTopology(topology)) {
                routesEpoch = topologyEpoch;
                health.setTopology(topology, assignments.getAssignment());
            }
        }
    }

    public Topology getTopology() {
        return assignments.getTopology();
    }

    /** Returns the live home of {@code station}, or null if the station is unknown. */
    public @Nullable Member findHome(String station) {
        return getTopology().findGroup(station) == null
                ? null
                : getTopology().findMember(router.selectHomeId(station, 0, loop.nanoTime()));
    }

    /** Returns whether this coordinator is far slower than its peers. */
    public boolean isOutlier() {
        return assignments.isOutlier();
    }

    public GroupMoves getGroupMoves() {
        return assignments.getAssignment().getMoves();
    }

    /** Returns the request that {@code message} makes, after {@code delayNanos} in queues. */
    public ClientRequest createRequest(Peer client, Request message, long delayNanos) {
        long nowNanos = loop.nanoTime();
        long deadlineNanos = nowNanos - delayNanos + MICROSECONDS.toNanos(message.getTimeoutMicros());
        return new ClientRequest(
                new ClientRequest.Key(client, message.getId()), message, nowNanos, deadlineNanos, statusSource);
    }

    /** Starts an authorized screen, sweep or store. Throws {@link ShuntException} if it is refused at once. */
    public void submit(ClientRequest request) {
        assignments.recordRequest(request.message().getRoutingStation());
        admitRequest(request);
        long delayNanos = Math.min(batcher.getIntervalNanos(), batcher.getMaxDelayNanos(request.getTimeoutNanos()));
        // Input waits for the tick only while that is a small part of the wait for a batch.
        defersInput = delayNanos >= 4 * config.tickNanos;
        scheduleDispatch();
        if (request.message().hasSweep()) {
            // Sweeps are few, and cannot read before their pin.
            queries.startQuery(new SweepExecution(request, queries, sweeps, pins, router));
            loop.execute(pins::flush);
        } else if (request.message().hasScreen()) {

            queries.startQuery(
                    new ScreenExecution(request, queries, screens, pins, batcher, largeRequests, screenMetrics));
        } else {

            new StoreExecution(request, queries, screens, pins, batcher, largeRequests).start();
        }
    }

    /** Answers a request that was not started. */
    public void refuseRequest(ClientRequest request, Failure failure) {
        refusals.refuseRequest(request, failure);
        batcher.schedulePin(request.deadlineNanos() - request.arrivalNanos(), loop.nanoTime());
        scheduleDispatch();
    }

    /** Passes the pin of the next shared round to {@code onPinned}. */
    public Cancellable requestPin(Consumer<Pin> onPinned) {

        scheduleDispatch();
        return pins.add(onPinned);
    }

    private void admitRequest(ClientRequest request) {
        try {
            shedder.checkWait(
                    request.arrivalNanos() - request.getSentNanos(),
                    request.getTimeoutNanos(),
                    isPartitionedFromCatalog(),
                    request.arrivalNanos());
            overload.admitRequest(request.message(), request.getTimeoutNanos(), request.arrivalNanos());
            if (request.message().hasSweep() && !request.message().hasPart()) {
                assignments.getSweepThrottle().admitSweep(request.message(), request.getTimeoutNanos());
            }
        } catch (ShuntException e) {
            queries.reportRefusal(request, e.getCode());
            throw e;
        }
    }

    /** Handles the messages of other nodes, and the cancellations of clients. */
    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        ClientMessage message = envelope.getClient();
        if (message.hasCancelRequestId()) {
            var key = new ClientRequest.Key(sender, message.getCancelRequestId());
            queries.cancelQuery(key, delayNanos);
            parts.releasePart(key);
            if (message.getIsSweepShed() && sender.getTokenHash() == null) {
                sweeps.getScheduler().getAdmission().recordRemoteShed();
            }
        } else if (sender.getTokenHash() != null || !(envelope.hasExecution() || envelope.hasClient())) {
            return;
        } else if (message.hasRequest()) {
            startPart(createRequest(sender, message.getRequest(), delayNanos));
        } else if (envelope.getExecution().hasProbe()) {
            queries.answerProbe(sender, envelope.getExecution().getProbe(), getStatus());
        } else if (!assignments.tryHandle(sender, envelope.getExecution())) {
            scoreRecovery.onMessage(sender, envelope, delayNanos);
            tasks.onMessage(sender, envelope, loop.nanoTime(), delayNanos);
            scheduleDispatch();
        }
    }

    private void startPart(ClientRequest request) {
        request.message().getSweep().getStationsList().forEach(assignments::recordRequest);
        try {
            admitRequest(request);
            queries.startQuery(new PartSubscription(request, queries, parts, pins));
        } catch (ShuntException e) {
            request.fail(Failures.fromException(e));
        }
        scheduleDispatch();
    }

    @Override
    public void onDisconnect(Peer peer) {
        queries.cancelQueriesOf(peer);
        parts.onDisconnect(peer);
        tasks.onDisconnect(peer, loop.nanoTime());
        scheduleDispatch();
    }

    /** Dispatches after the input that has already arrived, so that one pass and one packet serve all of it. */
    private void scheduleDispatch() {
        if (!dispatchScheduled) {
            dispatchScheduled = true;
            loop.execute(this::dispatch);
        }
    }

    private void dispatch() {
        dispatchScheduled = false;
        long nowNanos = loop.nanoTime();
        if (tickDueNanos < 0) {
            model.refresh(nowNanos);
            batcher.refresh(nowNanos);
        }
        batcher.flushIfDue(nowNanos);
        screens.getScheduler().dispatch(nowNanos);
        sweeps.getScheduler().dispatch(nowNanos);
        if (tickDueNanos < 0 && hasWork()) {
            scheduleTick();
        }
    }

    private boolean hasWork() {
        return !isIdle()
                || tasks.hasRunningTasks()
                || health.isProbing()
                || pins.hasUnsentCallers()
                || batcher.hasPendingFlush();
    }

    private void scheduleTick() {
        tickDueNanos = loop.nanoTime() + config.tickNanos;
        if (defersInput) {
            loop.deferInput(tickDueNanos);
        }
        loop.schedule(config.tickNanos, this::tick);
    }

    private void tick() {
        long nowNanos = loop.nanoTime();
        long lateNanos = nowNanos - tickDueNanos;
        tickDueNanos = -1;
        if (!hasWork()) {
            return;
        }
        scheduleTick();

        loadMeter.recordTick(lateNanos);
        overload.recordTick(lateNanos, nowNanos);
        if (lateNanos > 2 * config.tickNanos) {
            tasks.recordOwnStall(lateNanos, nowNanos);
        }
        if (nowNanos - reviewedAtNanos >= config.maxBatchNanos / 2) {
            // Workers report at the pace of their batches.
            reviewedAtNanos = nowNanos;
            model.refresh(nowNanos);
            batcher.refresh(nowNanos);
            reviewBacklogs(nowNanos);
        }
        health.checkProbes(nowNanos);
        queries.tick(
                Math.max(getStatus().getOwnLoad(), loadMeter.getExternalLoad()) <= CoordinatorRouting.STALLING_LOAD,
                nowNanos);
        tasks.reviewTasks(nowNanos);
        scheduleDispatch();
    }

    /** Borrows workers for a backlog, and sheds queries if that is not enough. */
    private void reviewBacklogs(long nowNanos) {
        List<AdmissionController> lanes = List.of(
                screens.getScheduler().getAdmission(), sweeps.getScheduler().getAdmission());
        int borrowedCount = model.getJoinPool().getBorrowedCount();
        double rowNanos = model.predictBottleneckRowNanos();
        borrower.review(
                Math.max(lanes.getFirst().predictBacklogNanos(), lanes.getLast().predictBacklogNanos()),
                (lanes.getFirst().getUsedShare() + lanes.getLast().getUsedShare()) / model.getFairShare(),
                nowNanos);
        if (model.getJoinPool().getBorrowedCount() != borrowedCount) {
            model.refresh();
            lanes.forEach(lane -> lane.scaleCapacity(rowNanos / model.predictBottleneckRowNanos()));
        }
        lanes.forEach(lane -> lane.review(nowNanos));
        if (model.getIntakePool().getUtilization() > BUSY_INTAKE_UTILIZATION
                && lanes.getFirst().predictBacklogNanos() > config.maxBatchNanos) {
            // Plans avoid intake nodes that have reported being busy, so no task would renew that report.
            model.getIntakePool().getNodes().forEach(node -> health.refresh(node, nowNanos));
        }
    }

    /** Returns what this coordinator tells its callers about itself. It is recomputed once in a tick. */
    public CoordinatorStatus getStatus() {
        long nowNanos = loop.nanoTime();
        if (nowNanos >= statusNanos + config.tickNanos) {
            statusNanos = nowNanos;
            double pinLoad =
                    (pins.getWaitNanos(nowNanos) - 2 * model.getJoinPool().getRoundTripNanos())
                            / FULL_LOAD_PIN_WAIT_NANOS;
            double unusableShare = model.getJoinPool().getUnusableShare();
            loadMeter.setExternalLoad(Math.max(pinLoad, 2 * unusableShare * unusableShare));
            Member member = getTopology().findMember(context.nodeId());
            double minLoad = overload.isShedding(nowNanos) ? CoordinatorRouting.OVERLOAD : 0;
            status = CoordinatorStatus.newBuilder()
                    .setLoad((float) Math.max(minLoad, loadMeter.getLoad(nowNanos)))
                    .setOwnLoad((float) Math.max(minLoad, loadMeter.getMeasuredLoad(nowNanos)))
                    .setPeerLoad(assignments.getPeerLoad())
                    .setDeferredShare((float)
                            slowStart.updateDeferredShare(pins.findNewestPin(), loadMeter.getLoad(nowNanos), nowNanos))
                    .setDraining(draining
                            || !hasPinned()
                            || queries.getDecisionRecorder().isOverloaded()
                            || (member != null && member.getDraining()))
                    .setTopologyEpoch(routesEpoch)
                    .setMovesVersion(getGroupMoves().getVersion())
                    .build();
        }
        return status;
    }

    private LoadReport.Builder measureLoad() {
        double delayWeight = SweepThrottle.weighDelay(
                loadMeter.getBusyShare(loop.nanoTime()),
                model.getJoinPool(),
                assignments.isThrottlingSweeps()
                        || sweeps.getScheduler()
                                .getAdmission()
                                .competesWith(screens.getScheduler().getAdmission()));
        return LoadReport.newBuilder()
                .setLoad((float) loadMeter.getOwnLoad(loop.nanoTime()))
                .setScreenDelayShare(
                        (float) (delayWeight * queries.getScreenDelays().takeDelayShare()))
                .setIsUnavailable(getStatus().getDraining()
                        || getStatus().getDeferredShare() > 0
                        || getStatus().getLoad() > CoordinatorRouting.STALLING_LOAD);
    }

    /** Tells callers to prefer other coordinators. */
    public void drain() {
        draining = true;
    }

    public boolean hasPinned() {
        return pins.findNewestPin() != null;
    }

    /** Returns whether a pin has been outstanding for long. */
    private boolean isPartitionedFromCatalog() {
        return pins.getWaitNanos(loop.nanoTime()) > FULL_LOAD_PIN_WAIT_NANOS;
    }

    /** Probes the workers that have been quiet, and returns which kind has no responsive one yet, or null. */
    public @Nullable String probeWorkers() {
        long nowNanos = loop.nanoTime();
        boolean hasJoinWorker = health.probeForResponsiveNode(model.getJoinPool(), /* needsScorers= */ false, nowNanos);
        boolean hasIntakeNode =
                health.probeForResponsiveNode(model.getIntakePool(), /* needsScorers= */ false, nowNanos);
        boolean hasScorers = health.probeForResponsiveNode(model.getJoinPool(), /* needsScorers= */ true, nowNanos)
                || health.probeForResponsiveNode(model.getIntakePool(), /* needsScorers= */ true, nowNanos);
        scheduleDispatch();
        if (hasJoinWorker && hasIntakeNode) {
            return hasScorers
                    ? null
                    : "no worker that can run the active scorers answers coordinator=" + context.nodeId();
        }
        return "no %s answers coordinator=%s"
                .formatted(hasJoinWorker ? "intake node" : "rule or mixed worker", context.nodeId());
    }

    public boolean hasUnreachedWorker() {
        return health.hasUnreachedWorker();
    }

    /** Returns whether no query or store is running. */
    public boolean isIdle() {
        return queries.getRunningCount() == 0 && memory.getUsedBytes(Lane.SCREEN) == 0;
    }

    /** Throws {@link IllegalStateException} if a running query has lost or duplicated a row. It visits every row. */
    public void checkInvariants() {
        queries.checkInvariants();
    }
}
