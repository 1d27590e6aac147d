package io.shunt.bench.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.ChannelPool;
import io.netty.channel.pool.SimpleChannelPool;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.Future;
import io.shunt.transport.NettyEventLoop;
import io.shunt.transport.Sockets;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One caller's persistent HTTP/1.1 connections to one server. Only the loop calls it, and they close with the loop. */
final class HttpEndpoint {
    record Response(boolean isOk, String body) {}

    private final InetSocketAddress address;
    private final String authorization;
    private final ChannelPool pool;

    HttpEndpoint(NettyEventLoop loop, InetSocketAddress address, @Nullable SslContext tls, String token) {
        this.address = address;
        authorization = "Bearer " + token;
        var initializer = new AbstractChannelPoolHandler() {
            @Override
            public void channelCreated(Channel channel) {
                if (tls != null) {
                    channel.pipeline()
                            .addLast(tls.newHandler(channel.alloc(), address.getHostString(), address.getPort()));
                }
                channel.pipeline()
                        .addLast(
                                new HttpClientCodec(),
                                new HttpObjectAggregator(Integer.MAX_VALUE),
                                new ResponseHandler());
            }
        };
        pool = new SimpleChannelPool(Sockets.createBootstrap(loop, _ -> {}).remoteAddress(address), initializer);
    }

    /** Sends a request on an idle or new connection. Cancelling the future closes that connection. */
    CompletableFuture<Response> sendRequest(HttpMethod method, String path, HttpHeaders headers, byte[] body) {
        var request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, method, path, Unpooled.wrappedBuffer(body));
        request.headers()
                .add(headers)
                .set(HttpHeaderNames.HOST, address.getHostString() + ":" + address.getPort())
                .set(HttpHeaderNames.AUTHORIZATION, authorization)
                .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
        var response = new CompletableFuture<Response>();
        Future<Channel> acquisition = pool.acquire();
        var _ = acquisition.addListener(_ -> {
            if (!acquisition.isSuccess()) {
                response.completeExceptionally(acquisition.cause());
                return;
            }
            Channel channel = acquisition.getNow();
            channel.pipeline().get(ResponseHandler.class).response = response;
            var _ = response.whenComplete((_, failure) -> {
                var _ = failure == null ? pool.release(channel) : channel.close();
            });
            var _ = channel.writeAndFlush(request);
        });
        return response;
    }

    private static final class ResponseHandler extends SimpleChannelInboundHandler<FullHttpResponse> {
        private CompletableFuture<Response> response = new CompletableFuture<>();

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse message) {
            if (!HttpUtil.isKeepAlive(message)) {
                var _ = context.close();
            }
            response.complete(new Response(
                    message.status().code() == 200, message.content().toString(UTF_8)));
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            response.completeExceptionally(new IOException("the connection closed before the response"));
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            response.completeExceptionally(cause);
        }
    }
}
