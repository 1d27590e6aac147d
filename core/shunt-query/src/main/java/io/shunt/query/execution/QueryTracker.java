package io.shunt.query.execution;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.codec.RowVerdictCodec;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CoordinatorStatus;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.ExecutionMessage;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.ProbeReply;
import io.shunt.protocol.wire.Request;
import io.shunt.query.admission.ScreenDelayMeter;
import io.shunt.query.cost.SchedulerConfig;
import io.shunt.query.execution.pipeline.Row;
import io.shunt.query.execution.pipeline.RowLedger;
import io.shunt.query.execution.pipeline.RowPipeline;
import io.shunt.query.execution.result.Aggregation;
import io.shunt.query.execution.result.DecisionRecorder;
import io.shunt.query.execution.result.DetailedAggregation;
import io.shunt.query.execution.result.ExplainerCache;
import io.shunt.query.execution.result.RefusalSender;
import io.shunt.query.execution.result.RowAggregation;
import io.shunt.query.execution.sweep.PartTask;
import io.shunt.query.execution.task.SchedulerMetrics;
import io.shunt.query.execution.trace.PlanHistory;
import io.shunt.query.execution.trace.RequestTimeline;
import io.shunt.query.plan.Snapshot;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/** The running queries of a coordinator. It tells the observers when one ends. */
public final class QueryTracker {
    private static final int MAX_RUNNING_QUERY_COUNT = 100_000;

    private static final int MAX_EARLY_CANCELLATION_COUNT = 4_096;

    /** A cancellation can overtake its request, because a large frame is parsed in the background. */
    private final SequencedSet<ClientRequest.Key> earlyCancellations = new LinkedHashSet<>();

    /** A root also cancels each finished part, which must not displace the cancellations of clients. */
    private final SequencedSet<ClientRequest.Key> earlyPartCancellations = new LinkedHashSet<>();

    private final NodeContext context;
    private final SchedulerConfig config;
    private final List<QueryObserver> observers;
    private final DecisionRecorder decisionRecorder;
    private final SchedulerMetrics metrics;
    private final RefusalSender refusals;
    private final PageScheduler pageScheduler;
    private final Map<ClientRequest.Key, QueryExecution> queryByKey = new LinkedHashMap<>();
    private final ScreenDelayMeter screenDelays = new ScreenDelayMeter();
    private final TickSchedule ticks = new TickSchedule();

    private final RowVerdictCodec rowCodec = new RowVerdictCodec();
    private final ExplainerCache explainers = new ExplainerCache();

    public QueryTracker(
            NodeContext context,
            SchedulerConfig config,
            List<QueryObserver> observers,
            DecisionRecorder decisionRecorder,
            SchedulerMetrics metrics,
            RefusalSender refusals) {
        this.context = context;
        this.config = config;
        this.observers = observers;
        this.decisionRecorder = decisionRecorder;
        this.metrics = metrics;
        this.refusals = refusals;
        this.pageScheduler = new PageScheduler(context.loop());
        context.metrics().registerGauge("running_queries", queryByKey::size);
    }

    public EventLoop getLoop() {
        return context.loop();
    }

    public SchedulerConfig getConfig() {
        return config;
    }

    RefusalSender getRefusalSender() {
        return refusals;
    }

    public PageScheduler getPageScheduler() {
        return pageScheduler;
    }

    String getNodeId() {
        return context.nodeId();
    }

    public PlanHistory createHistory() {
        return new PlanHistory(metrics);
    }

    public Aggregation aggregateRows(RowPipeline pipeline, List<Row> rows) {
        return new RowAggregation(pipeline, rows, rowCodec);
    }

    /** Adds match details if {@code request} asks for them. The parts of a sweep add their own. */
    Aggregation addDetails(Aggregation aggregation, Snapshot snapshot, ClientRequest request) {
        boolean needsDetails = request.message().getScreen().getMatchDetails()
                || request.message().getSweep().getMatchDetails();
        return needsDetails && aggregation instanceof RowAggregation rows
                ? new DetailedAggregation(rows, explainers, snapshot, request)
                : aggregation;
    }

    public ScreenDelayMeter getScreenDelays() {
        return screenDelays;
    }

    public int getRunningCount() {
        return queryByKey.size();
    }

    public DecisionRecorder getDecisionRecorder() {
        return decisionRecorder;
    }

    /** Starts a query, unless its request was cancelled or repeats one that is still running. */
    public void startQuery(QueryExecution query) {
        if (queryByKey.size() >= MAX_RUNNING_QUERY_COUNT) {
            throw new ShuntException(ErrorCode.OVERLOADED, "cause=coordinator: running_queries=" + queryByKey.size());
        }
        if (!getEarlyCancellations(query.request.key()).contains(query.request.key())
                && queryByKey.putIfAbsent(query.request.key(), query) == null) {
            ticks.addQuery(query);
            query.runStart();
        }
    }

