package io.shunt.coordinator;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.ShuntException;
import io.shunt.protocol.CatalogGateway;
import io.shunt.protocol.Component;
import io.shunt.protocol.Failures;
import io.shunt.protocol.NodeContext;
import io.shunt.protocol.Peer;
import io.shunt.protocol.RequestRates;
import io.shunt.protocol.ScanWriter;
import io.shunt.protocol.Tokens;
import io.shunt.protocol.Topology;
import io.shunt.protocol.VersionPinner;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.Pong;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.TokenRole;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Authorizes the requests of clients, runs their queries, and forwards their other requests. */
public final class Coordinator implements Component {
    /** How long readiness waits for workers that do not answer. */
    private static final long MAX_CONNECT_NANOS = SECONDS.toNanos(2);

    /** A request is refused if less than this share of its time is left when it is read. */
    private static final double MIN_REMAINING_SHARE = 0.33;

    /** Under a lasting backlog, each of the query's later steps would wait as long as the request did. */
    private static final double BACKLOG_MIN_REMAINING_SHARE = 0.8;

    private static final long DRAIN_POLL_NANOS = MILLISECONDS.toNanos(10);

    private final Engine engine;
    private final QueryScheduler scheduler;
    private final CatalogGateway catalog;
    private final AdminHandler admin;

    private final RequestRates requestRates = new RequestRates(Limits.MAX_REQUESTS_PER_SECOND);
    private long startedAtNanos;
    private boolean hasPinned;
    private boolean draining;

    public Coordinator(
            NodeContext context,
            CoordinatorSettings settings,
            long maxHeapBytes,
            VersionPinner pinner,
            CatalogGateway catalog,
            ScanWriter scanWriter,
            AdminHandler admin,
            List<QueryObserver> observers) {
        this.engine = new Engine(
                context, SchedulerSettings.parse(settings.policy(), settings.tuning()), maxHeapBytes, scanWriter);
        this.scheduler = new QueryScheduler(engine, pinner, observers);
        this.catalog = catalog;
        this.admin = admin;

        context.metrics().registerGauge("running_queries", scheduler::getRunningCount);
    }

    @Override
    public void start() {
        startedAtNanos = engine.loop.nanoTime();
        scheduler.requestPin(_ -> hasPinned = true);
    }

    @Override
    public void onTopology(Topology topology) {
        engine.setTopology(topology);
    }

    @Override
    public @Nullable String getUnreadyReason() {
        if (draining) {
            return "draining";
        }
        if (!hasPinned) {
            return "waiting for a majority of the catalog replicas";
        }
        boolean connecting = engine.loop.nanoTime() - startedAtNanos < MAX_CONNECT_NANOS
                && engine.health.countUnreachedWorkers() > 0;
        return connecting ? "connecting to the workers" : null;
    }

    /** Tells clients to use other coordinators, and runs {@code onIdle} when no query is running. */
    public void drain(Runnable onIdle) {
        draining = true;
        if (scheduler.getRunningCount() == 0 && engine.memory.getUsedBytes() == 0) {
            onIdle.run();
        } else {
            engine.loop.schedule(DRAIN_POLL_NANOS, () -> drain(onIdle));
        }
    }

    /** Throws {@link IllegalStateException} if a running query has lost or duplicated a row. It visits every row. */
    public void checkInvariants() {
        scheduler.checkInvariants();
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        long nowNanos = engine.loop.nanoTime();
        scheduler.recordEvent(nowNanos);
        ByteString tokenHash = sender.getTokenHash();
        if (envelope.hasExecution() && tokenHash == null) {
            engine.scoreRecovery.onMessage(sender, envelope, delayNanos);
            engine.dispatcher.onMessage(sender, envelope.getExecution(), nowNanos, delayNanos);
        } else if (envelope.hasClient() && tokenHash != null) {
            ClientMessage message = envelope.getClient();
            switch (message.getKindCase()) {
                case REQUEST -> receiveRequest(sender, tokenHash, message.getRequest(), nowNanos, delayNanos);
                case CANCEL_REQUEST_ID ->
                    scheduler.cancel(new ClientRequest.Key(sender, message.getCancelRequestId()), delayNanos);
                case PING -> answerPing(sender, message.getPing(), nowNanos);
                default -> {}
            }
        }
    }

    @Override
    public void onDisconnect(Peer peer) {
        if (peer.getTokenHash() != null) {
            scheduler.cancelQueriesOf(peer);
            return;
        }
        WorkerLink link = engine.health.findLink(peer.getId());
        if (link != null && link.peer.equals(peer)) {
            engine.health.markUnavailable(link);
        }
    }

