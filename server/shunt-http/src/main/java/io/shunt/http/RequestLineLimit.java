package io.shunt.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.TooLongHttpLineException;
import java.util.concurrent.Semaphore;

/**
 * Lets the request line of the feed be long, because its cursor has an entry for each replica group. The decoder buffers a line before
 * any token is known, so only a few connections may have a long one in progress. One instance serves one connection.
 */
final class RequestLineLimit {
    static final int MAX_FEED_LINE_BYTES = 192 << 10;
    static final int MAX_LONG_LINE_COUNT = 256;
    private static final int MAX_LINE_BYTES = 4 << 10;

    /** Exceeds a short line and the largest headers. */
    private static final int MAX_UNCOUNTED_BYTES = 16 << 10;

    private final Semaphore permits;

    /** What the decoder has received since its last message. */
    private long undecodedBytes;

    private boolean hasPermit;

    /** {@code permits} has {@link #MAX_LONG_LINE_COUNT} permits for the whole server. */
    RequestLineLimit(Semaphore permits) {
        this.permits = permits;
    }

    ChannelHandler createHandlerBeforeDecoder() {
        return new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                undecodedBytes += ((ByteBuf) message).readableBytes();
                context.fireChannelRead(message);
                if (undecodedBytes > MAX_UNCOUNTED_BYTES
                        && !hasPermit
                        && context.channel().isOpen()) {
                    hasPermit = permits.tryAcquire();
                    if (!hasPermit) {
                        var _ = context.close();
                    }
                }
            }

            @Override
            public void channelInactive(ChannelHandlerContext context) {
                releasePermit();
                context.fireChannelInactive();
            }
        };
    }

    ChannelHandler createHandlerAfterDecoder() {
        return new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                releasePermit();
                if (message instanceof HttpRequest head
                        && head.uri().length() > MAX_LINE_BYTES
                        && !head.uri().startsWith(DecisionRoutes.FEED_PATH + "?")) {
                    head.setDecoderResult(DecoderResult.failure(
                            new TooLongHttpLineException("the request line exceeds size_bytes=" + MAX_LINE_BYTES)));
                }
                context.fireChannelRead(message);
            }
        };
    }

    private void releasePermit() {
        undecodedBytes = 0;
        if (hasPermit) {
            hasPermit = false;
            permits.release();
        }
    }
}
