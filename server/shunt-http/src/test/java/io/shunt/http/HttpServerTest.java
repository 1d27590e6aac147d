package io.shunt.http;

import static io.shunt.http.RawConnection.formatPost;
import static io.shunt.http.RawConnection.formatPostHead;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.ErrorCode;
import io.shunt.api.ResultRow;
import io.shunt.api.Rule;
import io.shunt.http.RawConnection.RawResponse;
import io.shunt.http.TestServer.Received;
import io.shunt.json.JsonOutput;
import io.shunt.json.ResultJson;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.codec.RowVerdictCodec;
import io.shunt.protocol.codec.RuleCodec;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.protocol.wire.RowVerdict;
import io.shunt.protocol.wire.RuleDelta;
import io.shunt.protocol.wire.RuleRecord;
import io.shunt.protocol.wire.TokenRole;
import io.shunt.rules.RuleSearch;
import io.shunt.transport.CertificateAuthority;
import io.shunt.transport.TlsFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The behavior of connections, whatever the route. */
class HttpServerTest {
    private static final String STORE_BODY = """
            {"scans": [{"station": "intake-0", "id": "1", "scanned_at": "2027-01-07T10:15:30Z", "parcel": "P"}]}""";
    private static final String SWEEP_BODY = """
            {"from": "2027-01-07T10:00:00Z", "to": "2027-01-07T11:00:00Z"}""";
    private static final String READY_REQUEST = "GET /health/ready HTTP/1.1\r\n\r\n";
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(1);

    private final List<RawConnection> connections = new ArrayList<>();
    private TestServer server;

    @AfterEach
    void closeAll() throws IOException {
        for (RawConnection connection : connections) {
            connection.close();
        }
        server.close();
    }

    @Test
    void readsAGzipBody() throws Exception {
        RawConnection connection = start(TestServer.LIMITS);
        connection.send(formatEncodedPost("gzip", compressText(" ".repeat(100_000)) + compressText(STORE_BODY)));

        assertThat(server.respond(Response.newBuilder().setStored(true))
                        .getStore()
                        .getScansCount())
                .isEqualTo(1);
        RawResponse response = connection.readResponse();
        assertThat(response.body()).isEqualTo("{\"stored\":true}");
        assertThat(response.headers()).containsKey("Date");
    }

    @Test
    void refusesABadlyEncodedBodyAndKeepsTheConnection() throws Exception {
        RawConnection connection = start(TestServer.LIMITS);
        String oversized =
                compressText(" ".repeat(1 << 20)).repeat((int) (TestServer.LIMITS.maxBodyBytes() >> 20) + 50);

        assertError(connection.send(formatEncodedPost("gzip", oversized)).readResponse(), 413, "LIMIT_EXCEEDED");
        assertThat(connection
                        .send(formatEncodedPost("gzip", STORE_BODY))
                        .readResponse()
                        .body())
                .contains("not valid gzip");
        assertThat(connection
                        .send(formatEncodedPost("br", STORE_BODY))
                        .readResponse()
                        .body())
                .contains("Content-Encoding=br");
        assertError(
                connection
                        .send(formatEncodedPost("gzip", compressText(STORE_BODY).substring(0, 40)))
                        .readResponse(),
                400,
                "INVALID_ARGUMENT");
        assertThat(connection.send(READY_REQUEST).readResponse().status()).isEqualTo(200);
        assertThat(server.hasMessage()).isFalse();
    }

    @Test
    void refusesAGzipBodyThatEndsAnywhereBeforeItsEnd() throws Exception {
        String body = compressText(STORE_BODY);
        RawConnection connection = start(TestServer.LIMITS);
        for (int length = 1; length < body.length(); length++) {
            assertThat(connection
                            .send(formatEncodedPost("gzip", body.substring(0, length)))
                            .readResponse()
                            .body())
                    .contains("not valid gzip");
        }
        assertThat(server.hasMessage()).isFalse();
    }

