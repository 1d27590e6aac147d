package io.shunt.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.planner.CostModel;
import io.shunt.planner.Load;
import io.shunt.planner.MachineClass;
import io.shunt.planner.NodeModel;
import io.shunt.planner.QuantileEstimator;
import io.shunt.protocol.EventLoop;
import io.shunt.protocol.NodeContext;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.ExecutionMessage;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.WorkerLoad;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells silent workers from busy ones, once for all queries. A worker is probed when a fragment on it is quiet, and is
 * suspect when the probe goes unanswered. A new or suspect worker is probed until it answers promptly.
 */
final class HealthMonitor {
    private static final long PROBE_REPEAT_NANOS = MILLISECONDS.toNanos(7);
    private static final long MIN_RECOVERY_PROBE_NANOS = MILLISECONDS.toNanos(20);
    private static final long MAX_RECOVERY_PROBE_NANOS = SECONDS.toNanos(1);
    private static final long SLOW_START_NANOS = MILLISECONDS.toNanos(30);
    /** Two workers of a rack that become suspect within this time cast doubt on the whole rack. */
    private static final long RACK_CORRELATION_NANOS = MILLISECONDS.toNanos(50);

    private static final long VERSION_PROBE_NANOS = MILLISECONDS.toNanos(100);
    private static final long STALE_LOAD_NANOS = MILLISECONDS.toNanos(15);

    private final NodeContext context;
    private final EventLoop loop;
    private final SchedulerSettings settings;
    private final CostModel model;
    private final Map<String, WorkerLink> linkById = new LinkedHashMap<>();
    private final Set<WorkerLink> probedLinks = new LinkedHashSet<>();
    private final Map<Integer, Long> lastSuspicionByRack = new HashMap<>();
    /** Measured on probes and first replies, which no hedge or move shortens. */
    private final QuantileEstimator roundTripP90 = new QuantileEstimator(0.9, 0.05, MILLISECONDS.toNanos(1));

    private final LongAdder probes;
    private final LongAdder suspicions;
    private long lastEventNanos;
    private long resumedAtNanos;
    private long stalledNanos;

    private long versionsProbedAtNanos;

    HealthMonitor(NodeContext context, SchedulerSettings settings, CostModel model) {
        this.context = context;
        this.loop = context.loop();
        this.settings = settings;
        this.model = model;
        this.probes = context.metrics().getCounter("probes_total");
        this.suspicions = context.metrics().getCounter("worker_suspicions_total");
        context.metrics()
                .registerGauge(
                        "suspect_workers",
                        () -> linkById.values().stream()
                                .filter(link -> link.suspect || link.node.isSuspect())
                                .count());
    }

    void setTopology(Topology topology) {
        Map<String, WorkerLink> previousLinks = new LinkedHashMap<>(linkById);
        linkById.clear();
        List<NodeModel> usableNodes = new ArrayList<>();
        for (Member member : topology.getState().getMembersList()) {
            MachineClass machineClass = getMachineClass(member.getRole());
            if (machineClass != null) {
                WorkerLink link = previousLinks.remove(member.getId());
                if (link == null) {
                    link = new WorkerLink(
                            new NodeModel(member.getId(), member.getRack(), machineClass),
                            context.network().getPeer(member.getId()));
                }
                linkById.put(member.getId(), link);
                if (!member.getDraining()) {
                    usableNodes.add(link.node);
                }
            }
        }
        previousLinks.values().forEach(this::markRemoved);
        List<String> coordinatorIds = topology.getMembers(NodeRole.COORDINATOR).stream()
                .map(Member::getId)
                .toList();
        model.setNodes(
                usableNodes, Math.max(0, coordinatorIds.indexOf(context.nodeId())), Math.max(1, coordinatorIds.size()));
        // Connecting now keeps the handshakes off the path of the first queries.
        Stream.concat(
                        linkById.values().stream().filter(link -> link.node.getMachineClass() == MachineClass.INTAKE),
                        model.getJoinPool().getNodes().stream().map(this::getLink))
                .filter(link -> link.answeredProbeNanos == 0)
                .forEach(this::markUnavailable);
    }

    private static @Nullable MachineClass getMachineClass(NodeRole role) {
        return switch (role) {
            case INTAKE -> MachineClass.INTAKE;
            case RULE -> MachineClass.RULE;
            case MIXED -> MachineClass.MIXED;
            case COORDINATOR, CATALOG, NODE_ROLE_UNSPECIFIED, UNRECOGNIZED -> null;
        };
    }

