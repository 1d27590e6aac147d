package io.shunt.cli.query;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import com.sun.net.httpserver.HttpServer;
import io.shunt.cli.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Coordinators export to a collector in this process. Two have unsupported settings. */
class TraceExportIT {
    private static final BlockingQueue<ByteString> EXPORTS = new LinkedBlockingQueue<>();
    private static final List<String> SKIPPED_QUERY_IDS = new ArrayList<>();
    private static final HttpServer COLLECTOR = startCollector();

    /** Forwarded screens run on the first coordinator and parts on the last, so those have supported settings. */
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(
            TestCluster.createSmallSpec().setNodeCounts(1, 1, 0, 5, 1),
            TestCluster.createLaunchOptions(member -> List.of(
                    "env",
                    "OTEL_EXPORTER_OTLP_ENDPOINT=http://127.0.0.1:"
                            + COLLECTOR.getAddress().getPort(),
                    "OTEL_TRACES_SAMPLER_ARG=1",
                    "OTEL_PROPAGATORS=tracecontext,b3",
                    "OTEL_METRICS_EXPORTER=prometheus",
                    "OTEL_EXPORTER_OTLP_PROTOCOL=" + (member.id().equals("coordinator-3") ? "grpc" : "http/protobuf"),
                    "OTEL_TRACES_SAMPLER=" + (member.id().equals("coordinator-2") ? "xray" : "traceidratio"),
                    "OTEL_BSP_SCHEDULE_DELAY=100")));

    @AfterAll
    static void stopCollector() {
        COLLECTOR.stop(0);
    }

    /** A screen of up to 16 scans is forwarded to the coordinator of its station. */
    @ParameterizedTest
    @CsvSource({"screen, 1, 1, coordinator-0", "screen, 17, 1, coordinator-1", "sweep, 0, 2, coordinator-1"})
    void exportsOneTraceWithASpanForEachPartAndAttempt(
            String type, int scanCount, int serverSpanCount, String exporterId)
            throws InterruptedException, IOException {
        TestCluster.publishRules(CLUSTER.getClient(), List.of(TestCluster.IVORY_RULE));
        JsonNode result = runQueryOn(exporterId, type, type.equals("sweep") ? createSweep() : createScreen(scanCount));
        String queryId = result.get("query_id").asString();

        StringBuilder exported = new StringBuilder();
        // Protobuf holds strings verbatim. The span of a query or part ends after those of its attempts.
        while (countOccurrences(exported, queryId) < serverSpanCount) {
            exported.append(removeSkippedSpans(requireNonNull(
                    EXPORTS.poll(TestCluster.TIMEOUT.toSeconds(), SECONDS), "a span of the query was not exported")));
        }
        int attemptCount = result.at("/explain/attempts").size();
        assertThat(exported).contains(exporterId, "plan revision");
        assertThat(countOccurrences(exported, type)).isOne();
        assertThat(countOccurrences(exported, "shunt.outcome")).isEqualTo(attemptCount);
        assertThat(countOccurrences(exported, encodeTraceIdPrefix(queryId))).isEqualTo(serverSpanCount + attemptCount);
    }

    @ParameterizedTest
    @CsvSource({"screen, 1, 0af7651916cd43dd8448eb211c80319c", "sweep, 2, 4bf92f3577b34da6a3ce929d0e0e4736"})
    void continuesTheCallersTrace(String type, int serverSpanCount, String traceId)
            throws InterruptedException, IOException {
        TestCluster.publishRules(CLUSTER.getClient(), List.of(TestCluster.IVORY_RULE));
        String callerSpanId = "b7ad6b7169203331";
        ApiCaller api = ApiCaller.create(CLUSTER, "coordinator-1")
                .setHeader("traceparent", "00-" + traceId + "-" + callerSpanId + "-01");
        JsonNode result = type.equals("sweep")
                ? runQueryOn(api, "coordinator-1", type, createSweep())
                : runQueryOn(api, "coordinator-0", type, createScreen(1));
        String queryId = result.get("query_id").asString();
        // The other tests skip what is exported late.
        SKIPPED_QUERY_IDS.add(traceId.substring(0, 16));

        StringBuilder exported = new StringBuilder();
        while (countOccurrences(exported, queryId) < serverSpanCount) {
            exported.append(requireNonNull(
                            EXPORTS.poll(TestCluster.TIMEOUT.toSeconds(), SECONDS),
                            "a span of the query was not exported")
                    .toString(ISO_8859_1));
        }
        assertThat(exported)
                .contains(
                        encodeTraceIdPrefix(traceId), new String(HexFormat.of().parseHex(callerSpanId), ISO_8859_1))
                .doesNotContain(encodeTraceIdPrefix(queryId));
    }

