package io.shunt.catalog.pin;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.catalog.CatalogMessages;
import io.shunt.catalog.distribution.TopologyExchange;
import io.shunt.protocol.Pin;
import io.shunt.protocol.PinListener;
import io.shunt.protocol.PinScopes;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.CatalogPosition;
import io.shunt.protocol.wire.PinReply;
import io.shunt.protocol.wire.PinRequest;
import io.shunt.protocol.wire.PinScope;
import io.shunt.protocol.wire.RequiredEpochs;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the active version and the topology as a quorum register with write-back, which needs neither the leader nor a
 * clock. A round takes the maximum of a majority's replies, and ends when a majority is known to report at least that.
 * A replica that reports less is told the maximum, which is safe because it is committed. See models/pin.pml.
 * While it fetches or writes back a topology, a round gives a partial pin if a majority requires no more than it has.
 */
public final class QuorumPinner {
    /** An older round also asks the replicas that have answered it, which may know new addresses of the others. */
    private static final long STALLED_ROUND_NANOS = SECONDS.toNanos(1);

    private static final long RECONNECT_INTERVAL_NANOS = SECONDS.toNanos(1);

    private final NodeContext context;
    private final EventLoop loop;
    private final Consumer<Topology> onNewTopology;
    private final TopologyExchange exchange;

    private final LongAdder hedgeCounter;
    private final LongAdder writeBackCounter;

    /** A round first asks the leading majority. Replicas that answer a hedged round move to the front. */
    private final List<Replica> replicas = new ArrayList<>();

    private final Deque<Round> rounds = new ArrayDeque<>();
    private final HedgeDelay hedgeDelay = new HedgeDelay();
    private int majority;
    private long sequence;

    /** The maximum that any replica reported. */
    private Pin highest;

    /** The maximum that a majority reported. */
    private Pin stable;

    /** The maximum that any replica reported, whether or not its topology has arrived. */
    private long reportedEpoch;

    /** The epoch of {@link #highest} at the last change of the replicas or their addresses. */
    private long replicasEpoch;

    private boolean hasSeenOtherCatalog;

    private static final class Replica {
        final Peer peer;

        /** Whether a connection has closed or failed since the last reply. */
        boolean isDisconnected;

        int addressHash;
        long askedSequence;
        long askedNanos;
        long answeredSequence;
        long version;
        long epoch;

        /** The maxima of all replies, including those that wait for their topology. */
        long reportedSequence;

        long reportedVersion;
        RequiredEpochs requiredEpochs = RequiredEpochs.getDefaultInstance();

        Replica(Peer peer) {
            this.peer = peer;
        }
    }

    private final class Round implements Cancellable {
        private final long roundSequence = ++sequence;
        private final long startNanos = loop.nanoTime();
        private final PinListener listener;
        private Cancellable timer = () -> {};
        private int retryCount;

        /** Present once a majority has answered. */
        private @Nullable Pin target;

        private @Nullable PinScope servedScope;

        private Round(PinListener listener) {
            this.listener = listener;
        }

        @Override
        public void cancel() {
            timer.cancel();
            rounds.remove(this);
        }

        private boolean isSatisfiedBy(Replica replica) {
            return target == null
                    ? replica.answeredSequence >= roundSequence
                    : Positions.covers(replica.version, replica.epoch, target);
        }
    }

    public QuorumPinner(
            NodeContext context, TopologyExchange exchange, Topology topology, Consumer<Topology> onNewTopology) {
        this.context = context;
        this.onNewTopology = onNewTopology;
        this.exchange = exchange;
        exchange.addTopology(topology.getState());
        loop = context.loop();
        highest = Positions.withTopology(Positions.EMPTY, topology);
        stable = highest;
        updateReplicas();
        Collections.shuffle(replicas, loop.random());
        hedgeCounter = context.metrics().getCounter("pin_hedges_total");
        writeBackCounter = context.metrics().getCounter("pin_write_backs_total");
    }

