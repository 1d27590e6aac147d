package io.shunt.query.execution.task;

import static java.util.Objects.requireNonNull;

import io.shunt.protocol.Assignment;
import io.shunt.protocol.CoordinatorRouting;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.ExecutionMessage;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.WorkerLoad;
import io.shunt.query.assignment.ShardLayout;
import io.shunt.query.cost.CostModel;
import io.shunt.query.cost.NodeModel;
import io.shunt.query.cost.NodePool;
import io.shunt.query.cost.SchedulerConfig;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells silent nodes from busy ones, once for all queries. A node is suspect from an unanswered probe or a closed
 * connection until its next message, and is probed meanwhile.
 */
public final class HealthMonitor {
    /** If this many coordinators fall silent together, and no node answers promptly, this coordinator's own link is slow. */
    private static final int MIN_ISOLATION_PEER_COUNT = 3;

    private final NodeContext context;
    private final SchedulerConfig config;
    private final CostModel model;
    private final Peer localPeer;
    private final Map<String, Link> linkById = new LinkedHashMap<>();
    private final Set<Link> probedLinks = new LinkedHashSet<>();
    private final OwnStalls ownStalls = new OwnStalls();
    private final LongAdder probeCount;
    private final LongAdder suspicionCount;
    private long newestRuleVersion;
    private long promptReplyNanos;
    /** When this coordinator last found its own link slow. */
    private long isolatedAtNanos;

    private static final class Link {
        private final NodeModel node;
        private final Peer peer;
        private boolean hasReplied;
        /** The time of the last probe or reply. */
        private long contactedAtNanos;

        /** The time of the first reply on the current connection. Earlier messages have also waited for its handshake. */
        private long connectedAtNanos = Long.MAX_VALUE;

        private long lateSinceNanos = Long.MAX_VALUE;
        private Cancellable recoveryProbe = () -> {};

        Link(NodeModel node, Peer peer) {
            this.node = node;
            this.peer = peer;
        }
    }

    /** {@code localPeer} reaches this coordinator itself. */
    public HealthMonitor(NodeContext context, SchedulerConfig config, CostModel model, Peer localPeer) {
        this.context = context;
        this.config = config;
        this.model = model;
        this.localPeer = localPeer;
        probeCount = context.metrics().getCounter("probes_total");
        suspicionCount = context.metrics().getCounter("worker_suspicions_total");
        context.metrics().registerGauge("suspect_workers", () ->
                (double) streamSuspectWorkers().count());
    }

    public void setTopology(Topology topology, Assignment assignment) {
        var layout = new ShardLayout(assignment, context.nodeId(), config.workersPerShard, config.shardsPerWorker);
        model.setWorkerShare(layout.getWorkerShare());
        for (Link link : List.copyOf(linkById.values())) {
            if (topology.findMember(link.node.getId()) == null) {
                linkById.remove(link.node.getId());
                link.node.markSuspect(0);
                link.recoveryProbe.cancel();
                probedLinks.remove(link);
            }
        }
        for (Member member : topology.getLoops()) {
            if (member.getRole() == NodeRole.CATALOG) {
                continue;
            }
            Peer peer = member.getId().equals(context.nodeId())
                    ? localPeer
                    : context.network().getPeer(member.getId());
            linkById.computeIfAbsent(member.getId(), _ -> new Link(new NodeModel(member), peer))
                    .node
                    .setMember(member);
        }
        List<Member> intakeWorkers = topology.getMembers(NodeRole.INTAKE);
        List<Member> joinWorkers = Stream.of(NodeRole.RULE, NodeRole.MIXED)
                .flatMap(role -> topology.getMembers(role).stream())
                .toList();
        model.setFairShare(layout.getFairShare(joinWorkers.size()));
        setPoolNodes(model.getIntakePool(), intakeWorkers, layout);
        // Connecting now keeps the handshakes off the path of the first queries and of the first failover.
        setPoolNodes(model.getJoinPool(), joinWorkers, layout).forEach(this::connect);
        intakeWorkers.forEach(this::connect);
        assignment.getLoops().stream()
                .limit(assignment.getDefaultHomeCount() + 2L)
                .forEach(this::connect);
    }

    private List<Member> setPoolNodes(NodePool pool, List<Member> workers, ShardLayout layout) {
        List<Member> shardWorkers = layout.selectWorkers(workers);
        pool.setNodes(shuffleNodes(shardWorkers), shuffleNodes(workers));
        return shardWorkers;
    }

    /** A sample is a run of this list, so neighbors must not share a rack. */
    private List<NodeModel> shuffleNodes(List<Member> members) {
        List<NodeModel> nodes = new ArrayList<>(members.size());
        members.forEach(member -> nodes.add(requireNonNull(findNode(member.getId()))));
        Collections.shuffle(nodes, context.loop().random());
        return nodes;
    }

