package io.shunt.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.shunt.protocol.wire.Envelope;
import java.util.ArrayDeque;
import java.util.Deque;

/** The encoded frames of one connection, from {@link Peer#send} until the kernel has taken them. */
final class SendBuffer {
    private static final int HIGH_WATER_BYTES = 1 << 20;

    /** Small and large frames have separate limits, so that one bulk transfer does not make queries drop. */
    private static final int MAX_SMALL_FRAME_BYTES = 16 << 20;

    private static final int MAX_LARGE_FRAME_BYTES = 2 * Frame.MAX_PAYLOAD_BYTES;

    /** A connection may always buffer this much, so that stalled peers do not starve the healthy ones. */
    private static final int RESERVED_BYTES = 32 << 10;

    private static final int MIN_CHUNK_BYTES = 2 << 10;
    private static final int MAX_CHUNK_BYTES = 32 << 10;

    private final NetworkContext network;
    private final Deque<ByteBuf> chunks = new ArrayDeque<>(2);

    // The capacity of the chunks here and in the channel.
    private long smallFrameBytes;
    private long largeFrameBytes;

    SendBuffer(NetworkContext network) {
        this.network = network;
    }

    boolean isWritable() {
        return smallFrameBytes + largeFrameBytes < HIGH_WATER_BYTES && hasCapacityFor(0);
    }

    boolean hasLargeFrame() {
        return largeFrameBytes > 0;
    }

    /** Returns false, and drops the frame, if a limit is reached. */
    boolean add(Frame frame) {
        int size = frame.getSize();
        if (!hasCapacityFor(size)) {
            return false;
        }
        ByteBuf chunk = chunks.peekLast();
        if (chunk == null && frame.payload() instanceof Envelope envelope) {
            network.packets().countPacket(envelope);
        }
        if (chunk == null || chunk.writableBytes() < size) {
            int chunkBytes = chunk == null ? MIN_CHUNK_BYTES : Math.min(MAX_CHUNK_BYTES, 4 * chunk.capacity());
            chunk = Sockets.ALLOCATOR.directBuffer(Math.max(size, chunkBytes));
            chunks.add(chunk);
            acquire(chunk.capacity());
        }
        frame.writeTo(chunk, network.scratch().array());
        network.sentFrameCount().increment();
        network.sentByteCount().add(size);
        return true;
    }

    /** Passes every chunk to one gathering write. */
    void flushTo(Channel channel) {
        for (ByteBuf chunk = chunks.poll(); chunk != null; chunk = chunks.poll()) {
            int capacity = chunk.capacity();
            var _ = channel.write(chunk).addListener(_ -> release(capacity));
        }

        channel.flush();
    }

    void clear() {
        for (ByteBuf chunk = chunks.poll(); chunk != null; chunk = chunks.poll()) {
            release(chunk.capacity());
            chunk.release();
        }
    }

    private boolean hasCapacityFor(int byteCount) {
        if (isLarge(byteCount)) {
            return largeFrameBytes + byteCount <= MAX_LARGE_FRAME_BYTES
                    && network.sendBudget().hasCapacityFor(byteCount);
        }
        return smallFrameBytes + byteCount <= RESERVED_BYTES
                || (smallFrameBytes < MAX_SMALL_FRAME_BYTES
                        && network.sendBudget().hasCapacityFor(byteCount));
    }

    private void acquire(int chunkBytes) {
        largeFrameBytes += isLarge(chunkBytes) ? chunkBytes : 0;
        smallFrameBytes += isLarge(chunkBytes) ? 0 : chunkBytes;
        network.sendBudget().acquire(chunkBytes);
    }

    private void release(int chunkBytes) {
        largeFrameBytes -= isLarge(chunkBytes) ? chunkBytes : 0;
        smallFrameBytes -= isLarge(chunkBytes) ? 0 : chunkBytes;
        network.sendBudget().release(chunkBytes);
    }

    /** A large frame has a chunk of its own, of exactly its size. */
    private static boolean isLarge(int byteCount) {
        return byteCount > Frame.MAX_SMALL_PAYLOAD_BYTES;
    }
}
