package io.shunt.catalog.distribution;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.catalog.CatalogMessages;
import io.shunt.catalog.TopologyChanges;
import io.shunt.catalog.pin.Positions;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.Blob;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.ChunkRequest;
import io.shunt.protocol.wire.Member;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Downloads a join worker's rule versions through a {@link FanoutTree} of those workers. Each is a caching proxy for its
 * children: it requests a chunk from its parent once, whoever needs it first, and passes it on as soon as it arrives. It
 * verifies nothing, so the receiver of a whole blob must.
 */
final class ChunkRelay {
    private static final int ROOT_COUNT = 16;

    /** A parent sends each byte this often, with CPU time that its queries lack. */
    private static final int CHILD_COUNT = 2;

    private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(200);
    private static final int MAX_ANCESTOR_POLL_COUNT = 2;
    private static final int MAX_ORIGIN_POLL_COUNT = 4;

    /** For an ancestor that answers polls but delivers nothing. Each level adds this much, so the highest affected one moves first. */
    private static final long STALL_TIMEOUT_NANOS = SECONDS.toNanos(1);

    private static final long CACHE_TIMEOUT_NANOS = SECONDS.toNanos(3);

    private final NodeContext context;
    private final EventLoop loop;
    private final Map<Long, CachedBlob> blobById = new HashMap<>();
    private Topology topology = Positions.EMPTY.topology();

    ChunkRelay(NodeContext context) {
        this.context = context;
        loop = context.loop();
    }

    void onTopology(Topology newTopology) {
        topology = newTopology;
    }

    /** Downloads a blob that {@code origin} has offered. Runs one of the callbacks, possibly within this call. */
    void download(Peer origin, Blob blob, Consumer<ByteString> onContent, Runnable onFailure) {
        new Download(origin, blob, blob.getInlineContent(), onContent, onFailure).resume(this);
    }

    /** Makes the download of {@code blobId} try {@code proxyId} after this node's ancestors, and before the origin. */
    void addProxy(long blobId, String proxyId) {
        useBlob(blobId).ancestorIds.addLast(proxyId);
    }

    /** Stops serving a blob that may be damaged. */
    void evictBlob(long blobId) {
        CachedBlob blob = blobById.get(blobId);
        if (blob != null) {
            blob.dataByOffset.clear();
        }
    }

    void onMessage(Peer sender, CatalogMessage message) {
        ChunkRequest request = message.getChunkRequest();
        if (!request.getOriginId().isEmpty()) {
            useBlob(request.getBlobId()).serveChild(sender, request);
        } else if (message.hasChunk()) {
            CachedBlob blob = blobById.get(message.getChunk().getBlobId());
            PendingChunk pending = blob == null
                    ? null
                    : blob.pendingByOffset.get(message.getChunk().getOffset());
            if (pending != null) {
                pending.onData(message.getChunk().getData());
            }
        }
    }

    private CachedBlob useBlob(long blobId) {
        CachedBlob blob = blobById.computeIfAbsent(blobId, CachedBlob::new);
        blob.expiry.cancel();
        blob.expiry = loop.schedule(CACHE_TIMEOUT_NANOS, () -> blobById.remove(blobId));
        return blob;
    }

    private List<String> listAncestors() {
        List<String> workerIds = topology.getState().getMembersList().stream()
                .filter(member -> TopologyChanges.isJoinWorker(member.getRole()))
                .map(Member::getId)
                .toList();
        return new FanoutTree(workerIds, ROOT_COUNT, CHILD_COUNT).listAncestors(context.nodeId());
    }

    private record Download(
            Peer origin, Blob blob, ByteString content, Consumer<ByteString> onContent, Runnable onFailure) {
        void resume(ChunkRelay relay) {
            ByteString received = content;
            while (received.size() < blob.getSize()) {
                CachedBlob cached = relay.useBlob(blob.getId());
                ByteString data = cached.dataByOffset.get(received.size());
                if (data == null) {
                    cached.requestChunk(received.size(), origin)
                            .downloads
                            .add(new Download(origin, blob, received, onContent, onFailure));
                    return;
                }
                received = received.concat(data);
            }
            onContent.accept(received);
        }
    }

