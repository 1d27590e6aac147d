package io.shunt.storage;

import io.shunt.protocol.wire.ReplicaStatus;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/**
 * The replicas of one group, this one included, that have rows which sweeps cannot find. While there is any, all refuse
 * reads, because the rows may belong to this group's stations. See {@link StationCheck}.
 */
final class MisplacedRows {
    private final String ownId;
    private final Set<String> nodeIds = new HashSet<>();
    private long topologyEpoch;

    MisplacedRows(String ownId) {
        this.ownId = ownId;
    }

    boolean isEmpty() {
        return nodeIds.isEmpty();
    }

    /** Returns whether the peers must be told. */
    boolean recordOwnCheck(boolean hasMisplacedRows, long newTopologyEpoch) {
        boolean isNewEpoch = newTopologyEpoch != topologyEpoch;
        topologyEpoch = newTopologyEpoch;
        return updateNode(ownId, hasMisplacedRows) || (hasMisplacedRows && isNewEpoch);
    }

    void recordPeerStatus(String peerId, ReplicaStatus status) {
        // A peer with an earlier topology takes the rows of later groups as misplaced.
        if (!status.getHasMisplacedRows() || status.getTopologyEpoch() >= topologyEpoch) {
            updateNode(peerId, status.getHasMisplacedRows());
        }
    }

    void addToStatus(ReplicaStatus.Builder status) {
        status.setHasMisplacedRows(nodeIds.contains(ownId)).setTopologyEpoch(topologyEpoch);
    }

    void retainNodes(Collection<String> participantIds) {
        nodeIds.retainAll(participantIds);
    }

    /** Returns whether that is a change. */
    private boolean updateNode(String nodeId, boolean hasMisplacedRows) {
        return hasMisplacedRows ? nodeIds.add(nodeId) : nodeIds.remove(nodeId);
    }
}
