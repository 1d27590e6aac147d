package io.shunt.catalog.pin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.catalog.CatalogMessages;
import io.shunt.protocol.Pin;
import io.shunt.protocol.PinListener;
import io.shunt.protocol.PinScopes;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.PinReply;
import io.shunt.protocol.wire.PinRequest;
import io.shunt.protocol.wire.PinScope;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Pins through a {@link PinRelay} on the level above in the {@link PinTree}. A late round moves to the next relay, and
 * on the level below the roots it also asks the replicas. Lower levels do that only while all their relays are silent. A root
 * always asks the replicas.
 */
public final class RelayedPinner {
    /** How often a coordinator that has left its parent tries it again, so that the relays' load stays even. */
    private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

    private final NodeContext context;
    private final EventLoop loop;
    private final QuorumPinner quorumPinner;
    private final HedgeDelay hedgeDelay = new HedgeDelay();
    private final LongAdder hedgeCounter;
    private final Deque<Round> rounds = new ArrayDeque<>();
    private List<Peer> relays = List.of();
    private List<String> placedCoordinatorIds = List.of();
    private int level;
    private int relayIndex;
    private long sequence;

    /** The hedges since the last reply of any relay. */
    private int silentRelayCount;

    private long hedgedNanos;
    private long probedNanos;
    private long probeSequence;
    private Cancellable hedgeTimer = () -> {};
    private boolean hasDirectRound;

    private static final class Round {
        final long sequence;
        final long startNanos;
        final PinListener listener;

        @Nullable
        PinScope servedScope;

        Round(long sequence, long startNanos, PinListener listener) {
            this.sequence = sequence;
            this.startNanos = startNanos;
            this.listener = listener;
        }
    }

    public RelayedPinner(NodeContext context, QuorumPinner quorumPinner) {
        this.context = context;
        this.quorumPinner = quorumPinner;
        loop = context.loop();
        hedgeCounter = context.metrics().getCounter("pin_hedges_total");
    }

    public void onTopology(Topology topology) {
        PinTree.Placement placement = PinTree.placeCoordinator(topology, context.nodeId(), loop.random());
        level = placement.level();
        hedgeDelay.setPacingNanos(level * PinRelay.MIN_ROUND_INTERVAL_NANOS);
        // A new choice would return to a silent parent, and open further connections, after every change of the
        // topology.
        List<String> coordinatorIds = topology.getMembers(NodeRole.COORDINATOR).stream()
                .map(Member::getId)
                .toList();
        if (coordinatorIds.equals(placedCoordinatorIds)) {
            return;
        }
        placedCoordinatorIds = coordinatorIds;
        relays = placement.relayIds().stream().map(context.network()::getPeer).toList();
        relayIndex = 0;
        // Opens the connections before a hedge needs them.
        relays.forEach(this::sendRequest);
    }

    public Cancellable startRound(PinListener listener) {
        if (relays.isEmpty()) {
            return quorumPinner.startRound(listener);
        }
        Round round = new Round(++sequence, loop.nanoTime(), listener);
        rounds.add(round);
        sendRequest(relays.get(relayIndex));
        if (relayIndex > 0 && round.startNanos - probedNanos >= PROBE_INTERVAL_NANOS) {
            probedNanos = round.startNanos;
            probeSequence = sequence;
            sendRequest(relays.getFirst());
        }
        superviseRounds();
        return () -> {
            if (rounds.remove(round)) {
                superviseRounds();
            }
        };
    }

    public void onReply(Peer sender, PinReply reply) {
        int senderIndex = relays.indexOf(sender);
        if (senderIndex < 0) {
            quorumPinner.onReply(sender, reply);
        } else if (quorumPinner.adoptPinned(reply.getPosition())) {
            silentRelayCount = 0;
            boolean isFirstAnswer = !rounds.isEmpty() && rounds.getFirst().sequence <= reply.getSequence();
            if (isFirstAnswer) {
                hedgeDelay.recordLatency(loop.nanoTime() - rounds.getFirst().startNanos);
                // A relay that was only late is better than its substitute, which may be down.
                relayIndex = senderIndex;
            }
            if (senderIndex == 0
                    && reply.getSequence() == probeSequence
                    && loop.nanoTime() - probedNanos < hedgeDelay.getDelayNanos()) {
                relayIndex = 0;
            }
            finishRounds(reply.getSequence(), quorumPinner.getStablePin());
        }
    }

