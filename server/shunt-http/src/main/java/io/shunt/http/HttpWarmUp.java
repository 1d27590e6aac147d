package io.shunt.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.shunt.api.RuleMatcher;
import io.shunt.api.Scan;
import io.shunt.api.Verdict;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.Topology;
import io.shunt.protocol.auth.Tokens;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.codec.RowVerdictCodec;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.AdminResponse;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.DecisionBatch;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.FeedResponse;
import io.shunt.protocol.wire.QueryDecisions;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.protocol.wire.RowDecision;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.transport.NettyEventLoop;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Instant;
import java.util.Collections;
import java.util.List;

/**
 * Loads and compiles the HTTP path, which would otherwise take a process's first queries past their deadline. It sends
 * requests to a temporary server on loopback, with a token of its own and fixed answers. See journal/decisions/http-server.md.
 */
public final class HttpWarmUp {
    private static final int CONNECTION_COUNT = 50;
    private static final int REQUESTS_PER_CONNECTION = 20;
    private static final int RECORDS_PER_FEED_PAGE = 20;
    private static final String SCREEN_BODY = """
            {"deadline_ms": 5000, "scans": [{"station": "intake-0", "scanner": "tunnel-2", "id": "88213",
             "scanned_at": "2027-01-07T10:15:30.120Z", "parcel": "LF00412299", "shipper": "Acme Tools Ltd", "origin": "GB",
             "hs_code": "050710", "description": "carved figures", "weight_g": 1200}]}""";
    private static final String SWEEP_BODY = """
            {"deadline_ms": 5000, "from": "2027-01-07T10:00:00Z", "to": "2027-01-07T12:00:00+01:00",
             "stations": ["intake-0"], "where": {"origin": "GB", "min_weight_g": 1}, "include": "all"}""";

    private HttpWarmUp() {}

    public static void run() throws IOException {
        String token = Tokens.generateToken();
        Metrics metrics = new Metrics();
        try (NettyEventLoop loop = new NettyEventLoop("http-warm-up", metrics)) {
            CoordinatorBackend backend =
                    new CoordinatorBackend(loop, metrics, new FixedAnswers(), _ -> true, () -> null);
            backend.onTopology(new Topology(ClusterState.newBuilder()
                    .addTokens(TokenGrant.newBuilder().setTokenHash(Tokens.hashToken(token)))
                    .build()));
            InetAddress loopback = InetAddress.getLoopbackAddress();
            byte[] requests = (formatPost("/v1/screen", token, SCREEN_BODY).repeat(REQUESTS_PER_CONNECTION)
                            + formatPost("/v1/sweep", token, SWEEP_BODY)
                            + formatPost("/v1/scans", token, "{}")
                            + formatHead("GET " + DecisionRoutes.FEED_PATH, token, 0)
                            + "GET /health/ready HTTP/1.1\r\nConnection: close\r\n\r\n")
                    .getBytes(UTF_8);
            try (HttpServer server = HttpServer.start(new InetSocketAddress(loopback, 0), null, backend, metrics)) {
                for (int count = 0; count < CONNECTION_COUNT; count++) {
                    try (Socket socket = new Socket(loopback, server.getPort())) {
                        socket.getOutputStream().write(requests);
                        socket.getInputStream().transferTo(OutputStream.nullOutputStream());
                    }
                }
            }
        }
    }

    private static String formatPost(String path, String token, String body) {
        return formatHead("POST " + path, token, body.length()) + body;
    }

    private static String formatHead(String methodAndPath, String token, int bodyLength) {
        return "%s HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
                .formatted(methodAndPath, token, bodyLength);
    }

    private static final class FixedAnswers implements Component {
        private final ResultSummary result = ResultSummary.newBuilder()
                .setRuleVersion(1)
                .setRowCount(2)
                .setInspectCount(2)
                .putRuleCounts("ivory", 2)
                .addScorerNames("risk")
                // The transcoder accepts the first row and declines the second.
                .addRows(encodeRow("LF1"))
                .addRows(encodeRow("LF\"2"))
                .setStored(true)
                .build();

        private final AdminResponse feedPage = createFeedPage();

        private static AdminResponse createFeedPage() {
            RowDecision row = RowDecision.newBuilder()
                    .setScan(encodeScan("LF1").payload())
                    .addRuleIds("ivory")
                    .addScores(412)
                    .build();
            QueryDecisions query = QueryDecisions.newBuilder()
                    .setType(QueryDecisions.Type.SCREEN)
                    .addScorerNames("risk")
                    .addAllRows(Collections.nCopies(RECORDS_PER_FEED_PAGE, row))
                    .build();
            ByteString batch = DecisionBatch.newBuilder()
                    .setCoordinator("coordinator-0")
                    .addQueries(query)
                    .build()
                    .toByteString();
            return AdminResponse.newBuilder()
                    .setFeed(FeedResponse.newBuilder().addBatches(batch))
                    .build();
        }

        private static EncodedScan encodeScan(String parcel) {
            return EncodedScan.of(
                    Scan.builder("intake-0", "1", Instant.EPOCH, parcel).build());
        }

        private static ByteString encodeRow(String parcel) {
            EncodedScan scan = encodeScan(parcel);
            var match = new RuleMatcher.Match(Verdict.INSPECT, List.of("ivory"));
            return new RowVerdictCodec()
                    .encode(
                            scan.key(),
                            scan.payload(),
                            new int[] {412},
                            ScorerSet.NONE,
                            match,
                            /* includesScan= */ false);
        }

        @Override
        public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
            Request request = envelope.getClient().getRequest();
            Response.Builder response = Response.newBuilder().setRequestId(request.getId());
            if (request.hasAdmin()) {
                response.setAdmin(feedPage);
            } else {
                response.setResult(result);
            }
            sender.send(Envelope.newBuilder()
                    .setClient(ClientMessage.newBuilder().setResponse(response))
                    .build());
        }
    }
}
