package io.shunt.raft;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.catalog.BlobTransfers;
import io.shunt.catalog.CatalogMessages;
import io.shunt.catalog.QuorumGate;
import io.shunt.protocol.Cancellable;
import io.shunt.protocol.EventLoop;
import io.shunt.protocol.NodeContext;
import io.shunt.protocol.Peer;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.Blob;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.LogPosition;
import io.shunt.protocol.wire.RaftMessage;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls between catalog replicas over the node's own network, which supplies TLS, authentication and addresses. */
final class RaftChannel implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RaftChannel.class);
    static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(1);
    private static final int MAX_QUEUED_REQUEST_COUNT = 16;

    private final NodeContext context;
    private final EventLoop loop;
    private final BlobTransfers blobs;
    private final String ownAddress;
    private final List<String> peerIds;
    private final Map<Long, Call> callById = new HashMap<>();

    /** One thread for each peer, because Ratis blocks on its disk while it handles a request. */
    private final Map<String, ExecutorService> executorByPeer = new HashMap<>();

    private Topology topology;

    private record Call(Peer peer, CompletableFuture<ByteString> reply, Cancellable timeout) {}

    /** Runs off the event loop, and returns null to refuse. */
    interface Handler {
        @Nullable
        ByteString handle(ByteString request) throws IOException;
    }

    RaftChannel(NodeContext context, Topology topology) {
        this.context = context;
        this.topology = topology;
        loop = context.loop();
        blobs = new BlobTransfers(loop);
        ownAddress = CatalogMessages.getAddress(topology, context.nodeId());
        peerIds = CatalogMessages.getReplicaIds(topology).stream()
                .filter(id -> !id.equals(context.nodeId()))
                .toList();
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
                                    .factory(),
                            new ThreadPoolExecutor.DiscardPolicy()));
        }
    }

    List<String> getPeerIds() {
        return peerIds;
    }

    void setTopology(Topology newTopology) {
        topology = newTopology;
    }

    /** Blocks until the reply arrives. Only Ratis's threads call it. */
    ByteString call(String peerId, BiConsumer<RaftMessage.Builder, Blob> kindSetter, ByteString request)
            throws IOException {
        CompletableFuture<ByteString> reply = new CompletableFuture<>();
        loop.execute(() -> {
            long id = loop.random().nextLong();
            Peer peer = context.network().getPeer(peerId);
            callById.put(id, new Call(peer, reply, loop.schedule(CALL_TIMEOUT_NANOS, () -> endCall(id, null))));
            RaftMessage.Builder message = RaftMessage.newBuilder().setCallId(id);
            kindSetter.accept(message, blobs.offer(id, request));
            send(peer, message);
        });
        // The second timeout covers a stopped event loop.
        return awaitReply(peerId, reply, 2 * CALL_TIMEOUT_NANOS);
    }

    /** Blocks until {@code gate} releases the peer's consent to {@code position}. Only Ratis's threads call it. */
    void passGate(QuorumGate gate, String peerId, LogPosition position) throws IOException {
        CompletableFuture<LogPosition> release = new CompletableFuture<>();
        loop.execute(() -> {
            Cancellable hold = gate.holdReply(peerId, position, () -> release.complete(position));
            loop.schedule(CALL_TIMEOUT_NANOS, hold::cancel);
        });
        var _ = awaitReply("the witnesses", release, CALL_TIMEOUT_NANOS);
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
        blobs.onMessage(sender, message);
        RaftMessage raft = message.getRaft();
        if (!message.hasRaft()
                || !executorByPeer.containsKey(sender.getId())
                || !raft.getSenderAddress().equals(CatalogMessages.getAddress(topology, sender.getId()))) {
            return null;
        }
        if (raft.hasReply() || raft.getKindCase() == RaftMessage.KindCase.KIND_NOT_SET) {
            endCall(raft.getCallId(), raft.hasReply() ? raft.getReply() : null);
            return null;
        }
        return raft;
    }

    void serve(Peer caller, long callId, Blob request, Handler handler) {
        Consumer<ByteString> onRequest = content -> runOffLoop(caller, () -> {
            RaftMessage.Builder reply = RaftMessage.newBuilder().setCallId(callId);
            try {
                ByteString result = handler.handle(content);
                if (result != null) {
                    reply.setReply(result);
                }
            } catch (IOException | RuntimeException e) {
                LOG.debug("Raft request from {} failed", caller.getId(), e);
            }
            loop.execute(() -> send(caller, reply));
        });
        blobs.download(caller, request, onRequest, () -> {});
    }

    void runOffLoop(Peer caller, Runnable task) {
        requireNonNull(executorByPeer.get(caller.getId())).execute(task);
    }

    void send(Peer peer, RaftMessage.Builder message) {
        if (peer.isWritable()) {
            CatalogMessages.send(peer, CatalogMessage.newBuilder().setRaft(message.setSenderAddress(ownAddress)));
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
        call.timeout().cancel();
        blobs.withdraw(id);
        if (reply != null) {
            call.reply().complete(reply);
        } else {
            call.reply().completeExceptionally(new IOException("no reply"));
        }
    }
}
