package io.shunt.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.shunt.transport.Sockets;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Requests that wait in a real socket while the I/O thread is blocked. */
@EnabledOnOs(OS.LINUX)
class SocketBacklogTest {
    private final TestServer server = new TestServer(TestServer.LIMITS, null);
    private final Router router = new Router(
            server.getBackend(), QueryRoutes.createRoutes(server.getBackend()), TestServer.LIMITS, Runnable::run);
    private final EventLoopGroup ioThread = new MultiThreadIoEventLoopGroup(1, Sockets.createIoHandlerFactory());
    private final CompletableFuture<Void> resumed = new CompletableFuture<>();

    SocketBacklogTest() throws IOException {}

    @AfterEach
    void closeServer() {
        resumed.complete(null);
        ioThread.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        server.close();
    }

    @Test
    void countsTheWaitInTheSocketAgainstTheDeadline() throws Exception {
        try (var connection = new RawConnection(connectToBlockedThread())) {
            connection.send(RawConnection.formatPost("/v1/screen", "{\"deadline_ms\": 60000, \"scans\": []}"));
            Thread.sleep(1_100);
            // A later request of the same token must not make this one exceed the rate limit.
            var laterRequest = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/v1/screen");
            laterRequest.headers().set("Authorization", "Bearer " + TestServer.TOKEN);
            assertThat(router.routeRequest(laterRequest, System.nanoTime())).isInstanceOf(Router.Admitted.class);
            resumed.complete(null);

            assertThat(server.takeMessage().getRequest().getTimeoutMicros()).isLessThan(59_000_000);
        }
    }

    @Test
    void dropsAWaitingRequestWhoseCallerHasClosedTheConnection() throws Exception {
        try (Socket socket = connectToBlockedThread();
                var connection = new RawConnection(socket)) {
            connection.send("GET /unknown HTTP/1.1\r\n\r\n");
            socket.shutdownOutput();
            Thread.sleep(100);
            resumed.complete(null);

            assertThat(connection.isClosedByServer()).isTrue();
        }
    }

    private Socket connectToBlockedThread() throws IOException {
        var context = new ServerContext(
                TestServer.LIMITS,
                router,
                new LoadShedder(Runnable::run, () -> 0),
                server.getBackend().getOutcomeRecorder(),
                new ByteBudget(1 << 20),
                new ByteBudget(1 << 20),
                _ -> Runnable::run,
                new LongAdder(),
                server.metrics);
        Channel listener = new ServerBootstrap()
                .group(ioThread)
                .channelFactory(Sockets::createServerChannel)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        resumed.join();
                        channel.pipeline().addLast(new HttpServerCodec(), new HttpConnection(channel, context));
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), 0)
                .syncUninterruptibly()
                .channel();
        return new Socket(InetAddress.getLoopbackAddress(), ((InetSocketAddress) listener.localAddress()).getPort());
    }
}
