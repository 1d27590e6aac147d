package io.shunt.catalog.pin;

import io.shunt.catalog.CatalogMessages;
import io.shunt.catalog.distribution.TopologyExchange;
import io.shunt.protocol.Topology;
import io.shunt.protocol.TopologyPinner;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.Envelope;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Pins the topology for an intake node, which needs that only at its start and when one of its groups changes. Each round
 * starts from the node's latest topology, so that it rarely fetches one.
 */
public final class IntakePinner implements Component, TopologyPinner {
    private final NodeContext context;
    private final TopologyExchange exchange;
    private final Consumer<Topology> onNewTopology;
    private final List<Runnable> roundActions = new ArrayList<>();
    private final List<Runnable> waitingActions = new ArrayList<>();
    private Topology topology = Positions.EMPTY.topology();
    private @Nullable QuorumPinner pinner;
    private Cancellable round = () -> {};
    private boolean isRunning;

    /** {@code exchange} is that of the node's subscription, which passes it its messages. */
    public IntakePinner(NodeContext context, TopologyExchange exchange, Consumer<Topology> onNewTopology) {
        this.context = context;
        this.exchange = exchange;
        this.onNewTopology = onNewTopology;
    }

    @Override
    public void onTopology(Topology newTopology) {
        boolean hasOtherReplicas =
                !CatalogMessages.getReplicaIds(newTopology).equals(CatalogMessages.getReplicaIds(topology));
        topology = newTopology;
        if (isRunning && hasOtherReplicas) {
            startRound();
        }
    }

    @Override
    public void pinTopology(Runnable onPinned) {
        waitingActions.add(onPinned);
        if (roundActions.isEmpty()) {
            startRound();
        }
    }

    private void startRound() {
        roundActions.addAll(waitingActions);
        waitingActions.clear();
        round.cancel();
        QuorumPinner earlier = pinner;
        pinner = new QuorumPinner(context, exchange, topology, _ -> {});
        if (earlier != null) {
            pinner.continueSequence(earlier);
        }
        isRunning = true;
        round = pinner.startRound(pin -> finishRound(pin.topology()));
    }

    private void finishRound(Topology pinnedTopology) {
        isRunning = false;
        if (pinnedTopology.getEpoch() > topology.getEpoch()) {
            onNewTopology.accept(pinnedTopology);
        }
        roundActions.forEach(Runnable::run);
        roundActions.clear();
        if (!waitingActions.isEmpty()) {
            startRound();
        }
    }

    @Override
    public boolean receivesKind(Envelope.KindCase kind) {
        return kind == Envelope.KindCase.CATALOG;
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        if (isRunning && pinner != null) {
            CatalogMessage message = CatalogMessages.unwrap(sender, envelope);
            if (message.hasPinReply()) {
                QuorumPinner receiver = pinner;
                exchange.resolvePinReplyAfterOtherFetch(
                        sender, message.getPinReply(), receiver.getStablePin().topology(), reply -> {
                            if (isRunning && receiver.equals(pinner)) {
                                receiver.onReply(sender, reply);
                            }
                        });
            }
        }
    }

    @Override
    public void onDisconnect(Peer peer) {
        if (pinner != null) {
            pinner.onDisconnect(peer);
        }
    }
}
