package io.shunt.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.RecvByteBufAllocator;
import org.junit.jupiter.api.Test;

class ReceiveBuffersTest {
    @Test
    void reusesTheSharedBufferOnlyAfterItsRelease() {
        var buffers = new ReceiveBuffers();
        RecvByteBufAllocator allocator = buffers.createAllocator(() -> true);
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
