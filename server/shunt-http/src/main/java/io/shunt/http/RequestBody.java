package io.shunt.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Enumeration;

/** Collects the body of one request within the server's limits. */
final class RequestBody {
    /** A body up to this size is parsed on the I/O thread, and large transfers cannot cause its refusal. */
    private static final int SMALL_BODY_BYTES = 16 << 10;

    private static final int CHUNK_OVERHEAD_BYTES = 24;

    private final Deque<byte[]> chunks = new ArrayDeque<>(4);
    private final long maxBytes;
    private final ByteBudget budget;
    private long size;
    private long heapBytes;
    private long reservedBytes;

    RequestBody(long maxBytes, ByteBudget budget) {
        this.maxBytes = maxBytes;
        this.budget = budget;
    }

    /** Refuses a body by its {@code Content-Length}. Only bytes that arrive are reserved, so a stalled caller holds few. */
    void checkDeclaredSize(long declaredBytes) {
        checkSize(declaredBytes);
        if (declaredBytes > SMALL_BODY_BYTES) {
            budget.checkAvailable(declaredBytes);
        }
    }

    void append(ByteBuf content) {
        if (!content.isReadable()) {
            return;
        }
        size += content.readableBytes();
        checkSize(size);
        heapBytes += content.readableBytes() + CHUNK_OVERHEAD_BYTES;
        if (heapBytes > SMALL_BODY_BYTES) {
            long heldBytes = reservedBytes;
            reservedBytes = 0;
            budget.replaceReservation(heldBytes, heapBytes);
            reservedBytes = heapBytes;
        }
        chunks.add(ByteBufUtil.getBytes(content));
    }

    boolean isLarge() {
        return reservedBytes > 0;
    }

    long getByteCount() {
        return reservedBytes;
    }

    /** Returns a stream that drops each chunk as it passes, so the text and its parsed form are never both whole. */
    @SuppressWarnings("JdkObsolete") // SequenceInputStream takes an Enumeration.
    InputStream openStream() {
        return new SequenceInputStream(new Enumeration<InputStream>() {
            @Override
            public boolean hasMoreElements() {
                return !chunks.isEmpty();
            }

            @Override
            public InputStream nextElement() {
                return new ByteArrayInputStream(chunks.remove());
            }
        });
    }

    boolean isEmpty() {
        return size == 0;
    }

    /** Returns the reservation, which also stands for the parsed form of the body. */
    void release() {
        if (reservedBytes > 0) {
            budget.release(reservedBytes);
            reservedBytes = 0;
        }
    }

    private void checkSize(long byteCount) {
        if (byteCount > maxBytes) {
            throw new ShuntException(
                    ErrorCode.LIMIT_EXCEEDED, "the request body is past the limit of " + maxBytes + " bytes");
        }
    }
}
