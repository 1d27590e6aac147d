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

    /** {@code livePeerShare} is the share of the other nodes of {@code role} that listen. */
    static WarmUpKind select(NodeRole role, boolean isDiskNew, double livePeerShare) {
        if (role == NodeRole.CATALOG) {
            // Queries may be waiting for any replica but those of a new cluster.
            return isDiskNew && livePeerShare == 0 ? FULL : QUICK;
        }
        boolean isCoordinator = role == NodeRole.COORDINATOR;
        if (livePeerShare > 0.5) {
            // A worker's replica groups and shards lack it meanwhile, and compiled code is a small part of its CPU
            // time.
            return isCoordinator ? FULL : QUICK;
        }
        if (isDiskNew) {
            // A new cluster has no traffic yet.
            return FULL;
        }
        // Any live coordinator answers every query, which a cold one would take from it and miss.
        return isCoordinator && livePeerShare > 0 ? QUICK : DEFERRED;
    }
}