    private void connect(Member member) {
        Link link = requireNonNull(linkById.get(member.getId()));
        if (!link.hasReplied && !link.peer.equals(localPeer)) {
            markSuspect(link.node, context.loop().nanoTime());
        }
    }

    /** Returns null for a node that is not a member. */
    public @Nullable NodeModel findNode(String nodeId) {
        Link link = linkById.get(nodeId);
        return link == null ? null : link.node;
    }

    /** Returns the node to which this coordinator sends through {@code peer}, or null for any other connection. */
    public @Nullable NodeModel findNode(Peer peer) {
        Link link = linkById.get(peer.getId());
        return link != null && link.peer.equals(peer) ? link.node : null;
    }

    /** Returns whether a worker that this coordinator needs has never replied. */
    public boolean hasUnreachedWorker() {
        return streamSuspectWorkers().anyMatch(link -> !link.hasReplied);
    }

    private Stream<Link> streamSuspectWorkers() {
        return linkById.values().stream().filter(link -> link.node.isSuspect() && !isCoordinator(link.node));
    }

    /** Returns for how long silent replicas have left {@code group} without a read quorum, or 0. */
    public long getUnreachableNanos(ReplicaGroup group, long nowNanos) {
        int availableCount = 0;
        long silentNanos = Long.MAX_VALUE;
        for (String nodeId : group.getReplicasList()) {
            NodeModel node = findNode(nodeId);
            if (node != null && node.isSuspect()) {
                silentNanos = Math.min(silentNanos, node.getFailedNanos(nowNanos));
            } else if (node != null && !node.hasRefusedRead(nowNanos)) {
                availableCount++;
            }
        }
        return availableCount >= group.getReadQuorum() || silentNanos == Long.MAX_VALUE ? 0 : silentNanos;
    }

    public void send(NodeModel node, Envelope.Builder envelope) {
        Link link = linkById.get(node.getId());
        if (link != null) {
            link.peer.send(envelope.build());
        }
    }

    /** Notes that workers will be asked for {@code ruleVersion}, so that their later reports tell whether they lack it. */
    public void recordRuleVersion(long ruleVersion) {
        newestRuleVersion = Math.max(newestRuleVersion, ruleVersion);
    }

    void recordOwnStall(long stallNanos, long nowNanos) {
        ownStalls.recordStall(stallNanos, nowNanos);
        probedLinks.forEach(link -> link.contactedAtNanos = Math.min(nowNanos, link.contactedAtNanos + stallNanos));
    }

    void recordReply(NodeModel node, WorkerLoad load, long nowNanos) {
        Link link = requireNonNull(linkById.get(node.getId()));
        link.hasReplied = true;
        link.connectedAtNanos = Math.min(link.connectedAtNanos, nowNanos);
        link.contactedAtNanos = nowNanos;
        if (node.isSuspect()) {
            link.recoveryProbe.cancel();
        }
        probedLinks.remove(link);
        node.recordLoad(load, newestRuleVersion, nowNanos);
    }

    /** Records the latency of a reply to a message of {@code sentNanos}, less the time that the node held it. */
    void recordRoundTrip(NodeModel node, long sentNanos, long heldNanos, long nowNanos, long delayNanos) {
        if (sentNanos < requireNonNull(linkById.get(node.getId())).connectedAtNanos) {
            return;
        }
        // A reply waits up to a tick here.
        long stallNanos = ownStalls.sumNanosSince(sentNanos);
        long roundTripNanos = nowNanos - sentNanos - heldNanos - Math.min(delayNanos, config.tickNanos) - stallNanos;
        if (stallNanos > 0 && roundTripNanos <= getProbeTimeoutNanos(node)) {
            // The reply may have arrived at any time during the stalls. Only a lasting delay shows beside them.
            return;
        }
        boolean isLate = roundTripNanos > getProbeTimeoutNanos(node);
        if (!isLate && !node.getId().equals(context.nodeId())) {
            promptReplyNanos = nowNanos;
        }
        if (!isCoordinator(node)) {
            node.recordRoundTrip(roundTripNanos);
        } else if (sentNanos > isolatedAtNanos) {
            recordLateness(node, sentNanos, isLate, nowNanos);
        }
    }

    private static boolean isCoordinator(NodeModel node) {
        return node.getMember().getRole() == NodeRole.COORDINATOR;
    }

    /**
     * A coordinator is probed only when it is quiet or avoided, so its samples have no meaningful mean. A late answer may
     * follow a pause that is over, and only a probe that is sent after it shows a lasting delay.
     */
    private void recordLateness(NodeModel node, long sentNanos, boolean isLate, long nowNanos) {
        Link link = requireNonNull(linkById.get(node.getId()));
        node.recordLateness(isLate && sentNanos >= link.lateSinceNanos, nowNanos);
        if (!isLate) {
            link.lateSinceNanos = Long.MAX_VALUE;
        } else if (link.lateSinceNanos == Long.MAX_VALUE) {
            link.lateSinceNanos = nowNanos;
            probe(node, nowNanos);
        }
    }

