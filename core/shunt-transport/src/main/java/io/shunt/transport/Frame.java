package io.shunt.transport;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.shunt.api.Limits;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * One message on a connection. On the wire it is the payload's length (4 bytes), the sender's monotonic time in
 * nanoseconds (8 bytes), both big-endian, and the payload: a {@code HandshakeMessage} until the connection is
 * established, and an {@code Envelope} afterwards.
 */
record Frame(long sentNanos, MessageLite payload) {
    static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;
    static final int MAX_HANDSHAKE_BYTES = 1 << 10;

    /** The largest request, with room for the fields that wrap it. */
    static final int MAX_PAYLOAD_BYTES = Limits.MAX_REQUEST_BYTES + (1 << 20);

    /** A payload up to this size passes through the network's scratch array, and is parsed on the event loop. */
    static final int MAX_SMALL_PAYLOAD_BYTES = 256 << 10;

    int getSize() {
        return HEADER_BYTES + payload.getSerializedSize();
    }

    void writeTo(ByteBuf buffer, byte[] scratch) {
        int length = payload.getSerializedSize();
        buffer.ensureWritable(HEADER_BYTES + length).writeInt(length).writeLong(sentNanos);
        try {
            if (length <= scratch.length) {
                payload.writeTo(CodedOutputStream.newInstance(scratch, 0, length));
                buffer.writeBytes(scratch, 0, length);
            } else {
                payload.writeTo(new ByteBufOutputStream(buffer));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
