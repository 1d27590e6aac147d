package io.shunt.http;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.client.ClientEngine;
import io.shunt.client.ScreenForwarder;
import io.shunt.client.ShuntClient;
import io.shunt.protocol.Topology;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.metrics.OutcomeRecorder;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.LocalPeer;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.TokenRole;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves HTTP requests on the coordinator of this process. Each token has its own client, which reaches the
 * coordinator as a remote client would, but through a pair of in-process peers on the node's event loop.
 */
public final class CoordinatorBackend implements Backend, Component {
    private final EventLoop loop;
    private final Metrics metrics;
    private final Component coordinator;
    private final Supplier<@Nullable String> unreadyReason;
    private final Predicate<ByteString> isTokenKnown;
    private final MajorityCheck majorityCheck;
    private Function<Runnable, Cancellable> majorityProbe;
    private @Nullable ScreenForwarder forwarder;
    private Function<String, @Nullable String> homeFinder = _ -> null;
    private OutcomeRecorder outcomeRecorder = OutcomeRecorder.NONE;
    private volatile Map<ByteString, Caller> callerByTokenHash = Map.of();
    /** A topology can drop a token before the next pin tells {@link #isTokenKnown}. */
    private final Set<ByteString> revokedTokenHashes = ConcurrentHashMap.newKeySet();

    private record Caller(ShuntClient client, List<TokenRole> roles) {}

    /** Reports readiness whenever {@code unreadyReason}, which runs on the event loop, returns null. */
    public CoordinatorBackend(
            EventLoop loop,
            Metrics metrics,
            Component coordinator,
            Predicate<ByteString> isTokenKnown,
            Supplier<@Nullable String> unreadyReason) {
        this.isTokenKnown = isTokenKnown;
        this.loop = loop;
        this.metrics = metrics;
        this.coordinator = coordinator;
        this.unreadyReason = unreadyReason;
        this.majorityCheck = new MajorityCheck(loop::execute, this::probeMajority);
        this.majorityProbe = onConfirmed -> loop.schedule(0, onConfirmed);
    }

    /**
     * Must precede the start of the server, unless the coordinator has no catalog. {@code majorityProbe} runs its argument
     * when a majority of the catalog replicas has answered.
     */
    public void setMajorityProbe(Function<Runnable, Cancellable> majorityProbe) {
        this.majorityProbe = majorityProbe;
    }

    /** Must precede the start of the server. */
    public void setOutcomeRecorder(OutcomeRecorder outcomeRecorder) {
        this.outcomeRecorder = outcomeRecorder;
    }

    /** Must precede the start of the server. {@code homeFinder} runs on the event loop, and maps a station to a URL. */
    public void setHomeFinder(Function<String, @Nullable String> homeFinder) {
        this.homeFinder = homeFinder;
    }

    /** Must precede the first topology. Without a forwarder, every screen runs on this coordinator. */
    public void setForwarder(ScreenForwarder forwarder) {
        this.forwarder = forwarder;
    }

    @Override
    public void onTopology(Topology topology) {
        Map<ByteString, Caller> callers = new HashMap<>();
        for (TokenGrant grant : topology.getState().getTokensList()) {
            Caller previous = callerByTokenHash.get(grant.getTokenHash());
            callers.put(
                    grant.getTokenHash(),
                    new Caller(previous == null ? new Link(grant).client : previous.client(), grant.getRolesList()));
        }
        callerByTokenHash.keySet().stream()
                .filter(hash -> !callers.containsKey(hash))
                .forEach(revokedTokenHashes::add);
        callerByTokenHash = callers;
    }

    @Override
    public @Nullable ShuntClient findClient(ByteString tokenHash) {
        if (!isTokenKnown.test(tokenHash)) {
            return null;
        }
        Caller caller = callerByTokenHash.get(tokenHash);
        if (caller == null) {
            if (revokedTokenHashes.contains(tokenHash)) {
                return null;
            }
            throw new ShuntException(
                    ErrorCode.CATALOG_UNAVAILABLE,
                    "the token has just been created, or this coordinator has not adopted the catalog's topology;"
                            + " repeat the request, and see its log if this persists");
        }
        return caller.client();
    }

    @Override
    public boolean lacksRole(ByteString tokenHash, TokenRole role) {
        Caller caller = callerByTokenHash.get(tokenHash);
        return caller == null || !caller.roles().contains(role);
    }

    @Override
    public CompletableFuture<Optional<String>> findHomeUrl(String station) {
        return CompletableFuture.supplyAsync(() -> Optional.ofNullable(homeFinder.apply(station)), loop::execute);
    }

    @Override
    public Executor getExecutor() {
        return loop::execute;
    }

    @Override
    public OutcomeRecorder getOutcomeRecorder() {
        return outcomeRecorder;
    }

    @Override
    public CompletableFuture<Boolean> confirmMajority() {
        return majorityCheck.confirmMajority();
    }

    private void probeMajority(CompletableFuture<Boolean> outcome) {
        Cancellable probe = majorityProbe.apply(() -> outcome.complete(true));
        loop.schedule(MajorityCheck.TIMEOUT.toNanos(), () -> {
            probe.cancel();
            outcome.complete(false);
        });
    }

    @Override
    public CompletableFuture<Optional<String>> checkReadiness() {
        return CompletableFuture.supplyAsync(() -> Optional.ofNullable(unreadyReason.get()), loop::execute);
    }

    /** One token's connection to the coordinator. */
    private final class Link {
        private final Peer coordinatorPeer =
                new LocalPeer("local", null, loop, (_, envelope) -> deliverRequest(envelope));
        private final ClientEngine engine = ClientEngine.createForLocalCoordinator(loop, metrics, coordinatorPeer);
        private final ShuntClient client;
        private final Peer clientPeer;

        Link(TokenGrant grant) {
            client = forwarder == null ? new ShuntClient(engine) : forwarder.createClient(engine, grant.getTokenHash());
            clientPeer = new LocalPeer(
                    "http@" + grant.getName(),
                    grant.getTokenHash(),
                    loop,
                    (_, envelope) -> engine.onMessage(coordinatorPeer, envelope, 0));
        }

        private void deliverRequest(Envelope envelope) {
            coordinator.onMessage(clientPeer, envelope, 0);
        }
    }
}
