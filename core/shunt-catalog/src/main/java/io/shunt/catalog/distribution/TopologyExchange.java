package io.shunt.catalog.distribution;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.catalog.CatalogMessages;
import io.shunt.catalog.pin.Positions;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.CatalogPosition;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.FetchTopology;
import io.shunt.protocol.wire.PinReply;
import io.shunt.protocol.wire.TopologyTransfer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves topologies between nodes, as deltas. Other messages name only an epoch. A receiver that lacks it holds the message
 * while it fetches the topology from the sender, so to the protocols above, the message is only delayed or lost.
 */
public final class TopologyExchange {
    private static final Logger LOG = LoggerFactory.getLogger(TopologyExchange.class);

    /** The sender's next message replaces a fetch that has been unanswered for this long. */
    private static final long FETCH_TIMEOUT_NANOS = SECONDS.toNanos(2);

    private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(20);

    /** An older fetch may wait for a paused sender. It is below the interval at which a pin repeats its request. */
    private static final long MAX_SHARED_FETCH_AGE_NANOS = MILLISECONDS.toNanos(80);

    private static final int MAX_HELD_MESSAGE_COUNT = 256;

    private final EventLoop loop;
    private final BlobTransfers blobs;
    private final TopologyHistory history = new TopologyHistory();

    /** Each sender has its own fetch, so a paused one delays only its own messages. */
    private final Map<Peer, Fetch> fetchBySender = new HashMap<>();

    /** Makes ids differ between the processes whose blobs one node downloads, and between a node's exchanges. */
    private final long idSalt;

    private long fetchCount;
    private EncodedTopology lastReceived = EncodedTopology.EMPTY;

    private record HeldMessage(
            CatalogPosition position, boolean acceptsLaterEpoch, Consumer<CatalogPosition> onResolved) {
        FetchTopology.Builder createRequest() {
            return FetchTopology.newBuilder()
                    .setCatalogId(position.getCatalogId())
                    .setEpoch(position.getEpoch())
                    .setAcceptsLaterEpoch(acceptsLaterEpoch);
        }

        boolean accepts(ClusterState state) {
            return state.getCatalogId() == position.getCatalogId()
                    && (acceptsLaterEpoch
                            ? state.getEpoch() >= position.getEpoch()
                            : state.getEpoch() == position.getEpoch());
        }

        void release(ClusterState state) {
            onResolved.accept(position.toBuilder().setTopology(state).build());
        }
    }

    private static final class Fetch {
        final FetchTopology request;
        final EncodedTopology base;
        final long startNanos;
        final Deque<HeldMessage> messages = new ArrayDeque<>();

        /** Resolve the messages of other senders once this fetch has ended. */
        final List<Runnable> deferredResolutions = new ArrayList<>();

        long sentNanos;
        boolean isDownloading;

        Fetch(FetchTopology request, EncodedTopology base, long startNanos) {
            this.request = request;
            this.base = base;
            this.startNanos = startNanos;
            sentNanos = startNanos - RETRY_DELAY_NANOS;
        }
    }

    public TopologyExchange(EventLoop loop) {
        this.loop = loop;
        blobs = new BlobTransfers(loop);
        idSalt = loop.random().nextLong();
    }

    /** Serves {@code state}, and makes it the base of later fetches. Call it before a message names its epoch. */
    @SuppressWarnings("ReferenceEquality") // The history finds a state by its identity.
    public void addTopology(ClusterState state) {
        if (!history.contains(state)) {
            history.add(state == lastReceived.state() ? lastReceived : EncodedTopology.encode(state));
        }
    }

    /**
     * Passes {@code position} to {@code onResolved}, with the topology of exactly its epoch if that is above {@code known}. The
     * callback may run within this call, or never.
     */
    public void resolveEpoch(
            Peer sender, CatalogPosition position, Topology known, Consumer<CatalogPosition> onResolved) {
        resolveMessage(sender, new HeldMessage(position, false, onResolved), known);
    }

    /** The epoch must be exact: a relay's later topology may not be on a majority yet. */
    public void resolvePinReply(Peer sender, PinReply reply, Topology known, Consumer<PinReply> onResolved) {
        if (reply.getPosition().getEpoch() <= known.getEpoch()) {
            onResolved.accept(reply);
        } else {
            resolveEpoch(
                    sender,
                    reply.getPosition(),
                    known,
                    position -> onResolved.accept(
                            reply.toBuilder().setPosition(position).build()));
        }
    }

    /**
     * Like {@link #resolvePinReply}, but it first waits for a recent fetch of the same epoch from another sender. That saves the
     * replicas most transfers when many nodes pin at once, and a paused sender delays the pin by one repeated request.
     */
    public void resolvePinReplyAfterOtherFetch(
            Peer sender, PinReply reply, Topology known, Consumer<PinReply> onResolved) {
        long epoch = reply.getPosition().getEpoch();
        Runnable resolution = () -> resolvePinReply(sender, reply, known, onResolved);
        fetchBySender.values().stream()
                .filter(fetch -> epoch > known.getEpoch()
                        && !fetchBySender.containsKey(sender)
                        && fetch.request.getEpoch() == epoch
                        && loop.nanoTime() - fetch.startNanos < MAX_SHARED_FETCH_AGE_NANOS)
                .max(Comparator.comparingLong(fetch -> fetch.request.getId() - idSalt))
                .ifPresentOrElse(fetch -> fetch.deferredResolutions.add(resolution), resolution);
    }

