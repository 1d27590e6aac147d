package io.shunt.storage.write;

import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.TimeRange;
import io.shunt.protocol.wire.WriteAck;
import io.shunt.protocol.wire.WriteBatch;
import io.shunt.storage.retention.RetentionWindow;
import io.shunt.storage.row.DecisionRows;
import io.shunt.storage.row.RowBuffer;
import io.shunt.storage.row.Rows;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows of one replica group that are sent and acknowledged together, in one epoch. Sets of replicas are bit masks of their
 * indexes among the members of that epoch.
 */
final class Batch {
    /** The rows of one write in this batch. */
    private static final class Part {
        final PendingWrite write;
        long minEpochNanos = Long.MAX_VALUE;
        long maxEpochNanos = Long.MIN_VALUE;
        /** The replicas that refused any of the rows, and the number that refused all. */
        int refusingReplicas;

        int discardingReplicaCount;
        boolean confirmed;
        /** The part is one of the {@link DecisionRows}. */
        boolean hasFeedTime;

        Part(PendingWrite write) {
            this.write = write;
        }

        boolean isDone() {
            return confirmed || write.hasEnded();
        }
    }

    final long id;
    final ReplicaGroup group;
    /** When the batch was last sent to each replica. */
    final long[] sendNanos;
    /** The replicas whose queue holds the batch. */
    int queuedReplicas;

    int retryCount;

    private final int writeQuorum;
    private final RowBuffer rows;
    private final List<Part> parts = new ArrayList<>();
    private final long[] highestIncarnations;
    private int acknowledgingReplicas;
    private @Nullable WriteBatch message;

    Batch(long id, ReplicaGroup group, int expectedBytes) {
        this(id, group, new RowBuffer(expectedBytes + expectedBytes / 4));
    }

    private Batch(long id, ReplicaGroup group, RowBuffer rows) {
        this.rows = rows;
        this.id = id;
        this.group = group;
        // Earlier releases accepted write_quorum=1 for several replicas, with which one lost disk loses confirmed
        // scans.
        this.writeQuorum = Math.max(group.getWriteQuorum(), Math.min(2, group.getReplicasCount()));
        this.sendNanos = new long[group.getReplicasCount()];
        this.highestIncarnations = new long[group.getReplicasCount()];
    }

    /** Returns a batch that takes over the rows and writes, for another epoch. No acknowledgement carries over. */
    Batch moveToEpoch(long newId, ReplicaGroup newGroup) {
        var moved = new Batch(newId, newGroup, rows);
        // A replica may have stored the first copy.
        moved.retryCount = 1;
        parts.forEach(part -> part.refusingReplicas = 0);
        moved.parts.addAll(parts);
        parts.clear();
        return moved;
    }

    int getSize() {
        return rows.getSize();
    }

    boolean isDone() {
        return parts.isEmpty();
    }

    /** Returns whether a replica is neither about to receive the batch nor has acknowledged it. */
    boolean isAwaiting(int replicaIndex) {
        return ((acknowledgingReplicas | queuedReplicas) & (1 << replicaIndex)) == 0;
    }

    void add(PendingWrite write, EncodedScan scan, int stationIndex) {
        if (parts.isEmpty() || parts.getLast().write != write) {
            parts.add(new Part(write));
            write.addPart();
        }
        int offset = rows.getSize();
        Rows.encode(scan, group.getId(), stationIndex, rows);
        long epochNanos = Rows.getEpochNanos(rows.getArray(), offset);
        Part part = parts.getLast();
        part.hasFeedTime = !DecisionRows.isScan(rows.getArray(), offset);
        part.minEpochNanos = Math.min(part.minEpochNanos, epochNanos);
        part.maxEpochNanos = Math.max(part.maxEpochNanos, epochNanos);
    }

    /** Returns the wire form. No row may be added afterwards. */
    WriteBatch getMessage() {
        if (message == null) {
            message = WriteBatch.newBuilder()
                    .setBatchId(id)
                    .setGroupId(group.getId())
                    .setGroupEpoch(group.getEpoch())
                    .setRows(rows.asByteString())
                    .build();
        }
        return message;
    }

    /**
     * Counts an acknowledgement, and ends the writes that it decides. An acknowledgement stops counting once any
     * replica echoes a later incarnation of its sender, which may have recovered without these rows.
     */
    void acknowledge(int replicaIndex, WriteAck ack, long nowNanos) {
        for (int index = 0; index < highestIncarnations.length; index++) {
            if (ack.getIncarnations(index) > highestIncarnations[index]) {
                highestIncarnations[index] = ack.getIncarnations(index);
                acknowledgingReplicas &= ~(1 << index);
            }
        }
        if (ack.getIncarnations(replicaIndex) < highestIncarnations[replicaIndex]) {
            return;
        }
        acknowledgingReplicas |= 1 << replicaIndex;
        if (ack.hasAcceptedRange()) {
            parts.forEach(part -> recordRefusal(part, replicaIndex, ack.getAcceptedRange(), nowNanos));
        }
        if (ack.getRefusedFeedNanosCount() > 0) {
            parts.stream()
                    .filter(part ->
                            part.hasFeedTime && ack.getRefusedFeedNanosList().contains(part.minEpochNanos))
                    .forEach(part -> recordRefusal(part, replicaIndex, TimeRange.getDefaultInstance(), nowNanos));
        }
        if (Integer.bitCount(acknowledgingReplicas) >= writeQuorum) {
            for (Part part : parts) {
                if (Integer.bitCount(acknowledgingReplicas & ~part.refusingReplicas) >= writeQuorum) {
                    part.confirmed = true;
                    part.write.confirmPart();
                }
            }
        }
        parts.removeIf(Part::isDone);
    }

    /** Ends the writes whose deadline has passed. */
    void expire(long nowNanos) {
        for (Part part : parts) {
            if (part.write.isOverdue(nowNanos) && !part.isDone()) {
                part.write.endWithUnknownOutcome(
                        "cause=quorum: %d replicas of group %d acknowledged the scans before the timeout, expected write_quorum=%d"
                                .formatted(
                                        Integer.bitCount(acknowledgingReplicas & ~part.refusingReplicas),
                                        group.getId(),
                                        writeQuorum));
            }
        }
        parts.removeIf(Part::isDone);
    }

    private void recordRefusal(Part part, int replicaIndex, TimeRange acceptedRange, long nowNanos) {
        Failure refusal = RetentionWindow.check(acceptedRange, part.minEpochNanos, part.maxEpochNanos);
        if (refusal == null || (part.refusingReplicas & (1 << replicaIndex)) != 0) {
            return;
        }
        part.refusingReplicas |= 1 << replicaIndex;
        if (Integer.bitCount(part.refusingReplicas) > group.getReplicasCount() - writeQuorum) {
            part.write.refuse(refusal, nowNanos);
        }
        // After a retry, the replica may have stored an earlier copy whose acknowledgement was lost.
        boolean storedNothing = retryCount == 0
                && (part.maxEpochNanos < acceptedRange.getFromNanos()
                        || part.minEpochNanos >= acceptedRange.getToNanos());
        if (storedNothing && ++part.discardingReplicaCount == group.getReplicasCount()) {
            part.write.discardPart(refusal);
        }
    }
}
