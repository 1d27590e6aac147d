package io.shunt.simulator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.shunt.catalog.ReplicatedLog;
import io.shunt.catalog.witness.LogPositions;
import io.shunt.catalog.witness.WitnessQuorum;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.LogPosition;
import io.shunt.testkit.SimulatedEventLoop;
import io.shunt.testkit.SimulatedNode;
import io.shunt.testkit.VirtualScheduler;
import io.shunt.workload.Fault;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for Raft with one global list of committed commands. It commits only while its leader reaches a majority,
 * and exercises what {@link ReplicatedLog} allows: lagging followers, a deposed leader that does not know it, a failed
 * append that commits later, and catch-up by snapshot. It loses a commit only if every disk is old. Its only messages are those
 * to the witnesses, which a commit and a restarted replica need while some replica is out of reach.
 */
final class SimulatedConsensus {
    private static final long TICK_NANOS = MILLISECONDS.toNanos(10);
    private static final long MIN_ELECTION_TIMEOUT_NANOS = MILLISECONDS.toNanos(300);
    private static final long MAX_ELECTION_TIMEOUT_NANOS = MILLISECONDS.toNanos(900);
    /** As measured with Ratis; see journal/decisions/rolling-restart.md. */
    private static final long TRANSFER_NANOS = MILLISECONDS.toNanos(100);

    private static final int MIN_SNAPSHOT_LAG = 4;

    private final VirtualScheduler scheduler;
    private final RandomGenerator random;
    private final int replicaCount;
    private final BiPredicate<String, String> isLinkUp;
    private final Map<String, Replica> replicaById = new TreeMap<>();
    private final List<ByteString> committed = new ArrayList<>();
    private final List<Proposal> proposals = new ArrayList<>();

    private final Map<String, Integer> commandCountBySnapshot = new HashMap<>();

    /** The lengths of the logs on old or empty disks, until their replicas have caught up. */
    private final Map<String, Integer> commandCountByReplacedId = new HashMap<>();

    private @Nullable Replica leader;
    private long term;
    private long electionDueNanos;
    private double stallProbability;

    /** {@code isLinkUp} tells whether no partition separates two nodes, in either direction. */
    SimulatedConsensus(VirtualScheduler scheduler, int replicaCount, BiPredicate<String, String> isLinkUp) {
        this.scheduler = scheduler;
        this.replicaCount = replicaCount;
        this.isLinkUp = isLinkUp;
        random = scheduler.splitRandom();
        scheduler.schedule(TICK_NANOS, this::tick);
    }

    /** Returns the log of a new process of {@code node}. */
    ReplicatedLog openLog(SimulatedNode node) {
        Replica replica = new Replica(node);
        replicaById.put(node.getId(), replica);
        return replica;
    }

    @Nullable
    String getLeaderId() {
        return leader == null ? null : leader.id;
    }

    void snapshotDisk(String nodeId, int snapshotId) {
        commandCountBySnapshot.put(nodeId + "/" + snapshotId, committed.size());
    }

    /** Gives a stopped replica an old or empty disk. Generations are not simulated, so one disk must have a log. */
    void replaceDisk(String nodeId, Fault.Disk disk, int snapshotId) {
        commandCountByReplacedId.put(
                nodeId, disk == Fault.Disk.OLD ? commandCountBySnapshot.getOrDefault(nodeId + "/" + snapshotId, 0) : 0);
        int longestCount = Collections.max(commandCountByReplacedId.values());
        if (commandCountByReplacedId.size() == replicaCount && longestCount > 0) {
            committed
                    .subList(Math.min(longestCount, committed.size()), committed.size())
                    .clear();
            proposals.clear();
        }
    }

    /** Sets the probability that a follower learns nothing in one tick. */
    void setStallProbability(double probability) {
        stallProbability = probability;
    }

    private void tick() {
        scheduler.schedule(TICK_NANOS, this::tick);
        replicaById.values().forEach(replica -> replica.hasFloor = replica.hasFloor || canCheckDisk(replica));
        if (leader != null && hasQuorum(leader)) {
            electionDueNanos = drawElectionDueNanos();
        } else if (scheduler.nanoTime() >= electionDueNanos) {
            electLeader(listCandidates(null));
        }
        commitProposals();
        for (Replica replica : replicaById.values()) {
            if (leader != null && areConnected(leader, replica) && random.nextDouble() >= stallProbability) {
                replica.follow(leader);
            }
        }
    }

