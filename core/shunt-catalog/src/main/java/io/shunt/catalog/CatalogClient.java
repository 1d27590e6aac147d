package io.shunt.catalog;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.catalog.distribution.BlobTransfers;
import io.shunt.catalog.distribution.TopologyExchange;
import io.shunt.catalog.pin.PinRelay;
import io.shunt.catalog.pin.Positions;
import io.shunt.catalog.pin.QuorumPinner;
import io.shunt.catalog.pin.RelayedPinner;
import io.shunt.catalog.recovery.FirstTopology;
import io.shunt.protocol.CatalogGateway;
import io.shunt.protocol.DeltaSource;
import io.shunt.protocol.Pin;
import io.shunt.protocol.PinListener;
import io.shunt.protocol.Topology;
import io.shunt.protocol.VersionPinner;
import io.shunt.protocol.auth.TokenLease;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.Announcement;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.ForwardedReply;
import io.shunt.protocol.wire.PinReply;
import io.shunt.protocol.wire.PinScope;
import io.shunt.protocol.wire.RecallJobChange;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.TokenRole;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's access to the catalog. It is also the coordinator's source of topologies, and delivers only those that
 * a majority of replicas has, so no other coordinator can later pin an older one.
 */
public final class CatalogClient implements Component, VersionPinner, CatalogGateway, DeltaSource {
    public static final String OTHER_CATALOG_REASON =
            "the catalog was created anew after this node started; restart the node";

    /** An idle coordinator pins this often, to learn of topology changes and of its own isolation. */
    private static final long REFRESH_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

    /** A refresh that is unanswered after two of these timeouts, of which a pause can cause one, means isolation. */
    private static final long REFRESH_TIMEOUT_NANOS = MILLISECONDS.toNanos(120);

    /** After a refresh has been unanswered for this long, announcements supply the replicas to ask, and the witness's topologies. */
    private static final long STALLED_REFRESH_NANOS = MILLISECONDS.toNanos(2_000);

    /** The limit of a request without its rules, which travel as a blob. */
    private static final int MAX_HEADER_BYTES = 64 << 10;

    private final NodeContext context;
    private final Consumer<Topology> onNewTopology;
    private final BlobTransfers blobs;
    private final TopologyExchange exchange;
    private final TokenLease tokenLease;
    private @Nullable PinRelay relay;
    private @Nullable QuorumPinner pinner;
    private @Nullable RelayedPinner relayedPinner;
    private @Nullable RequestForwarder forwarder;

    private Consumer<Topology> onAnnouncedTopology = _ -> {};
    private boolean isRefreshing;
    private long refreshStartNanos;
    private boolean reachesCatalog;
    private boolean hasBeenReady;
    private Cancellable refreshTimeout = () -> {};
    private boolean hasPinnedSinceRefresh;

    public CatalogClient(NodeContext context, Consumer<Topology> onNewTopology) {
        this.context = context;
        this.onNewTopology = onNewTopology;
        blobs = new BlobTransfers(context.loop());
        exchange = new TopologyExchange(context.loop());
        tokenLease = new TokenLease(context.loop());
    }

    /** While pins are unanswered, {@code listener} gets committed topologies, which no query may use yet. */
    public void setAnnouncementListener(Consumer<Topology> listener) {
        onAnnouncedTopology = listener;
    }

    public TokenLease getTokenLease() {
        return tokenLease;
    }

    @Override
    public boolean hasTokenLease() {
        return tokenLease.isValid();
    }

    @Override
    public void onTopology(Topology topology) {
        if (pinner == null) {
            pinner = new QuorumPinner(context, exchange, topology, onNewTopology);
            forwarder = new RequestForwarder(context, pinner, blobs, CatalogMessages.getReplicaIds(topology));
            relayedPinner = new RelayedPinner(context, pinner);
            relay = new PinRelay(context, relayedPinner);
        }
        requireNonNull(relay).onTopology(topology);
        requireNonNull(relayedPinner).onTopology(topology);
        requireNonNull(forwarder).setReplicaIds(CatalogMessages.getReplicaIds(topology));
    }

    @Override
    public void start() {
        refresh();
    }

    @Override
    public Cancellable requestPin(PinListener listener) {
        return startRound(listener, () -> hasPinnedSinceRefresh = true);
    }

