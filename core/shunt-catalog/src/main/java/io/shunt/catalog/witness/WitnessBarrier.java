package io.shunt.catalog.witness;

import io.shunt.catalog.CatalogMessages;
import io.shunt.catalog.CatalogStateMachine;
import io.shunt.catalog.ReplicatedLog;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.Envelope;

/**
 * Delays what must outlast the catalog's disks until most other nodes have recorded it: each revocation, and each change of
 * a catalog that has only one replica. See journal/bugs/unrecorded-changes.md.
 */
public final class WitnessBarrier {
    private final ReplicatedLog log;
    private final CatalogStateMachine stateMachine;
    private final WitnessQuorum witnesses;
    private boolean isSingleReplica;
    private boolean hasReachedMajority;

    public WitnessBarrier(NodeContext context, ReplicatedLog log, CatalogStateMachine stateMachine) {
        this.log = log;
        this.stateMachine = stateMachine;
        witnesses = new WitnessQuorum(context, stateMachine::getHeadVersion, () -> null);
    }

    public void onTopology(Topology topology) {
        isSingleReplica = CatalogMessages.getReplicaIds(topology).size() == 1;
        witnesses.onTopology(topology);
    }

    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        witnesses.onMessage(sender, envelope, delayNanos);
    }

    /** Called when the replica becomes current. The override lifts the barrier only until most other nodes answer. */
    public void onCurrent() {
        if (log.isDiskTrusted()) {
            var _ = witnesses.storeState(0, "", () -> hasReachedMajority = true);
        }
    }

    public boolean delaysActivation() {
        return isSingleReplica && isEnabled();
    }

    /** The response to a rule change already waits for its activation. */
    public boolean delaysResponse(CatalogRequest write) {
        return isEnabled()
                && (isSingleReplica
                        ? !write.hasChangeRules()
                        : write.hasRevokeToken() || write.getRestoreBackupPage().hasNewToken());
    }

    /**
     * Runs {@code onRecorded} when a majority has recorded the newest version and epoch.
     *
     * @param addedNodeId a member that has not started yet, or empty
     */
    public Cancellable awaitRecords(String addedNodeId, Runnable onRecorded) {
        return witnesses.storeState(stateMachine.getState().topology().getEpoch(), addedNodeId, onRecorded);
    }

    private boolean isEnabled() {
        return hasReachedMajority || !log.isDiskTrusted();
    }
}
