package io.shunt.catalog.distribution;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import io.shunt.protocol.codec.Sha256;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.TopologyDelta;
import io.shunt.protocol.wire.TopologyDelta.Part;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A topology with the bytes in which it was received. Deltas are computed on those, so they carry every field of any release. */
public record EncodedTopology(ClusterState state, ByteString bytes, long checksum) {
    static final EncodedTopology EMPTY = encode(ClusterState.getDefaultInstance());

    private static final int MAX_SHARED_COUNT = 4;

    /** Lets the event loops of a process, or the nodes of a simulation, share one copy of each recent topology. */
    private static final Deque<EncodedTopology> SHARED = new ArrayDeque<>();

    public static EncodedTopology encode(ClusterState state) {
        ByteString bytes = state.toByteString();
        return new EncodedTopology(state, bytes, computeChecksum(bytes));
    }

    /** Returns an encoded {@link TopologyDelta}. Each member, group or other top-level field that {@code base} also has is a reference. */
    public ByteString computeDelta(EncodedTopology base) {
        Map<ByteString, Integer> offsetByField = new HashMap<>();
        int offset = 0;
        for (ByteString field : splitFields(base.bytes)) {
            offsetByField.put(field, offset);
            offset += field.size();
        }
        TopologyDelta.Builder delta = TopologyDelta.newBuilder();
        Part.Builder part = delta.addPartsBuilder();
        for (ByteString field : splitFields(bytes)) {
            Integer baseOffset = offsetByField.get(field);
            if (baseOffset == null) {
                part.setLiteral(part.getLiteral().concat(field));
            } else if (part.getLiteral().isEmpty() && baseOffset == part.getBaseOffset() + part.getBaseLength()) {
                part.setBaseLength(part.getBaseLength() + field.size());
            } else {
                part = delta.addPartsBuilder().setBaseOffset(baseOffset).setBaseLength(field.size());
            }
        }
        return delta.build().toByteString();
    }

    /** Returns null unless the result has {@code expectedChecksum}. */
    public @Nullable EncodedTopology applyDelta(ByteString delta, long expectedChecksum) {
        ByteString result = ByteString.EMPTY;
        try {
            for (Part part : TopologyDelta.parseFrom(delta).getPartsList()) {
                result = result.concat(
                                bytes.substring(part.getBaseOffset(), part.getBaseOffset() + part.getBaseLength()))
                        .concat(part.getLiteral());
            }
            // The copy retains none of the base's memory.
            return parse(ByteString.copyFrom(result.toByteArray()), expectedChecksum);
        } catch (InvalidProtocolBufferException | IndexOutOfBoundsException _) {
            return null;
        }
    }

    private static synchronized @Nullable EncodedTopology parse(ByteString bytes, long checksum)
            throws InvalidProtocolBufferException {
        for (EncodedTopology shared : SHARED) {
            if (shared.checksum == checksum && shared.bytes.equals(bytes)) {
                return shared;
            }
        }
        if (computeChecksum(bytes) != checksum) {
            return null;
        }
        SHARED.addFirst(new EncodedTopology(ClusterState.parseFrom(bytes), bytes, checksum));
        if (SHARED.size() > MAX_SHARED_COUNT) {
            SHARED.removeLast();
        }
        return SHARED.getFirst();
    }

    private static long computeChecksum(ByteString bytes) {
        return Sha256.hash(bytes).asReadOnlyByteBuffer().getLong();
    }

    private static List<ByteString> splitFields(ByteString message) {
        List<ByteString> fields = new ArrayList<>();
        CodedInputStream input = message.newCodedInput();
        try {
            while (!input.isAtEnd()) {
                int offset = input.getTotalBytesRead();
                input.skipField(input.readTag());
                fields.add(message.substring(offset, input.getTotalBytesRead()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return fields;
    }
}
