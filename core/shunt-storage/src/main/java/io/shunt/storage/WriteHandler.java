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
import io.shunt.storage.row.DecisionRows;
import io.shunt.storage.row.RowBuffer;
import io.shunt.storage.row.Rows;
import io.shunt.storage.store.ScanStore;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;

/** Appends the batches of coordinators to the store, and acknowledges them once they are durable. */
final class WriteHandler {
    private static final int MAX_HELD_ACK_COUNT = 1_024;

    /** A batch whose rows are appended, and the incarnation and epoch in which they were. */
    private record PendingAck(
            Peer writer,
            long sentNanos,
            GroupReplica replica,
            long incarnation,
            long groupEpoch,
            WriteAck.Builder ack) {}

    private final ScanStore store;
    private final Map<Integer, GroupReplica> replicaByGroupId;
    private final BooleanSupplier isRecovering;
    private final ToLongFunction<String> getPositionForWriter;
    private final UtilizationMeter utilizationMeter;
    private final RowBuffer incomingRows = new RowBuffer();
    /** The acknowledgements of the commit that has just ended. */
    private final Map<Peer, WriteReply.Builder> replyByWriter = new LinkedHashMap<>();

    /** Durable batches whose replica is registering in a new epoch. Their writers would retry only after a timeout. */
    private final List<PendingAck> heldAcks = new ArrayList<>();

    private final LongAdder writtenRowCounter;
    private final LongAdder droppedBatchCounter;

    WriteHandler(
            ScanStore store,
            Map<Integer, GroupReplica> replicaByGroupId,
            BooleanSupplier isRecovering,
            ToLongFunction<String> getPositionForWriter,
            UtilizationMeter utilizationMeter,
            Metrics metrics) {
        this.utilizationMeter = utilizationMeter;
        this.getPositionForWriter = getPositionForWriter;
        this.store = store;
        this.replicaByGroupId = replicaByGroupId;
        this.isRecovering = isRecovering;
        this.writtenRowCounter = metrics.getCounter("storage_written_rows_total");
        this.droppedBatchCounter = metrics.getCounter("storage_dropped_batches_total");
    }

    /** Drops a batch that it cannot store now; the writer retries it if the quorum needs this replica. */
    void write(Peer sender, WriteRequest request) {
        TimeRange acceptedRange = store.getWritableRange();
        List<PendingAck> pendingAcks = new ArrayList<>(request.getBatchesCount());

        // On a full disk, the memory for unwritten rows is left to the merges that reads wait for.
        boolean yieldsToMerges = store.writer.getFailure() != null && isRecovering.getAsBoolean();
        for (WriteBatch batch : request.getBatchesList()) {
            GroupReplica replica = replicaByGroupId.get(batch.getGroupId());
            if (replica != null && batch.getGroupEpoch() < replica.group.getEpoch()) {
                getReply(sender).addOutdatedBatchIds(batch.getBatchId());
                continue;
            }
            RowBuffer rows = incomingRows.load(batch.getRows());
            if (replica == null
                    || batch.getGroupEpoch() > replica.group.getEpoch()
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
            writtenRowCounter.add(store.append(
                    rows,
                    offset -> {
                        if (!DecisionRows.isScan(rows.getArray(), offset)) {
                            return admitDecisionRow(replica, rows.getArray(), offset, acceptedRange, ack);
                        }
                        boolean accepted =
                                RetentionWindow.contains(acceptedRange, Rows.getEpochNanos(rows.getArray(), offset));
                        if (!accepted) {
                            ack.setAcceptedRange(acceptedRange);
                        }
                        return accepted;
                    },
                    /* minCachedSecond= */ 0));

            pendingAcks.add(new PendingAck(
                    sender, request.getSentNanos(), replica, replica.getIncarnation(), batch.getGroupEpoch(), ack));
        }
        if (!pendingAcks.isEmpty()) {
            // A duplicate waits too, because its first copy may not be durable yet.
            store.writer.runAfterWrite(
                    pendingAcks.size(), request.getIntervalNanos(), () -> pendingAcks.forEach(this::addAck));
        }
        sendReplies();
    }

    /** Returns whether to store a row that is not a scan. One behind the horizon is stored, because it may be the only copy. A page of a recall job is not in the feed, so no fence affects it. */
    private boolean admitDecisionRow(
            GroupReplica replica, byte[] rows, int offset, TimeRange acceptedRange, WriteAck.Builder ack) {
        long feedNanos = Rows.getEpochNanos(rows, offset);
        boolean isAccepted = RetentionWindow.contains(acceptedRange, feedNanos)
                && (DecisionRows.isPostdated(rows, offset)
                        ? store.feedHorizon.isWithinLead(feedNanos)
                        : store.feedHorizon.tryAdvanceClock(feedNanos));
        boolean counts = DecisionRows.isFence(rows, offset)
                ? store.feedHorizon.tryFence(feedNanos)
                : isAccepted
                        && (DecisionRows.isRecallPage(rows, offset)
                                || (replica.knowsFeedHorizon() && feedNanos >= store.feedHorizon.getNanos()));
        if (!counts) {
            ack.addRefusedFeedNanos(feedNanos);
        }
        return isAccepted && DecisionRows.hasDecisions(rows, offset);
    }

    /** This node's clock and a scan are both before the watermark. If the peers' clocks are too, the site's time was corrected. */
    private void lowerWatermark() {
        if (store.purgePolicy.isInFuture(store.state.getWatermarkSecond())) {
            store.reload();
        } else {
            replicaByGroupId.values().forEach(GroupReplica::exchangeStatus);
        }
    }

    /** An acknowledgement in an earlier epoch could confirm a row that a copy from this replica has missed. */
    private void addAck(PendingAck pending) {
        GroupReplica replica = pending.replica();
        if (replica.getIncarnation() != pending.incarnation() || replica.getState() == ReplicaState.RETIRED) {
            return;
        }
        if (replica.group.getEpoch() != pending.groupEpoch()) {
            getReply(pending.writer()).addOutdatedBatchIds(pending.ack().getBatchId());
        } else if (replica.canAcknowledge()) {
            replica.addIncarnations(pending.ack());
            WriteReply.Builder reply = getReply(pending.writer());
            reply.setRequestSentNanos(Math.max(reply.getRequestSentNanos(), pending.sentNanos()));
            reply.addAcks(pending.ack()
                    .setLogPosition(
                            getPositionForWriter.applyAsLong(pending.writer().getId())));
        } else if (replica.group.hasChange() && heldAcks.size() < MAX_HELD_ACK_COUNT) {
            heldAcks.add(pending);
        }
    }

    /** Called when a replica may have registered. */
    void sendHeldAcks() {
        List<PendingAck> pendingAcks = List.copyOf(heldAcks);
        heldAcks.clear();
        pendingAcks.forEach(this::addAck);
        sendReplies();
    }

    private WriteReply.Builder getReply(Peer writer) {
        return replyByWriter.computeIfAbsent(writer, _ -> WriteReply.newBuilder());
    }

    void sendReplies() {
        replyByWriter.forEach((writer, reply) -> writer.send(Envelope.newBuilder()
                .setStorage(StorageMessage.newBuilder()
                        .setWriteReply(reply.setFeedClockNanos(store.feedHorizon.getClockNanos())
                                .setUtilization(utilizationMeter.sampleUtilization())
                                .setWallTimeNanos(store.feedHorizon.getPresentNanos())
                                .setEarliestWallTimeNanos(store.feedHorizon.getEarliestNanos())))
                .build()));
        replyByWriter.clear();
    }
}
