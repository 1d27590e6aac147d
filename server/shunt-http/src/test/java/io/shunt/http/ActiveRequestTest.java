package io.shunt.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.shunt.protocol.OutcomeRecorder;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ActiveRequestTest {
    @Test
    void withholdsResultWhoseFirstChunkIsEncodedAfterTheDeadline() throws IOException {
        Route route = Route.createPublicGet("/late", _ -> CompletableFuture.completedFuture(createLateReply()));
        try (var server = new TestServer(TestServer.LIMITS, null)) {
            EmbeddedChannel channel = connect(server, List.of(route), new LoadShedder(Runnable::run, System::nanoTime));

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
        var nowNanos = new AtomicLong();
        Queue<Runnable> backendQueue = new ArrayDeque<>();
        var shedder = new LoadShedder(backendQueue::add, nowNanos::get);
        for (int count = 0; count < 5; count++) {
            Optional.ofNullable(backendQueue.poll()).ifPresent(Runnable::run);
            nowNanos.addAndGet(MILLISECONDS.toNanos(2));
            var _ = shedder.shouldRefuse(Runnable::run, 0);
            nowNanos.addAndGet(MILLISECONDS.toNanos(100));
        }
        try (var server = new TestServer(TestServer.LIMITS, null)) {
            EmbeddedChannel channel = connect(server, QueryRoutes.createRoutes(), shedder);
            var head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/v1/screen");
            head.headers().set("Authorization", "Bearer " + TestServer.TOKEN);

            channel.writeInbound(
                    head,
                    new DefaultLastHttpContent(
                            Unpooled.copiedBuffer(body.replace("PADDING", "x".repeat(1_000)), UTF_8)));

            assertThat(channel.<HttpResponse>readOutbound().status().code()).isEqualTo(expectedStatus);
            channel.finishAndReleaseAll();
        }
    }

    private static EmbeddedChannel connect(TestServer server, List<Route> routes, LoadShedder shedder) {
        var router = new Router(server.getBackend(), routes, TestServer.LIMITS, Runnable::run);
        var context = new ServerContext(
                TestServer.LIMITS,
                router,
                shedder,
                OutcomeRecorder.NONE,
                new ByteBudget(0),
                new ByteBudget(0),
                new LongAdder(),
                server.metrics);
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