    void setFirstTickNanos(QueryExecution query, long timeNanos) {
        ticks.setFirstTickNanos(query, timeNanos);
    }

    public void tick(boolean isHealthy, long nowNanos) {
        for (QueryExecution query : ticks.listDueQueries(nowNanos)) {
            query.tick(isHealthy, nowNanos);
        }
    }

    public void cancelQuery(ClientRequest.Key key, long delayNanos) {
        QueryExecution query = queryByKey.get(key);
        if (query != null) {
            query.cancel(delayNanos);
        } else if (getEarlyCancellations(key).add(key)
                && getEarlyCancellations(key).size() > MAX_EARLY_CANCELLATION_COUNT) {
            getEarlyCancellations(key).removeFirst();
        }
    }

    private SequencedSet<ClientRequest.Key> getEarlyCancellations(ClientRequest.Key key) {
        return key.client().getTokenHash() != null ? earlyCancellations : earlyPartCancellations;
    }

    public void cancelQueriesOf(Peer client) {
        queryByKey.keySet().stream()
                .filter(key -> key.client().equals(client))
                .toList()
                .forEach(key -> cancelQuery(key, 0));
    }

    /** Tells a root which of its parts are running here. */
    public void answerProbe(Peer root, long probe, CoordinatorStatus status) {
        ProbeReply.Builder reply = ProbeReply.newBuilder().setProbe(probe).setLoad(PartTask.toNodeLoad(status));
        queryByKey.forEach((key, query) -> {
            if (key.client().equals(root)) {
                reply.addTaskIds(key.requestId());
                RowPipeline pipeline = query.nanoTime() - query.request.arrivalNanos() > config.memoryNanos
                        ? query.findPipeline()
                        : null;
                if (pipeline != null && !pipeline.isClosed()) {
                    RowLedger ledger = pipeline.getLedger();
                    reply.putProgressByTaskId(
                            key.requestId(),
                            query.getReadRowCount() + ledger.getRows().size() - ledger.getUnfinishedCount());
                }
            }
        });
        root.send(Envelope.newBuilder()
                .setExecution(ExecutionMessage.newBuilder().setProbeReply(reply))
                .build());
    }

    /** A large screen's delay is its own work. */
    private void recordScreenDelay(ClientRequest request, long elapsedNanos) {
        Request message = request.message();
        if (message.hasScreen() && message.getScreen().getScansCount() <= config.maxBatchRowCount) {
            screenDelays.recordScreen(elapsedNanos, request.getTimeoutNanos());
        }
    }

    public void reportRefusal(ClientRequest request, ErrorCode code) {
        // Any other refusal is of a request that arrived late.
        if (code == ErrorCode.OVERLOADED) {
            recordScreenDelay(request, request.getTimeoutNanos());
        }
        var timeline = RequestTimeline.createRefused(request.message(), request.getSentNanos(), request.arrivalNanos());
        observers.forEach(observer -> observer.onSlowRequest(timeline));
    }

    void onEnded(QueryExecution query) {
        queryByKey.remove(query.request.key());
        ticks.removeQuery(query);
        long elapsedNanos = query.nanoTime() - query.request.getSentNanos();
        Failure failure = query.getFailure();
        boolean wasShed = failure != null && failure.getMessage().startsWith("cause=capacity");
        // A full loop keeps its input waiting for less than this. The rest is the stall of a client or of this node.
        long waitNanos = Math.min(elapsedNanos - query.getElapsedNanos(), 2 * config.maxBatchNanos);
        recordScreenDelay(
                query.request, wasShed ? query.request.getTimeoutNanos() : waitNanos + query.getElapsedNanos());
        if (RequestTimeline.isSlow(query.request.message(), failure == null, elapsedNanos)) {
            RequestTimeline timeline = query.buildTimeline();
            if (timeline != null) {
                observers.forEach(observer -> observer.onSlowRequest(timeline));
            }
        }

        if (!query.isCancelled()) {
            for (QueryObserver observer : observers) {
                observer.onQueryEnded(query);
            }
        }
    }

    /** Throws {@link IllegalStateException} if a running query has lost or duplicated a row. It visits every row. */
    public void checkInvariants() {
        for (QueryExecution query : queryByKey.values()) {
            RowPipeline pipeline = query.findPipeline();
            if (pipeline != null && !pipeline.isClosed()) {
                pipeline.checkEveryRow();
            }
        }
    }
}
