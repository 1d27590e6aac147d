package io.shunt.catalog;

import io.shunt.catalog.distribution.BlobTransfers;
import io.shunt.catalog.history.RuleTable;
import io.shunt.catalog.recovery.LostStateDetector;
import io.shunt.catalog.witness.WitnessBarrier;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.ClusterState;

/** What the parts of one catalog replica share. */
public record ReplicaContext(
        NodeContext node,
        ReplicatedLog log,
        CatalogStateMachine stateMachine,
        BackgroundExecutor background,
        RuleTable table,
        BlobTransfers blobs,

        GenerationSwitch generations,
        LostStateDetector lostState,
        DivergenceDetector divergence,
        WitnessBarrier barrier) {
    public EventLoop getLoop() {
        return node.loop();
    }

    public CatalogState getState() {
        return stateMachine.getState();
    }

    /** Returns whether the state has every change that was committed before this process started. */
    public boolean isCurrent() {
        return log.getUnreadyReason() == null
                && generations.getUnreadyReason() == null
                && lostState.getUnreadyReason() == null
                && divergence.isVerified();
    }

    /** Returns whether this replica leads, and a majority has had its state since the election. */
    public boolean canPropose() {
        return isLeader() && isCurrent() && divergence.isVerifiedAsLeader();
    }

    /** Like {@link #canPropose}, with a topology that most witnesses have recorded and that has no planned change. */
    boolean canChangePlacement() {
        ClusterState topology = getState().topology();
        return canPropose() && barrier.hasRecordedEpoch(topology.getEpoch()) && topology.getPlannedGroupsCount() == 0;
    }

    public boolean isLeader() {
        return node.nodeId().equals(log.getLeaderId());
    }
}
