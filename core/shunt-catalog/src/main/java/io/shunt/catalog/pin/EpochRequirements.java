package io.shunt.catalog.pin;

import io.shunt.protocol.PinScopes;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.PinReply;
import io.shunt.protocol.wire.PinRequest;
import io.shunt.protocol.wire.PinScope;
import io.shunt.protocol.wire.RequiredEpochs;
import org.jspecify.annotations.Nullable;

/** Follows a node's topologies, and knows the epoch of the last change in each {@link PinScope}. See models/pin-scope.pml. */
public final class EpochRequirements {
    private ClusterState topology = ClusterState.getDefaultInstance();
    private RequiredEpochs requiredEpochs = RequiredEpochs.getDefaultInstance();

    /** Completes a reply that names {@code current}, unless the sender of {@code request} has pinned that epoch. */
    public void addRequiredEpochs(PinReply.Builder reply, PinRequest request, ClusterState current) {
        long pinnedEpoch = request.hasStableEpoch()
                ? request.getStableEpoch()
                : request.getPosition().getEpoch();
        if (pinnedEpoch < current.getEpoch()) {
            setTopology(current);
            reply.setRequiredEpochs(requiredEpochs);
        }
    }

    /** A skipped epoch may have changed anything. */
    public void setTopology(ClusterState current) {
        if (current.equals(topology)) {
            topology = current;
            return;
        }
        long epoch = current.getEpoch();
        boolean keepsScreens = topology.getEpoch() > 0
                && epoch == topology.getEpoch() + 1
                && PinScopes.areEquivalent(topology, current, PinScope.PIN_SCOPE_SCREENS);
        boolean keepsSweeps = keepsScreens && PinScopes.areEquivalent(topology, current, PinScope.PIN_SCOPE_SWEEPS);
        requiredEpochs = RequiredEpochs.newBuilder()
                .setScreenEpoch(keepsScreens ? requiredEpochs.getScreenEpoch() : epoch)
                .setSweepEpoch(keepsSweeps ? requiredEpochs.getSweepEpoch() : epoch)
                .build();
        topology = current;
    }

    /** A reply without them, as from 0.4.0, requires its own epoch. */
    static RequiredEpochs readRequiredEpochs(PinReply reply) {
        long epoch = reply.getPosition().getEpoch();
        return reply.hasRequiredEpochs()
                ? reply.getRequiredEpochs()
                : RequiredEpochs.newBuilder()
                        .setScreenEpoch(epoch)
                        .setSweepEpoch(epoch)
                        .build();
    }

    /** Returns the widest partial scope for which the topology of {@code epoch} suffices, or null. */
    static @Nullable PinScope findPartialScope(RequiredEpochs required, long epoch) {
        if (epoch >= required.getSweepEpoch()) {
            return PinScope.PIN_SCOPE_SWEEPS;
        }
        return epoch >= required.getScreenEpoch() ? PinScope.PIN_SCOPE_SCREENS : null;
    }
}