    @Override
    public long getRoundDelayNanos() {
        return requireNonNull(relay).getRoundDelayNanos();
    }

    @Override
    public void forward(
            CatalogRequest request, TokenGrant grant, long timeoutNanos, Consumer<CatalogResponse> onResponse) {
        boolean awaitsRestore = getStableTopology().getState().getLineage().getAwaitsRestore();
        List<TokenRole> permittedRoles = switch (request.getKindCase()) {
            case RESTORE_BACKUP_PAGE -> awaitsRestore ? grant.getRolesList() : List.of(TokenRole.OPERATOR);
            case SETTLE_PROPOSAL -> List.of();
            case CHANGE_RULES,
                    PREVIEW_CHANGE,
                    PROPOSE_CHANGE,
                    APPROVE_PROPOSAL,
                    REJECT_PROPOSAL,
                    LIST_PROPOSALS,
                    GET_PROPOSAL -> List.of(TokenRole.ANALYST);
            case GET_RULES, GET_HISTORY, GET_DELTA, GET_AUDIT -> List.of(TokenRole.ANALYST, TokenRole.OPERATOR);
            case CHANGE_RECALL_JOB ->
                request.getChangeRecallJob().hasStart()
                                || request.getChangeRecallJob().hasCancel()
                        ? List.of(TokenRole.CONTROLLER)
                        : List.of();
            case GET_ACTIVE_VERSION -> grant.getRolesList();
            default -> List.of(TokenRole.OPERATOR);
        };
        if (Collections.disjoint(permittedRoles, grant.getRolesList())) {
            String message = "token name='%s' has roles=%s, but %s needs one of %s"
                    .formatted(grant.getName(), grant.getRolesList(), request.getKindCase(), permittedRoles);
            refuse(
                    ErrorCode.PERMISSION_DENIED,
                    awaitsRestore ? FirstTopology.AWAITS_RESTORE_MESSAGE : message,
                    onResponse);
        } else if (request.getSerializedSize() - request.getPayload().size() > MAX_HEADER_BYTES
                || request.getPayload().size() > Limits.MAX_REQUEST_BYTES) {
            String message = "the request has %d bytes, expected at most %d of rules and %d of other fields"
                    .formatted(request.getSerializedSize(), Limits.MAX_REQUEST_BYTES, MAX_HEADER_BYTES);
            refuse(ErrorCode.LIMIT_EXCEEDED, message, onResponse);
        } else {
            requireNonNull(forwarder).forward(request, grant, timeoutNanos, () -> false, onResponse);
        }
    }

    /** Sends this coordinator's own change of a recall job. */
    public void changeRecallJob(RecallJobChange change, long timeoutNanos, Consumer<CatalogResponse> onResponse) {
        CatalogRequest request =
                CatalogRequest.newBuilder().setChangeRecallJob(change).build();
        var _ = requireNonNull(forwarder).forward(request, null, timeoutNanos, () -> false, onResponse);
    }

    @Override
    public LongSupplier readDelta(
            CatalogRequest request,
            long timeoutNanos,
            BooleanSupplier isAbandoned,
            Consumer<CatalogResponse> onResponse) {
        return requireNonNull(forwarder).forward(request, null, timeoutNanos, isAbandoned, onResponse);
    }

    @Override
    public boolean receivesKind(Envelope.KindCase kind) {
        return kind == Envelope.KindCase.CATALOG;
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        CatalogMessage message = CatalogMessages.unwrap(sender, envelope);
        switch (message.getKindCase()) {
            case PIN_REQUEST -> requireNonNull(relay).onRequest(sender, message.getPinRequest());
            case PIN_REPLY -> onPinReply(sender, message.getPinReply());
            case ANNOUNCEMENT -> onAnnouncement(sender, message.getAnnouncement());
            case FORWARDED_REPLY -> onForwardedReply(sender, message.getForwardedReply());
            default -> {
                blobs.onMessage(sender, message);
                exchange.onMessage(sender, message);
            }
        }
    }

    /** A restarted replica answers no pin until an activation, which can wait for this node's witness to have the epoch. Every replica that this node knows may also have been removed. */
    private void onAnnouncement(Peer sender, Announcement announcement) {
        if (announcement.getIsCurrent()
                && isRefreshing
                && context.loop().nanoTime() - refreshStartNanos >= STALLED_REFRESH_NANOS) {
            exchange.resolveMinEpoch(sender, announcement.getPosition(), getStableTopology(), position -> {
                if (position.hasTopology() && Positions.isSameCatalog(getStableTopology(), position)) {
                    requireNonNull(pinner).raise(position);
                    onAnnouncedTopology.accept(new Topology(position.getTopology()));
                }
            });
        }
    }