    private void answerPing(Peer client, long ping, long nowNanos) {
        boolean isCutOff = scheduler.isCutOffFromCatalog(nowNanos);
        Pong.Builder pong = Pong.newBuilder()
                .setPing(ping)
                .setAcceptingQueries(!isCutOff && !isDraining() && getUnreadyReason() == null)
                .setLoad((float) engine.load.getLoad(nowNanos))
                .setTopologyEpoch(engine.topology.getEpoch());
        client.send(Envelope.newBuilder()
                .setClient(ClientMessage.newBuilder().setPong(pong))
                .build());
    }

    private boolean isDraining() {
        Member member = engine.topology.findMember(engine.nodeId);
        return draining || (member != null && member.getDraining());
    }

    private void receiveRequest(Peer client, ByteString tokenHash, Request message, long nowNanos, long delayNanos) {
        engine.load.recordRequest(delayNanos, nowNanos);
        long timeoutNanos = MICROSECONDS.toNanos(message.getTimeoutMicros());
        ClientRequest request = new ClientRequest(
                new ClientRequest.Key(client, message.getId()),
                message,
                nowNanos,
                nowNanos - delayNanos + timeoutNanos);
        try {
            TokenGrant grant = Tokens.requireGrant(engine.topology, tokenHash);
            requestRates.admitRequest(tokenHash, nowNanos);
            if (timeoutNanos < 0 || timeoutNanos > Limits.MAX_DEADLINE.toNanos()) {
                throw ShuntException.invalidArgument("deadline_ms=%d, expected at most %d"
                        .formatted(message.getTimeoutMicros() / 1_000, Limits.MAX_DEADLINE.toMillis()));
            }
            routeRequest(request, message, grant, timeoutNanos - delayNanos);
        } catch (ShuntException e) {
            request.fail(Failures.fromException(e));
        }
    }

    private void routeRequest(ClientRequest request, Request message, TokenGrant grant, long remainingNanos) {
        if (scheduler.isRunning(request.key())) {
            return;
        }
        switch (message.getKindCase()) {
            case SCREEN -> {
                admit(request, message, grant);
                scheduler.submitScreen(request, message.getScreen());
            }
            case SWEEP -> {
                admit(request, message, grant);
                scheduler.submitSweep(request, message.getSweep());
            }
            case STORE -> {
                admit(request, message, grant);
                new StoreOperation(engine, request, message.getStore(), scheduler).start();
            }
            case CATALOG ->
                catalog.forward(
                        message.getCatalog(),
                        grant,
                        Math.max(0, remainingNanos),
                        response -> request.respond(Response.newBuilder().setCatalog(response)));
            case ADMIN ->
                admin.handle(
                        message.getAdmin(),
                        grant,
                        Math.max(0, remainingNanos),
                        response -> request.respond(Response.newBuilder().setAdmin(response)),
                        request::fail);
            case DISCOVERY -> request.respond(Response.newBuilder().setDiscovery(describeCoordinators()));
            case KIND_NOT_SET -> throw ShuntException.invalidArgument("the request has no known kind");
        }
    }

    private void admit(ClientRequest request, Request message, TokenGrant grant) {

        if (!grant.getRolesList().contains(TokenRole.CONTROLLER)) {
            throw new ShuntException(
                    ErrorCode.PERMISSION_DENIED, "token \"" + grant.getName() + "\" lacks the role controller");
        }
        // Serving a backlog of nearly expired requests would keep an overloaded coordinator overloaded.
        long remainingNanos = request.getTimeoutNanos();
        boolean isBacklogged = engine.load.isBacklogged(request.arrivalNanos());
        double minRemainingShare = isBacklogged ? BACKLOG_MIN_REMAINING_SHARE : MIN_REMAINING_SHARE;
        if (engine.policy.shedsQueries()
                && remainingNanos < minRemainingShare * MICROSECONDS.toNanos(message.getTimeoutMicros())) {
            scheduler.reportSlowRequest(
                    RequestTimeline.createRefused(message, request.getSentNanos(), request.arrivalNanos()));
            throw new ShuntException(
                    isBacklogged && !scheduler.isCutOffFromCatalog(request.arrivalNanos())
                            ? ErrorCode.OVERLOADED
                            : ErrorCode.DEADLINE_EXCEEDED,
                    "cause=coordinator: the request waited in a queue until remaining_ms="
                            + remainingNanos / 1_000_000);
        }
    }

    private ClusterState describeCoordinators() {
        ClusterState state = engine.topology.getState();
        return ClusterState.newBuilder()
                .setEpoch(state.getEpoch())
                .addAllMembers(engine.topology.getMembers(NodeRole.COORDINATOR).stream()
                        .map(member -> member.toBuilder().clearAddress().build())
                        .toList())
                .addAllGroups(state.getGroupsList())
                .addAllScorerNames(state.getScorerNamesList())
                .setRetentionMillis(state.getRetentionMillis())
                .build();
    }
}
