package io.shunt.catalog.placement;

import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ReplicaGroup;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Classifies the intake nodes and their zones by their health and the cluster's settings. */
final class RepairPolicy {
    /** Three failed rounds of probes rule out a pause or a lost message. */
    static final Duration MIN_DOWNTIME = Duration.ofSeconds(3);

    /** A rolling restart drains its nodes, and by default waits 10 minutes for each batch. */
    private static final Duration DRAINED_EXTRA_DOWNTIME = Duration.ofMinutes(15);

    private static final double LOST_ZONE_SHARE = 0.75;

    /** The share of a zone's ready nodes that must have just returned. The restart of one node of many is no zone's return. */
    private static final double RETURNING_ZONE_SHARE = 0.5;

    private final Topology topology;
    private final FleetHealth health;
    private final Set<String> failedIds = new HashSet<>();
    private final Set<String> lostZoneNodeIds = new HashSet<>();
    private final Collection<List<Member>> zones;
    private final boolean hasReturningZone;

    RepairPolicy(Topology topology, FleetHealth health) {
        this.topology = topology;
        this.health = health;
        List<Member> nodes = topology.getMembers(NodeRole.INTAKE);
        nodes.stream().filter(this::exceedsDowntimeLimit).forEach(node -> failedIds.add(node.getId()));
        zones = nodes.stream().collect(Collectors.groupingBy(Member::getZone)).values();
        for (List<Member> zone : zones) {
            List<String> unreachableIds = zone.stream()
                    .map(Member::getId)
                    .filter(nodeId -> health.isUnreachableFor(nodeId, MIN_DOWNTIME))
                    .toList();
            if (unreachableIds.size() >= LOST_ZONE_SHARE * zone.size()) {
                lostZoneNodeIds.addAll(unreachableIds);
            }
        }
        hasReturningZone = zones.stream().anyMatch(this::isReturning);
    }

    /** Returns whether the nodes of some zone are becoming ready after an outage, and more may follow. */
    boolean hasReturningZone() {
        return hasReturningZone;
    }

    private boolean isReturning(List<Member> zone) {
        List<String> readyIds = zone.stream()
                .map(Member::getId)
                .filter(health::isReadyWithSpace)
                .toList();
        return readyIds.size() < zone.size()
                && readyIds.stream().filter(health.returnedNodeIds()::contains).count()
                        > RETURNING_ZONE_SHARE * readyIds.size();
    }

    /** Returns whether the node has been unreachable for so long that its groups replace it. */
    boolean hasFailed(String nodeId) {
        return failedIds.contains(nodeId);
    }

    /** Returns whether the node is unreachable together with most of its zone. */
    boolean isLostWithZone(String nodeId) {
        return lostZoneNodeIds.contains(nodeId);
    }

    boolean isDestinationCandidate(Member node) {
        return health.canReceiveReplica(node.getId())
                && !node.getDraining()
                && !topology.isDecommissioning(node.getId());
    }

    /** Returns whether half of some zone can take no replica now, but may do so before {@code repair_after_s} has passed. */
    boolean awaitsZone() {
        return zones.stream()
                .anyMatch(zone -> 2
                                * zone.stream()
                                        .filter(node -> !isDestinationCandidate(node) && !hasFailed(node.getId()))
                                        .count()
                        >= zone.size());
    }

    /** Returns whether each member either serves or is known to be unreachable. */
    boolean isStable(ReplicaGroup group) {
        return !group.hasChange()
                && group.getReplicasList().stream()
                        .allMatch(nodeId ->
                                health.isServing(nodeId, group) || health.isUnreachableFor(nodeId, MIN_DOWNTIME));
    }

    private boolean exceedsDowntimeLimit(Member node) {
        Duration repairAfter = topology.getRepairAfter();
        Duration limit = node.getDraining() ? repairAfter.plus(DRAINED_EXTRA_DOWNTIME) : repairAfter;
        return health.isUnreachableFor(node.getId(), MIN_DOWNTIME)
                && (topology.isDecommissioning(node.getId())
                        || (repairAfter.isPositive()
                                && health.repairTimerByNodeId()
                                                .getOrDefault(node.getId(), Duration.ZERO)
                                                .compareTo(limit)
                                        >= 0));
    }
}