    private void onPinReply(Peer sender, PinReply reply) {
        RelayedPinner receiver = requireNonNull(relayedPinner);
        boolean isPartial = reply.getScope() != PinScope.PIN_SCOPE_ALL;
        if (isPartial || reply.getPosition().getEpoch() > getStableTopology().getEpoch()) {
            receiver.onUnresolvedReply(sender, reply);
        }
        if (!isPartial) {
            exchange.resolvePinReply(
                    sender, reply, getStableTopology(), resolved -> receiver.onReply(sender, resolved));
        }
    }

    private void onForwardedReply(Peer sender, ForwardedReply reply) {
        exchange.resolveMinEpoch(
                sender,
                reply.getPosition(),
                getStableTopology(),
                position -> requireNonNull(forwarder)
                        .onReply(sender, reply.toBuilder().setPosition(position).build()));
    }

    private Topology getStableTopology() {
        return requireNonNull(pinner).getStablePin().topology();
    }

    @Override
    public void onDisconnect(Peer peer) {
        requireNonNull(relayedPinner).onDisconnect(peer);
        requireNonNull(relay).onDisconnect(peer);
        exchange.onDisconnect(peer);
    }

    @Override
    public @Nullable String getUnreadyReason() {
        if (reachesCatalog) {
            return null;
        }
        return pinner != null && pinner.hasSeenOtherCatalog()
                ? OTHER_CATALOG_REASON
                : "waiting for a majority of catalog replicas";
    }

    private void refresh() {
        // An exception in one round must not end the later ones.
        context.loop().schedule(REFRESH_INTERVAL_NANOS, this::refresh);
        if (!isRefreshing && !hasPinnedSinceRefresh) {

            isRefreshing = true;
            EventLoop loop = context.loop();
            refreshStartNanos = loop.nanoTime();
            refreshTimeout = loop.schedule(
                    REFRESH_TIMEOUT_NANOS,
                    () -> refreshTimeout = loop.schedule(REFRESH_TIMEOUT_NANOS, () -> reachesCatalog = false));
            startRound(_ -> {
                boolean hasLease = tokenLease.isValid();
                if (hasLease || hasBeenReady) {
                    finishRefresh();
                }
                if (!hasLease) {
                    // A lease counts from the start of its round, so a round that spans an outage gives none.
                    startRound(hasBeenReady ? _ -> {} : _ -> finishRefresh());
                }
                renewExpiringLease();
            });
        } else if (!isRefreshing) {
            renewExpiringLease();
        }
        hasPinnedSinceRefresh = false;
    }

    /** The lease of a slow round can end before the next refresh has its answer. */
    private void renewExpiringLease() {
        if (tokenLease.expiresWithin(REFRESH_INTERVAL_NANOS + REFRESH_TIMEOUT_NANOS)) {
            startRound(_ -> {});
        }
    }

    private void finishRefresh() {
        refreshTimeout.cancel();
        isRefreshing = false;
        reachesCatalog = true;
        hasBeenReady = true;
    }

    private void startRound(PinListener listener) {
        var _ = startRound(listener, () -> {});
    }

    private Cancellable startRound(PinListener listener, Runnable beforePinned) {
        long startNanos = context.loop().nanoTime();
        return requireNonNull(relay).startRound(new PinListener() {
            @Override
            public void onPinned(Pin pin) {
                tokenLease.renew(pin.topology(), startNanos);
                beforePinned.run();
                listener.onPinned(pin);
            }

            @Override
            public void onDelayedStart() {
                listener.onDelayedStart();
            }

            @Override
            public void onPartialPin(Pin pin, PinScope scope) {
                // The tokens are in every scope.
                tokenLease.renew(pin.topology(), startNanos);
                listener.onPartialPin(pin, scope);
            }
        });
    }

    private void refuse(ErrorCode code, String message, Consumer<CatalogResponse> onResponse) {
        context.loop().execute(() -> onResponse.accept(RequestForwarder.createFailure(code, message)));
    }
}
