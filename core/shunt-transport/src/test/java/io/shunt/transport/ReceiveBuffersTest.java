package io.shunt.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class ReceiveBuffersTest {
    @Test
    void reusesTheSharedBufferOnlyAfterItsRelease() {
        var buffers = new ReceiveBuffers();
        var channel = new EmbeddedChannel();
        buffers.attach(channel, () -> true);
        RecvByteBufAllocator allocator = channel.config().getRecvByteBufAllocator();
        ByteBuf partialFrame = allocator.newHandle().allocate(Sockets.ALLOCATOR).writeByte(1);

        ByteBuf other = allocator.newHandle().allocate(Sockets.ALLOCATOR).writeByte(2);

        assertThat(partialFrame.getByte(0)).isEqualTo((byte) 1);
        partialFrame.release();
        ByteBuf next = allocator.newHandle().allocate(Sockets.ALLOCATOR);
        assertThat(next).isSameAs(partialFrame);
        assertThat(next.readableBytes()).isZero();
        next.release();
        other.release();
        buffers.release();
    }
}
