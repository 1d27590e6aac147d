package io.shunt.catalog.distribution;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.catalog.CatalogClient;
import io.shunt.catalog.CatalogMessages;
import io.shunt.catalog.pin.Positions;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.Announcement;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.CatalogPosition;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Member;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Follows the topology's epoch through one catalog replica, at the cost of one exchange every two seconds. Workers also
 * pass each epoch down a {@link FanoutTree}, and a node fetches the topology from whichever sender names it first.
 */
public final class TopologySubscription implements Component {
    static final int ROOT_COUNT = 32;
    private static final int CHILD_COUNT = 10;
    private static final long RENEWAL_INTERVAL_NANOS = SECONDS.toNanos(2);
    private static final long ANSWER_TIMEOUT_NANOS = SECONDS.toNanos(1);

    /** Spreads the requests of all nodes after a change or a lost connection. */
    private static final long MAX_JITTER_NANOS = MILLISECONDS.toNanos(250);

    private final NodeContext context;
    private final TopologyExchange exchange;
    private final Consumer<Topology> onNewTopology;
    private final Predicate<ClusterState> acceptsUnconfirmed;
    private Topology topology = Positions.EMPTY.topology();
    private List<String> replicaIds = List.of();
    private int replicaIndex;
    private Cancellable timer = () -> {};
    private boolean isReplicaCurrent;
    private boolean isDisconnected;
    private boolean hasCaughtUp;
    private boolean hasSeenOtherCatalog;

    public TopologySubscription(NodeContext context, Consumer<Topology> onNewTopology) {
        this(context, onNewTopology, _ -> false);
    }

    /**
     * @param acceptsUnconfirmed tests a topology from a replica that has not caught up. It can be older than the cluster
     *     file, and then name only dead replicas, from which the node would never learn a newer one
     */
    public TopologySubscription(
            NodeContext context, Consumer<Topology> onNewTopology, Predicate<ClusterState> acceptsUnconfirmed) {
        this.context = context;
        exchange = new TopologyExchange(context.loop());
        this.acceptsUnconfirmed = acceptsUnconfirmed;
        this.onNewTopology = onNewTopology;
    }

    public TopologyExchange getExchange() {
        return exchange;
    }

    @Override
    public void onTopology(Topology newTopology) {
        topology = newTopology;
        exchange.addTopology(newTopology.getState());
        replicaIds = CatalogMessages.getReplicaIds(topology).stream()
                .filter(id -> !id.equals(context.nodeId()))
                .toList();
    }

    @Override
    public void start() {
        replicaIndex = context.loop().random().nextInt(Math.max(1, replicaIds.size()));
        subscribe();
    }

    @Override
    public boolean receivesKind(Envelope.KindCase kind) {
        return kind == Envelope.KindCase.CATALOG;
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        CatalogMessage message = CatalogMessages.unwrap(sender, envelope);
        if (message.hasAnnouncement()) {
            onAnnouncement(sender, message.getAnnouncement());
        } else if (message.hasTopologyNotice() && hasCaughtUp) {
            exchange.resolveMinEpoch(
                    sender, message.getTopologyNotice(), topology, position -> adoptTopology(position.getTopology()));
        } else {
            exchange.onMessage(sender, message);
        }
    }

    private void onAnnouncement(Peer sender, Announcement announcement) {
        boolean isSameCatalog = Positions.isSameCatalog(topology, announcement.getPosition());
        if (announcement.getIsCurrent()) {
            hasSeenOtherCatalog = !isSameCatalog;
        }
        if (!isSameCatalog) {
            return;
        }
        boolean answersSubscription = isSubscribedTo(sender) && !announcement.getReadinessRequested();
        if (answersSubscription && announcement.getPosition().getEpoch() > topology.getEpoch()) {
            // The answer repeats a fetch that was lost.
            isReplicaCurrent = true;
            scheduleSubscription(MAX_JITTER_NANOS);
        }
        exchange.resolveMinEpoch(sender, announcement.getPosition(), topology, position -> {
            if (position.hasTopology()
                    && (announcement.getIsCurrent() || acceptsUnconfirmed.test(position.getTopology()))) {
                adoptTopology(position.getTopology());
            }
            hasCaughtUp |= announcement.getIsCurrent();
            if (answersSubscription && isSubscribedTo(sender)) {
                isReplicaCurrent = announcement.getIsCurrent();
                scheduleSubscription(RENEWAL_INTERVAL_NANOS);
            }
        });
    }

    private void adoptTopology(ClusterState state) {
        CatalogPosition position = CatalogPosition.newBuilder()
                .setCatalogId(state.getCatalogId())
                .setEpoch(state.getEpoch())
                .build();
        if (state.getEpoch() <= topology.getEpoch() || !Positions.isSameCatalog(topology, position)) {
            return;
        }
        onTopology(new Topology(state));
        var tree =
                new FanoutTree(topology.getWorkers().stream().map(Member::getId).toList(), ROOT_COUNT, CHILD_COUNT);
        onNewTopology.accept(topology);
        for (String childId : tree.listChildren(context.nodeId())) {
            CatalogMessages.send(
                    context.network().getPeer(childId),
                    CatalogMessage.newBuilder().setTopologyNotice(position));
        }
    }

    @Override
    public void onDisconnect(Peer peer) {
        exchange.onDisconnect(peer);
        // Other senders' attempts to reach a dead replica must not postpone the move to the next one.
        if (isSubscribedTo(peer) && !isDisconnected) {
            isDisconnected = true;
            isReplicaCurrent = false;
            scheduleSubscription(MAX_JITTER_NANOS);
        }
    }

    @Override
    public @Nullable String getUnreadyReason() {
        if (hasSeenOtherCatalog) {
            return CatalogClient.OTHER_CATALOG_REASON;
        }
        return hasCaughtUp ? null : "waiting for the topology from a catalog replica";
    }

    private boolean isSubscribedTo(Peer peer) {
        return !replicaIds.isEmpty() && peer.equals(getReplica());
    }

    private Peer getReplica() {
        return context.network().getPeer(replicaIds.get(replicaIndex % replicaIds.size()));
    }

    private void subscribe() {
        if (replicaIds.isEmpty()) {
            scheduleSubscription(RENEWAL_INTERVAL_NANOS);
            return;
        }
        if (!isReplicaCurrent) {
            replicaIndex = (replicaIndex + 1) % replicaIds.size();
        }
        isReplicaCurrent = false;
        isDisconnected = false;
        scheduleSubscription(ANSWER_TIMEOUT_NANOS);
        CatalogMessages.send(getReplica(), CatalogMessage.newBuilder().setSubscribe(topology.getEpoch()));
    }

    private void scheduleSubscription(long delayNanos) {
        timer.cancel();
        EventLoop loop = context.loop();
        timer = loop.schedule(delayNanos + loop.random().nextLong(MAX_JITTER_NANOS), this::subscribe);
    }
}
