package io.shunt.transport;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.shunt.api.ErrorCode;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Response;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A client's request, or its response, that exceeds a whole {@link MemoryBudget}. A retry cannot succeed, so the
 * request fails with {@code LIMIT_EXCEEDED} instead of a timeout.
 */
record OversizedMessage(boolean isRequest, long requestId, long sizeBytes) {
    /** Holds the three tags, two lengths and request id with which an encoded request or response starts. */
    static final int PREFIX_BYTES = 32;

    /** Returns null if {@code envelope} is neither a request nor a response. */
    static @Nullable OversizedMessage fromEnvelope(Envelope envelope) {
        ClientMessage message = envelope.getClient();
        return switch (message.getKindCase()) {
            case REQUEST -> new OversizedMessage(true, message.getRequest().getId(), envelope.getSerializedSize());
            case RESPONSE ->
                new OversizedMessage(false, message.getResponse().getRequestId(), envelope.getSerializedSize());
            default -> null;
        };
    }

    /** Like {@link #fromEnvelope}, from the first {@link #PREFIX_BYTES} of an encoded envelope. */
    static @Nullable OversizedMessage fromPrefix(ByteBuffer prefix, long sizeBytes) throws IOException {
        CodedInputStream input = CodedInputStream.newInstance(prefix);
        if (readFieldNumber(input) != Envelope.CLIENT_FIELD_NUMBER) {
            return null;
        }
        input.readRawVarint32();
        int kind = readFieldNumber(input);
        boolean isRequest = kind == ClientMessage.REQUEST_FIELD_NUMBER;
        if (!isRequest && kind != ClientMessage.RESPONSE_FIELD_NUMBER) {
            return null;
        }
        input.readRawVarint32();
        boolean hasId =
                readFieldNumber(input) == (isRequest ? Request.ID_FIELD_NUMBER : Response.REQUEST_ID_FIELD_NUMBER);
        return new OversizedMessage(isRequest, hasId ? input.readUInt64() : 0, sizeBytes);
    }

    /** Returns the response that the client gets instead. {@code process} names the one whose heap is too small. */
    Envelope createRefusal(String process, long limitBytes) {
        String message = "the %s has size_bytes=%d, expected at most %d, a quarter of the %s's maximum heap"
                .formatted(isRequest ? "request" : "response", sizeBytes, limitBytes, process);
        Response.Builder response = Response.newBuilder()
                .setRequestId(requestId)
                .setFailure(Failures.create(ErrorCode.LIMIT_EXCEEDED, message).toBuilder()
                        .setReplacesResponse(!isRequest));
        return Envelope.newBuilder()
                .setClient(ClientMessage.newBuilder().setResponse(response))
                .build();
    }

    private static int readFieldNumber(CodedInputStream input) throws IOException {
        return WireFormat.getTagFieldNumber(input.readTag());
    }
}
