package io.shunt.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.protocol.KeptScorerVersions;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.PackageChunk;
import io.shunt.protocol.wire.PackageMessage;
import io.shunt.protocol.wire.PackageRead;
import io.shunt.protocol.wire.PackageReadReply;
import io.shunt.protocol.wire.PackageStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Copies versions of the scorers from other workers into this one's archive. It asks random workers until one has the version, so
 * the number of holders about doubles with each round. See journal/decisions/scorer-rollout.md.
 */
final class ScorerFetcher implements Component {
    private static final long REPLY_TIMEOUT_NANOS = SECONDS.toNanos(2);
    private static final long POLL_NANOS = MILLISECONDS.toNanos(50);

    /** Each attempt can open a connection, so they slow down by {@link #POLL_NANOS} each, to this. */
    private static final long MAX_RETRY_DELAY_NANOS = SECONDS.toNanos(2);

    private static final long FAILURE_DELAY_NANOS = SECONDS.toNanos(5);

    /** Without a chunk for this long, probably no worker has the version. */
    private static final long STALL_NANOS = SECONDS.toNanos(5);

    private final NodeContext context;
    private final EventLoop loop;
    private final ScorerPackageServer receiver;
    private final Map<Long, Fetch> fetchByRequestId = new HashMap<>();
    private List<Member> workers = List.of();

    ScorerFetcher(NodeContext context, ScorerPackageServer receiver) {
        this.context = context;
        this.loop = context.loop();
        this.receiver = receiver;
    }

    @Override
    public void onTopology(Topology topology) {
        workers = topology.getWorkers();
    }

    /** Runs {@code onFetched} once the archive has {@code digest}. It tries until then, and passes each failure to {@code onError}. */
    Fetch fetchVersion(long digest, Runnable onFetched, Consumer<String> onError) {
        var fetch = new Fetch(digest, onFetched, onError);
        fetch.askAnotherWorker(0);
        return fetch;
    }

    @Override
    public boolean receivesKind(Envelope.KindCase kind) {
        return kind == Envelope.KindCase.SCORER_PACKAGE;
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        PackageMessage message = envelope.getScorerPackage();
        Fetch fetch = message.hasReadReply() ? fetchByRequestId.remove(message.getId()) : null;
        if (fetch != null) {
            fetch.onReply(message.getReadReply());
        }
    }

    final class Fetch implements Cancellable {
        private final long digest;
        private final Runnable onFetched;
        private final Consumer<String> onError;
        private int workerIndex = loop.random().nextInt(1 << 20);
        private String sourceId = "";
        private long requestId;
        private long offset;
        private int missCount;
        private long progressNanos = loop.nanoTime();
        private Cancellable timer = () -> {};
        private boolean isCancelled;

        private Fetch(long digest, Runnable onFetched, Consumer<String> onError) {
            this.digest = digest;
            this.onFetched = onFetched;
            this.onError = onError;
        }

        boolean isStalled() {
            return loop.nanoTime() - progressNanos > STALL_NANOS;
        }

        private void askAnotherWorker(long delayNanos) {
            timer = loop.schedule(delayNanos, () -> {
                List<Member> sources = workers.stream()
                        .filter(worker -> !worker.getId().equals(context.nodeId()))
                        .toList();
                if (sources.isEmpty()) {
                    recordMiss();
                    return;
                }
                // A few workers are asked in turn, which reaches each of them. Among many, the step is random.
                workerIndex = (workerIndex + 1 + loop.random().nextInt(1 + sources.size() / 8)) % sources.size();
                sourceId = sources.get(workerIndex).getId();
                sendRead();
            });
        }

        private void sendRead() {
            requestId = loop.random().nextLong();
            fetchByRequestId.put(requestId, this);
            timer = loop.schedule(REPLY_TIMEOUT_NANOS, () -> {
                fetchByRequestId.remove(requestId);
                askAnotherWorker(0);
            });
            ScorerPackageServer.sendMessage(
                    context.network().getPeer(sourceId),
                    PackageMessage.newBuilder()
                            .setId(requestId)
                            .setRead(PackageRead.newBuilder()
                                    .setScorerDigest(digest)
                                    .setOffset(offset)));
        }

        private void onReply(PackageReadReply reply) {
            timer.cancel();
            if (reply.hasChunk()) {
                missCount = 0;
                storeChunk(reply.getChunk());
            } else if (reply.getIsPacking()) {
                progressNanos = loop.nanoTime();
                timer = loop.schedule(POLL_NANOS, this::sendRead);
            } else {
                recordMiss();
            }
        }

        private void recordMiss() {
            missCount++;
            askAnotherWorker(Math.min(MAX_RETRY_DELAY_NANOS, missCount * POLL_NANOS));
        }

        private void storeChunk(PackageChunk chunk) {
            receiver.receiveChunk(chunk, digest, status -> {
                if (!isCancelled) {
                    onStatus(chunk, status);
                }
            });
        }

        private void onStatus(PackageChunk chunk, PackageStatus status) {
            if (status.hasFailure()) {
                restart(status.getFailure().getMessage());
            } else if (status.hasVersion() && status.getVersion().getDigest() != digest) {
                restart("it has scorer_digest="
                        + KeptScorerVersions.formatDigest(status.getVersion().getDigest()) + " here");
            } else if (status.hasVersion()) {
                onFetched.run();
            } else {
                progressNanos = loop.nanoTime();
                offset = status.getStoredByteCount();
                if (offset < chunk.getByteCount()) {
                    sendRead();
                } else {
                    timer = loop.schedule(
                            POLL_NANOS,
                            () -> storeChunk(
                                    chunk.toBuilder().setData(ByteString.EMPTY).build()));
                }
            }
        }

        private void restart(String cause) {
            onError.accept("cannot store the package from " + sourceId + ": " + cause);
            offset = 0;
            askAnotherWorker(FAILURE_DELAY_NANOS);
        }

        @Override
        public void cancel() {
            isCancelled = true;
            timer.cancel();
            fetchByRequestId.remove(requestId);
        }
    }
}
