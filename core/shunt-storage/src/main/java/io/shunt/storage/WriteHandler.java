package io.shunt.storage;

import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.StorageMessage;
import io.shunt.protocol.wire.TimeRange;
import io.shunt.protocol.wire.WriteAck;
import io.shunt.protocol.wire.WriteBatch;
import io.shunt.protocol.wire.WriteReply;
import io.shunt.protocol.wire.WriteRequest;
import io.shunt.storage.retention.RetentionWindow;
import io.shunt.storage.row.RowBuffer;
import io.shunt.storage.row.Rows;
import io.shunt.storage.store.ScanStore;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Appends the batches of coordinators to the store, and acknowledges them once they are durable. */
final class WriteHandler {
    /** A batch whose rows are appended, and the incarnation that appended them. */
    private record PendingAck(GroupReplica replica, long incarnation, WriteAck.Builder ack) {}

    private final ScanStore store;
    private final Map<Integer, GroupReplica> replicaByGroupId;
    private final BooleanSupplier isRecovering;
    private final LongSupplier getReportablePosition;
    private final RowBuffer incomingRows = new RowBuffer();
    /** The acknowledgements of the commit that has just ended. */
    private final Map<Peer, WriteReply.Builder> replyByWriter = new LinkedHashMap<>();

    private final LongAdder writtenRowCounter;
    private final LongAdder droppedBatchCounter;

    WriteHandler(
            ScanStore store,
            Map<Integer, GroupReplica> replicaByGroupId,
            BooleanSupplier isRecovering,
            LongSupplier getReportablePosition,
            Metrics metrics) {
        this.getReportablePosition = getReportablePosition;
        this.store = store;
        this.replicaByGroupId = replicaByGroupId;
        this.isRecovering = isRecovering;
        this.writtenRowCounter = metrics.getCounter("storage_written_rows_total");
        this.droppedBatchCounter = metrics.getCounter("storage_dropped_batches_total");
    }

    /** Drops a batch that it cannot store now; the writer retries it if the quorum needs this replica. */
    void write(Peer sender, WriteRequest request) {
        TimeRange acceptedRange = store.getAcceptedRange();
        List<PendingAck> pendingAcks = new ArrayList<>(request.getBatchesCount());
        int byteCount = 0;
        // On a full disk, the memory for unwritten rows is left to the merges that reads wait for.
        boolean yieldsToMerges = store.writer.getFailure() != null && isRecovering.getAsBoolean();
        for (WriteBatch batch : request.getBatchesList()) {
            GroupReplica replica = replicaByGroupId.get(batch.getGroupId());
            RowBuffer rows = incomingRows.load(batch.getRows());
            if (replica == null
                    || yieldsToMerges
                    || !store.writer.hasCapacity()
                    || !Rows.isWellFormed(rows, batch.getGroupId())) {
                droppedBatchCounter.increment();
                continue;
            }
            if (replica.group.getReplicasCount() == 1) {
                // Peers are preferable, because a coordinator may share this node's machine.
                store.clocks.recordTime(sender.getId(), request.getWallTimeMillis());
            }
            if (store.isWatermarkAhead()
                    && Rows.streamOffsets(rows)
                            .anyMatch(offset ->
                                    Rows.getEpochSecond(rows.getArray(), offset) < store.state.getWatermarkSecond())) {
                lowerWatermark();
                droppedBatchCounter.increment();
                continue;
            }
            WriteAck.Builder ack = WriteAck.newBuilder().setBatchId(batch.getBatchId());
            writtenRowCounter.add(store.append(rows, offset -> {
                boolean accepted = RetentionWindow.contains(acceptedRange, Rows.getEpochNanos(rows.getArray(), offset));
                if (!accepted) {
                    ack.setAcceptedRange(acceptedRange);
                }
                return accepted;
            }));
            byteCount += rows.getSize();
            pendingAcks.add(new PendingAck(replica, replica.getIncarnation(), ack));
        }
        if (!pendingAcks.isEmpty()) {
            // A duplicate waits too, because its first copy may not be durable yet.
            store.writer.runAfterWrite(pendingAcks.size(), byteCount, () -> addAcks(sender, pendingAcks));
        }
    }

    /** This node's clock and a scan are both before the watermark. If the peers' clocks are too, the site's time was corrected. */
    private void lowerWatermark() {
        if (store.purgePolicy.isInFuture(store.state.getWatermarkSecond())) {
            store.reload();
        } else {
            replicaByGroupId.values().forEach(GroupReplica::exchangeStatus);
        }
    }

    private void addAcks(Peer writer, List<PendingAck> pendingAcks) {
        for (PendingAck pending : pendingAcks) {
            GroupReplica replica = pending.replica();
            if (replica.canAcknowledge() && replica.getIncarnation() == pending.incarnation()) {
                replyByWriter
                        .computeIfAbsent(writer, _ -> WriteReply.newBuilder())
                        .addAcks(pending.ack()
                                .addAllIncarnations(replica.getIncarnations())
                                .setLogPosition(getReportablePosition.getAsLong()));
            }
        }
    }

    void sendReplies() {
        replyByWriter.forEach((writer, reply) -> writer.send(Envelope.newBuilder()
                .setStorage(StorageMessage.newBuilder().setWriteReply(reply))
                .build()));
        replyByWriter.clear();
    }
}
