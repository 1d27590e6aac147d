package io.shunt.flink;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.LengthFieldPrepender;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Response;
import java.util.function.Consumer;

/**
 * The protocol between clients and task managers. A client's first frame is its id, which the task manager answers with
 * an empty frame. Each further frame is a deadline and a {@link Request}, and gets a {@link Response}.
 */
final class Frames {
    private static final int MAX_FRAME_BYTES = 64 << 20;

    private Frames() {}

    /** {@code receiver} must not keep the buffer. */
    static void configureChannel(Channel channel, Consumer<ByteBuf> receiver) {
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.pipeline()
                .addLast(new LengthFieldBasedFrameDecoder(MAX_FRAME_BYTES, 0, Integer.BYTES, 0, Integer.BYTES))
                .addLast(new LengthFieldPrepender(Integer.BYTES))
                .addLast(new SimpleChannelInboundHandler<ByteBuf>() {
                    @Override
                    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
                        receiver.accept(frame);
                    }

                    @Override
                    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                        var _ = context.close();
                    }
                });
    }
}
