package io.shunt.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.util.Date;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes one {@link Reply}. A small body has a {@code Content-Length}. A large one is produced a chunk at a time, each
 * after the socket took the previous one, so it is never whole in memory and other connections run in between. The further chunks are
 * encoded on another thread, because many large replies, or one whose code is not compiled yet, would delay the small ones.
 */
final class ReplyWriter {
    private static final int CHUNK_BYTES = 64 << 10;

    private final Channel channel;
    private final Executor encodeExecutor;
    private final Runnable onProgress;
    private final Runnable onFinished;
    private final HttpResponse head;
    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream(512);
    private final BooleanSupplier partWriter;
    private boolean hasMoreParts = true;

    /** Produces the first chunk, so that an exception from a small body leaves the connection usable. */
    ReplyWriter(Channel channel, Reply reply, Executor encodeExecutor, Runnable onProgress, Runnable onFinished) {
        this.encodeExecutor = encodeExecutor;
        this.channel = channel;
        this.onProgress = onProgress;
        this.onFinished = onFinished;
        this.head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(reply.status()));
        head.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, reply.contentType())
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .set(HttpHeaderNames.DATE, DateFormatter.format(Date.from(Instant.now())))
                .set("x-content-type-options", "nosniff");
        reply.headers().forEach(head.headers()::set);
        this.partWriter = reply.body().open(buffer);
        fillBuffer();
    }

    /** Starts to write, and returns whether the connection can carry another request afterwards. */
    boolean start(HttpVersion requestVersion, boolean keepAliveRequested) {
        // HTTP/1.0 has no chunks, so the end of the connection marks the end of a large body.
        boolean supportsChunks = !requestVersion.equals(HttpVersion.HTTP_1_0);
        boolean keepAlive = keepAliveRequested && (supportsChunks || !hasMoreParts);
        HttpUtil.setKeepAlive(head.headers(), requestVersion, keepAlive);
        if (hasMoreParts) {
            HttpUtil.setTransferEncodingChunked(head, supportsChunks);
            var _ = channel.write(head);
            writeChunk();
        } else {
            HttpUtil.setContentLength(head, buffer.size());
            writeMessage(new DefaultFullHttpResponse(
                    head.protocolVersion(), head.status(), takeContent(), head.headers(), EmptyHttpHeaders.INSTANCE));
        }
        return keepAlive;
    }

    private void fillBuffer() {
        while (hasMoreParts && buffer.size() < CHUNK_BYTES) {
            hasMoreParts = partWriter.getAsBoolean();
        }
    }

    private ByteBuf takeContent() {
        ByteBuf content = Unpooled.wrappedBuffer(buffer.toByteArray());
        buffer.reset();
        return content;
    }

    private void writeChunk() {
        writeMessage(hasMoreParts ? new DefaultHttpContent(takeContent()) : new DefaultLastHttpContent(takeContent()));
    }

    private void writeMessage(HttpContent message) {
        onProgress.run();
        var _ = channel.writeAndFlush(message).addListener(write -> {
            if (!write.isSuccess()) {
                var _ = channel.close();
            } else if (hasMoreParts) {
                // Netty polls the sockets before it runs a new timer, but runs new tasks for up to 1 s without a poll.
                var _ = CompletableFuture.runAsync(this::fillBuffer, encodeExecutor)
                        .whenComplete((_, failure) -> {
                            var _ = channel.eventLoop().schedule(() -> writeNextChunk(failure), 0, NANOSECONDS);
                        });
            } else {
                channel.eventLoop().execute(onFinished);
            }
        });
    }

    private void writeNextChunk(@Nullable Throwable encodingFailure) {
        if (encodingFailure == null) {
            writeChunk();
        } else {
            // The status is already sent. The missing last chunk tells the caller that the body is incomplete.
            channel.pipeline().fireExceptionCaught(encodingFailure);
        }
    }
}
