package io.shunt.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.ShuntException;
import io.shunt.protocol.CatalogGateway;
import io.shunt.protocol.ScanWriter;
import io.shunt.protocol.Topology;
import io.shunt.protocol.VersionPinner;
import io.shunt.protocol.auth.RequestRates;
import io.shunt.protocol.auth.TokenLease;
import io.shunt.protocol.auth.Tokens;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.codec.UnknownFields;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.LoopIds;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.AdminResponse;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.TokenRole;
import io.shunt.query.QueryEngine;
import io.shunt.query.SchedulingPolicy;
import io.shunt.query.admission.HeapBudget;
import io.shunt.query.execution.ClientRequest;
import io.shunt.query.execution.QueryObserver;
import io.shunt.query.execution.delta.DeltaService;
import io.shunt.query.execution.result.DecisionRecorder;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Authorizes the requests of clients, runs their queries, and forwards their other requests. */
public final class Coordinator implements Component {
    /** How long readiness waits for workers that do not answer. */
    private static final long MAX_CONNECT_NANOS = SECONDS.toNanos(2);

    private static final long POLL_NANOS = MILLISECONDS.toNanos(10);

    private final String nodeId;
    private final EventLoop loop;
    private final QueryEngine engine;
    private final ForwardedRequests forwardedRequests;
    private final TokenVerifier tokenVerifier;
    private final VersionPinner pinner;
    private final CatalogGateway catalog;
    private final AdminHandler admin;
    private final DecisionRecorder decisionRecorder;

    private final RequestRates requestRates = new RequestRates(Limits.MAX_REQUESTS_PER_SECOND);
    private long startedAtNanos;

    private boolean draining;

    public Coordinator(
            NodeContext context,
            SchedulingPolicy policy,
            HeapBudget heap,
            long reuseCacheBytes,
            VersionPinner pinner,
            DeltaService deltas,
            CatalogGateway catalog,
            ScanWriter scanWriter,
            AdminHandler admin,
            List<QueryObserver> observers,
            DecisionRecorder decisionRecorder) {
        this.nodeId = LoopIds.getNodeId(context.nodeId());
        this.loop = context.loop();
        this.engine = new QueryEngine(
                context, policy, heap, reuseCacheBytes, pinner, deltas, scanWriter, observers, decisionRecorder);
        this.forwardedRequests = new ForwardedRequests(loop, this, engine::requestPin);
        this.tokenVerifier = new TokenVerifier(loop, pinner, engine);
        this.pinner = pinner;
        this.catalog = catalog;
        this.admin = admin;
        this.decisionRecorder = decisionRecorder;
    }

    /** See {@link QueryEngine#setCpuCores}. */
    public void setCpuCores(double cores) {
        engine.setCpuCores(cores);
    }

    @Override
    public void start() {
        startedAtNanos = loop.nanoTime();
        engine.start();
    }

    @Override
    public void onTopology(Topology topology) {
        engine.onTopology(topology);
    }

    @Override
    public @Nullable String getUnreadyReason() {
        if (draining) {
            return "draining";
        }
        if (!engine.hasPinned()) {
            return "waiting for a majority of the catalog replicas";
        }
        if (decisionRecorder.isExhausted()) {
            return "cannot record verdicts, because the decision spool or its disk is full";
        }
        boolean connecting = loop.nanoTime() - startedAtNanos < MAX_CONNECT_NANOS && engine.hasUnreachedWorker();
        return connecting ? "connecting to the workers" : null;
    }

    /** Returns why a load balancer should avoid this coordinator although it serves, or null. */
    public @Nullable String getAvoidanceReason() {
        return engine.isOutlier() ? "far slower than the other coordinators" : null;
    }

    /** Returns the URL of the coordinator that runs the screens of {@code station}, or null if that is unknown. */
    public @Nullable String findHomeUrl(String station) {
        Member home = engine.findHome(station);
        return home == null || home.getHttpUrl().isEmpty() ? null : home.getHttpUrl();
    }

    /** Tells clients to use other coordinators, and runs {@code onIdle} when no query is running. */
    public void drain(Runnable onIdle) {
        draining = true;
        engine.drain();
        if (engine.isIdle()) {
            onIdle.run();
        } else {
            loop.schedule(POLL_NANOS, () -> drain(onIdle));
        }
    }

