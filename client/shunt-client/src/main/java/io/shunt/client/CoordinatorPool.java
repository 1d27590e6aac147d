package io.shunt.client;

import static io.shunt.client.Timing.MAX_BACKOFF_NANOS;
import static io.shunt.client.Timing.MAX_SILENCE_NANOS;
import static io.shunt.client.Timing.MIN_BACKOFF_NANOS;

import io.shunt.api.ErrorCode;
import io.shunt.protocol.Topology;
import io.shunt.protocol.auth.Tokens;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.LoopIds;
import io.shunt.protocol.runtime.Network;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The coordinators of a cluster: it discovers them and their assignment, keeps connections to them, and routes to them. */
final class CoordinatorPool implements Coordinators {
    private final CallContext context;
    private final EventLoop loop;
    private final Network network;
    private final List<String> seedAddresses;
    private final Router router;
    private final CoordinatorLink.PeerLoad peerLoad = new CoordinatorLink.PeerLoad();
    private final Map<String, CoordinatorLink> linkByPeerId = new LinkedHashMap<>();
    private Cancellable refreshTimer = () -> {};
    private long topologyEpoch = -1;
    private boolean discovering;
    private int refreshCount;
    private long movesConfirmedAtNanos;
    private long nextMovesRequestNanos;

    /** Without {@code seedAddresses}, the pool discovers nothing, and relies on {@link #onTopology}. */
    CoordinatorPool(CallContext context, Network network, List<String> seedAddresses) {
        this.context = context;
        this.network = network;
        this.seedAddresses = seedAddresses;
        loop = context.getLoop();
        router = new Router(loop);
    }

    @Override
    public void start() {
        if (topologyEpoch < 0) {
            updateLinks(ClusterState.getDefaultInstance());
        }
        // Clients that start together must not all ping the same coordinator at once.
        refreshCount = loop.random().nextInt();
        refreshTimer = loop.schedule(loop.random().nextLong(MAX_SILENCE_NANOS), this::refresh);
    }

    @Override
    public void close() {
        refreshTimer.cancel();
        linkByPeerId.clear();
    }

    @Override
    public void onTopology(Topology topology) {
        applyTopology(topology.getState());
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        CoordinatorLink link = findLink(sender);
        ClientMessage message = envelope.getClient();
        if (link == null) {
            return;
        }
        if (message.hasStatus()) {
            link.recordStatus(message.getStatus(), delayNanos, loop.nanoTime());
            updateMoves(link, message);
            context.resumeWaitingCalls();
            if (message.getStatus().getTopologyEpoch() > topologyEpoch && !discovering && !seedAddresses.isEmpty()) {
                discover();
            }
        } else if (message.getResponse().hasFailure() && message.getResponse().getRequestId() == 0) {
            link.recordRefusal(message.getResponse().getFailure());
        }
    }

    /** An older version replaces the client's only if no coordinator has confirmed that lately, as after a restart of them all. */
    private void updateMoves(CoordinatorLink link, ClientMessage message) {
        long nowNanos = loop.nanoTime();
        long version = message.getStatus().getMovesVersion();
        if (version == router.getMovesVersion()) {
            movesConfirmedAtNanos = nowNanos;
        } else if (version > router.getMovesVersion() || nowNanos - movesConfirmedAtNanos > MAX_BACKOFF_NANOS) {
            if (message.hasMoves()) {
                movesConfirmedAtNanos = nowNanos;
                router.setMoves(message.getMoves());
            } else if (nowNanos >= nextMovesRequestNanos) {
                nextMovesRequestNanos = nowNanos + 2 * Timing.MIN_SILENCE_NANOS;
                link.sendPing(nowNanos);
            }
        }
    }

    @Override
    public void onDisconnect(Peer peer) {
        CoordinatorLink link = findLink(peer);
        if (link != null) {
            link.recordDisconnect();
            router.openLeadingLinks();
            loop.schedule(MIN_BACKOFF_NANOS, () -> {
                if (linkByPeerId.containsValue(link)) {
                    link.refreshStatus(MIN_BACKOFF_NANOS, loop.nanoTime());
                }
            });
        }
    }

    @Override
    public @Nullable CoordinatorLink select(RoutedCall<?> call) {
        return router.select(call);
    }

    @Override
    public void connectStations(List<String> stations) {
        if (!context.isClosed()) {
            router.expectStations(stations);
        }
    }

    @Override
    public boolean allowsResends() {
        return true;
    }

    @Override
    public List<CoordinatorLink> listMemberLinks() {
        return linkByPeerId.values().stream()
                .filter(link -> link.getMember() != null)
                .toList();
    }