    @Nullable
    WorkerLink findLink(String nodeId) {
        return linkById.get(nodeId);
    }

    /** A rewrite keeps rows on a removed worker if it has no other. Its link is suspect, so they move again. */
    WorkerLink getLink(NodeModel node) {
        WorkerLink link = linkById.get(node.getId());
        if (link == null) {
            link = new WorkerLink(node, context.network().getPeer(node.getId()));
            markRemoved(link);
        }
        return link;
    }

    private void markRemoved(WorkerLink link) {
        link.removed = true;
        link.node.setSuspect(true);
        link.suspect = true;
        probedLinks.remove(link);
    }

    /** Returns the replicas of a group that are members of the cluster. */
    List<NodeModel> getReplicas(ReplicaGroup group) {
        List<NodeModel> nodes = new ArrayList<>(group.getReplicasCount());
        for (String nodeId : group.getReplicasList()) {
            WorkerLink link = linkById.get(nodeId);
            if (link != null) {
                nodes.add(link.node);
            }
        }
        return nodes;
    }

    /** Returns how many workers were never reached, although this coordinator needs them. */
    long countUnreachedWorkers() {
        return linkById.values().stream()
                .filter(link -> link.suspect && link.answeredProbeNanos == 0)
                .count();
    }

    long getSilenceTimeoutNanos() {
        return settings.minSilenceNanos() + 2 * (long) roundTripP90.getEstimate();
    }

    /**
     * Notes that the event loop is running. While it ticks, a longer gap is a stall of this coordinator, which must not
     * count as silence of the workers.
     */
    void recordEvent(long nowNanos, boolean ticking) {
        long excessNanos = nowNanos - lastEventNanos - settings.tickNanos();
        if (ticking && excessNanos > MILLISECONDS.toNanos(3)) {
            stalledNanos += excessNanos;
            resumedAtNanos = nowNanos;
        }
        lastEventNanos = nowNanos;
    }

    /** Returns the time since {@code sinceNanos}, or since this coordinator's last stall if that is later. */
    long getObservedNanos(long sinceNanos, long nowNanos) {
        return nowNanos - Math.max(sinceNanos, resumedAtNanos);
    }

    void recordReply(WorkerLink link, WorkerLoad load, long nowNanos, long delayNanos) {
        link.node.recordLoad(
                nowNanos,
                new Load(
                        load.getScreenBacklogNanos(),
                        load.getTotalBacklogNanos(),
                        load.getMeanSweepSlackNanos(),
                        load.getSpeed(),
                        load.getNominalSpeed(),
                        load.getParallelism(),
                        load.getScreenUtilization(),
                        load.getUtilization()),
                load.getNewestRuleVersion(),
                load.getRuleVersionMask());
        // A message that was long under way says nothing about the worker's present state.
        if (!probedLinks.isEmpty() && getObservedNanos(nowNanos - delayNanos, nowNanos) < getSilenceTimeoutNanos()) {
            probedLinks.remove(link);
        }
    }

    /** Records the latency of a reply to a message of {@code sentAtNanos}, less the time that the worker held it. */
    void recordRoundTrip(WorkerLink link, long sentAtNanos, long heldNanos, long nowNanos, long delayNanos) {
        if (sentAtNanos < resumedAtNanos) {
            return;
        }
        // A reply can wait for the next tick here, but is read before that tick checks for silence.
        long roundTripNanos =
                Math.max(0, nowNanos - sentAtNanos - heldNanos - Math.min(delayNanos, 2 * settings.tickNanos()));
        // The replies that queued up during a pause are one observation, not many.
        link.node.recordRoundTrip(
                link.suspect ? Math.min(roundTripNanos, 2 * getSilenceTimeoutNanos()) : roundTripNanos);
        if (nowNanos - link.sampledAtNanos > PROBE_REPEAT_NANOS) {
            link.sampledAtNanos = nowNanos;
            roundTripP90.record((double) roundTripNanos);
        }
    }

    void recordProbeReply(WorkerLink link, long probedAtNanos, long nowNanos, long delayNanos) {
        link.answeredProbeNanos = Math.max(link.answeredProbeNanos, Math.max(1, probedAtNanos));
        recordRoundTrip(link, probedAtNanos, 0, nowNanos, delayNanos);
        if (getObservedNanos(probedAtNanos, nowNanos) >= getSilenceTimeoutNanos()) {
            return;
        }
        link.node.avoidUntil(link.suspect && settings.policy().sharesHealth() ? nowNanos + SLOW_START_NANOS : 0);
        link.suspect = false;
        link.node.setSuspect(false);
        if (link.recoveryProbe != null) {
            link.recoveryProbe.cancel();
            link.recoveryProbe = null;
        }
    }

