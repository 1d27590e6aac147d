package io.shunt.catalog;

import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.RemovedCoordinator;

/** Keeps the topology's list of coordinators whose decision logs have left the cluster. */
public final class RemovedCoordinators {
    /** The gap of a removal has no start, so it covers the times of all earlier ones. */
    private static final int MAX_COUNT = 32;

    private RemovedCoordinators() {}

    /** Returns {@code next}, with an entry for the coordinator that {@code request} has removed from {@code previous}, if any. */
    public static ClusterState recordRemoval(
            ClusterState previous, ClusterState next, CatalogRequest request, long nowMillis) {
        Member member = request.hasRemoveMember() ? new Topology(previous).findMember(request.getRemoveMember()) : null;
        if (member == null || member.getRole() != NodeRole.COORDINATOR) {
            return next;
        }
        ClusterState.Builder topology = next.toBuilder()
                .addRemovedCoordinators(
                        RemovedCoordinator.newBuilder().setId(member.getId()).setRemovedAtMillis(nowMillis));
        if (topology.getRemovedCoordinatorsCount() > MAX_COUNT) {
            topology.removeRemovedCoordinators(0);
        }
        return topology.build();
    }
}
