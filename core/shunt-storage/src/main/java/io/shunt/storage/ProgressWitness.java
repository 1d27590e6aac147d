package io.shunt.storage;

import io.shunt.protocol.Component;
import io.shunt.protocol.Peer;
import io.shunt.protocol.wire.DiskProgress;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.StorageMessage;
import java.util.HashMap;
import java.util.Map;

/** Runs on a catalog replica, and keeps in memory how far each intake node's disk has come, for its {@link RollbackDetector}. */
public final class ProgressWitness implements Component {
    private final Map<String, DiskProgress> progressByNodeId = new HashMap<>();

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        if (!envelope.hasStorage() || sender.getTokenHash() != null) {
            return;
        }
        StorageMessage message = envelope.getStorage();
        if (message.hasProgressReport()) {
            progressByNodeId.put(sender.getId(), message.getProgressReport());
        } else if (message.hasProgressQuery()) {
            DiskProgress progress = progressByNodeId.getOrDefault(sender.getId(), DiskProgress.getDefaultInstance());
            sender.send(Envelope.newBuilder()
                    .setStorage(StorageMessage.newBuilder().setProgressReply(progress))
                    .build());
        }
    }
}
