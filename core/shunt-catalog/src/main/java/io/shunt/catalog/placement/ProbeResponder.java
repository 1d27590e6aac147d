package io.shunt.catalog.placement;

import io.shunt.catalog.CatalogMessages;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.IntakeHealth;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** On an intake node, answers an {@link IntakeProber}. */
public final class ProbeResponder implements Component {
    private final String nodeId;
    private final BooleanSupplier isNodeReady;
    private final Supplier<IntakeHealth.Builder> describeStorage;

    public ProbeResponder(String nodeId, BooleanSupplier isNodeReady, Supplier<IntakeHealth.Builder> describeStorage) {
        this.nodeId = nodeId;
        this.isNodeReady = isNodeReady;
        this.describeStorage = describeStorage;
    }

    @Override
    public boolean receivesKind(Envelope.KindCase kind) {
        return kind == Envelope.KindCase.CATALOG;
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        if (CatalogMessages.unwrap(sender, envelope).hasIntakeProbe()) {
            IntakeHealth.Builder health =
                    describeStorage.get().setNodeId(nodeId).setIsReady(isNodeReady.getAsBoolean());
            CatalogMessages.send(sender, CatalogMessage.newBuilder().setIntakeHealth(health));
        }
    }
}
