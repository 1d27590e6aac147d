package io.shunt.storage;

import io.shunt.protocol.GroupChanges;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.storage.store.ScanStore;
import io.shunt.storage.store.StoredStation;
import java.util.Collection;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the stations on this disk with the catalog's groups. A catalog that has lost its state must guess the groups of
 * added stations, and sweeps would miss their rows if it guesses wrong.
 */
final class StationCheck {
    private static final Logger LOG = LoggerFactory.getLogger(StationCheck.class);

    private final String nodeId;
    private final ScanStore store;
    private final Collection<GroupReplica> replicas;
    private @Nullable String failure;

    /** {@code replicas} is a view of the node's present replicas. */
    StationCheck(String nodeId, ScanStore store, Collection<GroupReplica> replicas) {
        this.nodeId = nodeId;
        this.store = store;
        this.replicas = replicas;
    }

    /** Returns null if sweeps find every row of this disk. */
    @Nullable
    String getFailure() {
        return failure;
    }

    /** Called when a segment has gained or lost its rows of {@code stations}. */
    void checkChange(Set<StoredStation> stations, Topology topology) {
        if (stations.stream().anyMatch(station -> isMisplaced(station, topology))) {
            checkStore(topology);
        }
    }

    void checkStore(Topology topology) {
        StoredStation misplaced = store.findStation(station -> isMisplaced(station, topology));
        if (misplaced == null) {
            failure = null;
        } else if (failure == null) {
            failure =
                    ("this disk has scans of station=%s in group %d, where the catalog's groups do not place them; restore "
                                    + "the catalog that stored them, or create the file scans/%s and restart to accept their loss")
                            .formatted(misplaced.name(), misplaced.groupId(), ScanStore.ACCEPT_LOSS_FILE_NAME);
            LOG.error("Refusing reads, because {}", failure);
        }
        updateReplicas(topology);
    }

    void updateReplicas(Topology topology) {
        replicas.forEach(replica -> replica.setMisplacedRows(failure != null, topology.getEpoch()));
    }

    /** Returns whether a change of members, and not a loss of the catalog's state, has removed this node from {@code group}. */
    boolean hasLeftGroup(ReplicaGroup group) {
        return group.getEpoch() >= Math.max(1, store.state.getEpoch(group.getId()))
                && !GroupChanges.listParticipants(group).contains(nodeId);
    }

    private boolean isMisplaced(StoredStation station, Topology topology) {
        ReplicaGroup group = topology.findGroup(station.name());
        return topology.getEpoch() > 0
                && (group == null
                        || !station.belongsTo(group)
                        || !(GroupChanges.listParticipants(group).contains(nodeId) || hasLeftGroup(group)));
    }
}
