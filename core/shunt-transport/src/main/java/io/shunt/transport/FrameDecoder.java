package io.shunt.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.TooLongFrameException;
import io.shunt.api.Limits;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.HandshakeMessage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Splits a connection's input into {@link Frame}s. A large frame is charged to the network's receive budget as its
 * bytes arrive, is dropped if the budget runs out, and is parsed off the event loop, so later frames can overtake it.
 */
final class FrameDecoder extends ByteToMessageDecoder {
    private static final Logger LOG = LoggerFactory.getLogger(FrameDecoder.class);
    private static final long LARGE_FRAME_TIMEOUT_NANOS = Limits.MAX_DEADLINE.toNanos();

    private final NetworkContext network;
    private final Connection connection;
    private @Nullable LargeFrame largeFrame;
    private @Nullable PartialFrame partialFrame;

    /** A small frame that spans several reads. Netty would copy it each time that its buffer grows. */
    private record PartialFrame(long sentNanos, ByteBuffer payload) {}

    FrameDecoder(NetworkContext network, Connection connection) {
        this.network = network;
        this.connection = connection;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) throws IOException {
        if (connection.isClosed()) {
            input.skipBytes(input.readableBytes());
        } else if (largeFrame != null) {
            continueLargeFrame(context, largeFrame, input);
        } else if (partialFrame != null) {
            continuePartialFrame(partialFrame, input, output);
        } else if (input.readableBytes() >= Frame.HEADER_BYTES) {
            startFrame(context, input, output);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
        network.loop().onInput(network.loop().nanoTime());
        super.channelRead(context, message);
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        if (largeFrame != null) {
            largeFrame.timeout.cancel();
            largeFrame.releaseChunks();
        }
    }

    private void startFrame(ChannelHandlerContext context, ByteBuf input, List<Object> output) throws IOException {
        long length = input.getUnsignedInt(input.readerIndex());
        int maxLength = connection.isEstablished() ? Frame.MAX_PAYLOAD_BYTES : Frame.MAX_HANDSHAKE_BYTES;
        if (length > maxLength) {
            throw new TooLongFrameException("frame has length=%d, expected at most %d".formatted(length, maxLength));
        }
        if (length > Frame.MAX_SMALL_PAYLOAD_BYTES) {
            if (input.readableBytes() >= Frame.HEADER_BYTES + OversizedMessage.PREFIX_BYTES) {
                startLargeFrame(context, (int) length, input);
            }
        } else if (input.readableBytes() >= Frame.HEADER_BYTES + length) {
            long sentNanos = input.skipBytes(Integer.BYTES).readLong();
            byte[] scratch = network.scratch().array();
            input.readBytes(scratch, 0, (int) length);
            output.add(new Frame(
                    sentNanos,
                    connection.isEstablished()
                            ? Envelope.parser().parseFrom(scratch, 0, (int) length)
                            : HandshakeMessage.parser().parseFrom(scratch, 0, (int) length)));
        } else if (connection.isEstablished()) {
            partialFrame =
                    new PartialFrame(input.skipBytes(Integer.BYTES).readLong(), ByteBuffer.allocate((int) length));
        }
    }

    private void continuePartialFrame(PartialFrame frame, ByteBuf input, List<Object> output) throws IOException {
        ByteBuffer payload = frame.payload();
        input.readBytes(payload.limit(Math.min(payload.capacity(), payload.position() + input.readableBytes())));
        if (payload.position() == payload.capacity()) {
            partialFrame = null;
            CodedInputStream stream =
                    UnsafeByteOperations.unsafeWrap(payload.flip()).newCodedInput();
            // The rows of any other message are retained one by one, and each would keep the whole frame.
            stream.enableAliasing(WireFormat.getTagFieldNumber(payload.get(0)) == Envelope.STORAGE_FIELD_NUMBER);
            output.add(new Frame(frame.sentNanos(), Envelope.parseFrom(stream)));
        }
    }

    private void startLargeFrame(ChannelHandlerContext context, int length, ByteBuf input) throws IOException {
        Cancellable timeout = network.loop()
                .schedule(
                        LARGE_FRAME_TIMEOUT_NANOS,
                        () -> context.fireExceptionCaught(
                                new TimeoutException("frame of length=" + length + " did not arrive in time")));
        largeFrame = new LargeFrame(length, input.skipBytes(Integer.BYTES).readLong(), timeout);
        long limitBytes = network.receiveBudget().getLimitBytes();
        if (length > limitBytes) {
            largeFrame.dropped = true;
            ByteBuffer prefix = input.nioBuffer(input.readerIndex(), OversizedMessage.PREFIX_BYTES);
            connection.refuseOversized(OversizedMessage.fromPrefix(prefix, length), /* isInbound= */ true, limitBytes);
        }
    }

    private void continueLargeFrame(ChannelHandlerContext context, LargeFrame frame, ByteBuf input) {
        frame.read(input);
        if (frame.remainingBytes > 0) {
            return;
        }
        largeFrame = null;
        frame.timeout.cancel();
        if (frame.dropped) {
            network.droppedFrameCount().increment();
            LOG.warn(
                    "Dropped a frame of length={} from peer={}: large frames may use a quarter of the maximum heap",
                    frame.length,
                    connection.getId());
            return;
        }
        boolean isFromClient = connection.getTokenHash() != null;
        network.background()
                .submit(
                        () -> parseLargeFrame(frame.chunks, isFromClient),
                        envelope -> {
                            frame.releaseChunks();
                            context.fireChannelRead(new Frame(frame.sentNanos, envelope));
                        },
                        error -> {
                            frame.releaseChunks();
                            context.fireExceptionCaught(error);
                        });
    }

    private static Envelope parseLargeFrame(ByteString payload, boolean isFromClient) throws IOException {
        if (isFromClient) {
            FieldCounter.validateFieldCount(payload);
        }
        return Envelope.parseFrom(payload);
    }

    private final class LargeFrame {
        private final int length;
        private final long sentNanos;
        private final Cancellable timeout;
        private ByteString chunks = ByteString.EMPTY;
        private int remainingBytes;
        private boolean dropped;

        LargeFrame(int length, long sentNanos, Cancellable timeout) {
            this.length = length;
            this.sentNanos = sentNanos;
            this.timeout = timeout;
            remainingBytes = length;
        }

        void read(ByteBuf input) {
            int byteCount = Math.min(remainingBytes, input.readableBytes());
            remainingBytes -= byteCount;
            if (dropped || !network.receiveBudget().hasCapacityFor(byteCount)) {
                dropped = true;
                releaseChunks();
                input.skipBytes(byteCount);
                return;
            }
            network.receiveBudget().acquire(byteCount);
            byte[] chunk = new byte[byteCount];
            input.readBytes(chunk);
            chunks = chunks.concat(UnsafeByteOperations.unsafeWrap(chunk));
        }

        void releaseChunks() {
            network.receiveBudget().release(chunks.size());
            chunks = ByteString.EMPTY;
        }
    }
}
