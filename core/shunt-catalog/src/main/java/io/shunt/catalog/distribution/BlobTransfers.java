package io.shunt.catalog.distribution;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.catalog.CatalogMessages;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.Blob;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.Chunk;
import io.shunt.protocol.wire.ChunkRequest;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Moves large byte strings between nodes. The receiver requests one chunk at a time, so a transfer neither blocks an
 * event loop nor queues more than one chunk ahead of a pin on the same connection. The sender serves its receivers
 * round-robin at a bounded rate, so a whole fleet can download at once; see journal/decisions/rule-distribution.md.
 */
public final class BlobTransfers {
    /** A blob up to this size travels whole in the message that offers it. */
    public static final int MAX_INLINE_BYTES = 8 << 10;

    private static final int CHUNK_BYTES = 256 << 10;

    /** The loop handles other messages for this long after each {@link #CHUNK_BYTES} that it sends. */
    private static final long SEND_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

    /** Replaces the chunk timeout once the sender has confirmed that the request is queued. */
    private static final long QUEUED_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);

    /** For all attempts together. */
    private static final long CHUNK_TIMEOUT_NANOS = MILLISECONDS.toNanos(800);

    private static final int MAX_CHUNK_ATTEMPTS = 8;

    /** For a chunk that is requested only once. */
    private static final long SINGLE_ATTEMPT_TIMEOUT_NANOS = SECONDS.toNanos(5);

    /** Such chunks shrink when they take this much longer than a round trip, because the sender's heartbeats wait behind them. */
    private static final long TARGET_CHUNK_NANOS = MILLISECONDS.toNanos(150);

    /** The first of them is this small, so that its time is the round trip on a link of any speed. */
    private static final int PROBE_BYTES = 64;

    /** After this many chunks that missed the target, a further probe tests whether the round trip has grown. */
    private static final int SLOW_CHUNKS_PER_PROBE = 2;

    /** A probe can wait behind other receivers' chunks, so only the fastest of this many recent ones counts. */
    private static final int RECENT_PROBE_COUNT = 4;

    private static final int MIN_CHUNK_BYTES = 2 << 10;
    private static final long OFFER_LIFETIME_NANOS = SECONDS.toNanos(3);
    private static final int MAX_OFFER_COUNT = 256;

    private final EventLoop loop;
    private final int chunkBytes;
    private final int attemptCount;
    private final long maxOfferedBytes;
    private final Map<Long, Offer> offerById = new LinkedHashMap<>();
    private final Map<Long, Download> downloadById = new HashMap<>();

    /** The request of each transfer, in order of arrival. A repeated request keeps its position. */
    private final SequencedMap<Upload, ChunkRequest> requestByUpload = new LinkedHashMap<>();

    private int intervalSentBytes;

    /** The size that downloads request, or 0 for the sender's. */
    private int requestedChunkBytes;

    private record Offer(ByteString content, Cancellable expiry) {}

    private record Upload(Peer receiver, long blobId) {}

    public BlobTransfers(EventLoop loop) {
        this(loop, Long.MAX_VALUE);
    }

    /** Past {@code maxOfferedBytes}, a new offer withdraws those that have been idle longest. */
    public BlobTransfers(EventLoop loop, long maxOfferedBytes) {

        this(loop, CHUNK_BYTES, MAX_CHUNK_ATTEMPTS, maxOfferedBytes);
    }

    private BlobTransfers(EventLoop loop, int chunkBytes, int attemptCount, long maxOfferedBytes) {
        this.maxOfferedBytes = maxOfferedBytes;
        this.loop = loop;
        this.chunkBytes = chunkBytes;
        this.attemptCount = attemptCount;
        requestedChunkBytes = attemptCount == 1 ? MIN_CHUNK_BYTES : 0;
    }

    /**
     * For callers that repeat a failed transfer themselves. It sizes chunks by the link and requests each only once, because
     * on a slow link the copies of one chunk make the next one time out.
     */
    public static BlobTransfers createWithoutRetries(EventLoop loop) {
        return new BlobTransfers(loop, CHUNK_BYTES / 4, 1, Long.MAX_VALUE);
    }

    /** Serves {@code content} until it has been idle for a few seconds. Equal ids must have equal content. */
    public Blob offer(long id, ByteString content) {
        Blob.Builder blob = Blob.newBuilder().setId(id).setSize(content.size());
        if (content.size() > MAX_INLINE_BYTES) {
            renewOffer(id, content);
            while (offerById.size() > 1 && countOfferedBytes() > maxOfferedBytes) {
                withdraw(offerById.keySet().iterator().next());
            }
        } else {
            blob.setInlineContent(content);
        }
        return blob.build();
    }

    public void withdraw(long id) {
        Offer offer = offerById.remove(id);
        if (offer != null) {
            offer.expiry().cancel();
        }
    }

    /**
     * Runs one of the callbacks, possibly within this call. If the same blob is already being downloaded, that download
     * fails.
     */
    public void download(Peer source, Blob blob, Consumer<ByteString> onContent, Runnable onFailure) {
        Download previous = downloadById.get(blob.getId());
        if (previous != null) {
            previous.fail();
        }
        Download download = new Download(source, blob, onContent, onFailure);
        downloadById.put(blob.getId(), download);
        download.append(blob.getInlineContent());
    }

    public void onMessage(Peer sender, CatalogMessage message) {
        if (message.hasChunkRequest()) {
            enqueueRequest(sender, message.getChunkRequest());
        } else if (message.hasChunk()) {
            Download download = downloadById.get(message.getChunk().getBlobId());
            if (download != null
                    && download.content.size() == message.getChunk().getOffset()) {
                download.onChunk(message.getChunk().getData());
            }
        }
    }

    /** Offers of the same object share its memory. */
    private long countOfferedBytes() {
        Set<ByteString> contents = Collections.newSetFromMap(new IdentityHashMap<>());
        offerById.values().forEach(offer -> contents.add(offer.content()));
        return contents.stream().mapToLong(ByteString::size).sum();
    }

    private void renewOffer(long id, ByteString content) {
        withdraw(id);
        if (offerById.size() == MAX_OFFER_COUNT) {
            withdraw(offerById.keySet().iterator().next());
        }
        offerById.put(id, new Offer(content, loop.schedule(OFFER_LIFETIME_NANOS, () -> withdraw(id))));
    }

    private void enqueueRequest(Peer receiver, ChunkRequest request) {
        Offer offer = offerById.get(request.getBlobId());
        int offset = request.getOffset();
        if (offer == null || offset < 0 || offset >= offer.content().size()) {
            return;
        }
        renewOffer(request.getBlobId(), offer.content());
        Upload upload = new Upload(receiver, request.getBlobId());
        if (request.equals(requestByUpload.put(upload, request))) {
            sendChunk(receiver, request.getBlobId(), offset, ByteString.EMPTY);
        }
        sendQueuedChunks();
    }

    private void sendQueuedChunks() {
        while (intervalSentBytes < CHUNK_BYTES && !requestByUpload.isEmpty()) {
            Map.Entry<Upload, ChunkRequest> request = requestByUpload.pollFirstEntry();
            Offer offer = offerById.get(request.getKey().blobId());
            if (offer == null) {
                continue;
            }
            int offset = request.getValue().getOffset();
            int maxBytes = request.getValue().getMaxBytes();
            int byteCount = maxBytes > 0 ? Math.min(maxBytes, chunkBytes) : chunkBytes;
            ByteString data =
                    offer.content().substring(offset, Math.min(offer.content().size(), offset + byteCount));
            sendChunk(request.getKey().receiver(), request.getKey().blobId(), offset, data);
            if (intervalSentBytes == 0) {
                loop.schedule(SEND_INTERVAL_NANOS, () -> {
                    intervalSentBytes = 0;
                    sendQueuedChunks();
                });
            }
            intervalSentBytes += data.size();
        }
    }

    static void sendChunk(Peer receiver, long blobId, int offset, ByteString data) {
        if (receiver.isWritable()) {
            Chunk.Builder chunk =
                    Chunk.newBuilder().setBlobId(blobId).setOffset(offset).setData(data);
            CatalogMessages.send(receiver, CatalogMessage.newBuilder().setChunk(chunk));
        }
    }

    private final class Download {
        private final Peer source;
        private final Blob blob;
        private final Consumer<ByteString> onContent;
        private final Runnable onFailure;
        private final Deque<Long> recentProbeNanos = new ArrayDeque<>(RECENT_PROBE_COUNT);
        private ByteString content = ByteString.EMPTY;
        private Cancellable timeout = () -> {};
        private long requestNanos;
        private long minRoundTripNanos = Long.MAX_VALUE;

        /** The next chunk is a probe if this is 0. */
        private int slowChunksUntilProbe;

        Download(Peer source, Blob blob, Consumer<ByteString> onContent, Runnable onFailure) {
            this.source = source;
            this.blob = blob;
            this.onContent = onContent;
            this.onFailure = onFailure;
        }

        void onChunk(ByteString data) {
            if (data.isEmpty()) {
                timeout.cancel();
                timeout = loop.schedule(QUEUED_TIMEOUT_NANOS, () -> requestChunk(1));
            } else {
                if (attemptCount == 1) {
                    measureChunk(data.size());
                }
                append(data);
            }
        }

        private void measureChunk(int receivedBytes) {
            long elapsedNanos = Math.max(1, loop.nanoTime() - requestNanos);
            minRoundTripNanos = Math.min(minRoundTripNanos, elapsedNanos);
            if (slowChunksUntilProbe == 0) {
                slowChunksUntilProbe = SLOW_CHUNKS_PER_PROBE;
                if (recentProbeNanos.size() == RECENT_PROBE_COUNT) {
                    recentProbeNanos.removeFirst();
                }
                recentProbeNanos.addLast(elapsedNanos);
            } else if (elapsedNanos > minRoundTripNanos + TARGET_CHUNK_NANOS) {
                slowChunksUntilProbe--;
            }
            // A probe or a short last chunk says nothing about a larger one.
            if (receivedBytes >= requestedChunkBytes) {
                long affordableBytes = receivedBytes * computeTargetNanos() / elapsedNanos;
                requestedChunkBytes =
                        Math.clamp(Math.min(affordableBytes, 2L * receivedBytes), MIN_CHUNK_BYTES, chunkBytes);
            }
        }

        /** The margins over recent probes add up among the receivers that share a link, so each takes only half. */
        private long computeTargetNanos() {
            return Math.max(
                    minRoundTripNanos + TARGET_CHUNK_NANOS, Collections.min(recentProbeNanos) + TARGET_CHUNK_NANOS / 2);
        }

        void append(ByteString data) {
            timeout.cancel();
            content = content.concat(data);
            if (content.size() < blob.getSize()) {
                requestChunk(1);
            } else {
                downloadById.remove(blob.getId());
                onContent.accept(content);
            }
        }

        void requestChunk(int attempt) {
            ChunkRequest.Builder request = ChunkRequest.newBuilder()
                    .setBlobId(blob.getId())
                    .setOffset(content.size())
                    .setMaxBytes(attemptCount == 1 && slowChunksUntilProbe == 0 ? PROBE_BYTES : requestedChunkBytes);
            requestNanos = loop.nanoTime();
            CatalogMessages.send(source, CatalogMessage.newBuilder().setChunkRequest(request));
            timeout = loop.schedule(
                    attemptCount == 1 ? SINGLE_ATTEMPT_TIMEOUT_NANOS : CHUNK_TIMEOUT_NANOS / attemptCount,
                    attempt < attemptCount ? () -> requestChunk(attempt + 1) : this::fail);
        }

        void fail() {
            timeout.cancel();
            downloadById.remove(blob.getId());
            onFailure.run();
        }
    }
}
