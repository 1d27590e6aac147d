package io.shunt.bench.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.shunt.api.QueryResult;
import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.api.SweepRequest;
import io.shunt.client.ScreenResult;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.workload.load.Caller;
import io.shunt.workload.load.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/**
 * A plain HTTP caller. It resends the scans of a screen that were not confirmed as stored.
 *
 * @param routes draws the server of a request, followed by the server of its repetition if there is one
 */
record HttpCaller(EventLoop loop, Supplier<List<HttpEndpoint>> routes) implements Caller {
    private static final Duration RESEND_ATTEMPT_TIMEOUT = Duration.ofSeconds(1);
    private static final long RESEND_TIMEOUT_NANOS = SECONDS.toNanos(30);

    @Override
    public CompletableFuture<ScreenResult> screen(ScreenRequest request, long startNanos) {
        return postRequest(
                        "/v1/screen",
                        json -> QueryJson.writeScans(json, request.scans()),
                        startNanos,
                        request.deadline())
                .thenApply(body -> {
                    boolean isStored = body.required("stored").booleanValue();
                    return new ScreenResult(
                            QueryJson.readResult(body),
                            isStored,
                            isStored ? CompletableFuture.allOf() : resendScans(request.scans()));
                });
    }

    @Override
    public CompletableFuture<QueryResult> sweep(SweepRequest request, long startNanos) {
        return postRequest("/v1/sweep", json -> QueryJson.writeSweep(json, request), startNanos, request.deadline())
                .thenApply(QueryJson::readResult);
    }

    @Override
    public CompletableFuture<Void> store(List<Scan> scans, Duration timeout) {
        return postRequest("/v1/scans", json -> QueryJson.writeScans(json, scans), loop.nanoTime(), timeout)
                .thenRun(() -> {});
    }

    private CompletableFuture<Void> resendScans(List<Scan> scans) {
        return Futures.retry(loop, loop.nanoTime() + RESEND_TIMEOUT_NANOS, () -> store(scans, RESEND_ATTEMPT_TIMEOUT));
    }

    private CompletableFuture<JsonNode> postRequest(
            String path, Consumer<JsonGenerator> fieldWriter, long startNanos, Duration deadline) {
        HttpHeaders headers = new DefaultHttpHeaders()
                .set(
                        "Idempotency-Key",
                        Long.toHexString(ThreadLocalRandom.current().nextLong()));
        List<HedgedCall.Attempt> attempts = routes.get().stream()
                .<HedgedCall.Attempt>map(endpoint -> remainingNanos -> endpoint.sendRequest(
                        HttpMethod.POST, path, headers, QueryJson.encodeRequest(remainingNanos, fieldWriter)))
                .toList();
        return HedgedCall.start(loop, attempts, startNanos, deadline.toNanos());
    }
}