    /** Takes a reply that is partial, or whose topology is still to be fetched. */
    public void onUnresolvedReply(Peer sender, PinReply reply) {
        if (!relays.contains(sender)) {
            quorumPinner.onUnresolvedReply(sender, reply);
            return;
        }
        Topology topology = quorumPinner.getStablePin().topology();
        PinScope scope =
                EpochRequirements.findPartialScope(EpochRequirements.readRequiredEpochs(reply), topology.getEpoch());
        // The relay's rule version is on a majority, and the position has no topology.
        if (scope != null && topology.getEpoch() > 0 && quorumPinner.adoptPinned(reply.getPosition())) {
            silentRelayCount = 0;
            servePartialPins(
                    reply.getSequence(),
                    quorumPinner.getStablePin(),
                    PinScopes.covers(reply.getScope(), scope) ? scope : reply.getScope());
        }
    }

    private void servePartialPins(long lastSequence, Pin pin, PinScope scope) {
        // A listener may start or cancel other rounds.
        for (Round round : List.copyOf(rounds)) {
            if (round.sequence <= lastSequence
                    && (round.servedScope == null || !PinScopes.covers(round.servedScope, scope))
                    && rounds.contains(round)) {
                round.servedScope = scope;
                round.listener.onPartialPin(pin, scope);
            }
        }
        superviseRounds();
    }

    private void finishRounds(long lastSequence, Pin pin) {
        // A callback may start or cancel other rounds.
        while (!rounds.isEmpty() && rounds.getFirst().sequence <= lastSequence) {
            rounds.remove().listener.onPinned(pin);
        }
        superviseRounds();
    }

    private void superviseRounds() {
        hedgeTimer.cancel();
        if (rounds.isEmpty()) {
            return;
        }
        boolean needsDirectRound = silentRelayCount >= relays.size();
        if (needsDirectRound) {
            startDirectRound();
        }
        // A relay that has given a partial pin is working, and the others wait for the same topology.
        long dueNanos = Math.max(rounds.getFirst().startNanos, hedgedNanos) + HedgeDelay.MAX_RETRY_DELAY_NANOS;
        for (Round round : rounds) {
            if (round.servedScope == null && !needsDirectRound) {
                dueNanos = Math.min(dueNanos, Math.max(round.startNanos, hedgedNanos) + hedgeDelay.getDelayNanos());
                break;
            }
        }
        hedgeTimer = loop.schedule(Math.max(0, dueNanos - loop.nanoTime()), this::hedgeRounds);
    }

    /** Runs one at a time, because during an outage of the catalog every coordinator gets here. */
    private void startDirectRound() {
        if (!hasDirectRound) {
            long lastSequence = sequence;
            hasDirectRound = true;
            quorumPinner.startRound(pin -> {
                hasDirectRound = false;
                finishRounds(lastSequence, pin);
            });
        }
    }

    private void hedgeRounds() {
        hedgedNanos = loop.nanoTime();
        if (!relays.isEmpty()) {
            hedgeCounter.increment();
            silentRelayCount++;
            relayIndex = (relayIndex + 1) % relays.size();
            sendRequest(relays.get(relayIndex));
            // A burst makes all roots late together. This level's size bounds the load on the replicas.
            if (level == 1) {
                startDirectRound();
            }
        }
        superviseRounds();
    }

    /** The newest sequence number lets the reply serve every round so far. */
    private void sendRequest(Peer relay) {
        if (relay.isWritable()) {
            PinRequest.Builder request = PinRequest.newBuilder()
                    .setSequence(sequence)
                    .setPosition(Positions.encode(quorumPinner.getStablePin(), Long.MAX_VALUE));
            CatalogMessages.send(relay, CatalogMessage.newBuilder().setPinRequest(request));
        }
    }
}
