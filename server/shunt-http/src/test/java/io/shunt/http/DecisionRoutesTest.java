package io.shunt.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.shunt.api.Scan;
import io.shunt.protocol.codec.DecisionCodec;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.wire.AdminResponse;
import io.shunt.protocol.wire.DecisionBatch;
import io.shunt.protocol.wire.FeedResponse;
import io.shunt.protocol.wire.QueryDecisions;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.RowDecision;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DecisionRoutesTest {
    @Test
    void feedAcceptsALongCursorAndWritesEveryBatch() throws Exception {
        String cursor = "c".repeat(190_000);
        try (var server = new TestServer(TestServer.LIMITS, null);
                var connection = connect(server)) {
            sendRequest(connection, "/v1/decisions/feed?cursor=" + cursor);

            TestServer.Received received = server.takeMessage();
            respondWithPage(server, received, 3, 2);

            assertThat(received.getRequest().getAdmin().getFeed().getCursor()).isEqualTo(cursor);
            var response = connection.readResponse();
            assertThat(response.status()).isEqualTo(200);
            assertThat(response.body().split("decision_id")).hasSize(7);
            assertThat(response.body().split("lost")).hasSize(4);
        }
    }

    @Test
    void otherRoutesRefuseALongRequestLine() throws IOException {
        try (var server = new TestServer(TestServer.LIMITS, null);
                var connection = connect(server)) {
            sendRequest(connection, "/v1/decisions?parcel=" + "p".repeat(5_000));

            assertThat(connection.readResponse().status()).isEqualTo(413);
        }
    }

    @Test
    void unfinishedLongLinesAreLimited() {
        var permits = new Semaphore(1);
        List<EmbeddedChannel> channels = Stream.generate(
                        () -> new EmbeddedChannel(new RequestLineLimit(permits).createHandlerBeforeDecoder()))
                .limit(2)
                .toList();

        channels.forEach(channel -> channel.writeInbound(Unpooled.wrappedBuffer(new byte[20_000])));

        assertThat(channels).extracting(EmbeddedChannel::isOpen).containsExactly(true, false);
        channels.forEach(EmbeddedChannel::finishAndReleaseAll);
        assertThat(permits.availablePermits()).isEqualTo(1);
    }

    /** Each page has 12 MB in 400 records, and the server may hold 17 MB. Nobody reads the first response. */
    @Test
    void slowReaderOfTheFeedReservesTheSizeOfItsPage() throws Exception {
        try (var server = new TestServer(HttpLimits.createForHeap(100 << 20), null);
                var slowReader = connect(server);
                var connection = connect(server)) {
            sendRequest(slowReader, "/v1/decisions/feed");
            respondWithPage(server, server.takeMessage(), 400, 1);
            assertThat(slowReader.readHead().status()).isEqualTo(200);

            sendRequest(connection, "/v1/decisions/feed");
            respondWithPage(server, server.takeMessage(), 400, 1);

            assertThat(connection.readResponse().status()).isEqualTo(429);
        }
    }

    private static RawConnection connect(TestServer server) throws IOException {
        return new RawConnection(new Socket(InetAddress.getLoopbackAddress(), server.getPort()));
    }

    private static void sendRequest(RawConnection connection, String target) throws IOException {
        connection.send("GET " + target + " HTTP/1.1\r\nAuthorization: Bearer " + TestServer.TOKEN + "\r\n\r\n");
    }

    private static void respondWithPage(
            TestServer server, TestServer.Received received, int batchCount, int queryCount) {
        RowDecision.Builder row = RowDecision.newBuilder()
                .setScan(ScanCodec.encode(Scan.builder("intake-0", "1", Instant.parse("2027-01-01T00:00:00Z"), "P")
                        .build()))
                .addRuleIds("r".repeat(30_000));
        ByteString batch = DecisionBatch.newBuilder()
                .addGaps(DecisionCodec.encodeGap(null, null, "lost"))
                .addAllQueries(Collections.nCopies(
                        queryCount, QueryDecisions.newBuilder().addRows(row).build()))
                .build()
                .toByteString();
        server.respond(
                received,
                Response.newBuilder()
                        .setAdmin(AdminResponse.newBuilder()
                                .setFeed(FeedResponse.newBuilder()
                                        .addAllBatches(Collections.nCopies(batchCount, batch)))));
    }
}
