package io.shunt.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.shunt.client.ShuntClient;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.metrics.OutcomeRecorder;
import io.shunt.protocol.wire.TokenRole;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ActiveRequestTest {
    private final Queue<Runnable> bulkTasks = new ArrayDeque<>();

    @Test
    void withholdsResultWhoseFirstChunkIsEncodedAfterTheDeadline() throws IOException {
        Route route = Route.createPublicGet("/late", _ -> CompletableFuture.completedFuture(createLateReply()));
        try (var server = new TestServer(TestServer.LIMITS, null)) {
            EmbeddedChannel channel =
                    connect(server.getBackend(), List.of(route), new LoadShedder(Runnable::run, System::nanoTime));

            channel.writeInbound(
                    new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/late"),
                    LastHttpContent.EMPTY_LAST_CONTENT);

            assertThat(channel.<HttpResponse>readOutbound().status().code()).isEqualTo(504);
            channel.finishAndReleaseAll();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"deadline_ms": 150, "unparsed": "PADDING"}   | 429
            {"unparsed": "PADDING", "deadline_ms": 150.5} | 429
            {"deadline_ms": 30000, "unparsed": "PADDING"} | 400
            {"unparsed": "PADDING"}                       | 400
            """)
    void refusesUnparsedQueryIfAStandingQueueIsTooLongForItsDeadline(String body, int expectedStatus)
            throws IOException {
        try (var server = new TestServer(TestServer.LIMITS, null)) {
            assertThat(sendToOverloadedServer(server, body, true)).isEqualTo(expectedStatus);
        }
    }

    @Test
    void reportsNoOverloadWithoutACatalogMajority() throws IOException {
        try (var server = new TestServer(TestServer.LIMITS, null)) {
            assertThat(sendToOverloadedServer(server, "{\"deadline_ms\": 150}", false))
                    .isEqualTo(503);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void timesOutAQueryThatWaitsForItsBodyOrItsParser(boolean isBodyComplete) throws Exception {
        try (var server = new TestServer(TestServer.LIMITS, null)) {
            EmbeddedChannel channel = connect(
                    server.getBackend(),
                    QueryRoutes.createRoutes(server.getBackend()),
                    new LoadShedder(Runnable::run, () -> 0));
            var head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/v1/screen");
            head.headers().set("Authorization", "Bearer " + TestServer.TOKEN);
            var body = Unpooled.copiedBuffer("{\"deadline_ms\": 1, \"scans\": []}" + " ".repeat(20_000), UTF_8);

            channel.writeInbound(
                    head, isBodyComplete ? new DefaultLastHttpContent(body) : new DefaultHttpContent(body));
            Thread.sleep(20);
            channel.runPendingTasks();

            assertThat(channel.<HttpResponse>readOutbound())
                    .extracting(response -> response.status().code())
                    .isEqualTo(504);
            bulkTasks.forEach(Runnable::run);
            channel.runPendingTasks();
            assertThat(channel.outboundMessages()).isEmpty();
            assertThat(server.hasMessage()).isFalse();
            channel.finishAndReleaseAll();
        }
    }

    /** Where the server learns that a body does not fit, and where {@code deadline_ms} is. */
    enum Upload {
        DEADLINE_FIRST,
        DEADLINE_LAST_AND_SPLIT,
        CHUNKED,
        AWAITING_CONTINUE
    }

    @ParameterizedTest
    @EnumSource
    void refusesALargeScreenByItsDeadlineWithAFullUploadBudgetAndNoMajority(Upload upload) throws IOException {
        try (var server = new TestServer(TestServer.LIMITS, null)) {
            var hasMajority = new CompletableFuture<Boolean>();
            // maxBufferedBytes=30000 admits one of the two bodies.
            var router = new Router(
                    new FixedMajorityBackend(server.getBackend(), hasMajority),
                    QueryRoutes.createRoutes(server.getBackend()),
                    HttpLimits.createForHeap(180_000),
                    bulkTasks::add);
            EmbeddedChannel admitted = sendLargeScreen(router, 30_000, Upload.DEADLINE_FIRST);
            EmbeddedChannel refused = sendLargeScreen(router, 150, upload);

            // HttpConnection compares a due timer with System.nanoTime, so the test reads the timer's delay instead.
            long timerDelayNanos = refused.runScheduledPendingTasks();
            hasMajority.complete(false);
            refused.runPendingTasks();
            assertThat(refused.<HttpResponse>readOutbound().status().code()).isEqualTo(503);
            refused.finishAndReleaseAll();
            admitted.finishAndReleaseAll();

            // The limit is deadline_ms=150 plus ActiveRequest.TIMEOUT_MARGIN_NANOS.
            assertThat(timerDelayNanos).isBetween(0L, MILLISECONDS.toNanos(160));
        }
    }

    @Test
    void doesNotBlameTheParserForAQueryThatHasStarted() throws Exception {
        try (var server = new TestServer(TestServer.LIMITS, null)) {
            Route route = Route.createPost(
                    "/v1/screen", TokenRole.CONTROLLER, exchange -> exchange.call(_ -> new CompletableFuture<>()));
            EmbeddedChannel channel =
                    connect(server.getBackend(), List.of(route), new LoadShedder(Runnable::run, () -> 0));
            var head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/v1/screen");
            head.headers().set("Authorization", "Bearer " + TestServer.TOKEN);

            channel.writeInbound(
                    head, new DefaultLastHttpContent(Unpooled.copiedBuffer("{\"deadline_ms\": 1}", UTF_8)));
            Thread.sleep(20);
            channel.runPendingTasks();

            FullHttpResponse response = channel.readOutbound();
            assertThat(response.content().toString(UTF_8))
                    .contains("while the query ran")
                    .doesNotContain("pars");
            channel.finishAndReleaseAll();
        }
    }

    @ParameterizedTest
    @CsvSource({"false, 4, 5", "false, 6, 1", "true, 100, 101"})
    void boundsThePipelinedRequestsOfACallerWithoutAToken(boolean hasToken, int waitingCount, int expectedReplyCount)
            throws IOException {
        try (var server = new TestServer(TestServer.LIMITS, null)) {
            var reply = new CompletableFuture<Reply>();
            Route route = hasToken ? Route.createGet("/slow", _ -> reply) : Route.createPublicGet("/slow", _ -> reply);
            EmbeddedChannel channel =
                    connect(server.getBackend(), List.of(route), new LoadShedder(Runnable::run, () -> 0));
            var head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/slow");
            head.headers().set("Authorization", "Bearer " + TestServer.TOKEN).add("a", Collections.nCopies(100, ""));

            for (int count = 0; count <= waitingCount; count++) {
                channel.writeInbound(head, LastHttpContent.EMPTY_LAST_CONTENT);
            }
            reply.complete(Reply.ofObject(_ -> {}));
            channel.runPendingTasks();

            assertThat(channel.outboundMessages()).hasSize(expectedReplyCount);
            assertThat(channel.isOpen()).isEqualTo(expectedReplyCount > waitingCount);
            channel.finishAndReleaseAll();
        }
    }

    /** Returns the request's channel, whose clock is frozen. */
    private static EmbeddedChannel sendLargeScreen(Router router, int deadlineMillis, Upload upload) {
        EmbeddedChannel channel = connect(router, new LoadShedder(Runnable::run, () -> 0));
        channel.freezeTime();
        String body = upload == Upload.DEADLINE_LAST_AND_SPLIT
                ? " ".repeat(20_000) + "{\"scans\": [], \"deadline_ms\": %d}".formatted(deadlineMillis)
                : "{\"deadline_ms\": %d, \"scans\": []}".formatted(deadlineMillis) + " ".repeat(20_000);
        var head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/v1/screen");
        head.headers().set("Authorization", "Bearer " + TestServer.TOKEN);
        if (upload != Upload.CHUNKED) {
            head.headers().setInt("Content-Length", body.length());
        }
        if (upload == Upload.AWAITING_CONTINUE) {
            head.headers().set("Expect", "100-continue");
            channel.writeInbound(head);
        } else {
            int splitIndex = body.length() - 10;
            channel.writeInbound(
                    head,
                    new DefaultHttpContent(Unpooled.copiedBuffer(body.substring(0, splitIndex), UTF_8)),
                    new DefaultLastHttpContent(Unpooled.copiedBuffer(body.substring(splitIndex), UTF_8)));
        }
        return channel;
    }

    /** Returns the status of the response. */
    private int sendToOverloadedServer(TestServer server, String body, boolean hasMajority) {
        var nowNanos = new AtomicLong();
        Queue<Runnable> backendQueue = new ArrayDeque<>();
        var shedder = new LoadShedder(backendQueue::add, nowNanos::get);
        for (int count = 0; count < 5; count++) {
            Optional.ofNullable(backendQueue.poll()).ifPresent(Runnable::run);
            nowNanos.addAndGet(MILLISECONDS.toNanos(2));
            var _ = shedder.shouldRefuse(Runnable::run, 0);
            nowNanos.addAndGet(MILLISECONDS.toNanos(100));
        }
        EmbeddedChannel channel = connect(
                new FixedMajorityBackend(server.getBackend(), CompletableFuture.completedFuture(hasMajority)),
                QueryRoutes.createRoutes(server.getBackend()),
                shedder);
        var head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/v1/screen");
        head.headers().set("Authorization", "Bearer " + TestServer.TOKEN);

        channel.writeInbound(
                head,
                new DefaultLastHttpContent(Unpooled.copiedBuffer(body.replace("PADDING", "x".repeat(1_000)), UTF_8)));

        int status = channel.<HttpResponse>readOutbound().status().code();
        channel.finishAndReleaseAll();
        return status;
    }

    /** Answers on the calling thread, as an {@link EmbeddedChannel} requires. */
    private record FixedMajorityBackend(Backend delegate, CompletableFuture<Boolean> hasMajority) implements Backend {
        @Override
        public CompletableFuture<Boolean> confirmMajority() {
            return hasMajority;
        }

        @Override
        public ShuntClient findClient(ByteString tokenHash) {
            return delegate.findClient(tokenHash);
        }

        @Override
        public boolean lacksRole(ByteString tokenHash, TokenRole role) {
            return delegate.lacksRole(tokenHash, role);
        }

        @Override
        public Executor getExecutor() {
            return delegate.getExecutor();
        }

        @Override
        public OutcomeRecorder getOutcomeRecorder() {
            return delegate.getOutcomeRecorder();
        }

        @Override
        public CompletableFuture<Optional<String>> checkReadiness() {
            return delegate.checkReadiness();
        }
    }

    private EmbeddedChannel connect(Backend backend, List<Route> routes, LoadShedder shedder) {
        return connect(new Router(backend, routes, TestServer.LIMITS, bulkTasks::add), shedder);
    }

    private static EmbeddedChannel connect(Router router, LoadShedder shedder) {
        var context = new ServerContext(
                TestServer.LIMITS,
                router,
                shedder,
                OutcomeRecorder.NONE,
                new ByteBudget(0),
                new ByteBudget(0),
                _ -> Runnable::run,
                new LongAdder(),
                new Metrics());
        var channel = new EmbeddedChannel();
        channel.pipeline().addLast(new HttpConnection(channel, context));
        return channel;
    }

    private static Reply createLateReply() {
        long deadlineNanos = System.nanoTime() + MILLISECONDS.toNanos(200);
        return new Reply(Reply.JSON_TYPE, 0, deadlineNanos, _ -> () -> {
            LockSupport.parkNanos(deadlineNanos - System.nanoTime());
            return System.nanoTime() - deadlineNanos <= 0;
        });
    }
}
