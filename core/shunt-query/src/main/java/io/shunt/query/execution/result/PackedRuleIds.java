package io.shunt.query.execution.result;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.shunt.api.RuleMatcher;
import io.shunt.protocol.codec.MatchCodec;
import io.shunt.protocol.wire.TaskOutput;
import io.shunt.rules.DeltaIndex;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Objects;
import java.util.RandomAccess;

/** The rule ids of a large match, which stay encoded so that the event loop creates no object for each. Immutable. */
public final class PackedRuleIds extends AbstractList<String> implements RandomAccess {
    /** The event loop decodes, counts or encodes at most about this many rule ids for one row or one summary. */
    static final int MAX_INLINE_COUNT = 4_096;

    private final byte[] encoding;
    /** The start and the end of each id. */
    private final int[] offsets;

    private final int size;
    private final long textBytes;

    private PackedRuleIds(byte[] encoding, int[] offsets, int size, long textBytes) {
        this.encoding = encoding;
        this.offsets = offsets;
        this.size = size;
        this.textBytes = textBytes;
    }

    /** Returns the match of an encoded {@link TaskOutput.Match}. It retains {@code encoding}. */
    static DeltaIndex.CountedMatch wrapMatch(byte[] encoding) {
        CodedInputStream input = CodedInputStream.newInstance(encoding);
        int[] offsets = new int[2 * MAX_INLINE_COUNT];
        int offsetCount = 0;
        long textBytes = 0;
        TaskOutput.Match.Builder otherFields = TaskOutput.Match.newBuilder();
        try {
            for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
                switch (WireFormat.getTagFieldNumber(tag)) {
                    case TaskOutput.Match.RULE_IDS_FIELD_NUMBER -> {
                        if (offsetCount == offsets.length) {
                            offsets = Arrays.copyOf(offsets, 2 * offsetCount);
                        }
                        int length = input.readRawVarint32();
                        offsets[offsetCount++] = input.getTotalBytesRead();
                        input.skipRawBytes(length);
                        offsets[offsetCount++] = input.getTotalBytesRead();
                        textBytes += length;
                    }
                    case TaskOutput.Match.BLOCKED_FIELD_NUMBER -> otherFields.setBlocked(input.readBool());
                    case TaskOutput.Match.BLOCKING_RULE_COUNT_FIELD_NUMBER ->
                        otherFields.setBlockingRuleCount(input.readUInt32());
                    case TaskOutput.Match.SHADOW_RULE_IDS_FIELD_NUMBER ->
                        otherFields.addShadowRuleIds(input.readString());
                    case TaskOutput.Match.IS_SHADOW_TRUNCATED_FIELD_NUMBER ->
                        otherFields.setIsShadowTruncated(input.readBool());
                    default -> input.skipField(tag);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        var ruleIds = new PackedRuleIds(encoding, offsets, offsetCount / 2, textBytes);
        return new DeltaIndex.CountedMatch(MatchCodec.decode(otherFields, ruleIds), otherFields.getBlockingRuleCount());
    }

    /** Returns an equal of {@code match} that the event loop can retain in constant time. */
    public static DeltaIndex.CountedMatch packIfLarge(DeltaIndex.CountedMatch match) {
        return !isLarge(match.match())
                ? match
                : wrapMatch(MatchCodec.encode(match.match(), match.blockingRuleCount())
                                .toByteArray())
                        .withDemand(match.demand());
    }

    static boolean isLarge(RuleMatcher.Match match) {
        return match.ruleIds().size() > MAX_INLINE_COUNT;
    }

    long getTextBytes() {
        return textBytes;
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public String get(int index) {
        int start = offsets[2 * Objects.checkIndex(index, size)];
        return new String(encoding, start, offsets[2 * index + 1] - start, UTF_8);
    }
}
