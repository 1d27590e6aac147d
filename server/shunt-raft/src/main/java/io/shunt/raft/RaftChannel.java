package io.shunt.raft;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shunt.catalog.CatalogMessages;
import io.shunt.catalog.distribution.BlobTransfers;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.Blob;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.RaftMessage;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls between catalog replicas over the node's own network, which supplies TLS, authentication and addresses. */
final class RaftChannel implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RaftChannel.class);

    /** A call fails after this long without its reply or a progress report. */
    static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(1);

    private static final long PROGRESS_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

    /** After this long without a chunk, the sender may be dead. */
    private static final long MAX_CHUNK_INTERVAL_NANOS = MILLISECONDS.toNanos(800);

    private static final int MAX_QUEUED_REQUEST_COUNT = 16;

    private final NodeContext context;
    private final EventLoop loop;
    private final BlobTransfers blobs;
    private final String ownAddress;
    private final LongSupplier generationId;
    private final Set<String> foreignPeerIds = new TreeSet<>();
    private final List<String> peerIds;
    private final Map<Long, Call> callById = new HashMap<>();
    private final Map<Long, Runnable> replyListenerByCallId = new HashMap<>();

    /** One thread for each peer, because Ratis blocks on its disk while it handles a request. */
    private final Map<String, ExecutorService> executorByPeer = new HashMap<>();

    private final AtomicInteger downloadCount = new AtomicInteger();
    private volatile long lastReceiptNanos;
    private Topology topology;

    private record Call(Peer peer, CompletableFuture<ByteString> reply, Runnable onProgress) {}

    /** Runs off the event loop, and returns null to refuse. */
    interface Handler {
        @Nullable
        ByteString handle(ByteString request) throws IOException;
    }

    RaftChannel(NodeContext context, Topology topology, List<String> replicaIds, LongSupplier generationId) {
        this.generationId = generationId;
        this.context = context;
        this.topology = topology;
        loop = context.loop();
        blobs = BlobTransfers.createWithoutRetries(loop);
        ownAddress = CatalogMessages.getAddress(topology, context.nodeId());
        peerIds = replicaIds.stream().filter(id -> !id.equals(context.nodeId())).toList();
        for (String peerId : peerIds) {
            executorByPeer.put(
                    peerId,
                    new ThreadPoolExecutor(
                            1,
                            1,
                            0,
                            SECONDS,
                            new ArrayBlockingQueue<>(MAX_QUEUED_REQUEST_COUNT),
                            Thread.ofPlatform()
                                    .daemon()
                                    .name("raft-from-" + peerId)
                                    .factory()));
        }
    }

    List<String> getPeerIds() {
        return peerIds;
    }

    /** Returns the peers whose last message was from the log of another catalog or generation. */
    Set<String> getForeignPeerIds() {
        return foreignPeerIds;
    }

    void setTopology(Topology newTopology) {
        topology = newTopology;
    }

    /** Whether a large request of a peer is arriving. Any thread may call it. */
    boolean isDownloading() {
        return downloadCount.get() > 0 && System.nanoTime() - lastReceiptNanos < MAX_CHUNK_INTERVAL_NANOS;
    }

    /**
     * Blocks until the reply arrives. Only Ratis's threads call it.
     *
     * @param onProgress runs on the event loop each time the peer reports that it is receiving or handling the request
     * @param onRoundTrip gets the nanoseconds until a reply within {@link #CALL_TIMEOUT_NANOS}, even if the call was interrupted
     */
    ByteString call(
            String peerId,
            BiConsumer<RaftMessage.Builder, Blob> kindSetter,
            ByteString request,
            Runnable onProgress,
            @Nullable LongConsumer onRoundTrip)
            throws IOException {
        long id = ThreadLocalRandom.current().nextLong();
        CompletableFuture<ByteString> reply = new CompletableFuture<>();
        AtomicLong deadlineNanos = new AtomicLong(System.nanoTime() + CALL_TIMEOUT_NANOS);
        loop.execute(() -> {
            Peer peer = context.network().getPeer(peerId);
            callById.put(id, new Call(peer, reply, () -> {
                deadlineNanos.set(System.nanoTime() + CALL_TIMEOUT_NANOS);
                onProgress.run();
            }));
            if (onRoundTrip != null) {
                long sentNanos = loop.nanoTime();
                replyListenerByCallId.put(id, () -> onRoundTrip.accept(loop.nanoTime() - sentNanos));
                loop.schedule(CALL_TIMEOUT_NANOS, () -> replyListenerByCallId.remove(id));
            }
            RaftMessage.Builder message = RaftMessage.newBuilder().setCallId(id);
            kindSetter.accept(message, blobs.offer(id, request));
            send(peer, message);
        });
        while (true) {
            try {
                return awaitReply(peerId, reply, deadlineNanos.get() - System.nanoTime());
            } catch (IOException e) {
                if (!(e.getCause() instanceof TimeoutException) || System.nanoTime() - deadlineNanos.get() >= 0) {
                    loop.execute(() -> endCall(id, null));
                    throw e;
                }
            }
        }
    }

    static ByteString encode(MessageLite message) {
        return UnsafeByteOperations.unsafeWrap(message.toByteArray());
    }

    static <T> T awaitReply(String source, Future<T> reply, long timeoutNanos) throws IOException {
        try {
            return reply.get(timeoutNanos, NANOSECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted in a call to " + source);
        } catch (ExecutionException | TimeoutException e) {
            throw new IOException(source + " refused the call or did not answer", e);
        }
    }

    /** Returns the Raft message that is not a reply to a call, if it comes from the current machine of a replica. */
    @Nullable
    RaftMessage receive(Peer sender, CatalogMessage message) {
        if (message.hasChunk()) {
            lastReceiptNanos = System.nanoTime();
        }
        blobs.onMessage(sender, message);
        RaftMessage raft = message.getRaft();
        if (!message.hasRaft()
                || !executorByPeer.containsKey(sender.getId())
                || !raft.getSenderAddress().equals(CatalogMessages.getAddress(topology, sender.getId()))) {
            return null;
        }
        long ownGenerationId = generationId.getAsLong();
        if (ownGenerationId != 0 && raft.getGenerationId() != 0 && raft.getGenerationId() != ownGenerationId) {
            foreignPeerIds.add(sender.getId());
            if (raft.hasRejoin()) {
                send(sender, RaftMessage.newBuilder());
            }
            return null;
        }
        foreignPeerIds.remove(sender.getId());
        if (raft.hasProgress()) {
            Call call = callById.get(raft.getCallId());
            if (call != null) {
                call.onProgress().run();
            }
            return null;
        }
        if (raft.hasReply() || raft.getKindCase() == RaftMessage.KindCase.KIND_NOT_SET) {
            Runnable replyListener = replyListenerByCallId.remove(raft.getCallId());
            if (replyListener != null) {
                replyListener.run();
            }
            endCall(raft.getCallId(), raft.hasReply() ? raft.getReply() : null);
            return null;
        }
        return raft;
    }

    void serve(Peer caller, long callId, Blob request, Handler handler) {
        CompletableFuture<RaftMessage.Builder> reply = new CompletableFuture<>();
        var _ = reply.thenAcceptAsync(message -> send(caller, message.setCallId(callId)), loop::execute);
        scheduleProgressReport(caller, callId, reply);
        if (request.getInlineContent().size() < request.getSize()) {
            lastReceiptNanos = System.nanoTime();
        }
        downloadCount.incrementAndGet();
        blobs.download(
                caller,
                request,
                content -> {
                    downloadCount.decrementAndGet();
                    if (!runOffLoop(caller, () -> reply.complete(createReply(caller, content, handler)))) {
                        reply.cancel(false);
                    }
                },
                () -> {
                    downloadCount.decrementAndGet();
                    reply.complete(RaftMessage.newBuilder());
                });
    }

    private static RaftMessage.Builder createReply(Peer caller, ByteString request, Handler handler) {
        RaftMessage.Builder reply = RaftMessage.newBuilder();
        try {
            ByteString result = handler.handle(request);
            if (result != null) {
                reply.setReply(result);
            }
        } catch (IOException | RuntimeException e) {
            LOG.debug("Raft request from {} failed", caller.getId(), e);
        }
        return reply;
    }

    private void scheduleProgressReport(Peer caller, long callId, Future<?> reply) {
        loop.schedule(PROGRESS_INTERVAL_NANOS, () -> {
            if (!reply.isDone()) {
                send(caller, RaftMessage.newBuilder().setCallId(callId).setProgress(true));
                scheduleProgressReport(caller, callId, reply);
            }
        });
    }

    /** Returns false, and drops {@code task}, if the caller's queue is full or the channel is closed. */
    boolean runOffLoop(Peer caller, Runnable task) {
        try {
            requireNonNull(executorByPeer.get(caller.getId())).execute(task);
            return true;
        } catch (RejectedExecutionException _) {
            return false;
        }
    }

    void send(Peer peer, RaftMessage.Builder message) {
        if (peer.isWritable()) {
            CatalogMessages.send(
                    peer,
                    CatalogMessage.newBuilder()
                            .setRaft(message.setSenderAddress(ownAddress).setGenerationId(generationId.getAsLong())));
        }
    }

    void onDisconnect(Peer peer) {
        Map.copyOf(callById).forEach((id, call) -> {
            if (call.peer().equals(peer)) {
                endCall(id, null);
            }
        });
    }

    @Override
    public void close() {
        executorByPeer.values().forEach(ExecutorService::shutdown);
    }

    private void endCall(long id, @Nullable ByteString reply) {
        Call call = callById.remove(id);
        if (call == null) {
            return;
        }
        blobs.withdraw(id);
        if (reply != null) {
            call.reply().complete(reply);
        } else {
            call.reply().completeExceptionally(new IOException("no reply"));
        }
    }
}
