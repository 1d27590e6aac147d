package io.shunt.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import io.shunt.api.Limits;
import io.shunt.protocol.wire.Envelope;
import java.io.IOException;

/** Bounds the heap that parsing takes: a field of 2 bytes can become an object of 100. */
final class FieldCounter {
    /** Five times the fields of the largest valid request. */
    static final int MAX_FIELD_COUNT = 5 * Limits.MAX_SCANS_PER_REQUEST;

    private final CodedInputStream input;
    private long fieldCount;

    private FieldCounter(CodedInputStream input) {
        this.input = input;
    }

    /** Throws if the encoded {@link Envelope} has more than {@link #MAX_FIELD_COUNT} fields, at all depths together. */
    static void validateFieldCount(ByteString envelope) throws IOException {
        new FieldCounter(envelope.newCodedInput()).countFields(Envelope.getDescriptor());
    }

    /** No message type contains itself, so the schema bounds the recursion. */
    private void countFields(Descriptor type) throws IOException {
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
            int wireType = WireFormat.getTagWireType(tag);
            boolean isDelimited = wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED;
            fieldCount++;
            if (wireType == WireFormat.WIRETYPE_START_GROUP) {
                throw new InvalidProtocolBufferException("frame has a group, which no message type uses");
            } else if (isDelimited && field != null && field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
                int outerLimit = input.pushLimit(input.readRawVarint32());
                countFields(field.getMessageType());
                input.popLimit(outerLimit);
            } else if (isDelimited && field != null && field.isPackable()) {
                int length = input.readRawVarint32();
                input.skipRawBytes(length);
                fieldCount += length;
            } else {
                input.skipField(tag);
            }
            if (fieldCount > MAX_FIELD_COUNT) {
                throw new InvalidProtocolBufferException("frame has more than field_count=" + MAX_FIELD_COUNT);
            }
        }
    }
}
