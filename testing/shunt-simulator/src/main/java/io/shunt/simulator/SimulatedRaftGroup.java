package io.shunt.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.shunt.catalog.Generations;
import io.shunt.catalog.ReplicatedLog;
import io.shunt.catalog.witness.LogPositions;
import io.shunt.catalog.witness.WitnessQuorum;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.CatalogGeneration;
import io.shunt.protocol.wire.LogPosition;
import io.shunt.testkit.SimulatedEventLoop;
import io.shunt.testkit.VirtualScheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The log of one catalog generation, as one list of committed commands. It commits only while its leader reaches a majority,
 * and exercises what {@link ReplicatedLog} allows: lagging followers, a deposed leader that does not know it, a failed
 * append that commits later, and catch-up by snapshot. It loses a commit only if every disk is old. Its only messages are those
 * to the witnesses, which a commit and a restarted replica need while some replica is out of reach.
 */
final class SimulatedRaftGroup {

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

    /** The length of each disk's log. A disk without an entry lacks even the seed. */
    private final Map<String, Integer> storedCountById = new HashMap<>();
    /** Null in the first generation. */
    private final @Nullable CatalogGeneration generation;
    /** Empty in the first generation, and until a replica has supplied it. */
    private List<ByteString> seed = List.of();

    /** The lengths of the logs on old or empty disks, until their replicas have caught up. */
    private final Map<String, Integer> commandCountByReplacedId = new HashMap<>();

    private @Nullable Replica leader;
    private long term;
    private long electionDueNanos;

    /** {@code isLinkUp} tells whether no partition separates two nodes, in either direction. */
    SimulatedRaftGroup(
            VirtualScheduler scheduler,
            RandomGenerator random,
            @Nullable CatalogGeneration generation,
            int replicaCount,
            BiPredicate<String, String> isLinkUp) {
        this.scheduler = scheduler;
        this.random = random;
        this.generation = generation;
        this.replicaCount = replicaCount;
        this.isLinkUp = isLinkUp;
        term = generation == null ? 0 : Generations.SEED_POSITION.getCurrentTerm();
    }

    /** Adds a process on the disk of {@code context}'s node. */
    Replica addReplica(
            NodeContext context,
            SimulatedEventLoop loop,
            ReplicatedLog.StateMachine stateMachine,
            WitnessQuorum witnesses,
            Runnable onStatusChanged) {
        Replica replica = new Replica(context.nodeId(), loop, stateMachine, witnesses, onStatusChanged);
        replicaById.put(replica.id, replica);
        return replica;
    }

    @Nullable
    CatalogGeneration getGeneration() {
        return generation;
    }

    void storeSeed(String nodeId, List<ByteString> records) {
        seed = List.copyOf(records);
        storedCountById.put(nodeId, 0);
    }

    /** Returns null if the disk lacks the seed. */
    @Nullable
    Integer snapshotDisk(String nodeId) {
        return generation == null || storedCountById.containsKey(nodeId) ? committed.size() : null;
    }

    /** Returns whether a disk other than that of {@code nodeId} has the whole log. */
    boolean hasOtherCopy(String nodeId) {
        return storedCountById.entrySet().stream()
                .anyMatch(entry -> !entry.getKey().equals(nodeId) && entry.getValue() == committed.size());
    }

    void removeDisk(String nodeId) {
        storedCountById.remove(nodeId);
    }

    @Nullable
    String getLeaderId() {
        return leader == null ? null : leader.id;
    }

    /** Gives a stopped replica a disk with {@code commandCount} commands, or for null an empty one. */
    void replaceDisk(String nodeId, @Nullable Integer commandCount) {
        storedCountById.compute(nodeId, (_, _) -> commandCount);
        commandCountByReplacedId.put(nodeId, commandCount == null ? 0 : commandCount);
        int longestCount = Collections.max(commandCountByReplacedId.values());
        if (commandCountByReplacedId.size() == replicaCount && longestCount > 0) {
            committed
                    .subList(Math.min(longestCount, committed.size()), committed.size())
                    .clear();
            proposals.clear();
            storedCountById.replaceAll((_, count) -> Math.min(count, committed.size()));
        }
    }

    /** With {@code stallProbability}, a follower learns nothing in this tick. */
    void tick(double stallProbability) {
        replicaById.values().stream()
                .filter(replica -> replica.isRunning() && replica.isLoadingSnapshot())
                .forEach(Replica::loadSeed);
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
                .filter(replica -> !replica.equals(excluded)
                        && hasQuorum(replica)
                        && (generation == null || storedCountById.containsKey(replica.id)))
                .toList();
    }

