package io.shunt.catalog.recovery;

import com.google.protobuf.ByteString;
import io.shunt.catalog.CatalogMessages;
import io.shunt.catalog.CatalogState;
import io.shunt.catalog.ReplicaContext;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogCommand;
import io.shunt.protocol.wire.CatalogLineage;
import io.shunt.protocol.wire.CatalogStateId;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.VersionId;
import io.shunt.protocol.wire.VersionRange;
import io.shunt.protocol.wire.WitnessMessage;
import io.shunt.protocol.wire.WitnessReply;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Stops every replica when a node that their start did not reach has recorded a change that they lack. See
 * journal/bugs/unverified-restart.md.
 */
public final class LostStateDetector {
    private final ReplicaContext replica;
    private final NavigableMap<String, WitnessReply> uncheckedReplyById = new TreeMap<>();
    private List<String> replicaIds = List.of();
    private boolean isConfirming;

    /** The state in which this replica first became current. */
    private @Nullable CatalogStateId firstStateId;

    public LostStateDetector(ReplicaContext replica) {
        this.replica = replica;
    }

    public void onTopology(Topology topology) {
        replicaIds = CatalogMessages.getReplicaIds(topology);
    }

    public void onMessage(Peer sender, WitnessMessage message) {
        if (message.hasLostStateReason() && replicaIds.contains(sender.getId())) {
            replica.log().haltOldLog(message.getLostStateReason(), hasOwnChanges());
        } else if (message.hasReply()) {
            uncheckedReplyById.put(sender.getId(), message.getReply());
            update();
        }
    }

    /** Called after each change of the state or of the leader. */
    public void update() {
        if (firstStateId == null && replica.isCurrent()) {
            firstStateId = replica.getState().getId();
        }
        if (isConfirming || uncheckedReplyById.isEmpty() || !replica.isLeader() || !replica.isCurrent()) {
            return;
        }
        if (commitAmbiguousVersions()) {
            return;
        }
        uncheckedReplyById.entrySet().removeIf(entry -> !lacksRecord(entry.getKey(), entry.getValue()));
        Map.Entry<String, WitnessReply> suspect = uncheckedReplyById.firstEntry();
        if (suspect != null) {
            // A deposed leader is behind too, but it cannot commit.
            isConfirming = true;
            replica.log().append(ByteString.EMPTY, isApplied -> {
                isConfirming = false;
                if (isApplied && replica.isCurrent() && lacksRecord(suspect.getKey(), suspect.getValue())) {
                    haltReplicas(suspect.getKey(), suspect.getValue());
                }
            });
        }
    }

    /** Returns true until the topology has the numbers that a recovery kept, although a node that it missed knows them otherwise. */
    private boolean commitAmbiguousVersions() {
        CatalogState state = replica.getState();
        long lastVersion = Math.min(state.topology().getLineage().getVersionFloor(), state.activeVersion() - 1);
        List<VersionRange> ranges = uncheckedReplyById.values().stream()
                .flatMap(reply -> reply.getConflictingRangesList().stream())
                .filter(range -> range.getLastVersion() <= lastVersion
                        && state.hasVersion(range.getFirstVersion())
                        && !state.topology().getAmbiguousVersionsList().contains(range))
                .toList();
        // A new epoch could hide that a node has recorded a later one.
        if (ranges.isEmpty()
                || uncheckedReplyById.entrySet().stream()
                        .anyMatch(entry -> lacksRecord(entry.getKey(), entry.getValue()))) {
            return false;
        }
        if (replica.canPropose()) {
            long epoch = state.topology().getEpoch();
            ClusterState.Builder topology = state.topology().toBuilder().setEpoch(epoch + 1);
            VersionRanges.addAmbiguousVersions(topology, ranges);
            CatalogCommand command = CatalogState.createCommand()
                    .setTopology(topology)
                    .setBaseEpoch(epoch)
                    .setBaseState(state.getId())
                    .build();
            isConfirming = true;
            replica.log().append(command.toByteString(), _ -> isConfirming = false);
        }
        return true;
    }

    /** Nodes record only committed changes. A recovery has accepted the loss of the versions up to its floor. */
    private boolean lacksRecord(String nodeId, WitnessReply reply) {
        CatalogState state = replica.getState();
        VersionId recorded = reply.getActiveVersion();
        long versionFloor = state.topology().getLineage().getVersionFloor();
        return reply.getEpoch() > state.topology().getEpoch()
                || reply.getConflictingRangesList().stream().anyMatch(range -> range.getLastVersion() > versionFloor)
                || lacksRevocation(state.topology(), nodeId, reply)
                || (recorded.getVersion() > versionFloor && !state.hasVersion(recorded));
    }

    /** A node that a recovery missed reports a conflict instead, until it has the recovered topology. */
    private static boolean lacksRevocation(ClusterState topology, String nodeId, WitnessReply reply) {
        CatalogLineage lineage = topology.getLineage();
        return reply.getRevokedTokenIdsCount() > 0
                && (reply.getEpoch() >= lineage.getHighestEpoch() + Lineages.SAFETY_MARGIN
                        || !lineage.getUnsurveyedNodeIdsList().contains(nodeId))
                && !RevokedTokens.findMissedIds(topology, reply.getRevokedTokenIdsList())
                        .isEmpty();
    }

    private void haltReplicas(String nodeId, WitnessReply reply) {
        String reason =
                "the catalog's disks are old: they lack a change up to version=%d and epoch=%d, which %s has seen; put a current disk back and restart the replicas (override: --trust-catalog-disk)"
                        .formatted(reply.getActiveVersion().getVersion(), reply.getEpoch(), nodeId);
        Envelope envelope = Envelope.newBuilder()
                .setWitness(WitnessMessage.newBuilder().setLostStateReason(reason))
                .build();
        replicaIds.stream()
                .filter(id -> !id.equals(replica.node().nodeId()))
                .forEach(id -> replica.node().network().getPeer(id).send(envelope));
        replica.log().haltOldLog(reason, hasOwnChanges());
    }

    private boolean hasOwnChanges() {
        CatalogStateId stateId = replica.getState().getId();
        return firstStateId != null
                && (stateId.getEpoch() != firstStateId.getEpoch()
                        || !stateId.getHead().equals(firstStateId.getHead()));
    }
}
