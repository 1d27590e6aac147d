package io.shunt.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.ReferenceCountUtil;
import java.io.ByteArrayOutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ReplyWriterTest {
    private static final int PART_COUNT = 200;

    @Test
    void encodesOnlyTheFirstChunkOnTheConnectionsThread() {
        var channel = new EmbeddedChannel();
        Queue<Runnable> encodeTasks = new ArrayDeque<>();
        var partCount = new AtomicInteger();
        var isFinished = new AtomicBoolean();
        var reply = new Reply(Reply.JSON_TYPE, 0, null, target -> () -> {
            ((ByteArrayOutputStream) target).writeBytes(new byte[64 << 10]);
            return partCount.incrementAndGet() < 3;
        });

        new ReplyWriter(channel, reply, encodeTasks::add, () -> {}, () -> isFinished.set(true))
                .start(HttpVersion.HTTP_1_1, true);

        for (int expectedCount = 1; expectedCount < 3; expectedCount++) {
            channel.runPendingTasks();
            assertThat(partCount).hasValue(expectedCount);
            encodeTasks.remove().run();
        }
        channel.runPendingTasks();
        channel.runPendingTasks();
        assertThat(isFinished).isTrue();
        channel.finishAndReleaseAll();
    }

    @Test
    void letsItsThreadReadBetweenTheChunksForAFastReader() throws Exception {
        var threads = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        var partCount = new AtomicInteger();
        var partCountAtRead = new CompletableFuture<Integer>();
        try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Channel channel = new Bootstrap()
                    .group(threads)
                    .channel(NioSocketChannel.class)
                    .handler(new ChannelDuplexHandler() {
                        @Override
                        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
                            ReferenceCountUtil.release(message);
                            promise.setSuccess();
                        }

                        @Override
                        public void channelRead(ChannelHandlerContext context, Object message) {
                            ReferenceCountUtil.release(message);
                            partCountAtRead.complete(partCount.get());
                        }
                    })
                    .connect(listener.getLocalSocketAddress())
                    .sync()
                    .channel();
            var reply = new Reply(Reply.JSON_TYPE, 0, null, target -> () -> {
                ((ByteArrayOutputStream) target).writeBytes(new byte[64 << 10]);
                return partCount.incrementAndGet() < PART_COUNT;
            });

            try (Socket peer = listener.accept()) {
                channel.eventLoop()
                        .submit(() -> {
                            peer.getOutputStream().write("input".getBytes(US_ASCII));
                            return new ReplyWriter(channel, reply, Runnable::run, () -> {}, () -> {})
                                    .start(HttpVersion.HTTP_1_1, true);
                        })
                        .sync();

                assertThat(partCountAtRead.get(30, TimeUnit.SECONDS)).isLessThan(PART_COUNT);
            }
        } finally {
            threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        }
    }
}