    private void electLeader(List<Replica> candidates) {
        leader = candidates.isEmpty() ? null : candidates.get(random.nextInt(candidates.size()));
        term++;
        electionDueNanos = drawElectionDueNanos();
        // The new leader's log holds some prefix of the uncommitted commands.
        int survivorCount = leader == null ? 0 : random.nextInt(proposals.size() + 1);
        proposals.subList(0, survivorCount).forEach(proposal -> committed.add(proposal.command()));
        storeOnQuorum();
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
            storeOnQuorum();
            leader.applyCommitted();
            leader.loop.execute(() -> proposal.onFinished().accept(proposal.proposer().haltReason == null));
        }
        if (proposals.isEmpty()) {
            leader.cancelStore();
        } else {
            leader.storePosition(committed.size() + proposals.size());
        }
    }

    private void storeOnQuorum() {
        replicaById.values().stream()
                .filter(replica -> leader != null && areConnected(leader, replica))
                .forEach(replica -> storedCountById.put(replica.id, committed.size()));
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

    /** One process's part in the group. Its methods are those of {@link ReplicatedLog}. */
    final class Replica {
        private final String id;
        private final SimulatedEventLoop loop;
        private final WitnessQuorum witnesses;
        private final ReplicatedLog.StateMachine stateMachine;
        private final Runnable onStatusChanged;
        private @Nullable String haltReason;
        private boolean hasSeed = generation == null;
        private @Nullable String knownLeaderId;
        // Commands are delivered to the loop, which applies them later if it is busy or paused.
        private int deliveredCount;
        private int appliedCount;
        private boolean caughtUp;
        private boolean hasFloor;
        private boolean hasReadWitnesses;
        private int witnessedCount;
        private @Nullable Cancellable pendingStore;

        private Replica(
                String id,
                SimulatedEventLoop loop,
                ReplicatedLog.StateMachine stateMachine,
                WitnessQuorum witnesses,
                Runnable onStatusChanged) {
            this.id = id;
            this.loop = loop;
            this.stateMachine = stateMachine;
            this.witnesses = witnesses;
            this.onStatusChanged = onStatusChanged;
        }

        void start() {
            witnesses.readPosition(_ -> hasReadWitnesses = true);
            if (storedCountById.containsKey(id)) {
                loadSeed();
            }
        }

        void halt(String reason) {
            haltReason = Objects.requireNonNullElse(haltReason, reason);
            cancelStore();
            loop.execute(onStatusChanged);
        }

        @Nullable
        LogPosition getCommittedPosition() {
            return equals(leader) ? LogPositions.create(term, term, appliedCount) : null;
        }

        @Nullable
        String getLeaderId() {
            return haltReason == null ? knownLeaderId : null;
        }

        @Nullable
        String getUnreadyReason() {
            return caughtUp || haltReason != null ? haltReason : "catching up with the catalog leader";
        }

        boolean isLoadingSnapshot() {
            return haltReason == null && !hasSeed && storedCountById.containsKey(id);
        }

        List<ByteString> readUnappliedCommands() {
            int storedCount = storedCountById.getOrDefault(id, 0);
            return Stream.concat(
                            committed.stream().limit(storedCount).skip(appliedCount),
                            proposals.stream()
                                    .filter(proposal -> equals(proposal.proposer()))
                                    .map(Proposal::command))
                    .toList();
        }

        void append(ByteString command, Consumer<Boolean> onFinished) {
            if (equals(leader) && haltReason == null) {
                proposals.add(new Proposal(this, command, onFinished));
                scheduler.schedule(2 * Hardware.drawFsyncNanos(random), SimulatedRaftGroup.this::commitProposals);
            } else {
                rejectLater(onFinished);
            }
        }

        void transferLeadership(Runnable onFinished) {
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
                    scheduler.schedule(0, SimulatedRaftGroup.this::commitProposals);
                };
                pendingStore = loop.schedule(0, () -> pendingStore = witnesses.storePosition(position, onStored));
            }
        }

        private void cancelStore() {
            if (pendingStore != null) {
                pendingStore.cancel();
                pendingStore = null;
            }
        }

        private boolean isRunning() {
            return !loop.isStopped() && !loop.isPaused() && haltReason == null;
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

        private void loadSeed() {
            if (!hasSeed) {
                hasSeed = true;
                deliver(() -> stateMachine.restoreSnapshot(seed));
            }
        }

        /** The state machine may belong to the next generation by the time that the loop runs {@code action}. */
        private void deliver(Runnable action) {
            loop.execute(() -> {
                if (haltReason == null) {
                    action.run();
                }
            });
        }

        private void follow(Replica source) {
            storedCountById.put(id, committed.size());
            loadSeed();
            if (source.appliedCount - deliveredCount >= MIN_SNAPSHOT_LAG && random.nextBoolean()) {
                installSnapshot(source);
            }
            applyCommitted();
            if ((!caughtUp || !source.id.equals(knownLeaderId)) && hasQuorum(source)) {
                loop.execute(() -> setStatus(source.id, true));
            }
        }

        private void installSnapshot(Replica source) {
            List<ByteString> records = source.stateMachine.createSnapshot();
            int commandCount = source.appliedCount;
            deliveredCount = commandCount;
            deliver(() -> {
                stateMachine.restoreSnapshot(records);
                appliedCount = commandCount;
            });
        }

        private void applyCommitted() {
            loadSeed();
            while (deliveredCount < committed.size()) {
                ByteString command = committed.get(deliveredCount++);
                deliver(() -> {
                    stateMachine.apply(command);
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