    @Test
    void ignoresAMalformedTraceParent() throws IOException {
        TestCluster.publishRules(CLUSTER.getClient(), List.of(TestCluster.IVORY_RULE));

        JsonNode result = ApiCaller.create(CLUSTER, "coordinator-1")
                .setHeader("traceparent", "00-xyz")
                .post("/v1/screen", createScreen(1))
                .assertSuccess();

        SKIPPED_QUERY_IDS.add(result.get("query_id").asString());
        assertThat(result.get("row_count").asInt()).isOne();
    }

    @Test
    void servesDespiteUnsupportedSettings() throws IOException {
        TestCluster.publishRules(CLUSTER.getClient(), List.of(TestCluster.IVORY_RULE));

        for (String nodeId : List.of("coordinator-2", "coordinator-3")) {
            ApiCaller.create(CLUSTER, nodeId)
                    .post("/v1/screen", createScreen(17))
                    .assertSuccess();
        }
    }

    /** Repeats the query until {@code coordinatorId} alone has run it. A forwarder can divert or hedge a screen. */
    private static JsonNode runQueryOn(String coordinatorId, String type, String body) throws IOException {
        return runQueryOn(ApiCaller.create(CLUSTER, "coordinator-1"), coordinatorId, type, body);
    }

    private static JsonNode runQueryOn(ApiCaller api, String coordinatorId, String type, String body) {
        var result = new AtomicReference<JsonNode>();
        TestCluster.waitUntilAsserted(() -> {
            List<String> earlierRetryCounts = readRetryCounts(api);
            result.set(api.post("/v1/" + type, body).assertSuccess());
            SKIPPED_QUERY_IDS.add(result.get().get("query_id").asString());
            assertThat(result.get().at("/explain/coordinator").asString()).isEqualTo(coordinatorId);
            assertThat(readRetryCounts(api)).isEqualTo(earlierRetryCounts);
        });
        SKIPPED_QUERY_IDS.removeLast();
        return result.get();
    }

    private static List<String> readRetryCounts(ApiCaller api) {
        List<String> lines = api.getText("/metrics")
                .lines()
                .filter(line -> line.startsWith("shunt_client_attempts_total") && !line.contains("first"))
                .toList();
        assertThat(lines).isNotEmpty();
        return lines;
    }

    /** Returns the resource and the spans of {@code export}, less the spans of {@link #SKIPPED_QUERY_IDS}. */
    private static String removeSkippedSpans(ByteString export) throws IOException {
        StringBuilder text = new StringBuilder();
        for (ByteString resourceSpans : readFields(export, 1)) {
            for (ByteString scopeSpans : readFields(resourceSpans, 2)) {
                for (ByteString span : readFields(scopeSpans, 2)) {
                    String spanText = span.toString(ISO_8859_1);
                    if (SKIPPED_QUERY_IDS.stream().noneMatch(id -> spanText.contains(encodeTraceIdPrefix(id)))) {
                        text.append(readFields(resourceSpans, 1).getFirst().toString(ISO_8859_1))
                                .append(spanText);
                    }
                }
            }
        }
        return text.toString();
    }

    private static List<ByteString> readFields(ByteString message, int fieldNumber) throws IOException {
        return UnknownFieldSet.parseFrom(message).getField(fieldNumber).getLengthDelimitedList();
    }

    /** Field 1 of a span has the 16 bytes of its trace id, which starts with the query id. */
    private static String encodeTraceIdPrefix(String queryId) {
        return new String(HexFormat.of().parseHex("0a10" + queryId), ISO_8859_1);
    }

    private static long countOccurrences(CharSequence text, String substring) {
        return Pattern.compile(substring, Pattern.LITERAL)
                .matcher(text)
                .results()
                .count();
    }

    private static String createSweep() {
        return """
{"explain": true, "from": "%s", "to": "%s"}""".formatted(Instant.now().minusSeconds(60), Instant.now());
    }

    private static String createScreen(int scanCount) {
        String scan = """
                {"station": "intake-0", "id": "1", "scanned_at": "%s", "parcel": "P"}""".formatted(Instant.now());
        return "{\"explain\": true, \"scans\": [" + (scan + ",").repeat(scanCount - 1) + scan + "]}";
    }

    private static HttpServer startCollector() {
        try {
            HttpServer collector = HttpServer.create(
                    new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/v1/traces", exchange -> {
                        try (exchange) {
                            EXPORTS.add(ByteString.readFrom(exchange.getRequestBody()));
                            exchange.sendResponseHeaders(200, -1);
                        }
                    });
            collector.start();
            return collector;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
