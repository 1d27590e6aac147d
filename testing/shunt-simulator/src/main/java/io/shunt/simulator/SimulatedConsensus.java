package io.shunt.simulator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.shunt.catalog.ReplicatedLog;
import io.shunt.catalog.witness.WitnessQuorum;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogGeneration;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.LogPosition;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.testkit.SimulatedEventLoop;
import io.shunt.testkit.SimulatedNode;
import io.shunt.testkit.VirtualScheduler;
import io.shunt.workload.Fault;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Stands in for Raft with one {@link SimulatedRaftGroup} for each catalog generation, and tracks which one each disk is in. */
final class SimulatedConsensus {
    private static final long TICK_NANOS = MILLISECONDS.toNanos(10);
    /** To close one log and create the next. */
    private static final long MAX_SWITCH_NANOS = MILLISECONDS.toNanos(300);

    private final VirtualScheduler scheduler;
    private final RandomGenerator random;
    private final BiPredicate<String, String> isLinkUp;
    /** In the order of their creation. */
    private final List<SimulatedRaftGroup> groups = new ArrayList<>();

    private final Map<String, SimulatedRaftGroup> groupByNodeId = new HashMap<>();
    private final Map<String, DiskSnapshot> snapshotByName = new HashMap<>();
    private double stallProbability;

    /** {@code commandCount} is null for a disk without a log. */
    private record DiskSnapshot(
            SimulatedRaftGroup group, @Nullable Integer commandCount) {}

    /** {@code isLinkUp} tells whether no partition separates two nodes, in either direction. */
    SimulatedConsensus(VirtualScheduler scheduler, int replicaCount, BiPredicate<String, String> isLinkUp) {
        this.scheduler = scheduler;
        this.isLinkUp = isLinkUp;
        random = scheduler.splitRandom();
        groups.add(new SimulatedRaftGroup(scheduler, random, null, replicaCount, isLinkUp));
        scheduler.schedule(TICK_NANOS, this::tick);
    }

    /** Returns the log of a new process of {@code node}. */
    ReplicatedLog openLog(SimulatedNode node) {
        return new Log(node.getContext(), node.getLoop());
    }

    @Nullable
    String getLeaderId() {
        return groups.getLast().getLeaderId();
    }

    /** Returns whether the newest log survives the loss of the disk of {@code nodeId}. */
    boolean canLoseDisk(String nodeId) {
        return groups.getLast().hasOtherCopy(nodeId);
    }

    void snapshotDisk(String nodeId, int snapshotId) {
        SimulatedRaftGroup group = getGroup(nodeId);
        snapshotByName.put(nodeId + "/" + snapshotId, new DiskSnapshot(group, group.snapshotDisk(nodeId)));
    }

    /** Gives a stopped replica an old or empty disk. One disk must keep a log. */
    void replaceDisk(String nodeId, Fault.Disk disk, int snapshotId) {
        var empty = new DiskSnapshot(groups.getFirst(), null);
        DiskSnapshot snapshot =
                disk == Fault.Disk.OLD ? snapshotByName.getOrDefault(nodeId + "/" + snapshotId, empty) : empty;
        moveDisk(nodeId, snapshot.group());
        snapshot.group().replaceDisk(nodeId, snapshot.commandCount());
    }

    /** Sets the probability that a follower learns nothing in one tick. */
    void setStallProbability(double probability) {
        stallProbability = probability;
    }

    private SimulatedRaftGroup getGroup(String nodeId) {
        return groupByNodeId.getOrDefault(nodeId, groups.getFirst());
    }

    private void moveDisk(String nodeId, SimulatedRaftGroup group) {
        getGroup(nodeId).removeDisk(nodeId);
        groupByNodeId.put(nodeId, group);
    }

    private SimulatedRaftGroup findOrCreateGroup(ClusterState topology) {
        return groups.stream()
                .filter(group -> topology.getGeneration().equals(group.getGeneration()))
                .findFirst()
                .orElseGet(() -> {
                    int replicaCount =
                            new Topology(topology).getMembers(NodeRole.CATALOG).size();
                    groups.add(new SimulatedRaftGroup(
                            scheduler, random, topology.getGeneration(), replicaCount, isLinkUp));
                    return groups.getLast();
                });
    }

    private void tick() {
        scheduler.schedule(TICK_NANOS, this::tick);
        groups.forEach(group -> group.tick(stallProbability));
    }

    /** Delegates to the process's replica in the group of its disk. */
    private final class Log implements ReplicatedLog {
        private final NodeContext context;
        private final SimulatedEventLoop loop;
        private @Nullable WitnessQuorum witnesses;
        private @Nullable StateMachine stateMachine;
        private Runnable onStatusChanged = () -> {};
        private SimulatedRaftGroup.@Nullable Replica replica;

        private Log(NodeContext context, SimulatedEventLoop loop) {
            this.context = context;
            this.loop = loop;
        }

        @Override
        public void attach(StateMachine newStateMachine, Runnable statusListener) {
            stateMachine = newStateMachine;
            witnesses = new WitnessQuorum(context, this, newStateMachine);
            onStatusChanged = statusListener;
            joinGroup();
        }

        private void joinGroup() {
            replica = getGroup(context.nodeId())
                    .addReplica(
                            context, loop, requireNonNull(stateMachine), requireNonNull(witnesses), onStatusChanged);
        }

        @Override
        public void start() {
            requireNonNull(witnesses).start();
            requireNonNull(replica).start();
        }

        @Override
        public CatalogGeneration getGeneration(long catalogId) {
            return Objects.requireNonNullElse(
                    getGroup(context.nodeId()).getGeneration(), ReplicatedLog.super.getGeneration(catalogId));
        }

        @Override
        public void startGeneration(ClusterState topology, List<ByteString> seed, Runnable onStarted) {
            halt("starting the next catalog generation");
            loop.schedule(random.nextLong(MAX_SWITCH_NANOS), () -> {
                SimulatedRaftGroup group = findOrCreateGroup(topology);
                moveDisk(context.nodeId(), group);
                if (!seed.isEmpty()) {
                    group.storeSeed(context.nodeId(), seed);
                }
                requireNonNull(stateMachine).restoreSnapshot(seed);
                joinGroup();
                requireNonNull(replica).start();
                onStarted.run();
            });
        }

        @Override
        public void onTopology(Topology topology) {
            requireNonNull(witnesses).onTopology(topology);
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
        public @Nullable LogPosition getCommittedPosition() {
            return requireNonNull(replica).getCommittedPosition();
        }

        @Override
        public @Nullable String getLeaderId() {
            return requireNonNull(replica).getLeaderId();
        }

        @Override
        public @Nullable String getUnreadyReason() {
            return requireNonNull(replica).getUnreadyReason();
        }

        @Override
        public boolean isLoadingSnapshot() {
            return requireNonNull(replica).isLoadingSnapshot();
        }

        @Override
        public List<ByteString> readUnappliedCommands() {
            return requireNonNull(replica).readUnappliedCommands();
        }

        @Override
        public void append(ByteString command, Consumer<Boolean> onFinished) {
            requireNonNull(replica).append(command, onFinished);
        }

        @Override
        public void transferLeadership(Runnable onFinished) {
            requireNonNull(replica).transferLeadership(onFinished);
        }

        @Override
        public void halt(String reason) {
            requireNonNull(replica).halt(reason);
        }
    }
}
