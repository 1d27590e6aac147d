package io.shunt.simulator;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.shunt.catalog.distribution.IndexCache;
import io.shunt.client.ClientEngine;
import io.shunt.client.ShuntClient;
import io.shunt.node.config.Address;
import io.shunt.node.config.ClusterConfig;
import io.shunt.node.config.ClusterFile;
import io.shunt.node.fault.FaultSettings;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.Sha256;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.LoopIds;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.rules.RuleIndex;
import io.shunt.testkit.SimulatedHost;
import io.shunt.testkit.SimulatedNetwork;
import io.shunt.testkit.SimulatedNode;
import io.shunt.testkit.VirtualScheduler;
import io.shunt.workload.Fault;
import io.shunt.workload.Node;
import io.shunt.workload.Role;
import io.shunt.workload.Workload;
import io.shunt.workload.fault.FaultTarget;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The machines of a workload and the network between them. */
final class SimulatedCluster implements FaultTarget {
    private static final String TOKEN = "simulator";
    private static final Duration READINESS_POLL_INTERVAL = Duration.ofMillis(100);

    private final VirtualScheduler scheduler;
    private final SimulatedNetwork network;
    private final SimulatedConsensus consensus;
    private final ClusterConfig config;
    private final Map<String, Machine> machineById = new LinkedHashMap<>();
    private final Set<Node> partitionedNodes = new HashSet<>();

    private int clientCount;
    private long traceHash;

    SimulatedCluster(VirtualScheduler scheduler, Scenario scenario) {
        this(scheduler, scenario, StorageProfile.DEFAULT);
    }

    SimulatedCluster(VirtualScheduler scheduler, Scenario scenario, StorageProfile storage) {
        this.scheduler = scheduler;

        Workload.Cluster shape = scenario.workload().cluster();
        network = new SimulatedNetwork(scheduler);
        network.setCosts(scenario.costs().getNetworkCosts());
        network.setLinkModel(this::drawDelayNanos);
        network.observe(this::traceMessage);
        if (scenario.checksInvariants()) {
            network.observe(new InvariantMonitor());
            network.observe(new ScorerVersionMonitor());
            InternalErrorFilter.installFilter();
        }
        network.drop((senderId, receiverId, _) -> isPartitioned(senderId, receiverId));
        consensus = new SimulatedConsensus(
                scheduler,
                shape.getCount(Role.CATALOG),
                (left, right) -> !isPartitioned(left, right) && !isPartitioned(right, left));

        AtomicInteger lastPort = new AtomicInteger();
        config = scenario.createClusterSpec()
                .createConfig(TOKEN, _ -> new Address("localhost", lastPort.incrementAndGet()));
        // Shared indexes save time and memory, but would hide a worker that builds a wrong one.
        Map<ByteString, RuleIndex> indexByHash = new HashMap<>();
        IndexCache indexCache = scenario.checksInvariants()
                ? IndexCache.NONE
                : (hash, build) -> indexByHash.computeIfAbsent(hash, _ -> build.get());
        var environment = new Machine.Environment(
                scheduler,
                network,
                consensus,
                new ClusterFile(Path.of("cluster.yaml"), config),
                indexCache,
                scenario.costs(),
                scenario.hosts().stream()
                        .map(spec -> new SimulatedHost(scheduler, spec))
                        .toList(),
                storage,
                scenario.checksInvariants());
        shape.getNodes().forEach(node -> machineById.put(node.id(), new Machine(node, environment)));
    }

    SimulatedNetwork getNetwork() {
        return network;
    }

    SimulatedConsensus getConsensus() {
        return consensus;
    }

    Topology getInitialTopology() {
        return new Topology(config.toClusterState());
    }

    Collection<Machine> getMachines() {
        return machineById.values();
    }

    Machine getMachine(Node node) {
        return getMachine(node.id());
    }

    Machine getMachine(String nodeId) {
        return requireNonNull(machineById.get(nodeId));
    }

    /** Returns a hash of the time, route and size of every message so far. */
    long getTraceHash() {
        return traceHash;
    }

    /** Starts a client in a process of its own, whose work takes no time, so that its history is exact. */
    Client startClient() {
        return startClient(TOKEN);
    }

    Client startClient(String token) {
        SimulatedNode process =
                network.addClient("client@" + clientCount++, Sha256.hash(ByteString.copyFromUtf8(token)));
        List<String> seeds = config.getMembers(NodeRole.COORDINATOR).stream()
                .map(member -> String.valueOf(member.clientAddress()))
                .toList();
        ClientEngine engine = ClientEngine.createForCluster(
                process.getLoop(), process, process.getContext().metrics(), seeds);
        process.getLoop().setSlowdown(0);
        process.start(engine);
        return new Client(process.getLoop(), new ShuntClient(engine, /* decodeExecutor= */ Runnable::run));
    }

    /** Returns the sum of each counter over all processes so far. */
    Map<String, Double> sumCounters() {
        Map<String, Double> totals = new HashMap<>();
        getMachines().forEach(machine -> machine.addCounters(totals));
        return totals;
    }

