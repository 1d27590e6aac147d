package io.shunt.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class ActiveRequestTest {
    @Test
    void withholdsResultWhoseFirstChunkIsEncodedAfterTheDeadline() throws IOException {
        Route route = Route.createPublicGet("/late", _ -> CompletableFuture.completedFuture(createLateReply()));
        try (var server = new TestServer(TestServer.LIMITS, null)) {
            var router = new Router(server.getBackend(), List.of(route), TestServer.LIMITS, Runnable::run);
            var context =
                    new ServerContext(TestServer.LIMITS, router, new ByteBudget(0), new LongAdder(), server.metrics);
            var channel = new EmbeddedChannel();
            channel.pipeline().addLast(new HttpConnection(channel, context));

            channel.writeInbound(
                    new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/late"),
                    LastHttpContent.EMPTY_LAST_CONTENT);

            assertThat(channel.<HttpResponse>readOutbound().status().code()).isEqualTo(504);
            channel.finishAndReleaseAll();
        }
    }

    private static Reply createLateReply() {
        long deadlineNanos = System.nanoTime() + MILLISECONDS.toNanos(200);
        return new Reply(200, Reply.JSON_TYPE, Map.of(), 0, deadlineNanos, _ -> () -> {
            LockSupport.parkNanos(deadlineNanos - System.nanoTime());
            return System.nanoTime() - deadlineNanos <= 0;
        });
    }
}
