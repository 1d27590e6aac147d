package io.shunt.cli.query;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.shunt.cli.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** The coordinator that computes the parts of sweeps exports to a collector in this process. Two have unsupported settings. */
class TraceExportIT {
    private static final BlockingQueue<String> EXPORTS = new LinkedBlockingQueue<>();
    private static final HttpServer COLLECTOR = startCollector();

    /** Parts run on the last coordinator, which therefore has supported settings. */
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(
            TestCluster.createSmallSpec().setNodeCounts(1, 1, 0, 4, 1),
            TestCluster.createLaunchOptions(member -> List.of(
                    "env",
                    "OTEL_EXPORTER_OTLP_ENDPOINT=http://127.0.0.1:"
                            + COLLECTOR.getAddress().getPort(),
                    "OTEL_TRACES_SAMPLER_ARG=1",
                    "OTEL_PROPAGATORS=tracecontext,b3",
                    "OTEL_METRICS_EXPORTER=prometheus",
                    "OTEL_EXPORTER_OTLP_PROTOCOL=" + (member.id().equals("coordinator-0") ? "grpc" : "http/protobuf"),
                    "OTEL_TRACES_SAMPLER=" + (member.id().equals("coordinator-2") ? "xray" : "traceidratio"),
                    "OTEL_BSP_SCHEDULE_DELAY=100")));

    @AfterAll
    static void stopCollector() {
        COLLECTOR.stop(0);
    }

    @ParameterizedTest
    @CsvSource({"screen, 1", "sweep, 2"})
    void exportsOneTraceWithASpanForEachPartAndAttempt(String type, int serverSpanCount)
            throws InterruptedException, IOException {
        TestCluster.publishRules(CLUSTER.getClient(), List.of(TestCluster.IVORY_RULE));
        JsonNode result = ApiCaller.create(CLUSTER, "coordinator-1")
                .post("/v1/" + type, type.equals("sweep") ? createSweep() : createScreen())
                .assertSuccess();
        String queryId = result.get("query_id").asString();

        // Protobuf holds strings verbatim. The span of a query or part ends after those of its attempts.
        StringBuilder exported = new StringBuilder();
        while (countOccurrences(exported, queryId) < serverSpanCount) {
            exported.append(requireNonNull(
                    EXPORTS.poll(TestCluster.TIMEOUT.toSeconds(), SECONDS), "a span of the query was not exported"));
        }
        int attemptCount = result.at("/explain/attempts").size();
        assertThat(exported).contains("coordinator-1", "plan revision");
        assertThat(countOccurrences(exported, type)).isOne();
        assertThat(countOccurrences(exported, "shunt.outcome")).isEqualTo(attemptCount);
        // Field 1 of a span has the 16 bytes of its trace id, which starts with the query id.
        String traceIdPrefix = new String(HexFormat.of().parseHex("0a10" + queryId), ISO_8859_1);
        assertThat(countOccurrences(exported, traceIdPrefix)).isEqualTo(serverSpanCount + attemptCount);
    }

    @Test
    void servesDespiteUnsupportedSettings() throws IOException {
        TestCluster.publishRules(CLUSTER.getClient(), List.of(TestCluster.IVORY_RULE));

        for (String nodeId : List.of("coordinator-0", "coordinator-2")) {
            ApiCaller.create(CLUSTER, nodeId).post("/v1/screen", createScreen()).assertSuccess();
        }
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

    /** A smaller screen would be forwarded to another coordinator. */
    private static String createScreen() {
        String scan = """
                {"station": "intake-0", "id": "1", "scanned_at": "%s", "parcel": "P"}""".formatted(Instant.now());
        return "{\"explain\": true, \"scans\": [" + (scan + ",").repeat(16) + scan + "]}";
    }

    private static HttpServer startCollector() {
        try {
            HttpServer collector = HttpServer.create(
                    new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/v1/traces", exchange -> {
                        try (exchange) {
                            EXPORTS.add(new String(exchange.getRequestBody().readAllBytes(), ISO_8859_1));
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