    private long drawElectionDueNanos() {
        return scheduler.nanoTime() + random.nextLong(MIN_ELECTION_TIMEOUT_NANOS, MAX_ELECTION_TIMEOUT_NANOS);
    }

    private List<Replica> listCandidates(@Nullable Replica excluded) {
        return replicaById.values().stream()
                .filter(replica -> !replica.equals(excluded) && hasQuorum(replica))
                .toList();
    }

    private void electLeader(List<Replica> candidates) {
        leader = candidates.isEmpty() ? null : candidates.get(random.nextInt(candidates.size()));
        term++;
        electionDueNanos = drawElectionDueNanos();
        // The new leader's log holds some prefix of the uncommitted commands.
        int survivorCount = leader == null ? 0 : random.nextInt(proposals.size() + 1);
        proposals.subList(0, survivorCount).forEach(proposal -> committed.add(proposal.command()));
        proposals.forEach(proposal -> proposal.proposer().rejectLater(proposal.onFinished()));
        proposals.clear();
        replicaById.values().forEach(Replica::cancelStore);
        replicaById.values().forEach(Replica::suspectLeader);
    }

    private void commitProposals() {
        if (leader == null || proposals.isEmpty() || !hasQuorum(leader)) {
            return;
        }
        boolean reachesAll = countReplicas(leader, this::areConnected) == replicaCount;
        while (!proposals.isEmpty() && (reachesAll || leader.witnessedCount > committed.size())) {
            Proposal proposal = proposals.removeFirst();
            committed.add(proposal.command());
            leader.applyCommitted();
            leader.loop.execute(() -> proposal.onFinished().accept(true));
        }
        if (proposals.isEmpty()) {
            leader.cancelStore();
        } else {
            leader.storePosition(committed.size() + proposals.size());
        }
    }

    /** The three sources of a floor: a marker, all peers, or the witnesses with a majority of replicas. */
    private boolean canCheckDisk(Replica replica) {
        long reachableCount = countReplicas(replica, this::canReach);
        return (leader != null && hasQuorum(leader) && canReach(replica, leader))
                || reachableCount == replicaCount
                || (replica.hasReadWitnesses && reachableCount > replicaCount / 2);
    }

    private boolean hasQuorum(Replica replica) {
        return countReplicas(replica, this::areConnected) > replicaCount / 2;
    }

    private long countReplicas(Replica replica, BiPredicate<Replica, Replica> relation) {
        return replicaById.values().stream()
                .filter(other -> relation.test(replica, other))
                .count();
    }

    private boolean areConnected(Replica left, Replica right) {
        return left.hasFloor && right.hasFloor && canReach(left, right);
    }

    private boolean canReach(Replica left, Replica right) {
        return left.isRunning() && right.isRunning() && isLinkUp.test(left.id, right.id);
    }

    private record Proposal(Replica proposer, ByteString command, Consumer<Boolean> onFinished) {}

    private final class Replica implements ReplicatedLog {
        private final String id;
        private final SimulatedEventLoop loop;
        private final NodeContext context;
        private @Nullable WitnessQuorum witnesses;
        private @Nullable StateMachine stateMachine;
        private Runnable onStatusChanged = () -> {};
        private @Nullable String knownLeaderId;
        // Commands are delivered to the loop, which applies them later if it is busy or paused.
        private int deliveredCount;
        private int appliedCount;
        private boolean caughtUp;
        private boolean hasFloor;
        private boolean hasReadWitnesses;
        private int witnessedCount;
        private @Nullable Cancellable pendingStore;

        private Replica(SimulatedNode node) {
            id = node.getId();
            loop = node.getLoop();
            context = node.getContext();
        }

        @Override
        public @Nullable LogPosition getCommittedPosition() {
            return equals(leader) ? LogPositions.create(term, term, appliedCount) : null;
        }

