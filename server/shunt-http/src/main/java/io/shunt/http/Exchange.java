package io.shunt.http;

import static java.util.Objects.requireNonNull;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.shunt.api.ShuntException;
import io.shunt.client.ShuntClient;
import io.shunt.json.JsonInput;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.LargeRequestQueue;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One admitted request, as its {@link Route.Handler} sees it. */
final class Exchange {
    static final String IDEMPOTENCY_KEY_HEADER = "Idempotency-Key";

    /** About a thousand scans. */
    private static final int MAX_UNQUEUED_BODY_BYTES = 256 << 10;

    private static final int HEAP_TO_BODY_RATIO = 6;

    private final Route route;
    private final @Nullable ShuntClient client;
    private final Map<String, List<String>> parameters;
    private final HttpHeaders headers;
    private final RequestBody body;
    private final Executor bulkExecutor;
    private final LargeRequestQueue largeRequests;
    private final long arrivalNanos;
    private final CompletableFuture<@Nullable Void> abandonment = new CompletableFuture<>();
    private long queryId;
    private volatile boolean hasStartedCall;

    Exchange(
            Route route,
            @Nullable ShuntClient client,
            Map<String, List<String>> parameters,
            HttpHeaders headers,
            RequestBody body,
            Executor bulkExecutor,
            LargeRequestQueue largeRequests,
            long arrivalNanos) {
        this.largeRequests = largeRequests;
        this.route = route;
        this.client = client;
        this.parameters = parameters;
        this.headers = headers;
        this.body = body;
        this.bulkExecutor = bulkExecutor;
        this.arrivalNanos = arrivalNanos;
    }

    /** Runs the route's handler on the complete request. {@code queryId} is 0 unless it is a query. */
    CompletableFuture<Reply> start(long queryId, long timeoutNanos) {
        this.queryId = queryId;
        if (!hasScans() || body.getByteCount() <= MAX_UNQUEUED_BODY_BYTES) {
            return runHandler(CompletableFuture.completedFuture(this));
        }
        CompletableFuture<Exchange> turn = new CompletableFuture<>();
        CompletableFuture<Reply> reply = runHandler(turn);
        Cancellable entry = largeRequests.addRequest(
                HEAP_TO_BODY_RATIO * body.getByteCount(), arrivalNanos + timeoutNanos, () -> turn.complete(this));
        var _ = abandonment.thenRun(() -> turn.complete(this));
        return reply.whenComplete((_, _) -> entry.cancel());
    }

    boolean hasScans() {
        return QueryRoutes.takesScans(route);
    }

    private CompletableFuture<Reply> runHandler(CompletableFuture<Exchange> turn) {
        return turn.thenComposeAsync(
                _ -> abandonment.isDone()
                        ? CompletableFuture.failedFuture(new CancellationException())
                        : route.handler().handle(this),
                body.isLarge() ? bulkExecutor : Runnable::run);
    }

    /** Cancels every tracked call, because the caller disconnected. */
    void abandon() {
        abandonment.complete(null);
    }

    /** Any thread may call it. */
    boolean isAbandoned() {
        return abandonment.isDone();
    }

    boolean hasToken() {
        return client != null;
    }

    /** Returns whether the handler has parsed the request and passed it to the client. Any thread may call it. */
    boolean hasStartedCall() {
        return hasStartedCall;
    }

    /** Starts a call on the client of the request's token, and cancels it if the caller disconnects. */
    <T> CompletableFuture<T> call(Function<ShuntClient, CompletableFuture<T>> starter) {
        CompletableFuture<T> call = starter.apply(requireNonNull(client, "the route takes no token"));
        hasStartedCall = true;
        var _ = abandonment.thenRun(() -> call.cancel(false));
        return call;
    }

    long getQueryId() {
        return queryId;
    }

    @Nullable
    String findIdempotencyKey() {
        return headers.get(IDEMPOTENCY_KEY_HEADER);
    }

    /** A caller that gives gzip a weight gets no compression, which it must accept too. */
    boolean acceptsGzip() {
        return headers.containsValue(HttpHeaderNames.ACCEPT_ENCODING, HttpHeaderValues.GZIP, /* ignoreCase= */ true);
    }

    RequestBody getBody() {
        return body;
    }

    <T> T readBody(Function<JsonInput, T> reader) {
        return JsonInput.readDocument(body.openStream(), reader);
    }

    /** Returns the executor for work that grows with the input, which would delay an I/O thread's other connections. */
    Executor getBulkExecutor() {
        return bulkExecutor;
    }

    /** Returns the {@link System#nanoTime} at which the request's headers arrived, from which its deadline counts. */
    long getArrivalNanos() {
        return arrivalNanos;
    }

    @Nullable
    String findParameter(String name) {
        List<String> values = parameters.get(name);
        return values == null ? null : values.getFirst();
    }

    @Nullable
    Long findIntegerParameter(String name, long min, long max) {
        String text = findParameter(name);
        if (text == null) {
            return null;
        }
        long value = text.matches("[0-9]{1,18}") ? Long.parseLong(text) : -1;
        if (value < min || value > max) {
            throw ShuntException.invalidArgument("%s=\"%s\", expected an integer %s"
                    .formatted(
                            name, text, max == Long.MAX_VALUE ? "of at least " + min : "from " + min + " to " + max));
        }
        return value;
    }
}
