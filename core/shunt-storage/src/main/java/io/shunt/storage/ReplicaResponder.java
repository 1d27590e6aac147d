package io.shunt.storage;

import io.shunt.protocol.SliceSource;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.RepairReply;
import io.shunt.protocol.wire.RepairRequest;
import io.shunt.protocol.wire.RowPage;
import io.shunt.protocol.wire.RowQuery;
import io.shunt.protocol.wire.StorageMessage;
import io.shunt.storage.store.PageReader;
import io.shunt.storage.store.ScanStore;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the rows and digests of one {@link GroupReplica}, for sweeps and for its peers. */
final class ReplicaResponder {
    private final NodeContext context;
    private final ScanStore store;
    private final PageReader reader;
    private final GroupReplica replica;

    /** The latest request of each peer that awaits a durable state. */
    private final NavigableMap<String, RepairRequest> deferredRequestByPeerId = new TreeMap<>();

    ReplicaResponder(NodeContext context, ScanStore store, PageReader reader, GroupReplica replica) {
        this.context = context;
        this.store = store;
        this.reader = reader;
        this.replica = replica;
    }

    boolean isBusy(RowQuery query) {
        return replica.isServing() && reader.isBusy(query);
    }

    /**
     * Calls {@code onPage} once, with null if the page cannot be read. A cursor is valid only in the incarnation that issued
     * it, because it points into that incarnation's cache or segments.
     */
    void readPage(
            RowQuery query,
            SliceSource.@Nullable RowVisitor visitor,
            PageReader.Priority priority,
            Consumer<@Nullable RowPage> onPage) {
        long incarnation = replica.getIncarnation();
        if (!store.isLoaded()
                || incarnation == 0
                || (query.hasCursor() && query.getCursor().getIncarnation() != incarnation)) {
            onPage.accept(null);
            return;
        }
        RowQuery namedQuery = query.toBuilder()
                .addAllStationNames(replica.group.getStationsList())
                .build();
        reader.read(replica.group.getId(), namedQuery, visitor, priority, page -> {
            if (page == null
                    || !store.isLoaded()
                    || incarnation != replica.getIncarnation()
                    || replica.getState() == ReplicaState.RETIRED) {
                onPage.accept(null);
            } else if (page.hasNextCursor()) {
                onPage.accept(page.toBuilder()
                        .setNextCursor(page.getNextCursor().toBuilder().setIncarnation(incarnation))
                        .build());
            } else {
                onPage.accept(page);
            }
        });
    }

    void deferRequest(String peerId, RepairRequest request) {
        deferredRequestByPeerId.put(peerId, request);
    }

    void dropRequestsOfOtherEpochs() {
        deferredRequestByPeerId.values().removeIf(request -> request.getGroupEpoch() != replica.group.getEpoch());
    }

    /** Called once the epoch and the incarnations that the requests carried are durable. */
    void answerDeferredRequests() {
        while (!deferredRequestByPeerId.isEmpty()) {
            var entry = deferredRequestByPeerId.pollFirstEntry();
            answerRequest(entry.getKey(), entry.getValue());
        }
    }

    private void answerRequest(String peerId, RepairRequest request) {
        RepairReply.Builder reply = replica.createReply().setRequestId(request.getRequestId());
        if (request.hasRowQuery()) {
            var priority = request.getIsForCopy() ? PageReader.Priority.COPY : PageReader.Priority.MERGE;
            readPage(request.getRowQuery(), null, priority, page -> {
                if (page != null) {
                    reply.setRowPage(page);
                }
                sendReply(peerId, reply);
            });
            return;
        }
        if (store.isLoaded() && request.hasDigestQuery()) {
            reply.setDigestPage(Digests.answerQuery(
                    store.index.getBuckets(replica.group.getId()),
                    request.getDigestQuery(),
                    context.loop().nanoTime()));
        }
        sendReply(peerId, reply);
    }

    private void sendReply(String peerId, RepairReply.Builder reply) {
        reply.setWatermarkSecond(store.state.getWatermarkSecond())
                .setWatermarkHistory(store.state.getWatermark().getHistory())
                .setUnpinnedWatermarkSecond(store.state.getUnpinnedWatermarkSecond());
        sendToPeer(peerId, StorageMessage.newBuilder().setRepairReply(reply));
    }

    /** Sends replies to the topology's address too, so that a replaced node that is still running cannot register. */
    void sendToPeer(String peerId, StorageMessage.Builder message) {
        context.network()
                .getPeer(peerId)
                .send(Envelope.newBuilder().setStorage(message).build());
    }
}