        @Override
        public void onTopology(Topology topology) {
            requireNonNull(witnesses).onTopology(topology);
        }

        @Override
        public void start() {
            requireNonNull(witnesses).start();
            requireNonNull(witnesses).readPosition(_ -> hasReadWitnesses = true);
        }

        @Override
        public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
            requireNonNull(witnesses).onMessage(sender, envelope, delayNanos);
        }

        @Override
        public void onDisconnect(Peer peer) {
            requireNonNull(witnesses).onDisconnect(peer);
        }

        @Override
        public void attach(StateMachine newStateMachine, Runnable statusListener) {
            stateMachine = newStateMachine;
            witnesses = new WitnessQuorum(context, this, newStateMachine);
            onStatusChanged = statusListener;
        }

        @Override
        public @Nullable String getLeaderId() {
            return knownLeaderId;
        }

        @Override
        public @Nullable String getUnreadyReason() {
            return caughtUp ? null : "catching up with the catalog leader";
        }

        @Override
        public void append(ByteString command, Consumer<Boolean> onFinished) {
            if (equals(leader)) {
                proposals.add(new Proposal(this, command, onFinished));
                scheduler.schedule(2 * Hardware.drawFsyncNanos(random), SimulatedConsensus.this::commitProposals);
            } else {
                rejectLater(onFinished);
            }
        }

        @Override
        public void transferLeadership(Runnable onFinished) {
            scheduler.schedule(TRANSFER_NANOS, () -> {
                List<Replica> successors = listCandidates(this);
                if (equals(leader) && !successors.isEmpty()) {
                    electLeader(successors);
                }
                loop.execute(onFinished);
            });
        }

        private void storePosition(int commandCount) {
            if (pendingStore == null) {
                LogPosition position = LogPositions.create(term, term, commandCount);
                Runnable onStored = () -> {
                    pendingStore = null;
                    witnessedCount = commandCount;
                    scheduler.schedule(0, SimulatedConsensus.this::commitProposals);
                };
                pendingStore = loop.schedule(
                        0, () -> pendingStore = requireNonNull(witnesses).storePosition(position, onStored));
            }
        }

        private void cancelStore() {
            if (pendingStore != null) {
                pendingStore.cancel();
                pendingStore = null;
            }
        }

        private boolean isRunning() {
            return !loop.isStopped() && !loop.isPaused();
        }

        private void rejectLater(Consumer<Boolean> onFinished) {
            loop.schedule(random.nextLong(MIN_ELECTION_TIMEOUT_NANOS), () -> onFinished.accept(false));
        }

        /** Forgets a leader that has been replaced, but only after a timeout of this replica's own. */
        private void suspectLeader() {
            loop.schedule(random.nextLong(MAX_ELECTION_TIMEOUT_NANOS), () -> {
                if (leader == null || !leader.id.equals(knownLeaderId)) {
                    setStatus(null, caughtUp);
                }
            });
        }

        private void follow(Replica source) {
            if (source.appliedCount - deliveredCount >= MIN_SNAPSHOT_LAG && random.nextBoolean()) {
                installSnapshot(source);
            }
            applyCommitted();
            if ((!caughtUp || !source.id.equals(knownLeaderId)) && hasQuorum(source)) {
                loop.execute(() -> setStatus(source.id, true));
            }
        }

        private void installSnapshot(Replica source) {
            List<ByteString> records = requireNonNull(source.stateMachine).createSnapshot();
            int commandCount = source.appliedCount;
            deliveredCount = commandCount;
            loop.execute(() -> {
                requireNonNull(stateMachine).restoreSnapshot(records);
                appliedCount = commandCount;
            });
        }

        private void applyCommitted() {
            while (deliveredCount < committed.size()) {
                ByteString command = committed.get(deliveredCount++);
                loop.execute(() -> {
                    requireNonNull(stateMachine).apply(command);
                    appliedCount++;
                });
            }
        }

        private void setStatus(@Nullable String leaderId, boolean isCaughtUp) {
            knownLeaderId = leaderId;
            caughtUp = isCaughtUp;
            if (isCaughtUp) {
                commandCountByReplacedId.remove(id);
            }
            onStatusChanged.run();
        }
    }
}
