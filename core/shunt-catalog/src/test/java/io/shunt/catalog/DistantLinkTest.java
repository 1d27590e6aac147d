package io.shunt.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.protocol.Peer;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.Envelope;
import io.shunt.testkit.KnownIssue;
import io.shunt.testkit.SimulatedEventLoop;
import io.shunt.testkit.VirtualScheduler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transfers between replicas over a link of 100 Mbit/s whose round trip varies by a fifth. */
class DistantLinkTest {
    private static final int NANOS_PER_BYTE = 80;

    private final VirtualScheduler scheduler = new VirtualScheduler(1);
    private final SimulatedEventLoop loop = new SimulatedEventLoop(scheduler);
    private final BlobTransfers sender = BlobTransfers.createWithoutRetries(loop);
    private final BlobTransfers receiver = BlobTransfers.createWithoutRetries(loop);
    private long roundTripNanos;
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

        int count = countChunks(1);

        KnownIssue.expectFailure(
                "chunk count", () -> assertThat(count).as("chunk count").isLessThan(200));
    }

    private int countChunks(int roundTripMillis) {
        roundTripNanos = Duration.ofMillis(roundTripMillis).toNanos();
        chunkCount = 0;
        ByteString content = ByteString.copyFrom(new byte[4 << 20]);
        CompletableFuture<ByteString> download = new CompletableFuture<>();
        loop.execute(() -> receiver.download(
                createLink(), sender.offer(1, content), download::complete, () -> download.cancel(false)));
        scheduler.runUntil(download::isDone, Duration.ofHours(1));
        assertThat(download.join()).isEqualTo(content);
        return chunkCount;
    }

    private Peer createLink() {
        return (Peer) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Peer.class}, (self, method, arguments) -> {
                    if (method.getName().equals("send")) {
                        deliver((Peer) self, ((Envelope) arguments[0]).getCatalog());
                    }
                    return method.getName().equals("hashCode") ? (Object) 0 : true;
                });
    }

    private void deliver(Peer link, CatalogMessage message) {
        chunkCount += message.hasChunk() ? 1 : 0;
        loop.schedule(
                (long) (roundTripNanos * loop.random().nextDouble(0.45, 0.55))
                        + (long) NANOS_PER_BYTE * message.getChunk().getData().size(),
                () -> (message.hasChunk() ? receiver : sender).onMessage(link, message));
    }
}
