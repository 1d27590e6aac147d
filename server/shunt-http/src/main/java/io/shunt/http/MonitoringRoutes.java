package io.shunt.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.ShuntException;
import io.shunt.client.WireClient;
import io.shunt.protocol.wire.AdminRequest;
import io.shunt.protocol.wire.AdminResponse;
import io.shunt.protocol.wire.FleetMetrics;
import io.shunt.protocol.wire.MetricValues;
import io.shunt.protocol.wire.MetricsRequest;
import io.shunt.protocol.wire.StatusRequest;
import io.shunt.protocol.wire.TracesRequest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.zip.GZIPOutputStream;

/** Readiness, status, metrics and traces. */
final class MonitoringRoutes {
    static final String READINESS_PATH = "/health/ready";

    private static final Duration COLLECTION_TIMEOUT = Duration.ofSeconds(5);

    private MonitoringRoutes() {}

    static List<Route> createRoutes(Backend backend) {
        return List.of(
                Route.createPublicGet(READINESS_PATH, _ -> createReadinessReply(backend.checkReadiness())),
                Route.createGet("/metrics", exchange -> getLocalMetrics(exchange, backend)),
                Route.createGet("/metrics/cluster", exchange -> getMetrics(exchange, /* allNodes= */ true, List.of())),
                Route.createGet("/v1/status", MonitoringRoutes::getStatus),
                Route.createGet("/v1/traces", MonitoringRoutes::getTraces, "query_id"));
    }

    static CompletableFuture<Reply> createReadinessReply(CompletableFuture<Optional<String>> readiness) {
        return readiness
                .completeOnTimeout(Optional.of("the event loop is not responding"), 1, SECONDS)
                .thenApply(unreadyReason -> unreadyReason
                        .map(reason -> Reply.ofError(503, "NOT_READY", reason))
                        .orElseGet(() -> Reply.ofObject(json -> json.writeBooleanProperty("ready", true))));
    }

    private static CompletableFuture<Reply> getMetrics(
            Exchange exchange, boolean allNodes, List<MetricValues> ownMetrics) {
        return callAdmin(
                exchange,
                AdminRequest.newBuilder().setMetrics(MetricsRequest.newBuilder().setAllNodes(allNodes)),
                response -> createMetricsReply(
                        exchange, response.getMetrics().toBuilder().addAllNodes(ownMetrics), allNodes));
    }

    /** A gateway's own metrics matter most while the cluster refuses its token, so they need no coordinator. */
    private static CompletableFuture<Reply> getLocalMetrics(Exchange exchange, Backend backend) {
        List<MetricValues> ownMetrics = backend.findOwnMetrics().stream().toList();
        CompletableFuture<Reply> reply = getMetrics(exchange, /* allNodes= */ false, ownMetrics);
        return ownMetrics.isEmpty()
                ? reply
                : reply.exceptionally(_ -> createMetricsReply(
                        exchange, FleetMetrics.newBuilder().addAllNodes(ownMetrics), /* labelsNodes= */ false));
    }

    private static Reply createMetricsReply(Exchange exchange, FleetMetrics.Builder metrics, boolean labelsNodes) {
        byte[] text = PrometheusText.format(metrics.build(), labelsNodes).getBytes(UTF_8);
        return exchange.acceptsGzip()
                ? Reply.ofBytes(PrometheusText.CONTENT_TYPE, compressBytes(text))
                        .withHeaders(Map.of("Content-Encoding", "gzip"))
                : Reply.ofBytes(PrometheusText.CONTENT_TYPE, text);
    }

    private static byte[] compressBytes(byte[] content) {
        var compressed = new ByteArrayOutputStream();
        try (var output = new GZIPOutputStream(compressed)) {
            output.write(content);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return compressed.toByteArray();
    }

    private static CompletableFuture<Reply> getStatus(Exchange exchange) {
        return callAdmin(
                exchange,
                AdminRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance()),
                response -> Reply.ofList(
                        json -> AdminJson.writeStatusFields(json, response.getStatus()),
                        "nodes",
                        response.getStatus().getNodesList(),
                        AdminJson::writeMessage));
    }

    private static CompletableFuture<Reply> getTraces(Exchange exchange) {
        TracesRequest.Builder request = TracesRequest.newBuilder();
        String queryId = exchange.findParameter("query_id");
        if (queryId != null) {
            if (!queryId.matches("\\p{XDigit}{16}")) {
                throw ShuntException.invalidArgument("query_id=\"" + queryId + "\", expected 16 hexadecimal digits");
            }
            request.setQueryId(HexFormat.fromHexDigitsToLong(queryId));
        }
        return callAdmin(
                exchange,
                AdminRequest.newBuilder().setTraces(request),
                response -> Reply.ofList(
                        _ -> {}, "queries", response.getTraces().getQueriesList(), AdminJson::writeQueryRecord));
    }

    private static CompletableFuture<Reply> callAdmin(
            Exchange exchange, AdminRequest.Builder request, Function<AdminResponse, Reply> formatter) {
        return exchange.call(client -> WireClient.of(client).callAdmin(request.build(), COLLECTION_TIMEOUT))
                .thenApplyAsync(formatter, exchange.getBulkExecutor());
    }
}
