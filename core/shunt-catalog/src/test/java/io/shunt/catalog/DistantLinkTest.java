package io.shunt.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.catalog.distribution.BlobTransfers;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.Envelope;
import io.shunt.testkit.SimulatedEventLoop;
import io.shunt.testkit.VirtualScheduler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Transfers between replicas over a link, by default of 100 Mbit/s, whose round trip varies by a fifth. */
class DistantLinkTest {
    private final VirtualScheduler scheduler = new VirtualScheduler(1);
    private final SimulatedEventLoop loop = new SimulatedEventLoop(scheduler);
    private final BlobTransfers sender = BlobTransfers.createWithoutRetries(loop);
    private final BlobTransfers receiver = BlobTransfers.createWithoutRetries(loop);
    private long nanosPerByte = 80;
    private long roundTripNanos;
    private long linkIdleNanos = Long.MIN_VALUE;
    private long maxQueueNanos;
    private int chunkCount;

    /** 4 MiB are 64 chunks of the largest size, and 2,048 of the smallest. */
    @ParameterizedTest
    @ValueSource(ints = {100, 140, 160, 250, 600})
    void chunksGrowOnADistantLink(int roundTripMillis) {
        assertThat(countChunks(roundTripMillis)).isLessThan(100);
    }

    @ParameterizedTest
    @ValueSource(ints = {140, 160, 250, 350})
    void chunksStayLargeAfterTheRoundTripRises(int roundTripMillis) {
        assertThat(countChunks(1)).isLessThan(100);

        assertThat(countChunks(roundTripMillis)).isLessThan(100);
    }

    @Test
    void chunksStayLargeIfTheRoundTripRisesDuringATransfer() {
        loop.schedule(
                Duration.ofMillis(20).toNanos(),
                () -> roundTripNanos = Duration.ofMillis(250).toNanos());

        assertThat(countChunks(1)).isLessThan(200);
    }

    /** A follower's probe waits behind the others' chunks. If they took that for distance, the queue would keep growing. */
    @ParameterizedTest
    @CsvSource({"2, 250", "2, 1000", "4, 250", "4, 1000", "4, 4000", "6, 4000"})
    void followersThatShareASlowLinkKeepItsQueueShort(int followerCount, int kilobitsPerSecond) {
        roundTripNanos = Duration.ofMillis(1).toNanos();
        nanosPerByte = 8_000_000 / kilobitsPerSecond;
        ByteString content = ByteString.copyFrom(new byte[2 << 20]);

        CompletableFuture<Void> downloads = CompletableFuture.allOf(
                Stream.generate(() -> startDownload(BlobTransfers.createWithoutRetries(loop), content))
                        .limit(followerCount)
                        .toArray(CompletableFuture<?>[]::new));
        scheduler.runUntil(downloads::isDone, Duration.ofHours(1));

        assertThat(downloads).isCompleted();
        assertThat(Duration.ofNanos(maxQueueNanos)).isLessThan(Duration.ofMillis(400));
    }

    private int countChunks(int roundTripMillis) {
        roundTripNanos = Duration.ofMillis(roundTripMillis).toNanos();
        chunkCount = 0;
        ByteString content = ByteString.copyFrom(new byte[4 << 20]);
        CompletableFuture<ByteString> download = startDownload(receiver, content);
        scheduler.runUntil(download::isDone, Duration.ofHours(1));
        assertThat(download.join()).isEqualTo(content);
        return chunkCount;
    }

    private CompletableFuture<ByteString> startDownload(BlobTransfers follower, ByteString content) {
        CompletableFuture<ByteString> download = new CompletableFuture<>();
        loop.execute(() -> follower.download(
                createLink(follower), sender.offer(1, content), download::complete, () -> download.cancel(false)));
        return download;
    }

    @SuppressWarnings("ReferenceEquality") // The proxy implements equals.
    private Peer createLink(BlobTransfers follower) {
        return (Peer) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Peer.class}, (self, method, arguments) -> {
                    if (method.getName().equals("send")) {
                        deliver(follower, (Peer) self, ((Envelope) arguments[0]).getCatalog());
                    }
                    return switch (method.getName()) {
                        case "hashCode" -> 0;
                        case "equals" -> self == arguments[0];
                        default -> true;
                    };
                });
    }

    private void deliver(BlobTransfers follower, Peer link, CatalogMessage message) {
        long queueNanos = 0;
        if (message.hasChunk()) {
            chunkCount++;
            linkIdleNanos = Math.max(linkIdleNanos, loop.nanoTime())
                    + nanosPerByte * message.getChunk().getData().size();
            queueNanos = linkIdleNanos - loop.nanoTime();
            maxQueueNanos = Math.max(maxQueueNanos, queueNanos);
        }
        loop.schedule(
                (long) (roundTripNanos * loop.random().nextDouble(0.45, 0.55)) + queueNanos,
                () -> (message.hasChunk() ? follower : sender).onMessage(link, message));
    }
}