    /** Like {@link #resolveEpoch}, but the topology may be a later one that the sender knows to be committed. */
    public void resolveMinEpoch(
            Peer sender, CatalogPosition position, Topology known, Consumer<CatalogPosition> onResolved) {
        resolveMessage(sender, new HeldMessage(position, true, onResolved), known);
    }

    public void onMessage(Peer sender, CatalogMessage message) {
        if (message.hasFetchTopology()) {
            answerFetch(sender, message.getFetchTopology());
        } else if (message.hasTopologyTransfer()) {
            onTransfer(sender, message.getTopologyTransfer());
        } else {
            blobs.onMessage(sender, message);
        }
    }

    public void onDisconnect(Peer peer) {
        fetchBySender.remove(peer);
    }

    private void resolveMessage(Peer sender, HeldMessage message, Topology known) {
        if (message.position().getEpoch() <= known.getEpoch() || !Positions.isSameCatalog(known, message.position())) {
            message.onResolved().accept(message.position());
        } else {
            releaseOrHold(sender, message);
        }
    }

    private void releaseOrHold(Peer sender, HeldMessage message) {
        history.findTopology(message.createRequest().build())
                .ifPresentOrElse(topology -> message.release(topology.state()), () -> holdMessage(sender, message));
    }

    /** It sets no timer: every sender repeats its message, and a repeat repeats the fetch. */
    private void holdMessage(Peer sender, HeldMessage message) {
        long nowNanos = loop.nanoTime();
        Fetch fetch = fetchBySender.get(sender);
        if (fetch == null || (!fetch.isDownloading && nowNanos - fetch.startNanos > FETCH_TIMEOUT_NANOS)) {
            EncodedTopology base = history.getNewest();
            fetch = new Fetch(
                    message.createRequest()
                            .setId(idSalt + fetchCount++)
                            .setBaseChecksum(base.checksum())
                            .build(),
                    base,
                    nowNanos);
            fetchBySender.put(sender, fetch);
        }
        if (fetch.messages.size() == MAX_HELD_MESSAGE_COUNT) {
            fetch.messages.removeFirst();
        }
        fetch.messages.add(message);
        if (!fetch.isDownloading && nowNanos - fetch.sentNanos >= RETRY_DELAY_NANOS) {
            fetch.sentNanos = nowNanos;
            CatalogMessages.send(sender, CatalogMessage.newBuilder().setFetchTopology(fetch.request));
        }
    }

    /** A transfer without a delta ends the fetch, so that the receiver can ask for a later epoch. */
    private void answerFetch(Peer receiver, FetchTopology request) {
        TopologyTransfer.Builder transfer = TopologyTransfer.newBuilder().setFetchId(request.getId());
        history.findTopology(request)
                .ifPresent(target -> transfer.setChecksum(target.checksum())
                        .setDelta(blobs.offer(
                                idSalt + 31 * target.checksum() + request.getBaseChecksum(),
                                history.getDelta(target, request.getBaseChecksum()))));
        CatalogMessages.send(receiver, CatalogMessage.newBuilder().setTopologyTransfer(transfer));
    }

    private void onTransfer(Peer sender, TopologyTransfer transfer) {
        Fetch fetch = fetchBySender.get(sender);
        if (fetch == null || fetch.request.getId() != transfer.getFetchId() || fetch.isDownloading) {
            return;
        }
        if (!transfer.hasDelta()) {
            fetch.messages.removeIf(message -> message.position().getEpoch() == fetch.request.getEpoch());
            finishFetch(sender, fetch, EncodedTopology.EMPTY);
            return;
        }
        fetch.isDownloading = true;
        blobs.download(
                sender,
                transfer.getDelta(),
                delta -> {
                    EncodedTopology received = fetch.base.applyDelta(delta, transfer.getChecksum());
                    if (received == null) {
                        LOG.warn(
                                "the topology of epoch={} from {} does not match its checksum",
                                fetch.request.getEpoch(),
                                sender.getId());
                        fetchBySender.remove(sender, fetch);
                    } else {
                        finishFetch(sender, fetch, received);
                    }
                },
                () -> fetchBySender.remove(sender, fetch));
    }

    private void finishFetch(Peer sender, Fetch fetch, EncodedTopology received) {
        fetchBySender.remove(sender, fetch);
        lastReceived = received;
        for (HeldMessage message : fetch.messages) {
            if (message.accepts(received.state())) {
                message.release(received.state());
            } else {
                releaseOrHold(sender, message);
            }
        }
        fetch.deferredResolutions.forEach(Runnable::run);
    }
}