    /** Runs {@code onConfirmed} once a catalog majority has answered a pin round that starts after this call. */
    public Cancellable confirmMajority(Runnable onConfirmed) {
        return engine.requestPin(_ -> onConfirmed.run());
    }

    /** Runs a step of one of this coordinator's recall jobs. {@code caller} gets the result, unless the step is cancelled. */
    public Cancellable submitJobStep(Peer caller, Request step) {
        ClientRequest request = engine.createRequest(caller, step, 0);
        try {
            checkNotRemoved();
            engine.submit(request);
        } catch (ShuntException e) {
            request.fail(Failures.fromException(e));
        }
        return () -> engine.onMessage(
                caller,
                Envelope.newBuilder()
                        .setClient(ClientMessage.newBuilder().setCancelRequestId(step.getId()))
                        .build(),
                0);
    }

    /** Throws {@link IllegalStateException} if a running query has lost or duplicated a row. It visits every row. */
    public void checkInvariants() {
        engine.checkInvariants();
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        ByteString tokenHash = sender.getTokenHash();
        ClientMessage message = envelope.getClient();
        if (tokenHash != null && message.hasRequest()) {
            receiveRequest(engine.createRequest(sender, message.getRequest(), delayNanos), tokenHash);
        } else if (message.hasPing()) {
            sender.send(Envelope.newBuilder()
                    .setClient(ClientMessage.newBuilder()
                            .setStatus(engine.getStatus())
                            .setMoves(engine.getGroupMoves()))
                    .build());
        } else if (tokenHash != null || !forwardedRequests.tryHandle(sender, message, delayNanos)) {
            engine.onMessage(sender, envelope, delayNanos);
        }
    }

    @Override
    public void onDisconnect(Peer peer) {
        engine.onDisconnect(peer);
    }

    private void receiveRequest(ClientRequest request, ByteString tokenHash) {
        Request message = request.message();
        long timeoutNanos = request.getTimeoutNanos();
        try {
            TokenGrant grant = requireGrant(tokenHash);
            Tokens.checkNotExpired(grant, loop);
            requestRates.admitRequest(tokenHash, request.arrivalNanos());
            if (timeoutNanos < 0 || timeoutNanos > Limits.MAX_DEADLINE.toNanos()) {
                throw ShuntException.invalidArgument("deadline_ms=%d, expected at most %d"
                        .formatted(message.getTimeoutMicros() / 1_000, Limits.MAX_DEADLINE.toMillis()));
            }
            routeRequest(request, message, grant, request.deadlineNanos() - request.arrivalNanos());
        } catch (ShuntException e) {
            engine.refuseRequest(request, Failures.fromException(e));
        }
    }

    /** Without a token lease, the token of a forwarded request may be newer than this coordinator's topology. */
    private TokenGrant requireGrant(ByteString tokenHash) {
        if (!pinner.hasTokenLease() && engine.getTopology().findGrant(tokenHash) == null) {
            throw TokenLease.createUnverifiableTokenError();
        }
        return Tokens.requireGrant(engine.getTopology(), tokenHash);
    }

    private void routeRequest(ClientRequest request, Request message, TokenGrant grant, long remainingNanos) {

        switch (message.getKindCase()) {
            case SCREEN, SWEEP, STORE -> {
                requireController(grant);
                checkNotRemoved();
                UnknownFields.checkQuery(message);
                if (message.getSweep().getRecall().hasStep()) {
                    throw ShuntException.invalidArgument("only a coordinator may send a step of a recall job");
                }
                engine.submit(request);
            }
            case CATALOG -> {
                catalog.forward(
                        message.getCatalog(),
                        grant,
                        Math.max(0, remainingNanos),
                        response -> request.respond(Response.newBuilder().setCatalog(response)));
            }
            case ADMIN -> {
                if (message.getAdmin().hasDecisions()
                        || message.getAdmin().hasFeed()
                        || message.getAdmin().hasRecallJobs()) {
                    searchDecisions(request, grant);
                } else if (message.getAdmin().hasStatistics()) {
                    requireRuleReader(grant);
                    callAdminAfterPin(request, grant);
                } else if (message.getAdmin().hasReadiness()) {
                    requireController(grant);
                    long endNanos = request.deadlineNanos() - remainingNanos / 2;
                    tokenVerifier.verifyToken(request, grant, _ -> reportReadiness(request, endNanos));
                } else {
                    tokenVerifier.verifyToken(request, grant, verifiedGrant -> callAdmin(request, verifiedGrant));
                }
            }
            case DISCOVERY ->
                tokenVerifier.verifyToken(
                        request,
                        grant,
                        _ -> request.respond(Response.newBuilder().setDiscovery(describeCoordinators())));
            case KIND_NOT_SET ->
                throw ShuntException.invalidArgument(
                        "the request is of a later release; upgrade every node, and run: shunt cluster finalize-upgrade");
        }
    }

