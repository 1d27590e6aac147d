package io.shunt.protocol.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Encodes a message to the same bytes in every release, for a hash that is stored or compared. Protobuf writes the fields
 * that a release does not know after all others. This puts them back in order of number, as their writer had them.
 */
public final class CanonicalEncoding {
    private CanonicalEncoding() {}

    public static ByteString encode(Message message) {
        try {
            ByteString bytes = message.toByteString();
            Descriptor type = message.getDescriptorForType();
            return isSorted(bytes.newCodedInput(), type) ? bytes : sortFields(bytes, type);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Takes a tenth of the time of sorting, which every node would spend on its event loop in each epoch. */
    private static boolean isSorted(CodedInputStream input, Descriptor type) throws IOException {
        int previousNumber = 0;
        while (!input.isAtEnd()) {
            int tag = input.readTag();
            int number = WireFormat.getTagFieldNumber(tag);
            if (number < previousNumber) {
                return false;
            }
            previousNumber = number;
            FieldDescriptor field = type.findFieldByNumber(number);
            if (field != null && isMessage(field, tag)) {
                int outerLimit = input.pushLimit(input.readRawVarint32());
                if (!isSorted(input, field.getMessageType())) {
                    return false;
                }
                input.popLimit(outerLimit);
            } else {
                input.skipField(tag);
            }
        }
        return true;
    }

    private static boolean isMessage(FieldDescriptor field, int tag) {
        return field.getType() == FieldDescriptor.Type.MESSAGE
                && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED;
    }

    private static ByteString sortFields(ByteString message, Descriptor type) throws IOException {
        Map<Integer, List<ByteString>> partsByNumber = new TreeMap<>();
        CodedInputStream input = message.newCodedInput();
        while (!input.isAtEnd()) {
            int offset = input.getTotalBytesRead();
            int tag = input.readTag();
            int number = WireFormat.getTagFieldNumber(tag);
            FieldDescriptor field = type.findFieldByNumber(number);
            List<ByteString> parts = partsByNumber.computeIfAbsent(number, _ -> new ArrayList<>());
            if (field != null && isMessage(field, tag)) {
                int length = input.readRawVarint32();
                int contentOffset = input.getTotalBytesRead();
                input.skipRawBytes(length);
                parts.add(message.substring(offset, contentOffset));
                parts.add(sortFields(message.substring(contentOffset, contentOffset + length), field.getMessageType()));
            } else {
                input.skipField(tag);
                parts.add(message.substring(offset, input.getTotalBytesRead()));
            }
        }
        return ByteString.copyFrom(
                partsByNumber.values().stream().flatMap(List::stream).toList());
    }
}
