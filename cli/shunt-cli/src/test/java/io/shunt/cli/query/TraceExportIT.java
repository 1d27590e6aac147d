package io.shunt.cli.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.shunt.cli.TestCluster;
import io.shunt.cli.query.SpanCollector.Span;
import io.shunt.node.config.MemberConfig;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/**
 * Coordinators export to a collector in this process. Each query is sent to both, so one of them forwards its small screen or its
 * part. A copy can also run on the other one, so the checks follow the coordinators that the result names.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class TraceExportIT {
    private static final List<String> COORDINATOR_IDS = List.of("coordinator-0", "coordinator-1");
    private static final SpanCollector COLLECTOR = new SpanCollector();

    private static Map<String, String> unsupportedSettingByNodeId = Map.of();

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(
            TestCluster.createSmallSpec().setNodeCounts(1, 1, 0, 2, 1),
            TestCluster.createLaunchOptions(TraceExportIT::createCommandPrefix));

    @BeforeAll
    static void publishRules() {
        TestCluster.publishRules(CLUSTER.getClient(), List.of(TestCluster.IVORY_RULE));
    }

    @AfterAll
    static void stopCollector() {
        COLLECTOR.close();
    }

    /** A screen of up to 16 scans is forwarded to the coordinator of its station. */
    @ParameterizedTest
    @CsvSource({"screen, 1", "screen, 17", "sweep, 0"})
    void exportsOneTraceWithASpanForEachPartAndAttempt(String type, int scanCount) throws IOException {
        for (String coordinatorId : COORDINATOR_IDS) {
            JsonNode result = runQuery(ApiCaller.create(CLUSTER, coordinatorId), type, scanCount);

            Span querySpan = assertExported(result, type);

            assertThat(querySpan.traceId()).startsWith(result.get("query_id").asString());
            assertThat(querySpan.parentId()).isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "coordinator-0, screen, 0af7651916cd43dd8448eb211c80319c",
        "coordinator-1, screen, 1af7651916cd43dd8448eb211c80319c",
        "coordinator-0, sweep, 4bf92f3577b34da6a3ce929d0e0e4736",
        "coordinator-1, sweep, 5bf92f3577b34da6a3ce929d0e0e4736"
    })
    void continuesTheCallersTrace(String coordinatorId, String type, String traceId) throws IOException {
        String callerSpanId = "b7ad6b7169203331";
        ApiCaller api = ApiCaller.create(CLUSTER, coordinatorId)
                .setHeader("traceparent", "00-" + traceId + "-" + callerSpanId + "-01");

        Span querySpan = assertExported(runQuery(api, type, 1), type);

        assertThat(querySpan.traceId()).isEqualTo(traceId);
        assertThat(querySpan.parentId()).isEqualTo(callerSpanId);
    }

    @Test
    void ignoresAMalformedTraceParent() throws IOException {
        ApiCaller api = ApiCaller.create(CLUSTER, "coordinator-1").setHeader("traceparent", "00-xyz");

        JsonNode result = runQuery(api, "screen", 1);

        assertThat(result.get("row_count").asInt()).isOne();
        assertThat(assertExported(result, "screen").traceId())
                .startsWith(result.get("query_id").asString());
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void servesDespiteUnsupportedSettings() throws IOException, InterruptedException {
        CLUSTER.getProcesses().kill(COORDINATOR_IDS);
        unsupportedSettingByNodeId = Map.of(
                "coordinator-0", "OTEL_TRACES_SAMPLER=xray", "coordinator-1", "OTEL_EXPORTER_OTLP_PROTOCOL=grpc");
        CLUSTER.start(COORDINATOR_IDS.toArray(String[]::new));

        for (String coordinatorId : COORDINATOR_IDS) {
            JsonNode result = runQuery(ApiCaller.create(CLUSTER, coordinatorId), "screen", 17);

            assertThat(result.get("row_count").asInt()).isPositive();
            assertThat(CLUSTER.getDirectory().getLogFile(coordinatorId))
                    .content()
                    .contains("Traces are not exported");
        }
    }

    /** Compares the exported spans with the result's attempts, and returns the span of the query. */
    private static Span assertExported(JsonNode result, String type) {
        String queryId = result.get("query_id").asString();
        Span querySpan =
                awaitServerSpan(queryId, type, result.at("/explain/coordinator").asString());
        assertThat(querySpan.eventNames()).contains("plan revision");
        Predicate<JsonNode> isExchange =
                attempt -> attempt.get("operator").asString().equals("exchange");
        Span workSpan = querySpan;
        if (type.equals("sweep")) {
            assertAttemptSpans(querySpan, listAttempts(result, isExchange));
            JsonNode exchange = listAttempts(result, isExchange).stream()
                    .filter(attempt -> attempt.get("outcome").asString().equals("completed"))
                    .findFirst()
                    .orElseThrow();
            workSpan = awaitServerSpan(queryId, "part", exchange.get("node").asString());
            assertThat(workSpan.parentId()).isEqualTo(querySpan.id());
        }
        assertAttemptSpans(workSpan, listAttempts(result, isExchange.negate()));
        assertThat(COLLECTOR.findSpans(span -> queryId.equals(span.attributes().get("shunt.query_id"))))
                .extracting(Span::traceId)
                .containsOnly(querySpan.traceId());
        return querySpan;
    }

    /** The span of a query or part is exported after those of its attempts. */
    private static Span awaitServerSpan(String queryId, String name, String coordinatorId) {
        Predicate<Span> isExpected = span -> span.name().equals(name)
                && span.instanceId().equals(coordinatorId)
                && queryId.equals(span.attributes().get("shunt.query_id"))
                && !span.attributes().containsKey("error.type");
        TestCluster.waitUntilAsserted(() -> assertThat(COLLECTOR.findSpans(isExpected))
                .as("spans with name=%s from %s", name, coordinatorId)
                .hasSize(1));
        return COLLECTOR.findSpans(isExpected).getFirst();
    }

    private static void assertAttemptSpans(Span parent, List<JsonNode> attempts) {
        List<Tuple> expected = attempts.stream()
                .map(attempt -> tuple(
                        attempt.get("operator").asString(), attempt.get("node").asString()))
                .toList();
        assertThat(COLLECTOR.findSpans(span -> span.attributes().containsKey("shunt.outcome")
                        && span.traceId().equals(parent.traceId())
                        && span.parentId().equals(parent.id())
                        && span.instanceId().equals(parent.instanceId())))
                .isNotEmpty()
                .extracting(Span::name, span -> span.attributes().get("shunt.node"))
                .containsExactlyInAnyOrderElementsOf(expected);
    }

    private static List<JsonNode> listAttempts(JsonNode result, Predicate<JsonNode> filter) {
        return result.at("/explain/attempts").valueStream().filter(filter).toList();
    }

    private static JsonNode runQuery(ApiCaller api, String type, int scanCount) {
        Instant now = Instant.now();
        String scan = """
                {"station": "intake-0", "id": "1", "scanned_at": "%s", "parcel": "P"}""".formatted(now);
        String input = type.equals("sweep")
                ? "\"from\": \"%s\", \"to\": \"%s\"".formatted(now.minusSeconds(60), now)
                : "\"scans\": [" + (scan + ",").repeat(scanCount - 1) + scan + "]";
        return api.post(
                        "/v1/" + type,
                        "{\"deadline_ms\": %d, \"explain\": true, %s}".formatted(TestCluster.TIMEOUT.toMillis(), input))
                .assertSuccess();
    }

    private static List<String> createCommandPrefix(MemberConfig member) {
        return List.of(
                "env",
                "OTEL_EXPORTER_OTLP_ENDPOINT=" + COLLECTOR.getUrl(),
                "OTEL_TRACES_SAMPLER=traceidratio",
                "OTEL_TRACES_SAMPLER_ARG=1",
                "OTEL_PROPAGATORS=tracecontext,b3",
                "OTEL_METRICS_EXPORTER=prometheus",
                "OTEL_BSP_SCHEDULE_DELAY=100",
                unsupportedSettingByNodeId.getOrDefault(member.id(), "OTEL_EXPORTER_OTLP_PROTOCOL=http/protobuf"));
    }
}
