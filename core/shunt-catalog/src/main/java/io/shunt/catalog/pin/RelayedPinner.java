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
 * Starts the rounds of a root of the {@link PinTree} at the replicas, and those of any other loop at a {@link PinRelay}. When that
 * relay is late or its connection closes, the loop moves to the next one. If that may not help, it also asks the replicas.
 */
public final class RelayedPinner {
    /** How often a loop tries the parent that it has left, so that the relays' load stays even. */
    private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

    /** A root waits at most this many intervals for an answer before its next round. The wait bounds the replicas' queues. */
    private static final int MAX_INTERVAL_FACTOR = 3;

    /** The gap after a child's direct round, relative to its latency. Slow replicas make all relays late, and must not get slower. */
    private static final int DIRECT_GAP_FACTOR = 3;

    private static final long MAX_DIRECT_GAP_NANOS = MILLISECONDS.toNanos(50);

    private final NodeContext context;
    private final EventLoop loop;
    private final QuorumPinner quorumPinner;
    private final HedgeDelay hedgeDelay = new HedgeDelay();
    private final LongAdder hedgeCounter;
    private final Deque<Round> rounds = new ArrayDeque<>();
    private List<Peer> relays = List.of();
    private List<String> placedCoordinatorIds = List.of();
    private long intervalNanos;
    private int relayIndex;
    private long sequence;

    private State state = State.RELAYED;
    private long hedgedNanos;
    private long probedNanos;
    private long probeSequence;
    private Cancellable hedgeTimer = () -> {};

    /** Present until the end of the gap after it. */
    private @Nullable DirectRound directRound;

    /** Whether the last direct round ended before any relay had answered it. */
    private boolean wasDirectRoundFirst;