    /**
     * A coordinator's refusal of the token holds for the cluster. Any other failed handshake may concern only its address,
     * unless every seed of a client that never connected has one.
     */
    @Override
    public @Nullable Failure findConnectionFailure() {
        List<Failure> refusals = new ArrayList<>();
        Failure tokenRefusal = null;
        for (CoordinatorLink link : linkByPeerId.values()) {
            if (link.getConnection() != CoordinatorLink.Connection.DISCONNECTED) {
                return null;
            }
            Failure refusal = link.getRefusal();
            if (refusal != null) {
                refusals.add(refusal);
                if ((topologyEpoch < 0 || link.getMember() != null) && Tokens.isTokenRefusal(refusal)) {
                    tokenRefusal = refusal;
                }
            }
        }
        if (tokenRefusal != null) {
            return tokenRefusal;
        }
        return topologyEpoch < 0 && !refusals.isEmpty() && refusals.size() == linkByPeerId.size()
                ? refusals.getFirst()
                : Failures.create(
                        ErrorCode.CATALOG_UNAVAILABLE,
                        "cause=connection: cannot connect to any of coordinators=" + linkByPeerId.keySet() + "; "
                                + (refusals.isEmpty()
                                        ? "check the addresses, and whether the cluster uses TLS"
                                        : refusals.getFirst().getMessage()));
    }

    /** On a node, a connection that another coordinator has opened has that coordinator's id too. */
    private @Nullable CoordinatorLink findLink(Peer peer) {
        CoordinatorLink link = linkByPeerId.get(peer.getId());
        return link != null && link.getPeer().equals(peer) ? link : null;
    }

    /** Reconnects, and pings the coordinators in turn, so that an idle client learns of a new topology. */
    private void refresh() {
        refreshTimer = loop.schedule(MAX_SILENCE_NANOS, this::refresh);
        router.openLeadingLinks();
        List<CoordinatorLink> openedLinks = linkByPeerId.values().stream()
                .filter(link -> link.getConnection() != CoordinatorLink.Connection.UNOPENED)
                .toList();
        int index = ++refreshCount;
        for (CoordinatorLink link : openedLinks) {
            if (index++ % openedLinks.size() == 0 || link.getConnection() != CoordinatorLink.Connection.CONNECTED) {
                link.sendPing(loop.nanoTime());
            }
        }
    }

    /** A failed or stale discovery is repeated on a later status that has a newer epoch. */
    private void discover() {
        discovering = true;
        Call<ClusterState> call = ReadCall.createForDiscovery(
                context, Deadline.after(loop.nanoTime(), Duration.ofNanos(MAX_BACKOFF_NANOS)));
        var _ = call.getFuture()
                .whenComplete((state, error) -> loop.execute(() -> {
                    boolean isNew = error == null && state.getEpoch() > topologyEpoch;
                    loop.schedule(isNew ? 0 : MIN_BACKOFF_NANOS, () -> discovering = false);
                    if (error == null) {
                        applyTopology(state);
                    }
                }));
        call.start();
    }

    private void applyTopology(ClusterState state) {
        if (state.getEpoch() > topologyEpoch && !context.isClosed()) {
            topologyEpoch = state.getEpoch();
            updateLinks(state);
            context.resumeWaitingCalls();
        }
    }

    /** Seeds are kept as a last resort. A coordinator at a seed's address uses that seed's connection. */
    private void updateLinks(ClusterState state) {
        Map<String, CoordinatorLink> removedLinks = new LinkedHashMap<>(linkByPeerId);
        for (String address : seedAddresses) {
            removedLinks.remove(address);
            CoordinatorLink link = getLink(address, address);
            link.setMember(null);
            link.open(loop.nanoTime());
        }
        Map<String, CoordinatorLink> linkByLoopId = new LinkedHashMap<>();
        for (Member member : LoopIds.listLoops(state.getMembersList())) {
            if (member.getRole() != NodeRole.COORDINATOR) {
                continue;
            }
            String address = member.getClientAddress();
            boolean isSeed = seedAddresses.contains(address) && LoopIds.getLoopIndex(member.getId()) == 0;
            String peerId = isSeed ? address : member.getId();
            removedLinks.remove(peerId);
            CoordinatorLink link = getLink(peerId, address);
            link.setMember(member);
            linkByLoopId.put(member.getId(), link);
        }
        removedLinks.keySet().forEach(linkByPeerId::remove);
        router.update(
                state,
                linkByLoopId,
                linkByPeerId.values().stream()
                        .filter(link -> link.getMember() == null)
                        .toList());
        removedLinks.values().forEach(CoordinatorLink::recordDisconnect);
    }

    private CoordinatorLink getLink(String peerId, String address) {
        network.setAddress(peerId, address);
        return linkByPeerId.computeIfAbsent(peerId, _ -> new CoordinatorLink(network.getPeer(peerId), peerLoad));
    }
}
