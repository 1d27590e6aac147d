package io.shunt.node.server;

import io.shunt.protocol.wire.NodeRole;

/** How a node with at most one core warms up. See journal/decisions/fleet-restart.md. */
enum WarmUpKind {
    /** It listens once C2 has compiled the code of its role. */
    FULL,
    /** It listens once C1 has compiled that code, and C2 follows on real traffic. */
    QUICK,
    /** It listens first, and follows the {@link WarmUpSchedule}. */
    DEFERRED;

    static WarmUpKind select(NodeRole role, boolean isDiskNew, boolean areMostPeersDown) {
        if (areMostPeersDown) {
            // A new cluster has no traffic yet.
            return isDiskNew ? FULL : DEFERRED;
        }
        // A worker's replica groups and shards lack it meanwhile, and compiled code is a small part of its CPU time.
        return role == NodeRole.COORDINATOR ? FULL : QUICK;
    }
}
