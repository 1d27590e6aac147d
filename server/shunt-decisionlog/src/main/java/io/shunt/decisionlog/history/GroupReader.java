package io.shunt.decisionlog.history;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.protocol.FeatureGate;
import io.shunt.protocol.GroupChanges;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.Network;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.HistoryPage;
import io.shunt.protocol.wire.HistoryReply;
import io.shunt.protocol.wire.HistoryRequest;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.StorageMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Gets the pages of a read quorum of a replica group. Only the event loop calls it. */
final class GroupReader {
    /** How long the first members have before all are asked, unless the group's reads take longer. */
    private static final long FIRST_RETRY_NANOS = MILLISECONDS.toNanos(50);

    private static final long MAX_RETRY_NANOS = SECONDS.toNanos(2);

    /** {@code pages} is empty if too few members have answered. {@code isOverloaded} is true if one of those refused for its other reads. */
    record Result(List<HistoryPage> pages, boolean isOverloaded) {}

    private record LatencyKey(int groupId, HistoryRequest.QueryCase queryCase) {}

    private final class Read {
        final ReplicaGroup group;
        final HistoryRequest.Builder request;
        final long deadlineNanos;
        final Consumer<Result> onResult;
        final long startNanos = loop.nanoTime();
        final LatencyKey latencyKey;
        final Deque<String> unaskedIds = new ArrayDeque<>();
        final Map<String, HistoryPage> pageByNodeId = new LinkedHashMap<>();
        final Set<String> failedIds = new HashSet<>();
        final Set<String> askedIds = new LinkedHashSet<>();
        long retryNanos;
        boolean isOverloaded;
        Cancellable timer = () -> {};

        Read(ReplicaGroup group, HistoryRequest.Builder request, long deadlineNanos, Consumer<Result> onResult) {
            this.group = group;
            this.request = request;
            this.deadlineNanos = deadlineNanos;
            this.onResult = onResult;
            latencyKey = new LatencyKey(group.getId(), request.getQueryCase());
            // Asking every member of a busy group would double its load.
            retryNanos = Math.clamp(
                    2 * latencyNanosByKey.getOrDefault(latencyKey, 0L), FIRST_RETRY_NANOS, MAX_RETRY_NANOS / 2);
        }

        void askNextMember() {
            String nodeId = unaskedIds.poll();
            if (nodeId != null) {
                request.setTimeoutMillis((int) NANOSECONDS.toMillis(deadlineNanos - loop.nanoTime()));
                askedIds.add(nodeId);
                sendRequest(nodeId, request);
            }
        }

        void scheduleRetry() {
            timer = loop.schedule(Math.min(retryNanos, deadlineNanos - loop.nanoTime()), this::retry);
            retryNanos = Math.min(4 * retryNanos, MAX_RETRY_NANOS);
        }

        void retry() {
            if (loop.nanoTime() >= deadlineNanos) {
                finish(List.of());
                return;
            }
            if (unaskedIds.isEmpty()) {
                group.getReplicasList().stream()
                        .filter(id -> !pageByNodeId.containsKey(id))
                        .forEach(unaskedIds::add);
            }
            scheduleRetry();
            while (!unaskedIds.isEmpty()) {
                askNextMember();
            }
        }

        void addPage(String nodeId, HistoryPage page) {
            failedIds.remove(nodeId);
            if (pageByNodeId.isEmpty()) {
                latencyNanosByKey.put(latencyKey, loop.nanoTime() - startNanos);
            }
            pageByNodeId.put(nodeId, page);
            if (pageByNodeId.size() >= group.getReadQuorum()) {
                finish(List.copyOf(pageByNodeId.values()));
            }
        }

        void recordFailure(String nodeId) {
            if (!pageByNodeId.containsKey(nodeId) && failedIds.add(nodeId)) {
                if (group.getReplicasCount() - failedIds.size() < group.getReadQuorum()) {
                    finish(List.of());
                } else {
                    askNextMember();
                }
            }
        }

        void finish(List<HistoryPage> pages) {
            timer.cancel();
            if (readById.remove(request.getRequestId()) != null) {
                askedIds.stream()
                        .filter(id -> !pageByNodeId.containsKey(id) && FeatureGate.V0_6.isOpen(network.getPeer(id)))
                        .forEach(id -> sendRequest(
                                id,
                                HistoryRequest.newBuilder()
                                        .setRequestId(request.getRequestId())
                                        .setIsCancelled(true)));
                onResult.accept(new Result(pages, pages.isEmpty() && isOverloaded));
            }
        }
    }

    private final EventLoop loop;
    private final Network network;
    private final Map<Long, Read> readById = new LinkedHashMap<>();

    /** How long the first page of the last read took. */
    private final Map<LatencyKey, Long> latencyNanosByKey = new HashMap<>();

    GroupReader(NodeContext context) {
        this.loop = context.loop();
        this.network = context.network();
    }

    static Failure createOverloadFailure() {
        return Failures.create(
                ErrorCode.OVERLOADED, "cause=replicas: the replicas of a group are busy with other reads of records");
    }

    /** Calls {@code onResult} once in a later event, with no page if too few members answer by {@code deadlineNanos}. */
    void read(ReplicaGroup group, HistoryRequest.Builder request, long deadlineNanos, Consumer<Result> onResult) {
        request.setRequestId(loop.random().nextLong()).setGroup(GroupChanges.createRange(group));
        var read = new Read(group, request, deadlineNanos, onResult);
        readById.put(request.getRequestId(), read);
        List<String> nodeIds = new ArrayList<>(group.getReplicasList());
        Collections.shuffle(nodeIds, loop.random());
        nodeIds.sort(Comparator.comparing(nodeId -> GroupChanges.isJoining(group, nodeId)));
        read.unaskedIds.addAll(nodeIds);
        read.scheduleRetry();
        for (int count = 0; count < group.getReadQuorum() && loop.nanoTime() < deadlineNanos; count++) {
            read.askNextMember();
        }
    }

    private void sendRequest(String nodeId, HistoryRequest.Builder request) {
        network.getPeer(nodeId)
                .send(Envelope.newBuilder()
                        .setStorage(StorageMessage.newBuilder().setHistoryRequest(request))
                        .build());
    }

    void onReply(String nodeId, HistoryReply reply) {
        Read read = readById.get(reply.getRequestId());
        if (read == null || !read.group.getReplicasList().contains(nodeId)) {
            return;
        }
        if (reply.hasPage()) {
            read.addPage(nodeId, reply.getPage());
        } else {
            read.isOverloaded |= reply.getIsOverloaded();
            read.recordFailure(nodeId);
        }
    }

    void onDisconnect(Peer peer) {
        for (Read read : List.copyOf(readById.values())) {
            if (read.group.getReplicasList().contains(peer.getId())
                    && network.getPeer(peer.getId()).equals(peer)) {
                read.recordFailure(peer.getId());
            }
        }
    }
}
