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
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Follows the topology through one catalog replica, at the cost of one exchange every two seconds. */
public final class TopologySubscription implements Component {
    private static final long RENEWAL_INTERVAL_NANOS = SECONDS.toNanos(2);
    private static final long ANSWER_TIMEOUT_NANOS = SECONDS.toNanos(1);

    /** Spreads the requests of all nodes after a change or a lost connection. */
    private static final long MAX_JITTER_NANOS = MILLISECONDS.toNanos(250);

    private final NodeContext context;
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
        this.acceptsUnconfirmed = acceptsUnconfirmed;
        this.onNewTopology = onNewTopology;
    }

    @Override
    public void onTopology(Topology newTopology) {
        topology = newTopology;
    }

    @Override
    public void start() {
        replicaIds = CatalogMessages.getReplicaIds(topology).stream()
                .filter(id -> !id.equals(context.nodeId()))
                .toList();
        if (!replicaIds.isEmpty()) {
            replicaIndex = context.loop().random().nextInt(replicaIds.size());
            subscribe();
        }
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        CatalogMessage message = CatalogMessages.unwrap(sender, envelope);
        Announcement announcement = message.getAnnouncement();
        CatalogPosition position = announcement.getPosition();
        boolean isSameCatalog = Positions.isSameCatalog(topology, position);
        if (announcement.getIsCurrent()) {
            hasSeenOtherCatalog = !isSameCatalog;
        }
        if (!message.hasAnnouncement() || !isSameCatalog) {
            return;
        }
        if (position.getTopology().getEpoch() > topology.getEpoch()
                && (announcement.getIsCurrent() || acceptsUnconfirmed.test(position.getTopology()))) {
            topology = new Topology(position.getTopology());
            onNewTopology.accept(topology);
        }
        boolean isBehind = position.getEpoch() > topology.getEpoch() && !position.hasTopology();
        hasCaughtUp |= announcement.getIsCurrent() && !isBehind;
        if (isSubscribedTo(sender) && !announcement.getReadinessRequested()) {
            isReplicaCurrent = announcement.getIsCurrent() || isBehind;
            scheduleSubscription(isBehind ? 0 : RENEWAL_INTERVAL_NANOS);
        }
    }

    @Override
    public void onDisconnect(Peer peer) {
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
        return context.network().getPeer(replicaIds.get(replicaIndex));
    }

    private void subscribe() {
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