    /** Ensures that no reply to {@code earlier} counts for a round of this pinner. */
    void continueSequence(QuorumPinner earlier) {
        sequence = earlier.sequence;
    }

    public Cancellable startRound(PinListener listener) {
        Round round = startRound(majority, listener);
        for (Replica replica : replicas) {
            if (replica.isDisconnected && round.startNanos - replica.askedNanos >= RECONNECT_INTERVAL_NANOS) {
                ask(replica);
            }
        }
        return round;
    }

    private Round startRound(int minReplicaCount, PinListener listener) {
        Round round = new Round(listener);
        rounds.add(round);

        replicas.stream().limit(minReplicaCount).forEach(this::ask);
        scheduleRetry(round, hedgeDelay.getDelayNanos());
        return round;
    }

    /** Establishes {@code position} on a majority. It asks every replica, so that a slow one delays no acknowledgement. */
    public Cancellable startWriteBack(CatalogPosition position, PinListener listener) {
        raise(position);
        return startRound(replicas.size(), listener);
    }

    /** Makes later rounds establish {@code position}, which a replica has applied, on a majority. */
    public void raise(CatalogPosition position) {
        long previousEpoch = highest.topology().getEpoch();
        highest = Positions.merge(highest, position);
        if (highest.topology().getEpoch() > previousEpoch) {
            exchange.addTopology(highest.topology().getState());
            updateReplicas();
        }
    }

    /** Sends each replica a request that no round waits for. */
    void openConnections() {
        replicas.forEach(this::ask);
    }

    /** Returns the factor by which disconnected replicas raise the load of the others. */
    double computeLoadFactor() {
        int connectedCount = 0;
        for (Replica replica : replicas) {
            connectedCount += replica.isDisconnected ? 0 : 1;
        }
        return (double) replicas.size() / Math.max(connectedCount, majority);
    }

    /** Returns whether no majority has answered the newest round yet. */
    boolean hasUnansweredRound() {
        Round round = rounds.peekLast();
        return round != null && round.target == null && round.servedScope == null;
    }

    public Pin getStablePin() {
        return stable;
    }

    /** Takes over what another coordinator has pinned. Returns false if that is a position of another catalog. */
    boolean adoptPinned(CatalogPosition position) {
        hasSeenOtherCatalog = !Positions.isSameCatalog(highest.topology(), position);
        if (!hasSeenOtherCatalog) {
            raise(position);
            raiseStable(Positions.merge(stable, position));
        }
        return !hasSeenOtherCatalog;
    }

    public boolean hasSeenOtherCatalog() {
        return hasSeenOtherCatalog;
    }

    void onReply(Peer sender, PinReply reply) {
        CatalogPosition position = reply.getPosition();
        hasSeenOtherCatalog = !Positions.isSameCatalog(highest.topology(), position);
        Replica replica = findReplica(sender);
        if (replica == null || hasSeenOtherCatalog) {
            return;
        }
        if (replica.isDisconnected) {
            // Otherwise the replicas that took over its load would keep it.
            replica.isDisconnected = false;
            Collections.swap(replicas, replicas.indexOf(replica), loop.random().nextInt(replicas.size()));
        }
        raise(position);
        if (reply.getAddressHash() == replica.addressHash) {
            replica.answeredSequence = Math.max(replica.answeredSequence, reply.getSequence());
            replica.version = Math.max(replica.version, position.getActiveVersion());
            replica.epoch = Math.max(replica.epoch, position.getEpoch());
            recordReport(replica, reply);
            advanceRounds();
            servePartialPins();
        }
    }

    /** Takes a reply whose topology is still to be fetched. */
    void onUnresolvedReply(Peer sender, PinReply reply) {
        Replica replica = findReplica(sender);
        if (replica != null
                && Positions.isSameCatalog(highest.topology(), reply.getPosition())
                && reply.getAddressHash() == replica.addressHash) {
            recordReport(replica, reply);
            servePartialPins();
        }
    }