    /** Asks a worker for its load and its tasks, unless it is suspect or was just asked. */
    void probe(WorkerLink link, long nowNanos) {
        if (!link.suspect && nowNanos - link.probedAtNanos >= PROBE_REPEAT_NANOS) {
            if (probedLinks.add(link)) {
                link.unansweredSinceNanos = nowNanos - stalledNanos;
            }
            sendProbe(link, nowNanos);
        }
    }

    /** Returns whether a probe has gone unanswered for longer than most do, although not long enough for suspicion. */
    boolean isProbeLate(WorkerLink link, long nowNanos) {
        return probedLinks.contains(link)
                && getUnansweredNanos(link, nowNanos) > roundTripP90.getEstimate() + settings.tickNanos() / 2.0;
    }

    private long getUnansweredNanos(WorkerLink link, long nowNanos) {
        return nowNanos - stalledNanos - link.unansweredSinceNanos;
    }

    boolean isProbing() {
        return !probedLinks.isEmpty();
    }

    void tick(long nowNanos, long ruleVersion) {
        if (!probedLinks.isEmpty()) {
            for (WorkerLink link : List.copyOf(probedLinks)) {
                if (getUnansweredNanos(link, nowNanos) > getSilenceTimeoutNanos()) {
                    markSilent(link, nowNanos);
                } else {
                    probe(link, nowNanos);
                }
            }
        }
        if (ruleVersion != 0 && nowNanos - versionsProbedAtNanos > VERSION_PROBE_NANOS) {
            probeVersions(nowNanos, ruleVersion);
        }
    }

    /** Asks the join workers that are not known to hold {@code ruleVersion}. */
    void probeVersions(long nowNanos, long ruleVersion) {
        versionsProbedAtNanos = nowNanos;
        model.refresh(nowNanos, ruleVersion);
        for (NodeModel node : model.getJoinPool().getSubset()) {
            if (!node.holdsVersion(ruleVersion)) {
                probe(getLink(node), nowNanos);
            }
        }
    }

    /** Excludes a worker that is new, has disconnected or refuses all work, until it answers a probe. */
    void markUnavailable(WorkerLink link) {
        link.node.setSuspect(true);
        markSuspect(link, loop.nanoTime());
    }

    private void markSilent(WorkerLink link, long nowNanos) {
        suspicions.increment();
        markSuspect(link, nowNanos);
        if (!settings.policy().sharesHealth()) {
            return;
        }
        link.node.setSuspect(true);
        int rack = link.node.getRack();
        Long previousNanos = lastSuspicionByRack.put(rack, nowNanos);
        if (previousNanos != null && nowNanos - previousNanos < RACK_CORRELATION_NANOS) {
            for (WorkerLink other : linkById.values()) {
                if (other.node.getRack() == rack
                        && other.answeredProbeNanos != 0
                        && !other.suspect
                        && other.node.getReportAgeNanos(nowNanos) > STALE_LOAD_NANOS) {
                    other.node.avoidUntil(nowNanos + RACK_CORRELATION_NANOS);
                    probe(other, nowNanos);
                }
            }
        }
    }

    private void markSuspect(WorkerLink link, long nowNanos) {
        probedLinks.remove(link);
        if (!link.suspect) {
            link.suspect = true;
            link.suspectSinceNanos = nowNanos;
            scheduleRecoveryProbe(link, nowNanos);
        }
    }

    private void scheduleRecoveryProbe(WorkerLink link, long nowNanos) {
        long intervalNanos =
                Math.clamp((nowNanos - link.suspectSinceNanos) / 4, MIN_RECOVERY_PROBE_NANOS, MAX_RECOVERY_PROBE_NANOS);
        link.recoveryProbe = loop.schedule(intervalNanos, () -> {
            if (!link.removed) {
                sendProbe(link, loop.nanoTime());
                scheduleRecoveryProbe(link, loop.nanoTime());
            }
        });
    }

    void sendProbe(WorkerLink link, long nowNanos) {
        probes.increment();
        link.probedAtNanos = nowNanos;
        link.send(ExecutionMessage.newBuilder().setProbe(nowNanos));
    }
}
