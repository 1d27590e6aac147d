package io.shunt.catalog;

import io.shunt.protocol.FeatureGate;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ClusterState;

/**
 * Refuses the catalog requests that the cluster version does not allow yet. A coordinator checks, because an older replica cannot
 * name the cause, and a replica checks, because an older coordinator forwards anything.
 */
final class RequestGates {
    private RequestGates() {}

    /** Throws {@link ShuntException} unless {@code topology} allows {@code request}. */
    static void checkRequest(CatalogRequest request, ClusterState topology) {
        String feature = switch (request.getKindCase()) {
            default -> null;
        };
        if (feature != null) {
            FeatureGate.V0_6.requireOpen(topology, feature);
        }
    }
}