    private void recordReport(Replica replica, PinReply reply) {
        reportedEpoch = Math.max(reportedEpoch, reply.getPosition().getEpoch());
        replica.reportedSequence = Math.max(replica.reportedSequence, reply.getSequence());
        replica.reportedVersion =
                Math.max(replica.reportedVersion, reply.getPosition().getActiveVersion());
        RequiredEpochs required = EpochRequirements.readRequiredEpochs(reply);
        if (!required.equals(replica.requiredEpochs)) {
            replica.requiredEpochs = RequiredEpochs.newBuilder()
                    .setScreenEpoch(Math.max(required.getScreenEpoch(), replica.requiredEpochs.getScreenEpoch()))
                    .setSweepEpoch(Math.max(required.getSweepEpoch(), replica.requiredEpochs.getSweepEpoch()))
                    .build();
        }
    }

    /** The stable pin needs no write-back. The majority must be one of its own replicas. */
    private void servePartialPins() {
        long stableEpoch = stable.topology().getEpoch();
        if (reportedEpoch <= stableEpoch || stableEpoch < replicasEpoch) {
            return;
        }
        // A listener may start or cancel other rounds.
        for (Round round : List.copyOf(rounds)) {
            PinScope scope = findPartialScope(round);
            if (scope != null
                    && (round.servedScope == null || !PinScopes.covers(round.servedScope, scope))
                    && rounds.contains(round)) {
                round.servedScope = scope;
                round.listener.onPartialPin(stable, scope);
            }
        }
    }

    private @Nullable PinScope findPartialScope(Round round) {
        int screenCount = 0;
        int sweepCount = 0;
        for (Replica replica : replicas) {
            if (replica.reportedSequence >= round.roundSequence && replica.reportedVersion <= stable.ruleVersion()) {
                PinScope scope = EpochRequirements.findPartialScope(
                        replica.requiredEpochs, stable.topology().getEpoch());
                screenCount += scope == null ? 0 : 1;
                sweepCount += scope == PinScope.PIN_SCOPE_SWEEPS ? 1 : 0;
            }
        }
        if (sweepCount >= majority) {
            return PinScope.PIN_SCOPE_SWEEPS;
        }
        return screenCount >= majority ? PinScope.PIN_SCOPE_SCREENS : null;
    }

    public void onDisconnect(Peer peer) {
        Replica replica = findReplica(peer);
        if (replica != null) {
            replica.askedSequence = 0;
            replicas.remove(replica);
            replicas.add(replica);
            // Failed attempts to reconnect would otherwise trigger each other.
            if (!replica.isDisconnected) {
                replica.isDisconnected = true;
                askSubstitutes(replica);
            }
        }
    }

    /** Asks the other replicas at once for the newest round, if it has not got the answer of {@code lost}. */
    private void askSubstitutes(Replica lost) {
        Round round = rounds.peekLast();
        if (round != null && !round.isSatisfiedBy(lost)) {
            replicas.stream()
                    .limit(majority)
                    .filter(replica -> !replica.equals(lost) && replica.askedSequence < round.roundSequence)
                    .forEach(this::ask);
        }
    }

    private void advanceRounds() {
        for (Round round : rounds) {
            if (round.target == null && hasMajority(round)) {
                setTarget(round);
            }
        }
        // Targets rise from round to round, so rounds end in order. A callback may start or cancel other rounds.
        for (Round round = rounds.peek();
                round != null && round.target != null && hasMajority(round);
                round = rounds.peek()) {
            round.cancel();
            raiseStable(round.target);
            round.listener.onPinned(stable);
        }
    }

    private void raiseStable(Pin pin) {
        Pin previous = stable;
        stable = Positions.merge(previous, pin);
        if (stable.topology().getEpoch() > previous.topology().getEpoch()) {
            exchange.addTopology(stable.topology().getState());
            onNewTopology.accept(stable.topology());
        }
    }

