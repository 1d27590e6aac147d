package io.shunt.client;

import io.shunt.api.ClusterInfo;
import io.shunt.api.DecisionFeedRequest;
import io.shunt.api.DecisionHistory;
import io.shunt.api.DecisionPage;
import io.shunt.api.ErrorCode;
import io.shunt.api.ParcelHistory;
import io.shunt.api.QueryResult;
import io.shunt.api.RecallRequest;
import io.shunt.api.RuleChange;
import io.shunt.api.RuleChangePreview;
import io.shunt.api.RuleSet;
import io.shunt.api.RuleStatistics;
import io.shunt.api.RuleVersion;
import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.api.ShuntException;
import io.shunt.api.SweepRequest;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.DecisionCodec;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.AdminRequest;
import io.shunt.protocol.wire.AdminResponse;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.DecisionReport;
import io.shunt.protocol.wire.DecisionsRequest;
import io.shunt.protocol.wire.GetRules;
import io.shunt.protocol.wire.Request;
import io.shunt.transport.NettyEventLoop;
import io.shunt.transport.NettyNetwork;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An asynchronous, thread-safe client of a Shunt cluster. One instance serves a whole process.
 *
 * <p>Every future completes by its deadline, with a complete answer or a {@link ShuntException}. Cancelling a future
 * ends its work, although a write that was already sent may still take effect. Dependent actions run one at a
 * time, on a thread that does no I/O. If one waits for 20 ms or computes for 100 ms, the later ones continue on a new thread,
 * and so overlap with it. No query or read of the active rules delivers a rule version below one that
 * any call has delivered, except a recall that {@linkplain RecallRequest#allowsOlderVersion opts out}.
 *
 * <p>The client moves requests away from a coordinator that is silent, slow or unavailable. Each request is sent and
 * validated on its own, so invalid input fails only the request that holds it.
 */
public final class ShuntClient implements AutoCloseable {
    /** Version 00 has 55 characters, and later versions may append fields. */
    private static final int MAX_TRACE_PARENT_LENGTH = 256;

    private static final Executor COMMON_POOL = new CompletableFuture<Void>().defaultExecutor();

    private final ClientEngine engine;
    private final WireClient wire;
    private final ScanSubmitter scanSubmitter;
    private final LongUnaryOperator toLoopTime;
    private final Runnable closeTransport;
    private final Executor decodeExecutor;
    private final String traceParent;

    /** Creates a client on an event loop that the caller owns. Start times are then on that loop's clock. */
    public ShuntClient(ClientEngine engine) {
        this(engine, ScanSubmitter.createFor(engine));
    }

    /**
     * Like {@link #ShuntClient(ClientEngine)}, but decodes large responses on {@code decodeExecutor} instead of the common
     * pool. A loop with a virtual clock needs this, because its deadlines would pass while another thread decodes.
     */
    public ShuntClient(ClientEngine engine, Executor decodeExecutor) {
        this(engine, ScanSubmitter.createFor(engine), LongUnaryOperator.identity(), decodeExecutor, () -> {});
    }

    ShuntClient(ClientEngine engine, ScanSubmitter scanSubmitter) {
        this(engine, scanSubmitter, LongUnaryOperator.identity(), COMMON_POOL, () -> {});
    }

    private ShuntClient(
            ClientEngine engine,
            ScanSubmitter scanSubmitter,
            LongUnaryOperator toLoopTime,
            Executor decodeExecutor,
            Runnable closeTransport) {
        this.engine = engine;
        wire = new WireClient(engine);
        this.scanSubmitter = scanSubmitter;
        this.toLoopTime = toLoopTime;
        this.closeTransport = closeTransport;
        this.decodeExecutor = decodeExecutor;
        traceParent = "";
    }

    private ShuntClient(ShuntClient base, String traceParent) {
        engine = base.engine;
        wire = base.wire;
        scanSubmitter = base.scanSubmitter;
        toLoopTime = base.toLoopTime;
        closeTransport = base.closeTransport;
        decodeExecutor = base.decodeExecutor;
        this.traceParent = traceParent;
    }

    /** Connects without TLS, which works on loopback only. */
    public static ShuntClient connect(List<String> seedAddresses, String token) {
        return connect(seedAddresses, token, null);
    }

    /**
     * Starts a client and returns at once. Requests wait, within their deadlines, for the first connection.
     *
     * @param seedAddresses the {@code host:port} of one or more coordinators, from which the others are discovered
     * @param caCertificate the PEM file of the cluster's certificate authority; null turns TLS off
     * @throws IllegalArgumentException if there is no seed, or a seed, the token or the certificate is malformed
     */
    public static ShuntClient connect(List<String> seedAddresses, String token, @Nullable Path caCertificate) {
        return connect(seedAddresses, token, caCertificate, ActionThreads::new);
    }

    /** {@code actionExecutorFactory} gets the watchdog's loop. */
    static ShuntClient connect(
            List<String> seedAddresses,
            String token,
            @Nullable Path caCertificate,
            Function<EventLoop, ActionExecutor> actionExecutorFactory) {
        if (seedAddresses.isEmpty()) {
            throw new IllegalArgumentException("seedAddresses is empty, expected at least one host:port");
        }
        seedAddresses.forEach(NettyNetwork::validateAddress);
        CodecPreloader.startPreloading();
        Metrics metrics = new Metrics();
        NettyEventLoop loop = new NettyEventLoop("shunt-client", metrics);
        NettyEventLoop watchdogLoop = new NettyEventLoop("shunt-client-watchdog", new Metrics());
        ActionExecutor actionExecutor = actionExecutorFactory.apply(watchdogLoop);
        Runnable closeLoops = () -> {
            loop.close();
            actionExecutor.close();
            watchdogLoop.close();
        };
        try {
            NettyNetwork network = NettyNetwork.createForClient(loop, metrics, token, caCertificate);
            ClientEngine engine = ClientEngine.createForCluster(
                    loop,
                    network,
                    metrics,
                    seedAddresses,
                    new DeadlineWatchdog(watchdogLoop),
                    actionExecutor,
                    ClientEngine.MAX_HEAP_BYTES);
            loop.execute(() -> {
                network.addComponent(engine);
                engine.start();
            });
            return new ShuntClient(
                    engine, ScanSubmitter.createFor(engine), NettyEventLoop::convertSystemTime, COMMON_POOL, () -> {
                        network.close();
                        if (engine.isInApplicationCode()) {
                            // Closing waits for this action to end.
                            Thread.ofPlatform()
                                    .name("shunt-client-closer")
                                    .daemon()
                                    .start(closeLoops);
                        } else {
                            closeLoops.run();
                        }
                    });
        } catch (RuntimeException e) {
            closeLoops.run();
            throw e;
        }
    }

    /**
     * Stores the scans and returns a verdict for each distinct row. If the future fails, the scans may or may not be
     * stored; {@link #store} is safe to call with them.
     */
    public CompletableFuture<ScreenResult> screen(ScreenRequest request) {
        return submitScreen(request, engine.nanoTime(), 0);
    }

    /** Screens with a deadline that started at {@code startNanos}, a value of {@link System#nanoTime}. */
    public CompletableFuture<ScreenResult> screen(ScreenRequest request, long startNanos) {
        return screen(request, startNanos, 0);
    }

    /** Screens under an id by which the query can be found even if it fails. With 0, the cluster chooses the id. */
    public CompletableFuture<ScreenResult> screen(ScreenRequest request, long startNanos, long queryId) {
        return submitScreen(request, toLoopTime.applyAsLong(startNanos), queryId);
    }

    /** Screens stored scans. */
    public CompletableFuture<QueryResult> sweep(SweepRequest request) {
        return submitSweep(request, engine.nanoTime(), 0);
    }

    /** Sweeps with a deadline that started at {@code startNanos}, a value of {@link System#nanoTime}. */
    public CompletableFuture<QueryResult> sweep(SweepRequest request, long startNanos) {
        return sweep(request, startNanos, 0);
    }

    /** Sweeps under an id, as {@link #screen(ScreenRequest, long, long)} does. */
    public CompletableFuture<QueryResult> sweep(SweepRequest request, long startNanos, long queryId) {
        return submitSweep(request, toLoopTime.applyAsLong(startNanos), queryId);
    }

    /** Lists the stored scans whose outcome a rule change has altered. */
    public CompletableFuture<QueryResult> recall(RecallRequest request) {
        return recall(request, _ -> {});
    }

    /** Recalls, and reports the number of scans read so far to {@code progressListener}, which must not block. */
    public CompletableFuture<QueryResult> recall(RecallRequest request, LongConsumer progressListener) {
        return submitRecall(request, engine.nanoTime(), 0, progressListener);
    }

    /** Recalls under an id, as {@link #screen(ScreenRequest, long, long)} does. */
    public CompletableFuture<QueryResult> recall(RecallRequest request, long startNanos, long queryId) {
        return submitRecall(request, toLoopTime.applyAsLong(startNanos), queryId, _ -> {});
    }

    /** Stores scans without screening them, and resends them until the write is confirmed or {@code timeout} ends. */
    public CompletableFuture<Void> store(List<Scan> scans, Duration timeout) {
        Deadline deadline = Deadline.after(engine.nanoTime(), timeout);
        try {
            return scanSubmitter.submitStore(Requests.encodeStore(scans), deadline, Requests.findStation(scans));
        } catch (ShuntException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /**
     * Stores the scans of a screen whose {@link ScreenResult#storeOutcome} has failed. Unlike {@link #store}, it stores every
     * scan that the cluster accepts, whatever the others. After {@code OUTSIDE_RETENTION}, two clocks agree that the others can
     * never be stored. After any other failure, a later resend may store them.
     */
    public CompletableFuture<Void> resend(List<Scan> scans, Duration timeout) {
        Deadline deadline = Deadline.after(engine.nanoTime(), timeout);
        return engine.submit(context -> StoreCall.createResend(context, scans, deadline));
    }

    /**
     * Publishes a change and returns its version. The client adds an idempotency key if the change has none, so its own
     * retries apply it once. Supply a key in order to repeat the change safely after {@code OUTCOME_UNKNOWN}.
     */
    public CompletableFuture<Long> changeRules(RuleChange change, Duration timeout) {
        Deadline deadline = Deadline.after(engine.nanoTime(), timeout);
        return CallFutures.mapResult(
                engine.submit(context -> new CatalogCall(context, CatalogCodec.encodeChange(change), deadline)),
                CatalogResponse::getVersion);
    }

    /**
     * Checks a change against the active version, and returns what it would do. Nothing is published. The future completes on the
     * common pool, which decodes the rules.
     */
    public CompletableFuture<RuleChangePreview> previewRuleChange(RuleChange change, Duration timeout) {
        Deadline deadline = Deadline.after(engine.nanoTime(), timeout);
        CompletableFuture<CatalogResponse> call = engine.submit(context ->
                new CatalogCall(context, CatalogCodec.toPreviewRequest(CatalogCodec.encodeChange(change)), deadline));
        return CallFutures.propagateCancellation(
                call.thenApplyAsync(
                        response -> requireBeforeDeadline(CatalogCodec.decodePreview(response), deadline),
                        decodeExecutor),
                call);
    }

    /** Reads the active version. The future completes on the common pool, which decodes the rules. */
    public CompletableFuture<RuleSet> getRules(Duration timeout) {
        return readRules(GetRules.newBuilder(), timeout);
    }

    /** Reads {@code version}. The future completes on the common pool, which decodes the rules. */
    public CompletableFuture<RuleSet> getRules(long version, Duration timeout) {
        return readRules(GetRules.newBuilder().setVersion(version), timeout);
    }

    /**
     * Lists versions, newest first.
     *
     * @param beforeVersion lists the versions below this one; 0 starts at the active version
     */
    public CompletableFuture<List<RuleVersion>> getRuleHistory(long beforeVersion, int limit, Duration timeout) {
        CatalogRequest request = CatalogCodec.encodeHistoryRequest(beforeVersion, limit);
        return CallFutures.mapResult(
                wire.callCatalog(request, timeout),
                response -> response.getHistory().getVersionsList().stream()
                        .map(CatalogCodec::decodeVersion)
                        .toList());
    }

    /**
     * Returns the version that a query would use now, or 0 if there is none. Like a query, it fails without a catalog
     * majority, and if this client has delivered a higher version.
     */
    public CompletableFuture<Long> getActiveVersion(Duration timeout) {
        return CallFutures.mapResult(
                wire.callCatalog(
                        CatalogRequest.newBuilder().setGetActiveVersion(true).build(), timeout),
                CatalogResponse::getVersion);
    }

    /**
     * Finds a parcel's decisions, also in the logs from before release 0.4.0. What cannot be searched within {@code timeout} is a gap in
     * the answer. The future completes on the common pool, which decodes the decisions.
     *
     * @param from omits earlier decisions; null finds all
     */
    public CompletableFuture<DecisionHistory> findDecisions(String parcel, @Nullable Instant from, Duration timeout) {
        return searchHistory(
                DecisionsRequest.newBuilder().setParcel(parcel), from, timeout, DecisionCodec::mergeReports);
    }

    /**
     * Finds a parcel's retained scans and decisions through the index. What cannot be searched within {@code timeout} is a gap in
     * the answer. The future completes on the common pool.
     *
     * @param from omits earlier scans and decisions; null finds all
     */
    public CompletableFuture<ParcelHistory> findParcel(String parcel, @Nullable Instant from, Duration timeout) {
        return searchHistory(
                DecisionsRequest.newBuilder().setParcel(parcel).setIsParcelLookup(true),
                from,
                timeout,
                DecisionCodec::decodeParcel);
    }

    /**
     * Reads the next page of the decision feed. The future completes on the common pool.
     *
     * @param timeout in addition to the request's wait
     */
    public CompletableFuture<DecisionPage> readDecisionFeed(DecisionFeedRequest request, Duration timeout) {
        return readHistory(
                AdminRequest.newBuilder().setFeed(DecisionCodec.encodeFeedRequest(request)),
                timeout.plus(request.maxWait()),
                response -> DecisionCodec.decodePage(response.getFeed()));
    }

    /**
     * Counts the distinct scans that each rule matched in the screens from {@code from} to {@code to}, which are widened to whole
     * minutes. A null bound is open. What cannot be counted within {@code timeout} is a gap in the answer. The future completes on
     * the common pool.
     */
    public CompletableFuture<RuleStatistics> getRuleStatistics(
            @Nullable Instant from, @Nullable Instant to, Duration timeout) {
        return readHistory(
                AdminRequest.newBuilder().setStatistics(DecisionCodec.encodeStatisticsQuery(from, to)),
                timeout,
                response -> DecisionCodec.decodeStatistics(response.getStatistics()));
    }

    private <T> CompletableFuture<T> searchHistory(
            DecisionsRequest.Builder request,
            @Nullable Instant from,
            Duration timeout,
            BiFunction<List<DecisionReport>, @Nullable Instant, T> decoder) {
        request.setSearchId(ThreadLocalRandom.current().nextLong());
        if (from != null) {
            request.setFrom(ScanCodec.encodeTime(from));
        }
        return readHistory(
                AdminRequest.newBuilder().setDecisions(request),
                timeout,
                response -> decoder.apply(response.getDecisions().getReportsList(), from));
    }

    private <T> CompletableFuture<T> readHistory(
            AdminRequest.Builder request, Duration timeout, Function<AdminResponse, T> decoder) {
        Deadline deadline = Deadline.after(engine.nanoTime(), timeout);
        var call = wire.callAdmin(request.build(), timeout);
        return CallFutures.propagateCancellation(
                call.thenApplyAsync(
                        response -> requireBeforeDeadline(decoder.apply(response), deadline), decodeExecutor),
                call);
    }

    /** Reads the cluster's stations, scorers and retention. It also tells that the cluster accepts the token. */
    public CompletableFuture<ClusterInfo> discover(Duration timeout) {
        return CallFutures.composeResult(
                wire.discover(timeout),
                state -> CompletableFuture.completedFuture(new ClusterInfo(
                        state.getGroupsList().stream()
                                .flatMap(group -> group.getStationsList().stream())
                                .toList(),
                        List.copyOf(state.getScorerNamesList()),
                        Duration.ofMillis(state.getRetentionMillis()))));
    }

    /**
     * Starts to connect to the coordinators that screen the scans of {@code stations}, and returns at once. With over 16 coordinators,
     * the first screens of a station otherwise wait for those handshakes. A station that does not exist yet is connected once it does.
     */
    public void connectStations(List<String> stations) {
        engine.connectStations(List.copyOf(stations));
    }

    /** Returns the calls for proposals, which share this client's connections. */
    public ProposalClient getProposals() {
        return new ProposalClient(this, engine, decodeExecutor);
    }

    /** Returns the calls for recall jobs, which share this client's connections. */
    public RecallJobs getRecallJobs() {
        return new RecallJobs(engine);
    }

    /** Returns the operator's calls, which share this client's connections. */
    public ClusterAdmin getAdmin() {
        return new ClusterAdmin(engine);
    }

    WireClient getWireClient() {
        return wire;
    }

    /** Returns an executor whose tasks take turns with the dependent actions of futures, and follow the same rule if they block. */
    public Executor getExecutor() {
        return engine.getExecutor();
    }

    /**
     * Returns a view of this client whose screens, sweeps and recalls continue the caller's trace. It is cheap enough for each
     * call, and closing it closes this client.
     *
     * @param traceParent the value of the W3C header of that name. A malformed one is ignored, as that standard requires
     */
    public ShuntClient withTraceParent(String traceParent) {
        return new ShuntClient(this, traceParent.length() > MAX_TRACE_PARENT_LENGTH ? "" : traceParent);
    }

    /** Returns the counters of attempts, failovers and connections. */
    public Metrics getMetrics() {
        return engine.getMetrics();
    }

    /** Fails every pending future, including each {@link ScreenResult#storeOutcome}, and closes the connections. */
    @Override
    public void close() {
        engine.close();
        closeTransport.run();
    }

    private CompletableFuture<ScreenResult> submitScreen(ScreenRequest request, long startNanos, long queryId) {
        try {
            return scanSubmitter.submitScreen(
                    addTraceParent(Requests.encodeScreen(request, queryId)),
                    Deadline.after(startNanos, request.deadline()),
                    Requests.findStation(request.scans()));
        } catch (ShuntException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private Request addTraceParent(Request request) {
        return traceParent.isEmpty()
                ? request
                : request.toBuilder().setTraceParent(traceParent).build();
    }

    private CompletableFuture<QueryResult> submitSweep(SweepRequest request, long startNanos, long queryId) {
        return engine.submit(context -> new SweepCall(
                context,
                addTraceParent(Requests.encodeSweep(request, queryId)),
                Deadline.after(startNanos, request.deadline()),
                /* isOrdered= */ true,
                _ -> {}));
    }

    private CompletableFuture<QueryResult> submitRecall(
            RecallRequest request, long startNanos, long queryId, LongConsumer progressListener) {
        return engine.submit(context -> new SweepCall(
                context,
                addTraceParent(Requests.encodeRecall(request, queryId)),
                Deadline.after(startNanos, request.deadline()),
                !request.allowsOlderVersion(),
                progressListener));
    }

    private CompletableFuture<RuleSet> readRules(GetRules.Builder selection, Duration timeout) {
        Deadline deadline = Deadline.after(engine.nanoTime(), timeout);
        CatalogRequest request =
                CatalogRequest.newBuilder().setGetRules(selection).build();
        CompletableFuture<RuleSet> outcome = new CompletableFuture<>();
        completeWithRules(outcome, request, deadline);
        return outcome;
    }

    private <T> T requireBeforeDeadline(T result, Deadline deadline) {
        if (engine.nanoTime() > deadline.endNanos()) {
            throw createTimeoutException(deadline);
        }
        return result;
    }

    private static ShuntException createTimeoutException(Deadline deadline) {
        return new ShuntException(ErrorCode.DEADLINE_EXCEEDED, deadline.describeTimeout(Deadline.CLIENT_DELAY));
    }

    private void completeWithRules(CompletableFuture<RuleSet> outcome, CatalogRequest request, Deadline deadline) {
        runRuleRead(outcome, request, deadline, CatalogCodec::decodeRuleSet, outcome::completeExceptionally);
    }

    /** A read of the active version continues with a delta for as long as other calls deliver newer versions. */
    private void runRuleRead(
            CompletableFuture<RuleSet> outcome,
            CatalogRequest request,
            Deadline deadline,
            Function<CatalogResponse, RuleSet> decoder,
            Consumer<Throwable> onFailure) {
        var call = wire.submitRuleRead(request, deadline);
        var _ = CallFutures.propagateCancellation(outcome, call);
        var _ = call.thenApplyAsync(decoder, decodeExecutor)
                .whenCompleteAsync(
                        (rules, failure) -> {
                            long deliveredVersion = engine.getDeliveredVersion();
                            if (failure != null) {
                                onFailure.accept(failure);
                            } else if (engine.nanoTime() > deadline.endNanos()) {
                                outcome.completeExceptionally(
                                        new CompletionException(createTimeoutException(deadline)));
                            } else if (!request.getGetRules().hasVersion() && rules.version() < deliveredVersion) {
                                updateRules(outcome, rules, deliveredVersion, deadline);
                            } else {
                                outcome.complete(rules);
                            }
                        },
                        decodeExecutor);
    }

    private void updateRules(CompletableFuture<RuleSet> outcome, RuleSet rules, long version, Deadline deadline) {
        runRuleRead(
                outcome,
                RuleSets.createDeltaRequest(rules.version(), version),
                deadline,
                response -> RuleSets.applyDelta(rules, response),
                failure -> {
                    // The delta is too large, or a recovery has lost its first version.
                    if (failure.getCause() instanceof ShuntException e
                            && (e.getCode() == ErrorCode.LIMIT_EXCEEDED || e.getCode() == ErrorCode.INVALID_ARGUMENT)) {
                        completeWithRules(
                                outcome,
                                CatalogRequest.newBuilder()
                                        .setGetRules(GetRules.getDefaultInstance())
                                        .build(),
                                deadline);
                    } else {
                        outcome.completeExceptionally(failure);
                    }
                });
    }
}