    private final class CachedBlob {
        final long id;
        final Map<Integer, ByteString> dataByOffset = new HashMap<>();
        final Map<Integer, PendingChunk> pendingByOffset = new HashMap<>();

        /** Those that have not failed for this blob, parent first. The origin follows the last. */
        final Deque<String> ancestorIds = new ArrayDeque<>(listAncestors());

        Cancellable expiry = () -> {};

        CachedBlob(long id) {
            this.id = id;
        }

        /** An empty chunk answers a repeated request whose data has not arrived. */
        void serveChild(Peer child, ChunkRequest request) {
            int offset = request.getOffset();
            ByteString data = dataByOffset.getOrDefault(offset, ByteString.EMPTY);
            if (!data.isEmpty()
                    || !requestChunk(offset, context.network().getPeer(request.getOriginId()))
                            .children
                            .add(child)) {
                sendChunk(child, offset, data);
            }
        }

        PendingChunk requestChunk(int offset, Peer origin) {
            PendingChunk pending = pendingByOffset.get(offset);
            if (pending == null) {
                pending = new PendingChunk(this, offset, origin);
                pendingByOffset.put(offset, pending);
                pending.selectSource();
            }
            return pending;
        }

        void sendChunk(Peer child, int offset, ByteString data) {
            BlobTransfers.sendChunk(child, id, offset, data);
        }
    }

    private final class PendingChunk {
        final Set<Peer> children = new LinkedHashSet<>();
        final List<Download> downloads = new ArrayList<>();
        private final CachedBlob blob;
        private final int offset;
        private final Peer origin;

        /** Null while the origin is the source. */
        private @Nullable String ancestorId;

        private long stallDeadlineNanos;
        private int unansweredPollCount;
        private Cancellable pollTimer = () -> {};

        PendingChunk(CachedBlob blob, int offset, Peer origin) {
            this.blob = blob;
            this.offset = offset;
            this.origin = origin;
        }

        void selectSource() {
            ancestorId = blob.ancestorIds.peekFirst();
            stallDeadlineNanos = loop.nanoTime() + blob.ancestorIds.size() * STALL_TIMEOUT_NANOS;
            unansweredPollCount = 0;
            sendPoll();
        }

        void onData(ByteString data) {
            unansweredPollCount = 0;
            if (!data.isEmpty()) {
                pollTimer.cancel();
                blob.pendingByOffset.remove(offset);
                blob.dataByOffset.put(offset, data);
                downloads.forEach(download -> download.resume(ChunkRelay.this));
                children.forEach(child -> blob.sendChunk(child, offset, data));
            }
        }

        private void sendPoll() {
            useBlob(blob.id);
            unansweredPollCount++;
            CatalogMessages.send(
                    ancestorId == null ? origin : context.network().getPeer(ancestorId),
                    CatalogMessage.newBuilder()
                            .setChunkRequest(ChunkRequest.newBuilder()
                                    .setBlobId(blob.id)
                                    .setOffset(offset)
                                    .setOriginId(origin.getId())));
            pollTimer = loop.schedule(POLL_INTERVAL_NANOS, this::onPollTimeout);
        }

        private void onPollTimeout() {
            if (ancestorId != null
                    && (unansweredPollCount >= MAX_ANCESTOR_POLL_COUNT || loop.nanoTime() >= stallDeadlineNanos)) {
                blob.ancestorIds.remove(ancestorId);
                selectSource();
            } else if (unansweredPollCount < MAX_ORIGIN_POLL_COUNT) {
                sendPoll();
            } else {
                blob.pendingByOffset.remove(offset);
                downloads.forEach(download -> download.onFailure().run());
            }
        }
    }
}