    private void setTarget(Round round) {
        hedgeDelay.recordLatency(loop.nanoTime() - round.startNanos);
        if (round.retryCount > 0) {
            replicas.sort(Comparator.comparing(replica -> !round.isSatisfiedBy(replica)));
        }
        round.target = highest;
        if (!hasMajority(round)) {
            writeBackCounter.increment();
            replicas.stream().filter(replica -> !round.isSatisfiedBy(replica)).forEach(this::ask);
        }
    }

    private boolean hasMajority(Round round) {
        int count = 0;
        for (Replica replica : replicas) {
            count += round.isSatisfiedBy(replica) ? 1 : 0;
        }
        return count >= majority;
    }

    private void scheduleRetry(Round round, long delayNanos) {
        round.timer = loop.schedule(delayNanos, () -> {
            if (round.retryCount++ == 0) {
                hedgeCounter.increment();
            }
            boolean isStalled = loop.nanoTime() - round.startNanos >= STALLED_ROUND_NANOS;
            for (Replica replica : replicas) {
                // A replica that is only slow would get slower with each repeated request.
                long waitNanos = replica.answeredSequence < replica.askedSequence
                        ? HedgeDelay.MAX_RETRY_DELAY_NANOS
                        : delayNanos;
                boolean wasJustAsked = replica.askedSequence >= round.roundSequence
                        && loop.nanoTime() - replica.askedNanos < waitNanos;
                if ((isStalled || !round.isSatisfiedBy(replica)) && !wasJustAsked) {
                    ask(replica);
                }
            }
            scheduleRetry(round, Math.min(2 * delayNanos, HedgeDelay.MAX_RETRY_DELAY_NANOS));
        });
    }

    /** The newest sequence number lets the reply serve every round so far. */
    private void ask(Replica replica) {
        if (!replica.peer.isWritable()) {
            return;
        }
        replica.askedSequence = sequence;
        replica.askedNanos = loop.nanoTime();
        PinRequest.Builder request =
                PinRequest.newBuilder().setSequence(sequence).setPosition(Positions.encode(highest, replica.version));
        if (stable.topology().getEpoch() < highest.topology().getEpoch()) {
            request.setStableEpoch(stable.topology().getEpoch());
        }
        CatalogMessages.send(replica.peer, CatalogMessage.newBuilder().setPinRequest(request));
    }

    /**
     * A new or replaced replica may be needed for the majority that makes its own topology stable. A seal changes one replica, so
     * a majority before it intersects every majority after it.
     */
    private void updateReplicas() {
        List<Peer> peers = CatalogMessages.getReplicaIds(highest.topology()).stream()
                .map(context.network()::getPeer)
                .toList();
        boolean hasChanged = replicas.removeIf(replica -> !peers.contains(replica.peer));
        for (Peer peer : peers) {
            if (findReplica(peer) == null) {
                replicas.add(new Replica(peer));
                hasChanged = true;
            }
        }
        majority = replicas.size() / 2 + 1;
        if (hasChanged) {
            replicasEpoch = highest.topology().getEpoch();
            rounds.stream().filter(round -> round.target != null).forEach(round -> round.target = highest);
        }

        for (Replica replica : replicas) {
            String address = CatalogMessages.getAddress(highest.topology(), replica.peer.getId());
            if (address.hashCode() != replica.addressHash) {
                context.network().setAddress(replica.peer.getId(), address);
                replica.addressHash = address.hashCode();
                replica.answeredSequence = 0;
                replica.reportedSequence = 0;
                replicasEpoch = highest.topology().getEpoch();
            }
        }
    }

    private @Nullable Replica findReplica(Peer peer) {
        for (Replica replica : replicas) {
            if (replica.peer.equals(peer)) {
                return replica;
            }
        }
        return null;
    }
}
