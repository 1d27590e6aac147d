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
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** A real coordinator that exports its traces to a collector in this process, and two whose settings are unsupported. */
class TraceExportIT {
    private static final BlockingQueue<String> EXPORTS = new LinkedBlockingQueue<>();
    private static final HttpServer COLLECTOR = startCollector();

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(
            TestCluster.createSmallSpec().setNodeCounts(1, 1, 0, 3, 1),
            TestCluster.createLaunchOptions(member -> List.of(
                    "env",
                    "OTEL_EXPORTER_OTLP_ENDPOINT=http://127.0.0.1:"
                            + COLLECTOR.getAddress().getPort(),
                    "OTEL_TRACES_SAMPLER_ARG=1",
                    "OTEL_PROPAGATORS=tracecontext,b3",
                    "OTEL_METRICS_EXPORTER=prometheus",
                    "OTEL_EXPORTER_OTLP_PROTOCOL=" + (member.id().equals("coordinator-1") ? "grpc" : "http/protobuf"),
                    "OTEL_TRACES_SAMPLER=" + (member.id().equals("coordinator-2") ? "xray" : "traceidratio"),
                    "OTEL_BSP_SCHEDULE_DELAY=100")));

    @AfterAll
    static void stopCollector() {
        COLLECTOR.stop(0);
    }

    @Test
    void exportsAQueryWithASpanForEachAttempt() throws InterruptedException, IOException {
        TestCluster.publishRules(CLUSTER.getClient(), List.of(TestCluster.IVORY_RULE));

        JsonNode result = ApiCaller.create(CLUSTER, "coordinator-0")
                .post("/v1/screen", createScreen())
                .assertSuccess();

        // Protobuf holds strings verbatim. The query's span ends after those of its attempts.
        StringBuilder exported = new StringBuilder();
        while (exported.indexOf(result.get("query_id").asString()) < 0) {
            exported.append(requireNonNull(
                    EXPORTS.poll(TestCluster.TIMEOUT.toSeconds(), SECONDS), "no span of the query was exported"));
        }
        assertThat(exported).contains("coordinator-0", "plan revision");
        assertThat(exported.toString().split("shunt\\.outcome", -1))
                .hasSize(result.at("/explain/attempts").size() + 1);
    }

    @Test
    void servesDespiteUnsupportedSettings() throws IOException {
        TestCluster.publishRules(CLUSTER.getClient(), List.of(TestCluster.IVORY_RULE));

        for (String nodeId : List.of("coordinator-1", "coordinator-2")) {
            ApiCaller.create(CLUSTER, nodeId).post("/v1/screen", createScreen()).assertSuccess();
        }
    }

    private static String createScreen() {
        return """
                {"explain": true, "scans": [{"station": "intake-0", "id": "1", "scanned_at": "%s", "parcel": "P"}]}""".formatted(Instant.now());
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
