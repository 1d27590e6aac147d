package io.shunt.catalog;

import io.shunt.protocol.ClusterSetting;
import io.shunt.protocol.FeatureGate;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ClusterState;
import java.util.stream.Stream;

/**
 * Refuses the catalog requests that the cluster version does not allow yet. A coordinator checks, because an older replica cannot
 * name the cause, and a replica checks, because an older coordinator forwards anything.
 */
final class RequestGates {
    private RequestGates() {}

    /** Throws {@link ShuntException} unless {@code topology} allows {@code request}. */
    static void checkRequest(CatalogRequest request, ClusterState topology) {
        String feature = switch (request.getKindCase()) {
            case PROPOSE_CHANGE, APPROVE_PROPOSAL, REJECT_PROPOSAL, SETTLE_PROPOSAL, LIST_PROPOSALS, GET_PROPOSAL ->
                "a proposal";
            case GET_AUDIT -> "the audit trail";
            case CREATE_EXPIRING_TOKEN -> "a token that expires";
            case CHANGE_SETTINGS ->
                Stream.of(ClusterSetting.values())
                        .filter(ClusterSetting::governsApproval)
                        .map(ClusterSetting::getKey)
                        .filter(key -> request.getChangeSettings().getValuesList().stream()
                                .anyMatch(value -> value.getKey().equals(key)))
                        .findFirst()
                        .orElse(null);
            default -> null;
        };
        if (feature != null) {
            FeatureGate.V0_5.requireOpen(topology, feature);
        }
    }
}
