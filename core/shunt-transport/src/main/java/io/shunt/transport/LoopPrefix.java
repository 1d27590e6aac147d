package io.shunt.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.shunt.protocol.runtime.LoopIds;
import java.util.function.ObjIntConsumer;

/**
 * The byte with which a connection asks for a further {@linkplain LoopIds event loop} of a coordinator. It precedes TLS,
 * so that loop also does the handshake. It is not authenticated, because every loop serves every request alike.
 */
final class LoopPrefix {
    /** Neither a TLS record nor a handshake frame starts with this bit. */
    private static final int MARKER_BIT = LoopIds.MAX_LOOP_COUNT;

    private LoopPrefix() {}

    /** Returns the first handler of a connector. */
    static ChannelHandler createWriter(int loopIndex) {
        return new ChannelInboundHandlerAdapter() {
            @Override
            public void channelActive(ChannelHandlerContext context) {
                var _ = context.writeAndFlush(Unpooled.buffer(1).writeByte(MARKER_BIT | loopIndex));
                context.fireChannelActive().pipeline().remove(this);
            }
        };
    }

    /** Returns the first handler of a listener. If there is a prefix, {@code onPrefix} gets the input after it, and the loop index. */
    static ChannelHandler createReader(ObjIntConsumer<ByteBuf> onPrefix) {
        return new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                ByteBuf input = (ByteBuf) message;
                context.pipeline().remove(this);
                if ((input.getByte(input.readerIndex()) & MARKER_BIT) == 0) {
                    context.fireChannelRead(input);
                    return;
                }
                int loopIndex = input.readByte() & (MARKER_BIT - 1);
                // The receive buffer belongs to this event loop.
                ByteBuf remainder = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(input));
                input.release();
                onPrefix.accept(remainder, loopIndex);
            }
        };
    }
}
