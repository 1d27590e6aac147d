package io.shunt.catalog.witness;

import com.google.protobuf.ByteString;
import io.shunt.catalog.Generations;
import io.shunt.protocol.ClusterIdentities;
import io.shunt.protocol.FeatureGate;
import io.shunt.protocol.wire.ClusterIdentity;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.WitnessRecord;
import java.util.Collections;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Decides from a disk's witness record whether its node may join a cluster. See journal/decisions/cluster-identity.md. */
final class DiskOwnership {
    private DiskOwnership() {}

    /**
     * Returns whether the disk with {@code record} belongs to another cluster than that of {@code topology}.
     *
     * @param location the present value of {@link WitnessStore#readLocation}
     */
    static boolean isForeign(WitnessRecord record, ClusterState topology, String nodeId, ByteString location) {
        if (!record.hasTopology()) {
            return false;
        }
        ClusterIdentity identity = ClusterIdentities.getIdentity(topology);
        ClusterIdentity recorded = ClusterIdentities.getIdentity(record.getTopology());
        if (identity.getClusterId() == recorded.getClusterId()) {
            return isOfRelocatedCopy(record, topology);
        }
        // Before cluster version 7, a restore does not record whether it has adopted the disks of its backup.
        if (ClusterIdentities.continuesCluster(identity, recorded)
                || (!FeatureGate.V0_6.isOpen(topology) && recorded.getClusterId() == identity.getOriginalCatalogId())) {
            return false;
        }
        return !(topology.getLineage().getHasUnsurveyedDisks()
                && recorded.getOriginalCatalogId() == identity.getOriginalCatalogId()
                && isUnmoved(record, topology, nodeId, location));
    }

    /**
     * A copy that was made from disks has the same cluster id, and needs a recovery to change its addresses. A disk that has
     * promised a recovery's generation since its topology has moved with the cluster.
     */
    static boolean isOfRelocatedCopy(WitnessRecord record, ClusterState topology) {
        ClusterState recorded = record.getTopology();
        return topology.getMembersCount() > 0
                && recorded.getMembersCount() > 0
                && !Generations.isRecoverySuccessor(record.getGeneration(), recorded.getGeneration())
                && Collections.disjoint(listAddresses(recorded), listAddresses(topology));
    }

    /** Two running clusters cannot have a node at one address and location. A record of 0.5.0 has no location. */
    private static boolean isUnmoved(WitnessRecord record, ClusterState topology, String nodeId, ByteString location) {
        return (record.getLocation().isEmpty()
                        ? !FeatureGate.V0_6.isOpen(record.getTopology())
                        : record.getLocation().equals(location))
                && findAddress(record.getTopology(), nodeId).equals(findAddress(topology, nodeId));
    }

    private static Optional<String> findAddress(ClusterState topology, String nodeId) {
        return topology.getMembersList().stream()
                .filter(member -> member.getId().equals(nodeId))
                .map(Member::getAddress)
                .findFirst();
    }

    private static Set<String> listAddresses(ClusterState topology) {
        return topology.getMembersList().stream().map(Member::getAddress).collect(Collectors.toSet());
    }
}
