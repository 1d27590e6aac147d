package io.shunt.protocol;

import io.shunt.protocol.wire.CatalogLineage;
import io.shunt.protocol.wire.ClusterIdentity;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.DiskProgress;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * Decides whether two topologies belong to the same set of disks. A first start creates a cluster id, a recovery keeps it, and a
 * restore does not copy it from the backup. See journal/decisions/cluster-identity.md.
 */
public final class ClusterIdentities {
    private ClusterIdentities() {}

    /** Returns 0 for a cluster file. */
    public static long getClusterId(ClusterState topology) {
        long clusterId = topology.getLineage().getClusterId();
        return clusterId == 0 ? topology.getCatalogId() : clusterId;
    }

    /** Returns an id that a catalog shares with its backups and with every catalog that was recovered or restored from it. */
    public static long getOriginalCatalogId(ClusterState topology) {
        long originalId = topology.getLineage().getOriginalCatalogId();
        return originalId == 0 ? topology.getCatalogId() : originalId;
    }

    public static ClusterIdentity getIdentity(ClusterState topology) {
        CatalogLineage lineage = topology.getLineage();
        return ClusterIdentity.newBuilder()
                .setClusterId(getClusterId(topology))
                .addAllPredecessorClusterIds(lineage.getPredecessorClusterIdsList())
                .setOriginalCatalogId(getOriginalCatalogId(topology))
                .setIsApproximate(lineage.getClusterId() == 0 && lineage.getGenerationNumber() > 0)
                .build();
    }

    /** Returns whether {@code later} may use the disks of {@code earlier}. */
    public static boolean continuesCluster(ClusterIdentity later, ClusterIdentity earlier) {
        return later.getIsApproximate()
                ? shareCatalogId(later, earlier)
                : later.getClusterId() == earlier.getClusterId()
                        || later.getPredecessorClusterIdsList().contains(earlier.getClusterId());
    }

    /** Returns whether both identities are known, and neither continues the other. */
    public static boolean areUnrelated(ClusterIdentity identity, ClusterIdentity other) {
        return identity.getClusterId() != 0
                && other.getClusterId() != 0
                && !continuesCluster(identity, other)
                && !continuesCluster(other, identity);
    }

    /** Returns {@code progress}, or an empty message if a node of another cluster than that of {@code topology} has reported it. */
    public static DiskProgress discardForeignProgress(ClusterState topology, DiskProgress progress) {
        ClusterIdentity identity = getIdentity(topology);
        boolean isOwn = progress.getClusterId() == 0
                || identity.getIsApproximate()
                || continuesCluster(
                        identity,
                        ClusterIdentity.newBuilder()
                                .setClusterId(progress.getClusterId())
                                .build());
        return isOwn ? progress : DiskProgress.getDefaultInstance();
    }

    /** Makes an approximate identity exact. Called once, when {@code topology} reaches cluster version 7. */
    public static void storeClusterId(ClusterState.Builder topology) {
        ClusterState state = topology.build();
        if (getIdentity(state).getIsApproximate()) {
            topology.getLineageBuilder().setClusterId(getClusterId(state));
        }
        if (getOriginalCatalogId(state) != state.getCatalogId()) {
            // The earlier recoveries and restores have not recorded whose disks they took over.
            topology.getLineageBuilder().setHasUnsurveyedDisks(true);
        }
    }

    /** Lets the nodes of {@code topology} keep the disks of the cluster of {@code backup}. */
    public static void addPredecessor(ClusterState.Builder topology, ClusterState backup) {
        ClusterState state = topology.build();
        if (FeatureGate.V0_6.isOpen(state)) {
            List<Long> clusterIds = Stream.of(
                            state.getLineage().getPredecessorClusterIdsList(),
                            backup.getLineage().getPredecessorClusterIdsList(),
                            List.of(getClusterId(backup)))
                    .flatMap(List::stream)
                    .filter(clusterId -> clusterId != getClusterId(state))
                    .distinct()
                    .toList();
            topology.getLineageBuilder()
                    .setHasUnsurveyedDisks(true)
                    .clearHasUnknownPredecessor()
                    .clearPredecessorClusterIds()
                    .addAllPredecessorClusterIds(clusterIds);
        }
    }

    private static boolean shareCatalogId(ClusterIdentity identity, ClusterIdentity other) {
        return !Collections.disjoint(
                List.of(identity.getClusterId(), identity.getOriginalCatalogId()),
                List.of(other.getClusterId(), other.getOriginalCatalogId()));
    }
}
