package io.shunt.catalog.placement;

import io.shunt.catalog.CatalogMessages;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.IntakeHealth;
import io.shunt.protocol.wire.ReplicaGroup;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;

/** On an intake node, answers an {@link IntakeProber}. */
public final class ProbeResponder implements Component {
    private final String nodeId;
    private final BooleanSupplier isNodeReady;
    private final IntPredicate isGroupReady;
    private List<Integer> groupIds = List.of();

    public ProbeResponder(String nodeId, BooleanSupplier isNodeReady, IntPredicate isGroupReady) {
        this.nodeId = nodeId;
        this.isNodeReady = isNodeReady;
        this.isGroupReady = isGroupReady;
    }

    @Override
    public void onTopology(Topology topology) {
        groupIds = topology.getState().getGroupsList().stream()
                .filter(group -> group.getReplicasList().contains(nodeId))
                .map(ReplicaGroup::getId)
                .toList();
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        if (CatalogMessages.unwrap(sender, envelope).hasIntakeProbe()) {
            IntakeHealth.Builder health =
                    IntakeHealth.newBuilder().setNodeId(nodeId).setIsReady(isNodeReady.getAsBoolean());
            groupIds.stream().filter(isGroupReady::test).forEach(health::addReadyGroupIds);
            CatalogMessages.send(sender, CatalogMessage.newBuilder().setIntakeHealth(health));
        }
    }
}