    /** Runs until every node is ready, and throws {@link UnreadyException} after {@code timeout}. */
    void awaitReady(Duration timeout) {
        awaitReadyExcept(List.of(), timeout);
    }

    void awaitReadyExcept(List<Node> deadNodes, Duration timeout) {
        awaitNodes(machine -> deadNodes.contains(machine.getNode()) ? null : machine.getUnreadyReason(), timeout);
    }

    /** Runs until every join worker has indexed a rule version, as the benchmark does before its warm-up. */
    void awaitRuleVersion(Duration timeout) {
        awaitNodes(
                machine -> EnumSet.of(Role.RULE, Role.MIXED)
                                        .contains(machine.getNode().role())
                                && machine.readGauge("rule_version") == 0
                        ? "no rule version"
                        : null,
                timeout);
    }

    private void awaitNodes(Function<Machine, @Nullable String> getUnreadyReason, Duration timeout) {
        long endNanos = scheduler.nanoTime() + timeout.toNanos();
        for (List<String> reasons = listUnreadyReasons(getUnreadyReason);
                !reasons.isEmpty();
                reasons = listUnreadyReasons(getUnreadyReason)) {
            if (scheduler.nanoTime() >= endNanos) {
                throw new UnreadyException("nodes are not ready after timeout=" + timeout + ": " + reasons);
            }
            scheduler.runFor(READINESS_POLL_INTERVAL);
        }
    }

    private List<String> listUnreadyReasons(Function<Machine, @Nullable String> getUnreadyReason) {
        return getMachines().stream()
                .filter(machine -> getUnreadyReason.apply(machine) != null)
                .map(machine -> machine.getNode().id() + " (" + getUnreadyReason.apply(machine) + ")")
                .toList();
    }

    @Override
    public void applySettings(Node node, FaultSettings settings) {
        getMachine(node).setCpuLimit(settings.computeProcessCoreLimit());
        getMachine(node).applySettings(settings.removeCpuLimits());
        if (settings.dropTo().isEmpty() && settings.dropFrom().isEmpty()) {
            partitionedNodes.remove(node);
        } else {
            partitionedNodes.add(node);
        }
    }

    @Override
    public void setPaused(Node node, boolean isPaused) {
        getMachine(node).setPaused(isPaused);
    }

    @Override
    public void kill(Node node) {
        getMachine(node).kill(/* losesPower= */ false);
    }

    @Override
    public void snapshotDisk(Node node, int snapshotId) {
        getMachine(node).snapshotDisk(snapshotId);
    }

    @Override
    public void restart(Node node, Fault.Disk disk, int snapshotId) {
        getMachine(node).replaceDisk(disk, snapshotId);
        getMachine(node).launch();
    }

    @Override
    public @Nullable String findCatalogLeader() {
        return consensus.getLeaderId();
    }

    private void traceMessage(String senderId, String receiverId, Envelope envelope) {
        long route = ((long) senderId.hashCode() << 32) + receiverId.hashCode();
        traceHash = (traceHash ^ (scheduler.nanoTime() + route + envelope.getSerializedSize())) * 0x9E3779B97F4A7C15L;
        traceHash ^= traceHash >>> 29;
    }

    private boolean isPartitioned(String senderLoopId, String receiverLoopId) {
        String senderId = LoopIds.getNodeId(senderLoopId);
        String receiverId = LoopIds.getNodeId(receiverLoopId);
        if (partitionedNodes.isEmpty() || senderId.equals(receiverId)) {
            return false;
        }
        Machine sender = machineById.get(senderId);
        Machine receiver = machineById.get(receiverId);
        return (sender != null
                        && sender.getSettings()
                                .dropTo()
                                .contains(receiver == null ? FaultSettings.CLIENTS : receiverId))
                || (receiver != null
                        && receiver.getSettings()
                                .dropFrom()
                                .contains(sender == null ? FaultSettings.CLIENTS : senderId));
    }

    /** As in the real transport, a node adds half of the round trip for another node, and all of it for a client. */
    private long drawDelayNanos(SimulatedNode from, SimulatedNode to, RandomGenerator random) {
        long transitNanos = Hardware.drawTransitNanos(random);
        Machine sender = machineById.get(LoopIds.getNodeId(from.getId()));
        Machine receiver = machineById.get(LoopIds.getNodeId(to.getId()));
        if (sender == null || sender.equals(receiver)) {
            return transitNanos;
        }
        FaultSettings settings = sender.getSettings();
        transitNanos += settings.drawSendDelayNanos(random);
        if (receiver == null) {
            return transitNanos + settings.crossRackRttNanos();
        }
        boolean isSameRack = sender.getNode().rack() == receiver.getNode().rack();
        return transitNanos + (isSameRack ? settings.sameRackRttNanos() : settings.crossRackRttNanos()) / 2;
    }

    record Client(EventLoop loop, ShuntClient api) {}

    static final class UnreadyException extends IllegalStateException {
        private static final long serialVersionUID = 1;

        UnreadyException(String message) {
            super(message);
        }
    }
}