    /** Decisions hold scans, so a search is authorized like a sweep: by its role, and against a pinned topology. */
    private void searchDecisions(ClientRequest request, TokenGrant grant) {
        requireController(grant);
        callAdminAfterPin(request, grant);
    }

    private void callAdminAfterPin(ClientRequest request, TokenGrant grant) {
        catalog.forward(
                CatalogRequest.newBuilder().setGetActiveVersion(true).build(),
                grant,
                Math.max(0, request.deadlineNanos() - loop.nanoTime()),
                response -> {
                    if (response.hasFailure()) {
                        request.fail(response.getFailure());
                    } else {
                        callAdmin(request, grant);
                    }
                });
    }

    /** Succeeds as soon as the workers have answered their probes, and fails at {@code endNanos}. */
    private void reportReadiness(ClientRequest request, long endNanos) {
        String missingWorkers = engine.probeWorkers();
        if (missingWorkers == null) {
            request.respond(Response.newBuilder().setAdmin(AdminResponse.getDefaultInstance()));
        } else if (loop.nanoTime() >= endNanos) {
            request.fail(Failures.create(ErrorCode.INPUT_UNAVAILABLE, missingWorkers));
        } else {
            loop.schedule(POLL_NANOS, () -> reportReadiness(request, endNanos));
        }
    }

    private void callAdmin(ClientRequest request, TokenGrant grant) {
        admin.handle(
                request.message().getAdmin(),
                grant,
                Math.max(0, request.deadlineNanos() - loop.nanoTime()),
                response -> request.respond(Response.newBuilder().setAdmin(response)),
                request::fail);
    }

    /** No search reads a removed coordinator's spool, and the gap that stands for it ends soon after the removal. */
    private void checkNotRemoved() {
        Topology topology = engine.getTopology();
        if (topology.getState().getRemovedCoordinatorsCount() > 0 && topology.findMember(nodeId) == null) {
            throw new ShuntException(ErrorCode.CATALOG_UNAVAILABLE, nodeId + " is not a member of the cluster");
        }
    }

    /** A controller sees the ids of rules in its results. */
    private static void requireRuleReader(TokenGrant grant) {
        if (Collections.disjoint(
                grant.getRolesList(), List.of(TokenRole.ANALYST, TokenRole.OPERATOR, TokenRole.CONTROLLER))) {
            throw new ShuntException(
                    ErrorCode.PERMISSION_DENIED,
                    "token \"" + grant.getName() + "\" lacks the role analyst, operator or controller");
        }
    }

    private static void requireController(TokenGrant grant) {

        if (!grant.getRolesList().contains(TokenRole.CONTROLLER)) {
            throw new ShuntException(
                    ErrorCode.PERMISSION_DENIED, "token \"" + grant.getName() + "\" lacks the role controller");
        }
    }

    private ClusterState describeCoordinators() {
        ClusterState state = engine.getTopology().getState();
        return ClusterState.newBuilder()
                .setEpoch(state.getEpoch())
                .addAllMembers(engine.getTopology().getMembers(NodeRole.COORDINATOR).stream()
                        .map(member -> member.toBuilder().clearAddress().build())
                        .toList())
                .addAllGroups(state.getGroupsList())
                .addAllScorerNames(state.getScorerNamesList())
                .setScorerDigest(state.getScorerDigest())
                .setRetentionMillis(state.getRetentionMillis())
                .build();
    }
}
