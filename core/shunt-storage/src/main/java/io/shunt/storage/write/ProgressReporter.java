package io.shunt.storage.write;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.DiskProgress;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.StorageMessage;
import io.shunt.storage.ProgressWitness;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Runs on a coordinator, and tells each {@link ProgressWitness} the last commits of an intake node that may have stopped.
 * Under load, the node itself reports only one commit a second.
 */
final class ProgressReporter {
    /** Shorter than the election of a restarted catalog, before which no starting intake node asks a witness. */
    private static final long RESEND_DELAY_NANOS = MILLISECONDS.toNanos(100);

    private final NodeContext context;
    private final Map<String, DiskProgress> progressByNodeId = new TreeMap<>();
    private final Set<String> disconnectedWitnessIds = new HashSet<>();
    private List<String> witnessIds = List.of();

    ProgressReporter(NodeContext context) {
        this.context = context;
    }

    void setWitnessIds(List<String> newWitnessIds) {
        witnessIds = newWitnessIds;
    }

    void addReport(DiskProgress progress) {
        progressByNodeId.merge(
                progress.getNodeId(),
                progress,
                (earlier, later) -> earlier.toBuilder().mergeFrom(later).build());
        witnessIds.forEach(witnessId -> sendReport(witnessId, progress));
    }

    /** Called when the node acknowledges with a position, which shows that it has compared its disk with the reports. */
    void removeReport(String nodeId) {
        progressByNodeId.remove(nodeId);
    }

    /** Repeats the reports to a witness that was down, or that may have stopped before it stored them. */
    void onDisconnect(String peerId) {
        if (witnessIds.contains(peerId) && !progressByNodeId.isEmpty() && disconnectedWitnessIds.add(peerId)) {
            context.loop().schedule(RESEND_DELAY_NANOS, () -> {
                disconnectedWitnessIds.remove(peerId);
                progressByNodeId.values().forEach(progress -> sendReport(peerId, progress));
            });
        }
    }

    private void sendReport(String witnessId, DiskProgress progress) {
        context.network()
                .getPeer(witnessId)
                .send(Envelope.newBuilder()
                        .setStorage(StorageMessage.newBuilder().setProgressReport(progress))
                        .build());
    }
}
