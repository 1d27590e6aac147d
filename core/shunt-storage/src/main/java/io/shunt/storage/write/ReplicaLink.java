package io.shunt.storage.write;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.DiskProgress;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.GroupProgress;
import io.shunt.protocol.wire.StorageMessage;
import io.shunt.protocol.wire.WriteRequest;
import io.shunt.storage.ProgressWitness;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A writer's queue to one intake node. It limits the retries to a silent or slow node to one probe at a time. */
public final class ReplicaLink {
    static final long MIN_RETRY_NANOS = MILLISECONDS.toNanos(100);
    static final long MAX_RETRY_NANOS = SECONDS.toNanos(1);

    /** With the batch that exceeds it, a message is usually still small enough to be parsed on the replica's event loop. */
    private static final int TARGET_MESSAGE_BYTES = 96 << 10;

    private record QueuedBatch(Batch batch, int replicaIndex) {}

    private final Peer peer;
    private final Map<Integer, GroupProgress> progressByGroupId = new TreeMap<>();
    private final Map<Integer, GroupProgress> takenProgressByGroupId = new TreeMap<>();
    private final Deque<QueuedBatch> queue = new ArrayDeque<>();
    /** When the latest request that the node has acknowledged was sent. */
    private long acknowledgedSendNanos = -1;

    private long nextProbeNanos;
    private long probeIntervalNanos = MIN_RETRY_NANOS;

    ReplicaLink(Peer peer) {
        this.peer = peer;
    }

    boolean hasQueuedBatches() {
        return !queue.isEmpty();
    }

    void enqueue(Batch batch, int replicaIndex) {
        batch.queuedReplicas |= 1 << replicaIndex;
        queue.addLast(new QueuedBatch(batch, replicaIndex));
    }

    void recordAck(int groupId, long incarnation, long logPosition) {
        if (logPosition != 0) {
            progressByGroupId.merge(
                    groupId,
                    GroupProgress.newBuilder()
                            .setIncarnation(incarnation)
                            .setLogPosition(logPosition)
                            .build(),
                    BinaryOperator.maxBy(ProgressWitness.PROGRESS_ORDER));
        }
    }

    /** Returns what the node has acknowledged since the last call, or null. */
    @Nullable
    DiskProgress takeProgress() {
        if (progressByGroupId.isEmpty()) {
            return null;
        }
        DiskProgress progress = DiskProgress.newBuilder()
                .setNodeId(peer.getId())
                .putAllProgressByGroupId(progressByGroupId)
                .build();
        takenProgressByGroupId.putAll(progressByGroupId);
        progressByGroupId.clear();
        return progress;
    }

    /** Returns what the node has acknowledged before and after its last loss of the connection. */
    List<DiskProgress> listAcknowledgedProgress() {
        return Stream.of(takenProgressByGroupId, progressByGroupId)
                .filter(progress -> !progress.isEmpty())
                .map(progress -> DiskProgress.newBuilder()
                        .setNodeId(peer.getId())
                        .putAllProgressByGroupId(progress)
                        .build())
                .toList();
    }

    void recordReply(long requestSentNanos, long nowNanos) {
        // A reply to this coordinator's previous process has the time of another clock.
        if (requestSentNanos <= nowNanos) {
            acknowledgedSendNanos = Math.max(acknowledgedSendNanos, requestSentNanos);
        }
        nextProbeNanos = nowNanos;
        probeIntervalNanos = MIN_RETRY_NANOS;
    }

    /** Returns whether a batch that was last sent at {@code sendNanos} may be sent again now. A copy would only delay a node that is still committing earlier ones. */
    boolean tryAcquireRetry(long sendNanos, long nowNanos) {
        if (acknowledgedSendNanos >= sendNanos) {
            return true;
        }
        if (nowNanos < nextProbeNanos) {
            return false;
        }
        nextProbeNanos = nowNanos + probeIntervalNanos;
        probeIntervalNanos = Math.min(2 * probeIntervalNanos, MAX_RETRY_NANOS);
        return true;
    }

    /** Sends the queued batches while the connection accepts them. */
    void flush(long nowNanos, long wallTimeMillis, long intervalNanos) {
        while (!queue.isEmpty() && peer.isWritable()) {
            WriteRequest.Builder request = WriteRequest.newBuilder()
                    .setWallTimeMillis(wallTimeMillis)
                    .setIntervalNanos(intervalNanos)
                    .setSentNanos(nowNanos);
            for (int size = 0; !queue.isEmpty() && size < TARGET_MESSAGE_BYTES; ) {
                QueuedBatch queued = queue.removeFirst();
                Batch batch = queued.batch();
                batch.queuedReplicas &= ~(1 << queued.replicaIndex());
                batch.sendNanos[queued.replicaIndex()] = nowNanos;
                request.addBatches(batch.getMessage());
                size += batch.getSize();
            }
            peer.send(Envelope.newBuilder()
                    .setStorage(StorageMessage.newBuilder().setWriteRequest(request))
                    .build());
        }
    }

    /** Drops the batches that no write waits for, which bounds the queue. Repair delivers their rows. */
    void dropFinishedBatches() {
        queue.removeIf(queued -> queued.batch().isDone());
    }
}