    /** Returns one character for each compressed byte. */
    private static String compressText(String text) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var output = new GZIPOutputStream(bytes)) {
            output.write(text.getBytes(ISO_8859_1));
        }
        return bytes.toString(ISO_8859_1);
    }

    private static byte[] formatEncodedPost(String encoding, String body) {
        String head = formatPostHead("/v1/scans", "Content-Encoding: " + encoding, "Content-Length: " + body.length());
        return (head + body).getBytes(ISO_8859_1);
    }

    @Test
    void answersPipelinedRequestsInOrder() throws Exception {
        RawConnection connection = start(TestServer.LIMITS);
        connection.send(formatPost("/v1/scans", STORE_BODY)
                + formatPost("/nowhere", "body")
                + READY_REQUEST
                + formatPost("/v1/scans", "["));
        server.respond(Response.newBuilder().setStored(true));

        assertThat(connection.readResponse().body()).isEqualTo("{\"stored\":true}");
        assertError(connection.readResponse(), 404, "NOT_FOUND");
        assertThat(connection.readResponse().status()).isEqualTo(200);
        assertError(connection.readResponse(), 400, "INVALID_ARGUMENT");
    }

    @Test
    void namesTheAllowedMethodAndAnswersHeadWithoutABody() throws Exception {
        RawConnection connection = start(TestServer.LIMITS);

        RawResponse refusal = connection.send("GET /v1/screen HTTP/1.1\r\n\r\n").readResponse();
        assertError(refusal, 405, "METHOD_NOT_ALLOWED");
        assertThat(refusal.headers()).containsEntry("Allow", "POST");
        assertThat(connection.send("HEAD / HTTP/1.1\r\n\r\n").readHead().headers())
                .containsKey("Content-Security-Policy");
        assertThat(connection.send(READY_REQUEST).readResponse().body()).isEqualTo("{\"ready\":true}");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Host: a",
                "Authorization: Bearer other",
                "Authorization: Basic test-token",
                "Authorization: Bearer"
            })
    void refusesABadTokenBeforeTheBodyAndKeepsTheConnection(String header) throws Exception {
        RawConnection connection = start(TestServer.LIMITS);

        RawResponse refusal = connection
                .send("POST /v1/screen HTTP/1.1\r\nContent-Length: 4\r\n" + header + "\r\n\r\n")
                .readResponse();

        assertError(refusal, 401, "UNAUTHENTICATED");
        assertThat(refusal.headers()).containsEntry("WWW-Authenticate", "Bearer");
        assertThat(connection.send("body" + READY_REQUEST).readResponse().status())
                .isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource({"/v1/screen,ANALYST", "/v1/rules/changes,OPERATOR", "/v1/nodes/add,CONTROLLER"})
    void refusesATokenWithoutTheRoleBeforeTheBody(String path, TokenRole otherRole) throws Exception {
        RawConnection connection = start(TestServer.LIMITS);
        server.setTokens(List.of(otherRole), TestServer.TOKEN);

        connection.send(formatPostHead(path, "Expect: 100-continue", "Content-Length: 1000000"));

        assertError(connection.readResponse(), 403, "PERMISSION_DENIED");
        assertThat(server.hasMessage()).isFalse();
    }

    @Test
    void refusesARevokedTokenOnAnOpenConnection() throws Exception {
        RawConnection connection = start(TestServer.LIMITS);
        assertError(connection.send(formatPost("/v1/scans", "")).readResponse(), 400, "INVALID_ARGUMENT");

        server.setTokens("another");

        assertError(connection.send(formatPost("/v1/scans", "")).readResponse(), 401, "UNAUTHENTICATED");
    }

    @Test
    void reportsAnOutageForAValidTokenThatItsTopologyLacks() throws Exception {
        RawConnection connection = start(TestServer.LIMITS);
        server.setLeasedTokens("created");
        String request = formatPost("/v1/scans", "").replace(TestServer.TOKEN, "created");

        assertError(connection.send(request).readResponse(), 503, "CATALOG_UNAVAILABLE");
    }

    @Test
    void refusesATokenThatItsTopologyHasDroppedBeforeTheNextPin() throws Exception {
        RawConnection connection = start(TestServer.LIMITS);
        server.setTokens();
        server.setLeasedTokens(TestServer.TOKEN);

        assertError(connection.send(formatPost("/v1/scans", "")).readResponse(), 401, "UNAUTHENTICATED");
    }

    @Test
    void sendsContinueOnlyForAnAdmittedRequest() throws Exception {
        RawConnection connection = start(TestServer.LIMITS);

        connection.send(formatPostHead("/v1/scans", "Expect: 100-continue", "Content-Length: " + STORE_BODY.length()));
        assertThat(connection.readHead().status()).isEqualTo(100);
        connection.send(STORE_BODY);
        server.respond(Response.newBuilder().setStored(true));
        assertThat(connection.readResponse().status()).isEqualTo(200);

        connection.send(formatPostHead("/v1/scans", "Expect: 100-continue", "Content-Length: 99999999999"));
        assertError(connection.readResponse(), 413, "LIMIT_EXCEEDED");
        assertThat(connection.isClosedByServer()).isTrue();
    }

    @Test
    void delivers413ToACallerThatWritesItsWholeBodyFirst() throws Exception {
        RawConnection connection = start(new HttpLimits(1_000, 1_000, 100, 10, LONG_TIMEOUT, LONG_TIMEOUT));
        String content = " ".repeat(20_000_000);

        assertError(connection.send(formatPost("/v1/scans", content)).readResponse(), 413, "LIMIT_EXCEEDED");
        connection.send(formatPostHead("/v1/scans", "Transfer-Encoding: chunked"));
        connection.send(Integer.toHexString(content.length()) + "\r\n" + content + "\r\n0\r\n\r\n");
        assertError(connection.readResponse(), 413, "LIMIT_EXCEEDED");
        assertThat(server.hasMessage()).isFalse();
    }

    @Test
    void endsTheStreamAfterAnEarlyRefusalIfTheCallerAskedToClose() throws Exception {
        RawConnection connection = start(new HttpLimits(1_000, 1_000, 100, 10, LONG_TIMEOUT, LONG_TIMEOUT));

        connection.send(formatPostHead("/v1/scans", "Connection: close", "Content-Length: 99999999999"));

        assertError(connection.readResponse(), 413, "LIMIT_EXCEEDED");
        assertThat(connection.isClosedByServer()).isTrue();
    }

    @Test
    void readsTwoRuleVersionsAtATimeAndQueuesTheOthers() throws Exception {
        start(TestServer.LIMITS);
        List<RawConnection> readers = List.of(connect(), connect(), connect());
        for (RawConnection reader : readers) {
            reader.send("GET /v1/rules HTTP/1.1\r\nAuthorization: Bearer test-token\r\n\r\n");
        }
        List<Received> admitted = List.of(server.takeMessage(), server.takeMessage());
        assertStores(connect(), formatPost("/v1/scans", STORE_BODY));
        assertThat(server.hasMessage()).isFalse();

        Response.Builder response = Response.newBuilder()
                .setCatalog(CatalogResponse.newBuilder()
                        .setVersion(3)
                        .setContentHash(ByteString.fromHex("0123456789abcdefff")));
        admitted.forEach(received -> server.respond(received, response));
        server.respond(response);

        for (RawConnection reader : readers) {
            assertThat(reader.readResponse().body())
                    .isEqualTo("{\"version\":3,\"digest\":\"0123456789abcdef\",\"rules\":[]}");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/rules", "/v1/rules/search?limit=1000", "/v1/rules/diff?from=0&limit=1000"})
    void chargesASlowReaderForTheBytesOfItsRules(String path) throws Exception {
        RawConnection slowReader = start(new HttpLimits(100_000, 30_000_000, 100, 10, LONG_TIMEOUT, LONG_TIMEOUT));
        // The 20 MB exceed the buffers of both sockets.
        Response.Builder rules = createRulesResponse(
                500,
                Conditions.builder()
                        .party(IntStream.range(0, 80)
                                .mapToObj(index -> "x".repeat(500) + index)
                                .toArray(String[]::new))
                        .build());
        slowReader.send(formatGet(path));
        server.respond(rules);
        assertThat(slowReader.readHead().status()).isEqualTo(200);

        RawConnection other = connect().send(formatGet(path));
        server.respond(rules);

        assertThat(other.readHead().status()).isEqualTo(429);
    }

    @Test
    @Timeout(120)
    void stopsASearchWhoseCallerHasDisconnected() throws Exception {
        RawConnection searcher =
                start(TestServer.LIMITS).send(formatGet("/v1/rules/search?text=" + "carved+bead+".repeat(160)));
        server.respond(createRulesResponse(
                500_000,
                Conditions.builder().party("Vorrin Castings").keyword("ivory").build()));
        // The search must have its rules before the disconnect, which would otherwise cancel their read.
        while (Thread.getAllStackTraces().values().stream()
                .flatMap(Arrays::stream)
                .noneMatch(frame -> frame.getClassName().equals(RuleSearch.class.getName()))) {
            Thread.sleep(10);
        }

        searcher.close();

        // A diff needs both permits, and is refused if the search keeps its own.
        RawConnection reader = connect().send(formatGet("/v1/rules/diff?from=0"));
        server.respond(
                createRulesResponse(1, Conditions.builder().keyword("ivory").build()));
        assertThat(reader.readResponse().status()).isEqualTo(200);
    }

    private static String formatGet(String path) {
        return "GET " + path + " HTTP/1.1\r\nAuthorization: Bearer test-token\r\n\r\n";
    }

    private static Response.Builder createRulesResponse(int ruleCount, Conditions conditions) {
        ByteString rule =
                RuleCodec.encode(new Rule("rule", Action.BLOCK, "", conditions)).toByteString();
        RuleDelta.Builder rules = RuleDelta.newBuilder();
        for (int index = 0; index < ruleCount; index++) {
            // The last occurrence of a field counts.
            rules.addUpserts(rule.concat(
                    RuleRecord.newBuilder().setId("rule-" + index).build().toByteString()));
        }
        return Response.newBuilder()
                .setCatalog(CatalogResponse.newBuilder()
                        .setVersion(1)
                        .setPayload(rules.build().toByteString()));
    }

    @Test
    void boundsBufferedBodiesWithoutRefusingSmallOnes() throws Exception {
        RawConnection holder = start(new HttpLimits(100_000, 100_000, 100, 10, LONG_TIMEOUT, LONG_TIMEOUT));
        String largeRequest = formatPost("/v1/scans", STORE_BODY + " ".repeat(90_000));
        holder.send(largeRequest);
        Received held = server.takeMessage();
        RawConnection other = connect();

        RawResponse refusal = other.send(largeRequest).readResponse();
        assertError(refusal, 429, "OVERLOADED");
        assertThat(refusal.headers()).containsKey("Retry-After");
        assertStores(other, formatPost("/v1/scans", STORE_BODY));

        server.respond(held, Response.newBuilder().setStored(true));
        assertThat(holder.readResponse().status()).isEqualTo(200);
        assertStores(other, largeRequest);
    }

    @Test
    void limitsTheRequestRateOfEachToken() throws Exception {
        RawConnection connection = start(new HttpLimits(1_000, 1_000, 1, 10, LONG_TIMEOUT, LONG_TIMEOUT));
        server.setTokens(TestServer.TOKEN, "second");
        String request = formatPost("/v1/scans", "");

        long startNanos = System.nanoTime();
        int admittedCount = 0;
        RawResponse response = connection.send(request).readResponse();
        for (; response.status() == 400; response = connection.send(request).readResponse()) {
            // One request at once, and one more for each second that this machine has taken.
            assertThat(++admittedCount)
                    .isLessThanOrEqualTo(1 + (int) NANOSECONDS.toSeconds(System.nanoTime() - startNanos));
        }

        assertThat(admittedCount).isPositive();
        assertError(response, 429, "OVERLOADED");
        assertError(
                connection.send(request.replace(TestServer.TOKEN, "second")).readResponse(), 400, "INVALID_ARGUMENT");
    }

    @Test
    void endsAStalledBodyAndAnIdleConnection() throws Exception {
        RawConnection stalled =
                start(new HttpLimits(1_000, 1_000, 100, 10, Duration.ofSeconds(2), Duration.ofMillis(500)));

        assertError(
                stalled.send(formatPostHead("/v1/scans", "Content-Length: 10") + "{")
                        .readResponse(),
                408,
                "REQUEST_TIMEOUT");
        assertThat(stalled.isClosedByServer()).isTrue();
        assertThat(connect().send("GET /health/rea").isClosedByServer()).isTrue();
    }

    @Test
    void closesConnectionsPastTheLimit() throws Exception {
        RawConnection first = start(new HttpLimits(1_000, 1_000, 100, 1, LONG_TIMEOUT, LONG_TIMEOUT));

        assertThat(first.send(READY_REQUEST).readResponse().status()).isEqualTo(200);
        assertThat(connect().isClosedByServer()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "nonsense\r\n\r\n",
                "GET /v1/%zz HTTP/1.1\r\n\r\n",
                "POST /v1/scans HTTP/1.1\r\nContent-Length: -5\r\n\r\n",
                "POST /v1/scans HTTP/1.1\r\nAuthorization: Bearer test-token\r\nTransfer-Encoding: chunked\r\n\r\nxyz\r\n",
                "GET /v1/rules?verison=1 HTTP/1.1\r\nAuthorization: Bearer test-token\r\n\r\n",
                "GET /v1/rules?version=1&version=2 HTTP/1.1\r\nAuthorization: Bearer test-token\r\n\r\n",
                "GET /v1/rules?version=1.5 HTTP/1.1\r\nAuthorization: Bearer test-token\r\n\r\n"
            })
    void refusesAMalformedRequest(String request) throws Exception {
        assertError(start(TestServer.LIMITS).send(request).readResponse(), 400, "INVALID_ARGUMENT");
    }

    @Test
    void cancelsTheQueryOfACallerThatDisconnects() throws Exception {
        // The deadline, which would cancel the query too, is longer than the wait in takeMessage.
        String body = SWEEP_BODY.replace("{", "{\"deadline_ms\": 60000, ");
        RawConnection connection = start(TestServer.LIMITS).send(formatPost("/v1/sweep", body));
        long requestId = server.takeMessage().getRequest().getId();

        connection.close();

        assertThat(server.takeMessage().message().getCancelRequestId()).isEqualTo(requestId);
    }

    @Test
    void listsTranscodedAndDecodedRowsInOrder() throws Exception {
        List<ResultRow> rows = IntStream.range(0, 200)
                .mapToObj(index -> RowTranscoderTest.createRow((index % 5 < 2 ? "\"" : "P") + index))
                .toList();
        Response.Builder response = createResult(0);
        rows.forEach(row -> response.getResultBuilder().addRows(RowTranscoderTest.encodeRow(row, false)));
        RawConnection connection = start(TestServer.LIMITS).send(formatPost("/v1/sweep", SWEEP_BODY));
        server.respond(response);

        assertThat(connection.readResponse().body())
                .endsWith(rows.stream()
                        .map(row -> JsonOutput.format(json -> ResultJson.writeRow(json, row)))
                        .collect(Collectors.joining(",", ",\"rows\":[", "]}")));
    }

    @Test
    void countsTheDeadlineFromTheArrivalOfTheHeaders() throws Exception {
        RawConnection connection = start(TestServer.LIMITS);
        String body = SWEEP_BODY.replace("{", "{\"deadline_ms\": 20000, ");
        connection
                .send(formatPostHead("/v1/sweep", "Expect: 100-continue", "Content-Length: " + body.length()))
                .readHead();
        long startNanos = System.nanoTime();
        assertError(
                connect()
                        .send(formatPost("/v1/sweep", body.replace("20000", "0.001")))
                        .readResponse(),
                504,
                "DEADLINE_EXCEEDED");
        long elapsedMicros = NANOSECONDS.toMicros(System.nanoTime() - startNanos);

        connection.send(body);

        Request request = server.respond(createResult(0));
        assertThat(request.getTimeoutMicros()).isBetween(1_000L, 20_000_000 - elapsedMicros);
    }

    @ParameterizedTest
    @EnumSource(ErrorCode.class)
    void mapsEachErrorCodeToItsStatus(ErrorCode code) throws Exception {
        RawConnection connection = start(TestServer.LIMITS).send(formatPost("/v1/sweep", SWEEP_BODY));
        Request request = server.respond(Response.newBuilder().setFailure(Failures.create(code, "cause")));

        RawResponse response = connection.readResponse();

        assertThat(response.status()).isEqualTo(code.getHttpStatus());
        assertThat(response.body())
                .isEqualTo("""
                {"error":{"code":"%s","message":"cause","query_id":"%016x"},"query_id":"%<016x"}""".formatted(code, request.getSweep().getQueryId()));
        assertThat(response.headers().containsKey("Retry-After"))
                .isEqualTo(response.status() == 429 || response.status() == 503);
    }

    @ParameterizedTest
    @ValueSource(strings = {"HTTP/1.1", "HTTP/1.0"})
    void streamsALargeResult(String version) throws Exception {
        RawConnection connection = start(TestServer.LIMITS)
                .send(formatPost("/v1/sweep", SWEEP_BODY).replace("HTTP/1.1", version));
        Response.Builder result = createResult(20_000);
        IntStream.range(0, 20_000).forEach(index -> result.getResultBuilder().putRuleCounts("rule-" + index, 1));
        server.respond(result);

        RawResponse response = connection.readResponse();

        assertThat(response.headers()).doesNotContainKey("Content-Length");
        JsonNode body = new JsonMapper().readTree(response.body());
        assertThat(body.get("rule_counts").size()).isEqualTo(20_000);
        assertThat(body.get("rows").findValues("risk").stream()
                        .map(JsonNode::asInt)
                        .toList())
                .isEqualTo(IntStream.range(0, 20_000).boxed().toList());
    }

    @Test
    void boundsTheResultsThatSlowReadersHold() throws Exception {
        RawConnection slowReader = start(new HttpLimits(1_000, 1_000, 100, 10, LONG_TIMEOUT, LONG_TIMEOUT));
        // Far more than the socket buffers hold.
        Response.Builder largeResult = createResult(400_000);
        slowReader.send(formatPost("/v1/sweep", SWEEP_BODY));
        server.respond(largeResult);
        assertThat(slowReader.readHead().status()).isEqualTo(200);

        RawConnection other = connect().send(formatPost("/v1/sweep", SWEEP_BODY));
        server.respond(createResult(2_000));

        assertError(other.readResponse(), 429, "OVERLOADED");

        other.send(formatPost("/v1/sweep", SWEEP_BODY));
        Response.Builder wideRow = createResult(1);
        RowVerdict.Builder row = RowVerdictCodec.decode(wideRow.getResult().getRows(0)).toBuilder()
                .addAllRuleIds(Collections.nCopies(5_000, "rule"));
        wideRow.getResultBuilder().setRows(0, row.build().toByteString());
        server.respond(wideRow);
        assertError(other.readResponse(), 429, "OVERLOADED");

        other.send(formatPost("/v1/sweep", SWEEP_BODY));
        Response.Builder shadowRows = createResult(100);
        for (int index = 0; index < 100; index++) {
            RowVerdict.Builder shadowRow = RowVerdictCodec.decode(
                            shadowRows.getResult().getRows(index))
                    .toBuilder()
                    .addAllShadowRuleIds(Collections.nCopies(32, "s".repeat(100)));
            shadowRows.getResultBuilder().setRows(index, shadowRow.build().toByteString());
        }
        server.respond(shadowRows);
        assertError(other.readResponse(), 429, "OVERLOADED");
    }

    /** Linux reports a full socket as writable only once over 1 MB has left it, which takes this reader 8 s. */
    @Test
    void completesAResponseForASlowButSteadyReader() throws Exception {
        server = new TestServer(new HttpLimits(1_000, 1_000, 100, 10, LONG_TIMEOUT, Duration.ofSeconds(4)), null);
        try (var socket = new Socket()) {
            socket.setReceiveBufferSize(32 << 10);
            socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), server.getPort()));
            new RawConnection(socket)
                    .send(formatPostHead("/v1/sweep", "Connection: close", "Content-Length: " + SWEEP_BODY.length()))
                    .send(SWEEP_BODY);
            server.respond(createResult(100_000));

            for (int readCount = 0; readCount < 70; readCount++) {
                socket.getInputStream().skipNBytes(16 << 10);
                Thread.sleep(100);
            }

            byte[] rest = socket.getInputStream().readAllBytes();
            assertThat(Arrays.copyOfRange(rest, rest.length - 5, rest.length))
                    .asString(UTF_8)
                    .isEqualTo("0\r\n\r\n");
        }
    }

    @Test
    @Timeout(60)
    void closesTheConnectionOfAStalledReader() throws Exception {
        RawConnection stalled =
                start(new HttpLimits(1_000, 1_000, 100, 10, Duration.ofHours(1), Duration.ofSeconds(1)));
        stalled.send(formatPost("/v1/sweep", SWEEP_BODY));
        server.respond(createResult(400_000));

        while (server.metrics.takeSnapshot().get("http_connections") > 0) {
            Thread.sleep(20);
        }

        assertThatThrownBy(stalled::readResponse).isInstanceOf(IOException.class);
    }

    @Test
    void answersScreensBesideASlowSweepReaderAndNeverRefusesOneThatIsStored() throws Exception {
        RawConnection sweepReader = start(new HttpLimits(1_000, 1_000, 100, 10, LONG_TIMEOUT, LONG_TIMEOUT));
        // A query that waits for a second is sent again, and the copy would take the next response.
        Response.Builder storedResult = createResult(400_000);
        sweepReader.send(formatPost("/v1/sweep", SWEEP_BODY));
        server.respond(storedResult);
        assertThat(sweepReader.readHead().status()).isEqualTo(200);
        storedResult.getResultBuilder().setStored(true);

        RawConnection screenReader = connect().send(formatPost("/v1/screen", STORE_BODY));
        server.respond(storedResult);
        assertThat(screenReader.readHead().status()).isEqualTo(200);

        RawConnection other = connect().send(formatPost("/v1/screen", STORE_BODY));
        server.respond(storedResult);
        assertError(other.readResponse(), 504, "DEADLINE_EXCEEDED");
    }

    @Test
    void namesTheHomeOfAScreensStation() throws Exception {
        Response.Builder result = createResult(1);
        result.getResultBuilder().setStored(true);

        RawConnection connection = start(TestServer.LIMITS).send(formatPost("/v1/screen", STORE_BODY));
        server.respond(result);

        assertThat(connection.readResponse().headers()).containsEntry("Shunt-Home", "http://home-of-intake-0");
    }

    @Test
    void takesTheIdempotencyKeyOfARuleChangeFromItsHeader() throws Exception {
        start(TestServer.LIMITS)
                .send(formatPostHead("/v1/rules/changes", "Idempotency-Key: call-1\r\nContent-Length: 2") + "{}");

        assertThat(server.takeMessage()
                        .getRequest()
                        .getCatalog()
                        .getChangeRules()
                        .getIdempotencyKey())
                .isEqualTo("call-1");
    }

    @Test
    void reportsWhyItIsNotReady() throws Exception {
        RawConnection connection = start(TestServer.LIMITS);
        server.unreadyReason = "waiting for the catalog";

        RawResponse response = connection.send(READY_REQUEST).readResponse();

        assertError(response, 503, "NOT_READY");
        assertThat(response.body()).contains("waiting for the catalog");
    }

    @Test
    void servesHttpsAndRequiresItOffLoopback(@TempDir Path directory) throws Exception {
        TlsFiles files = CertificateAuthority.openOrCreate(directory).issue("coordinator-0", List.of("127.0.0.1"));
        server = new TestServer(TestServer.LIMITS, files);
        JdkSslContext trust = (JdkSslContext) SslContextBuilder.forClient()
                .trustManager(files.caCertificate().toFile())
                .build();
        connections.add(new RawConnection(
                trust.context().getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), server.getPort())));

        assertThat(connections.getFirst().send(READY_REQUEST).readResponse().status())
                .isEqualTo(200);
        assertThatThrownBy(() -> HttpServer.start(
                        InetSocketAddress.createUnresolved("coordinator.invalid", 0),
                        null,
                        server.getBackend(),
                        server.metrics))
                .hasMessageContaining("requires TLS");
    }

    private RawConnection start(HttpLimits limits) throws IOException {
        server = new TestServer(limits, null);
        return connect();
    }

    private RawConnection connect() throws IOException {
        connections.add(new RawConnection(new Socket(InetAddress.getLoopbackAddress(), server.getPort())));
        return connections.getLast();
    }

    private void assertStores(RawConnection connection, String request) throws Exception {
        connection.send(request);
        server.respond(Response.newBuilder().setStored(true));
        assertThat(connection.readResponse().status()).isEqualTo(200);
    }

    private static void assertError(RawResponse response, int status, String code) {
        assertThat(response.body()).startsWith("{\"error\":{\"code\":\"" + code + "\",\"message\":\"");
        assertThat(response.status()).isEqualTo(status);
    }

    private static Response.Builder createResult(int rowCount) {
        ResultSummary.Builder result = ResultSummary.newBuilder()
                .setRuleVersion(1)
                .setRowCount(rowCount)
                .addScorerNames("risk");
        for (int index = 0; index < rowCount; index++) {
            result.addRows(RowVerdict.newBuilder()
                    .setKeyLow(index)
                    .setStation("intake-0")
                    .setId("1")
                    .setParcel("P")
                    .addScores(index)
                    .build()
                    .toByteString());
        }
        return Response.newBuilder().setResult(result);
    }
}
