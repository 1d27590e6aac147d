package io.shunt.protocol;

import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.PinScope;
import io.shunt.protocol.wire.ReplicaGroup;

/** Defines the parts of the topology that each {@link PinScope} depends on. A field that is not named here is in every scope. */
public final class PinScopes {
    private PinScopes() {}

    /** Returns whether a pin for {@code pinned} serves a caller that needs {@code required}. */
    public static boolean covers(PinScope pinned, PinScope required) {
        return pinned.getNumber() <= required.getNumber();
    }

    /** Returns whether the queries of {@code scope} may use either topology in place of the other. */
    public static boolean areEquivalent(ClusterState first, ClusterState second, PinScope scope) {
        return selectFields(first, scope).equals(selectFields(second, scope));
    }

    private static ClusterState selectFields(ClusterState state, PinScope scope) {
        if (scope == PinScope.PIN_SCOPE_ALL) {
            return state;
        }
        ClusterState.Builder selected = state.toBuilder()
                .clearEpoch()
                .clearPlannedGroups()
                .clearShrunkGroupIds()
                .clearDefaultSizeGroupIds()
                .clearDecommissioningNodeIds()
                .clearRebalancing()
                .clearRecallJobs()
                .clearOperatorRequests()
                .clearLastProposalId()
                .clearPendingProposals();
        if (scope == PinScope.PIN_SCOPE_SCREENS) {
            // A member acknowledges only the writes of its own group epoch, so a writer may learn of a change at any
            // time.
            selected.clearGroups();
            for (ReplicaGroup group : state.getGroupsList()) {
                selected.addGroups(
                        ReplicaGroup.newBuilder().setId(group.getId()).addAllStations(group.getStationsList()));
            }
        }
        return selected.build();
    }
}
