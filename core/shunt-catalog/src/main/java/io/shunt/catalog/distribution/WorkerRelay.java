package io.shunt.catalog.distribution;

import io.shunt.catalog.CatalogMessages;
import io.shunt.catalog.ReplicaContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.Announcement;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.Readiness;
import io.shunt.protocol.wire.RelayedAnnouncement;

/** On a follower, connects the leader with the workers that it cannot reach, and shares its work of sending a staged change. */
public final class WorkerRelay {
    private final ReplicaContext replica;
    private final ChunkRelay chunks;

    public WorkerRelay(ReplicaContext replica) {
        this.replica = replica;
        chunks = new ChunkRelay(replica.node());
    }

    public void onAnnouncement(RelayedAnnouncement relayed) {
        Announcement announcement = relayed.getAnnouncement();
        for (String workerId : relayed.getWorkerIdsList()) {
            CatalogMessages.send(
                    replica.node().network().getPeer(workerId),
                    CatalogMessage.newBuilder().setAnnouncement(announcement));
        }
    }

    /** A report is relayed at most once, because two replicas can each take the other for the leader. */
    public void onReadiness(String senderId, Readiness readiness) {
        String leaderId = replica.log().getLeaderId();
        if (leaderId != null && !replica.isLeader() && readiness.getWorkerId().isEmpty()) {
            CatalogMessages.send(
                    replica.node().network().getPeer(leaderId),
                    CatalogMessage.newBuilder()
                            .setReadiness(readiness.toBuilder().setWorkerId(senderId)));
        }
    }

    public void onBlobMessage(Peer sender, CatalogMessage message) {
        if (!message.getChunkRequest().getOriginId().equals(replica.node().nodeId())) {
            chunks.onMessage(sender, message);
        }
    }
}
