package io.shunt.catalog;

import io.shunt.protocol.BackgroundExecutor;
import io.shunt.protocol.EventLoop;
import io.shunt.protocol.NodeContext;

/** What the parts of one catalog replica share. */
record ReplicaContext(
        NodeContext node,
        ReplicatedLog log,
        CatalogStateMachine stateMachine,
        BackgroundExecutor background,
        RuleTable table,
        BlobTransfers blobs,

        CatalogRecovery recovery,
        DivergenceDetector divergence,
        WitnessBarrier barrier) {
    EventLoop getLoop() {
        return node.loop();
    }

    CatalogState getState() {
        return stateMachine.getState();
    }

    /** Returns whether the state has every change that was committed before this process started. */
    boolean isCurrent() {
        return log.getUnreadyReason() == null && recovery.isFinished() && divergence.isVerified();
    }

    /** Returns whether this replica leads, and a majority has had its state since the election. */
    boolean canPropose() {
        return isLeader() && isCurrent() && divergence.isVerifiedAsLeader();
    }

    boolean isLeader() {
        return node.nodeId().equals(log.getLeaderId());
    }
}