    /** Any answer of a relay restores {@link #RELAYED}. */
    private enum State {
        RELAYED,
        /** One relay was late. A replica's pause does that to all children at once, so they do not ask the replicas yet. */
        HEDGED,
        /** A second relay was late, the replicas were faster the last time, or a connection has closed. */
        DIRECT
    }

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
        // A new choice would return to a silent parent, and open further connections, after every change of the
        // topology.
        List<String> coordinatorIds = topology.getMembers(NodeRole.COORDINATOR).stream()
                .map(Member::getId)
                .toList();
        if (coordinatorIds.equals(placedCoordinatorIds)) {
            return;
        }
        placedCoordinatorIds = coordinatorIds;
        PinTree.Placement placement = PinTree.placeCoordinator(coordinatorIds, context.nodeId(), loop.random());
        intervalNanos = placement.intervalNanos();
        hedgeDelay.setPacingNanos(placement.relayWaitNanos());
        relays = placement.relayIds().stream().map(context.network()::getPeer).toList();
        relayIndex = 0;
        if (!relays.isEmpty()) {
            // Opens the connections before a hedge needs them.
            relays.forEach(this::sendRequest);
            quorumPinner.openConnections();
        }
    }

    long getMinIntervalNanos() {
        return intervalNanos;
    }

    /** Returns the present time between rounds. A root's is longer without some replicas, and until its last round is answered. */
    long getIntervalNanos() {
        if (!relays.isEmpty()) {
            return intervalNanos;
        }
        return (long) (intervalNanos
                * (quorumPinner.hasUnansweredRound() ? MAX_INTERVAL_FACTOR : quorumPinner.computeLoadFactor()));
    }

    Cancellable startRound(PinListener listener) {
        if (relays.isEmpty()) {
            return quorumPinner.startRound(listener);
        }
        Round round = new Round(++sequence, loop.nanoTime(), listener);
        rounds.add(round);
        sendRequest(relays.get(relayIndex));
        if (round.startNanos - probedNanos >= PROBE_INTERVAL_NANOS) {
            probeRelays();
        }
        startDirectRound();
        superviseRounds();
        return () -> {
            if (rounds.remove(round)) {
                superviseRounds();
            }
        };
    }

    private void probeRelays() {
        probedNanos = loop.nanoTime();
        probeSequence = sequence;
        for (int index = 0; index < relays.size(); index++) {
            if (index != relayIndex && (index == 0 || state != State.RELAYED)) {
                sendRequest(relays.get(index));
            }
        }
    }

    public void onReply(Peer sender, PinReply reply) {
        if (!relays.contains(sender)) {
            quorumPinner.onReply(sender, reply);
        } else if (quorumPinner.adoptPinned(reply.getPosition())) {
            recordAnswer(sender, reply);
            if (directRound != null && !directRound.isAnswered && directRound.lastSequence <= reply.getSequence()) {
                directRound.cancel();
            }
            finishRounds(reply.getSequence(), quorumPinner.getStablePin());
        }
    }

    private void recordAnswer(Peer relay, PinReply reply) {
        int senderIndex = relays.indexOf(relay);
        // The topology that the reply has confirmed may have replaced the relays.
        boolean isStillRelay = senderIndex >= 0;
        Round round = findUnansweredRound();
        if (round != null && round.sequence <= reply.getSequence()) {
            // A substitute was asked later than the round started.
            long askedNanos = senderIndex == relayIndex ? Math.max(round.startNanos, hedgedNanos) : round.startNanos;
            hedgeDelay.recordLatency(loop.nanoTime() - askedNanos);
        }
        boolean isParentBack = senderIndex == 0
                && reply.getSequence() == probeSequence
                && loop.nanoTime() - probedNanos < hedgeDelay.getDelayNanos();
        boolean isFailingOver = state != State.RELAYED;
        // A relay that was only late is better than its substitute, which may be down.
        if ((isFailingOver || isParentBack) && isStillRelay && senderIndex != relayIndex) {
            relayIndex = senderIndex;
            if (isFailingOver && reply.getSequence() < sequence) {
                sendRequest(relay);
            }
        }
        state = State.RELAYED;
    }

    public void onDisconnect(Peer peer) {
        quorumPinner.onDisconnect(peer);
        // Failed attempts to reconnect would otherwise trigger each other.
        if (state != State.DIRECT && relays.indexOf(peer) == relayIndex) {
            leaveRelay(State.DIRECT);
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
            recordAnswer(sender, reply);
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

    private @Nullable Round findUnansweredRound() {
        for (Round round : rounds) {
            if (round.servedScope == null) {
                return round;
            }
        }
        return null;
    }

    private void superviseRounds() {
        hedgeTimer.cancel();
        if (rounds.isEmpty()) {
            return;
        }
        // A relay that has given a partial pin is working, and the others wait for the same topology.
        long dueNanos = Math.max(rounds.getFirst().startNanos, hedgedNanos) + HedgeDelay.MAX_RETRY_DELAY_NANOS;
        Round round = findUnansweredRound();
        if (round != null) {
            dueNanos = Math.min(dueNanos, Math.max(round.startNanos, hedgedNanos) + hedgeDelay.getDelayNanos());
        }
        hedgeTimer = loop.schedule(Math.max(0, dueNanos - loop.nanoTime()), this::hedgeRounds);
    }

    private void hedgeRounds() {
        hedgeCounter.increment();
        boolean isFirstHedge = state == State.RELAYED && rounds.getFirst().startNanos > hedgedNanos;
        leaveRelay(isFirstHedge && !wasDirectRoundFirst && !relays.isEmpty() ? State.HEDGED : State.DIRECT);
    }

    private void leaveRelay(State newState) {
        hedgedNanos = loop.nanoTime();
        state = newState;
        if (!relays.isEmpty()) {
            relayIndex = (relayIndex + 1) % relays.size();
            sendRequest(relays.get(relayIndex));
        }
        startDirectRound();
        superviseRounds();
    }

    private void startDirectRound() {
        if (state == State.DIRECT && directRound == null && !rounds.isEmpty()) {
            directRound = new DirectRound();
            directRound.request = quorumPinner.startRound(directRound);
        }
    }

    private final class DirectRound implements PinListener {
        private final long lastSequence = sequence;
        private final long startNanos = loop.nanoTime();
        private Cancellable request = () -> {};
        private boolean isAnswered;

        @Override
        public void onPinned(Pin pin) {
            wasDirectRoundFirst = true;
            startGap();
            finishRounds(lastSequence, pin);
        }

        @Override
        public void onPartialPin(Pin pin, PinScope scope) {
            startGap();
            servePartialPins(lastSequence, pin, scope);
        }

        /** After an outage, its retries would reach the replicas together with those of every other child. */
        private void cancel() {
            request.cancel();
            wasDirectRoundFirst = false;
            startGap();
        }

        private void startGap() {
            if (!isAnswered) {
                isAnswered = true;
                long gapNanos = Math.min(DIRECT_GAP_FACTOR * (loop.nanoTime() - startNanos), MAX_DIRECT_GAP_NANOS);
                loop.schedule(gapNanos, () -> {
                    directRound = null;
                    if (findUnansweredRound() != null) {
                        startDirectRound();
                    }
                });
            }
        }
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