    /** A full coordinator answers only after one or two long iterations of its event loop. */
    private double getProbeTimeoutNanos(NodeModel node) {
        boolean isFullCoordinator = isCoordinator(node)
                && !CoordinatorRouting.hasSpareCapacity(node.getLoad().getUtilization());
        return (isFullCoordinator ? 6 : 1) * config.silenceNanos
                + 2 * model.getJoinPool().getRoundTripNanos();
    }

    /** Asks a node for its load and its tasks, unless a probe is unanswered. */
    void probe(NodeModel node, long nowNanos) {
        Link link = linkById.get(node.getId());
        if (link != null && !node.isSuspect() && probedLinks.add(link)) {
            sendProbe(link, nowNanos);
        }
    }

    /** Probes a node that gets no work because of its last report, if that report is old. */
    public void refresh(NodeModel node, long nowNanos) {
        Link link = linkById.get(node.getId());
        if (link != null && nowNanos - link.contactedAtNanos > config.memoryNanos) {
            probe(node, nowNanos);
        }
    }

    /** Returns whether a healthy node of {@code pool} has replied lately, and probes the quiet ones that precede it. */
    public boolean probeForResponsiveNode(NodePool pool, boolean needsScorers, long nowNanos) {
        for (NodeModel node : pool.getNodes()) {
            refresh(node, nowNanos);
            if (node.isHealthy()
                    && !hasUnansweredProbe(node)
                    && !(needsScorers && node.getLoad().getCannotScore())) {
                return true;
            }
        }
        return false;
    }

    public boolean hasUnansweredProbe(NodeModel node) {
        return probedLinks.contains(linkById.get(node.getId()));
    }

    /** Returns for how long a probe of {@code node} has been unanswered, or 0. */
    long getProbeWaitNanos(NodeModel node, long nowNanos) {
        Link link = linkById.get(node.getId());
        return link != null && probedLinks.contains(link) ? nowNanos - link.contactedAtNanos : 0;
    }

    public boolean isProbing() {
        return !probedLinks.isEmpty();
    }

    public void checkProbes(long nowNanos) {
        boolean isIsolated = checkIsolation(nowNanos);
        for (Link link : List.copyOf(probedLinks)) {
            double timeoutNanos = Math.max(
                    getProbeTimeoutNanos(link.node),
                    isIsolated && isCoordinator(link.node) ? (double) config.memoryNanos : 0);
            if (nowNanos - link.contactedAtNanos > timeoutNanos) {
                suspicionCount.increment();
                markSuspect(link.node, link.contactedAtNanos);
            }
        }
    }

    /**
     * Returns whether this coordinator's own link explains its unanswered probes. It would otherwise suspect every home, and
     * move all parts of its sweeps to the few coordinators that it has not probed. A worker's prompt reply disproves it.
     */
    private boolean checkIsolation(long nowNanos) {
        int silentCount = 0;
        for (Link link : probedLinks) {
            boolean isOverdue = nowNanos - link.contactedAtNanos > config.silenceNanos / 2;
            silentCount += isCoordinator(link.node) && isOverdue && link.contactedAtNanos > promptReplyNanos ? 1 : 0;
        }
        if (silentCount < MIN_ISOLATION_PEER_COUNT) {
            return false;
        }
        isolatedAtNanos = nowNanos;
        model.getJoinPool().getNodes().stream()
                .filter(NodeModel::isHealthy)
                .limit(MIN_ISOLATION_PEER_COUNT)
                .forEach(node -> probe(node, nowNanos));
        return true;
    }

    public void markSuspect(NodeModel node, long silentSinceNanos) {
        Link link = linkById.get(node.getId());
        if (link != null && !node.isSuspect()) {
            probedLinks.remove(link);
            node.markSuspect(silentSinceNanos);
            scheduleRecoveryProbe(link);
        }
    }

    void recordDisconnect(NodeModel node, long nowNanos) {
        requireNonNull(linkById.get(node.getId())).connectedAtNanos = Long.MAX_VALUE;
        markSuspect(node, nowNanos);
    }

    private void scheduleRecoveryProbe(Link link) {
        EventLoop loop = context.loop();
        long intervalNanos = 2 * config.silenceNanos + config.tickNanos + link.node.getFailedNanos(loop.nanoTime()) / 4;
        link.recoveryProbe = loop.schedule(Math.min(intervalNanos, NodeModel.FAULT_MEMORY_NANOS), () -> {
            sendProbe(link, loop.nanoTime());
            scheduleRecoveryProbe(link);
        });
    }

    private void sendProbe(Link link, long nowNanos) {
        probeCount.increment();
        link.contactedAtNanos = nowNanos;
        send(
                link.node,
                Envelope.newBuilder().setExecution(ExecutionMessage.newBuilder().setProbe(nowNanos)));
    }
}
