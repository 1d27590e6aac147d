package io.shunt.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.shunt.api.ErrorCode;
import io.shunt.protocol.wire.FleetMetrics;
import io.shunt.protocol.wire.MetricValues;
import io.shunt.transport.Sockets;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Serves one node's readiness and metrics without a token, so that it works during a catalog outage. Only callers on
 * loopback get the metrics, and the reason why the node is not ready.
 */
public final class MonitorServer implements AutoCloseable {
    private static final int MAX_CONNECTION_COUNT = 64;
    private static final int CONNECTION_TIMEOUT_SECONDS = 10;

    /** The state of a node. The server's thread calls it, so it must not block. */
    public interface Source {
        /** Completes with an empty value if the node is ready, and otherwise with what it is waiting for. */
        CompletableFuture<Optional<String>> checkReadiness();

        CompletableFuture<Map<String, Double>> collectMetrics();
    }

    private final EventLoopGroup ioThread = new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("monitor", /* daemon= */ true), Sockets.createIoHandlerFactory());
    private final Source source;
    private final ChannelFuture binding;
    private int connectionCount;

    private MonitorServer(InetSocketAddress address, Source source) {
        this.source = source;
        binding = new ServerBootstrap()
                .group(ioThread)
                .channelFactory(Sockets::createServerChannel)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        acceptConnection(channel);
                    }
                })
                .bind(address);
    }

    public static MonitorServer start(InetSocketAddress address, Source source) throws IOException {
        var server = new MonitorServer(address, source);
        Throwable failure = server.binding.awaitUninterruptibly().cause();
        if (failure != null) {
            server.close();
            throw new IOException("cannot listen on monitor_address=" + address + ": " + failure.getMessage(), failure);
        }
        return server;
    }

    public InetSocketAddress getAddress() {
        return (InetSocketAddress) binding.channel().localAddress();
    }

    @Override
    public void close() {
        ioThread.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
    }

    private void acceptConnection(Channel channel) {
        var timer = channel.eventLoop()
                .schedule(
                        () -> {
                            var _ = channel.close();
                        },
                        CONNECTION_TIMEOUT_SECONDS,
                        SECONDS);
        var _ = channel.closeFuture().addListener(_ -> {
            connectionCount--;
            timer.cancel(false);
        });
        if (++connectionCount > MAX_CONNECTION_COUNT) {
            var _ = channel.close();
        } else {
            channel.pipeline().addLast(new HttpServerCodec()).addLast(new RequestHandler());
        }
    }

    static CompletableFuture<Reply> createReply(HttpRequest request, InetAddress callerAddress, Source source) {
        boolean isLocal = callerAddress.isLoopbackAddress();
        return switch (request.method() + " " + new QueryStringDecoder(request.uri()).rawPath()) {
            case "GET /health/ready" ->
                MonitoringRoutes.createReadinessReply(source.checkReadiness()
                        .thenApply(reason -> isLocal ? reason : reason.map(_ -> "the node is not ready")));
            case "GET /metrics" ->
                isLocal
                        ? source.collectMetrics()
                                .thenApplyAsync(MonitorServer::formatMetrics)
                                .completeOnTimeout(
                                        Reply.ofError(503, "NOT_READY", "the event loop is not responding"), 5, SECONDS)
                        : CompletableFuture.completedFuture(Reply.ofError(
                                ErrorCode.PERMISSION_DENIED,
                                "this port serves metrics to loopback only; use /metrics/cluster of a coordinator"));
            default ->
                CompletableFuture.completedFuture(
                        Reply.ofError(404, "NOT_FOUND", "expected GET /health/ready or GET /metrics"));
        };
    }

    private static Reply formatMetrics(Map<String, Double> valueByName) {
        FleetMetrics.Builder metrics = FleetMetrics.newBuilder();
        MetricValues.Builder node = metrics.addNodesBuilder();
        valueByName.forEach(
                (name, value) -> node.addValuesBuilder().setName(name).setValue(value));
        return Reply.ofBytes(
                PrometheusText.CONTENT_TYPE,
                PrometheusText.format(metrics.build(), /* labelsNodes= */ false).getBytes(UTF_8));
    }

    /** Answers a connection's first request, and closes it. */
    private final class RequestHandler extends SimpleChannelInboundHandler<HttpRequest> {
        private boolean hasRequest;

        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpRequest request) {
            if (!hasRequest) {
                hasRequest = true;
                var caller = (InetSocketAddress) context.channel().remoteAddress();
                var _ = createReply(request, caller.getAddress(), source)
                        .exceptionally(Reply::ofFailure)
                        .thenAcceptAsync(reply -> writeReply(context, reply), context.executor());
            }
        }

        private static void writeReply(ChannelHandlerContext context, Reply reply) {
            var response =
                    new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(reply.status()));
            BooleanSupplier partWriter = reply.body().open(new ByteBufOutputStream(response.content()));
            while (partWriter.getAsBoolean()) {}
            reply.headers().forEach(response.headers()::set);
            response.headers().set(HttpHeaderNames.CONTENT_TYPE, reply.contentType());
            HttpUtil.setContentLength(response, response.content().readableBytes());
            HttpUtil.setKeepAlive(response, false);
            var _ = context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            var _ = context.close();
        }
    }
}
