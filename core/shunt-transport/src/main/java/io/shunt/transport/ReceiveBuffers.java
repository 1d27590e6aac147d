package io.shunt.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import java.util.function.BooleanSupplier;

/**
 * Lets all sockets of one event loop read into one buffer, which spares a packet the allocator's cold code and memory.
 * A decoder keeps that buffer while it ends in a partial frame, and reads take pooled ones meanwhile.
 */
final class ReceiveBuffers {
    private static final int BUFFER_BYTES = 64 << 10;
    /** A busy coordinator polls only once in a tick, which must be enough for a whole page of a sweep. */
    private static final int MAX_READS_PER_POLL = 8;

    private final ByteBuf shared = Unpooled.directBuffer(BUFFER_BYTES, BUFFER_BYTES);

    /** Makes {@code channel} read into these buffers. After each read, it asks {@code allowsNextRead} whether the poll may continue. */
    void attach(Channel channel, BooleanSupplier allowsNextRead) {
        RecvByteBufAllocator previous = channel.config().getRecvByteBufAllocator();
        if (previous instanceof Allocator allocator) {
            // A channel that comes from another event loop keeps the handle of its first read.
            allocator.shared = shared;
            allocator.allowsNextRead = allowsNextRead;
        } else {
            channel.config().setRecvByteBufAllocator(new Allocator(shared, allowsNextRead));
        }
    }

    /** Frees the shared buffer, once every socket is closed. */
    void release() {
        shared.release();
    }

    private static final class Allocator extends DefaultMaxMessagesRecvByteBufAllocator {
        private ByteBuf shared;
        private BooleanSupplier allowsNextRead;

        Allocator(ByteBuf shared, BooleanSupplier allowsNextRead) {
            super(MAX_READS_PER_POLL);
            this.shared = shared;
            this.allowsNextRead = allowsNextRead;
        }

        @Override
        public ExtendedHandle newHandle() {
            return new MaxMessageHandle() {
                @Override
                public ByteBuf allocate(ByteBufAllocator allocator) {
                    return shared.refCnt() == 1 ? shared.clear().retain() : super.allocate(allocator);
                }

                @Override
                public int guess() {
                    return BUFFER_BYTES;
                }

                @Override
                public boolean continueReading(UncheckedBooleanSupplier hasMoreData) {
                    return allowsNextRead.getAsBoolean() && super.continueReading(hasMoreData);
                }
            };
        }
    }
}
