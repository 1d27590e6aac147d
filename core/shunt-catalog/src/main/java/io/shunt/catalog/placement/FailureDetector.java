package io.shunt.catalog.placement;

import static java.util.Objects.requireNonNull;

import io.shunt.catalog.CatalogMessages;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.GroupCopyProgress;
import io.shunt.protocol.wire.IntakeHealth;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ProbeAssignment;
import io.shunt.protocol.wire.RepairTimers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the intake nodes for one term of a catalog leader. Coordinators probe them, because the leader's own links say
 * little about those that writes use. Downtime is counted in rounds with a failed probe, so a pause of the leader adds none.
 */
final class FailureDetector {
    static final Duration ROUND_INTERVAL = Duration.ofSeconds(1);

    private static final int PROBERS_PER_NODE = 2;

    private final NodeContext context;
    private final Map<String, IntakeHealth> replyByNodeId = new HashMap<>();
    private final Map<String, Duration> downtimeByNodeId = new HashMap<>();
    private final Map<String, Duration> repairTimerByNodeId = new HashMap<>();
    private final FailedDestinations failedDestinations = new FailedDestinations();
    private final ReturnTracker returnTracker = new ReturnTracker();
    private final Set<String> roundProberIds = new HashSet<>();
    private final Set<String> roundUnreachableIds = new HashSet<>();
    private final Map<String, IntakeHealth> roundReplyByNodeId = new HashMap<>();

    /** Continues the {@code timers} of an earlier leader, for the nodes that stay unreachable. */
    FailureDetector(NodeContext context, RepairTimers timers) {
        this.context = context;
        timers.getElapsedSecondsByNodeIdMap()
                .forEach((nodeId, seconds) -> repairTimerByNodeId.put(nodeId, Duration.ofSeconds(seconds)));
    }

    RepairTimers encodeTimers() {
        RepairTimers.Builder timers = RepairTimers.newBuilder();
        repairTimerByNodeId.forEach((nodeId, elapsed) -> timers.putElapsedSecondsByNodeId(nodeId, elapsed.toSeconds()));
        return timers.build();
    }

    void onMessage(String senderId, CatalogMessage message) {
        if (message.hasProbeResults()) {
            roundProberIds.add(senderId);
            roundUnreachableIds.addAll(message.getProbeResults().getUnreachableNodeIdsList());
            message.getProbeResults()
                    .getRepliesList()
                    .forEach(reply -> roundReplyByNodeId.put(reply.getNodeId(), reply));
        } else if (message.getGroupReport().getCopiesList().stream().anyMatch(GroupCopyProgress::getLacksSpace)) {
            failedDestinations.recordFailure(senderId, context.loop().nanoTime());
        }
    }

    /** Ends a round of probes and starts the next. Returns null if fewer than half of the coordinators took part. */
    @Nullable
    FleetHealth advanceRound(Topology topology) {
        List<Member> coordinators = topology.getMembers(NodeRole.COORDINATOR);
        List<Member> probers = coordinators.stream()
                .filter(member -> roundProberIds.contains(member.getId()))
                .toList();
        FleetHealth health =
                probers.isEmpty() || 2 * probers.size() < coordinators.size() ? null : updateHealth(topology);
        roundProberIds.clear();
        roundUnreachableIds.clear();
        roundReplyByNodeId.clear();
        if (!coordinators.isEmpty()) {
            sendAssignments(topology, interleaveZones(probers.isEmpty() ? coordinators : probers));
        }
        return health;
    }

    private FleetHealth updateHealth(Topology topology) {
        roundUnreachableIds.forEach(nodeId -> downtimeByNodeId.merge(nodeId, ROUND_INTERVAL, Duration::plus));
        replyByNodeId
                .keySet()
                .removeIf(nodeId -> roundUnreachableIds.contains(nodeId) || topology.findMember(nodeId) == null);
        replyByNodeId.putAll(roundReplyByNodeId);
        downtimeByNodeId
                .keySet()
                .removeIf(nodeId -> replyByNodeId.containsKey(nodeId) || topology.findMember(nodeId) == null);
        roundUnreachableIds.forEach(nodeId -> repairTimerByNodeId.merge(nodeId, ROUND_INTERVAL, Duration::plus));
        repairTimerByNodeId
                .keySet()
                .removeIf(nodeId -> replyByNodeId.containsKey(nodeId) || topology.findMember(nodeId) == null);
        if (areMostReplicasUnreachable(topology)) {
            repairTimerByNodeId.clear();
        }
        return new FleetHealth(
                Map.copyOf(replyByNodeId),
                Map.copyOf(downtimeByNodeId),
                Map.copyOf(repairTimerByNodeId),
                failedDestinations.listExcludedIds(context.loop().nanoTime()),
                returnTracker.advanceRound(
                        topology.getMembers(NodeRole.INTAKE).stream()
                                .map(Member::getId)
                                .toList(),
                        nodeId -> FleetHealth.isReadyWithSpace(
                                replyByNodeId.getOrDefault(nodeId, IntakeHealth.getDefaultInstance()))));
    }

    /** That is an outage of the site, whose nodes will return. Repairs would meanwhile crowd all groups onto a few disks. */
    private boolean areMostReplicasUnreachable(Topology topology) {
        Set<String> replicaIds = new HashSet<>();
        topology.getState().getGroupsList().forEach(group -> replicaIds.addAll(group.getReplicasList()));
        return 2 * replicaIds.stream().filter(downtimeByNodeId::containsKey).count() > replicaIds.size();
    }

    /** A coordinator that is not in {@code proberIds} gets an empty assignment, by whose results it becomes a prober again. */
    private void sendAssignments(Topology topology, List<String> proberIds) {
        Map<String, ProbeAssignment.Builder> assignmentById = new LinkedHashMap<>();
        topology.getMembers(NodeRole.COORDINATOR)
                .forEach(member -> assignmentById.put(member.getId(), ProbeAssignment.newBuilder()));
        List<Member> intakeNodes = topology.getMembers(NodeRole.INTAKE);
        for (int index = 0; index < intakeNodes.size(); index++) {
            String nodeId = intakeNodes.get(index).getId();
            // Each failed round moves the node to other probers, so two broken links do not make it unreachable.
            long firstIndex = index
                    + PROBERS_PER_NODE
                            * downtimeByNodeId
                                    .getOrDefault(nodeId, Duration.ZERO)
                                    .dividedBy(ROUND_INTERVAL);
            for (int offset = 0; offset < Math.min(PROBERS_PER_NODE, proberIds.size()); offset++) {
                String proberId = proberIds.get(Math.floorMod(firstIndex + offset, proberIds.size()));
                requireNonNull(assignmentById.get(proberId)).addNodeIds(nodeId);
            }
        }
        assignmentById.forEach((id, assignment) -> CatalogMessages.send(
                context.network().getPeer(id), CatalogMessage.newBuilder().setProbeAssignment(assignment)));
    }

    /** Returns the ids in an order in which neighbours are in different zones, as far as possible. */
    private static List<String> interleaveZones(List<Member> members) {
        Map<Integer, Integer> countByZone = new HashMap<>();
        Map<Integer, List<String>> idsByRank = new TreeMap<>();
        for (Member member : members.stream()
                .sorted(Comparator.comparingInt(Member::getZone))
                .toList()) {
            idsByRank
                    .computeIfAbsent(countByZone.merge(member.getZone(), 1, Integer::sum), _ -> new ArrayList<>())
                    .add(member.getId());
        }
        return idsByRank.values().stream().flatMap(List::stream).toList();
    }
}
