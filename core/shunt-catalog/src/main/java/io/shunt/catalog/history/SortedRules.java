package io.shunt.catalog.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.shunt.protocol.wire.RuleDelta;
import io.shunt.protocol.wire.RuleRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;

/**
 * Encoded rules in one byte array, in order of id. Immutable. A merge creates no object for each rule, because the change
 * after an import waits for it.
 */
final class SortedRules {
    // The offsets of a rule in the bytes. Each start is also the end of the previous rule.
    private static final int START = 0;
    private static final int CONTENT_START = 1;
    private static final int ID_START = 2;
    private static final int ID_END = 3;
    private static final int OFFSETS_PER_RULE = 4;

    static final SortedRules EMPTY = new SortedRules(new byte[0], 0);

    /** A RuleDelta, whose upserts precede any other field. */
    private final byte[] bytes;

    private final int ruleCount;
    private final int[] offsets;

    /** One plus the index of the last rule whose id hashes to the slot. A binary search finds the other rules. */
    private final int[] idSlots;

    /** Takes over {@code bytes}, a RuleDelta with {@code ruleCount} upserts in order of id. */
    SortedRules(byte[] bytes, int ruleCount) {
        this.bytes = bytes;
        this.ruleCount = ruleCount;
        offsets = new int[OFFSETS_PER_RULE * ruleCount + 1];
        idSlots = new int[8 * Integer.highestOneBit(ruleCount + 1)];
        CodedInputStream input = CodedInputStream.newInstance(bytes);
        try {
            for (int index = 0; index < ruleCount; index++) {
                locateRule(index, input);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The id is the first field of a stored rule. */
    static String readId(ByteString rule) {
        try {
            CodedInputStream input = rule.newCodedInput();
            input.readTag();
            return input.readString();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the source of a stored rule, which is empty if it has none, without decoding its conditions. */
    static String readSource(ByteString rule) {
        try {
            CodedInputStream input = rule.newCodedInput();
            for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
                if (WireFormat.getTagFieldNumber(tag) == RuleRecord.SOURCE_FIELD_NUMBER) {
                    return input.readString();
                }
                input.skipField(tag);
            }
            return "";
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns a RuleDelta with every rule. */
    ByteString getEncoded() {
        return UnsafeByteOperations.unsafeWrap(bytes, 0, getOffset(ruleCount, START));
    }

    List<String> getIds() {
        return new AbstractList<>() {
            @Override
            public String get(int index) {
                int start = getOffset(index, ID_START);
                return new String(bytes, start, getOffset(index, ID_END) - start, UTF_8);
            }

            @Override
            public int size() {
                return ruleCount;
            }
        };
    }

    long countRuleBytes() {
        long byteCount = 0;
        for (int index = 0; index < ruleCount; index++) {
            byteCount += getSizeFrom(index, CONTENT_START);
        }
        return byteCount;
    }

    /** Returns the encoded rule, which is empty if there is none. */
    ByteString findRule(String id) {
        int index = findIndex(id);
        return index < 0
                ? ByteString.EMPTY
                : UnsafeByteOperations.unsafeWrap(
                        bytes, getOffset(index, CONTENT_START), getSizeFrom(index, CONTENT_START));
    }

    /** An id in both arguments is upserted. */
    SortedRules merge(SortedRules upserts, Collection<String> deletedIds) {
        var deletedIndexes = new BitSet();
        deletedIds.stream()
                .mapToInt(this::findIndex)
                .filter(index -> index >= 0)
                .forEach(deletedIndexes::set);
        ByteBuffer merged =
                ByteBuffer.allocate(getEncoded().size() + upserts.getEncoded().size());
        int mergedCount = upserts.ruleCount;
        int upsertIndex = 0;
        for (int index = 0; index < ruleCount; index++) {
            int order = -1;
            while (order < 0 && upsertIndex < upserts.ruleCount) {
                order = upserts.compareId(upsertIndex, bytes, getOffset(index, ID_START), getOffset(index, ID_END));
                if (order <= 0) {
                    upserts.copyRule(upsertIndex++, merged);
                }
            }
            if (order != 0 && !deletedIndexes.get(index)) {
                copyRule(index, merged);
                mergedCount++;
            }
        }
        while (upsertIndex < upserts.ruleCount) {
            upserts.copyRule(upsertIndex++, merged);
        }
        return new SortedRules(Arrays.copyOf(merged.array(), merged.position()), mergedCount);
    }

    private void locateRule(int index, CodedInputStream input) throws IOException {
        int fieldNumber = WireFormat.getTagFieldNumber(input.readTag());
        if (fieldNumber != RuleDelta.UPSERTS_FIELD_NUMBER) {
            throw new IOException(
                    "field_number=%d at index=%d of a delta, expected an upsert".formatted(fieldNumber, index));
        }
        int contentSize = input.readRawVarint32();
        int contentStart = input.getTotalBytesRead();
        input.readTag();
        int idSize = input.readRawVarint32();
        int idStart = input.getTotalBytesRead();
        input.skipRawBytes(contentStart + contentSize - idStart);
        offsets[OFFSETS_PER_RULE * index + CONTENT_START] = contentStart;
        offsets[OFFSETS_PER_RULE * index + ID_START] = idStart;
        offsets[OFFSETS_PER_RULE * index + ID_END] = idStart + idSize;
        offsets[OFFSETS_PER_RULE * (index + 1) + START] = contentStart + contentSize;
        idSlots[getSlot(bytes, idStart, idStart + idSize)] = index + 1;
    }

    /** Returns -1 if no rule has {@code id}. */
    private int findIndex(String id) {
        byte[] idBytes = id.getBytes(UTF_8);
        int index = idSlots[getSlot(idBytes, 0, idBytes.length)] - 1;
        int low = 0;
        int high = index < 0 ? 0 : ruleCount;
        for (; low < high; index = (low + high) >>> 1) {
            int order = compareId(index, idBytes, 0, idBytes.length);
            if (order == 0) {
                return index;
            }
            if (order < 0) {
                low = index + 1;
            } else {
                high = index;
            }
        }
        return -1;
    }

    /** Compares a rule's id with a range of UTF-8, in the order of {@link String#compareTo}. */
    private int compareId(int index, byte[] other, int otherStart, int otherEnd) {
        int start = getOffset(index, ID_START);
        int size = getOffset(index, ID_END) - start;
        int commonSize = Math.min(size, otherEnd - otherStart);
        for (int offset = 0; offset < commonSize; offset++) {
            if (bytes[start + offset] != other[otherStart + offset]) {
                return getUtf16Rank(bytes[start + offset]) - getUtf16Rank(other[otherStart + offset]);
            }
        }
        return size - (otherEnd - otherStart);
    }

    /** The bytes 0xEE and 0xEF start U+E000 to U+FFFF, which UTF-16 orders after the supplementary code points. */
    private static int getUtf16Rank(byte utf8Byte) {
        int value = Byte.toUnsignedInt(utf8Byte);
        return value == 0xEE || value == 0xEF ? value + 0x10 : value;
    }

    private void copyRule(int index, ByteBuffer target) {
        target.put(bytes, getOffset(index, START), getSizeFrom(index, START));
    }

    private int getOffset(int index, int field) {
        return offsets[OFFSETS_PER_RULE * index + field];
    }

    private int getSizeFrom(int index, int field) {
        return getOffset(index + 1, START) - getOffset(index, field);
    }

    private int getSlot(byte[] id, int start, int end) {
        int hash = 0;
        for (int offset = start; offset < end; offset++) {
            hash = 31 * hash + id[offset];
        }
        return (hash * 0x9E3779B9) >>> (Integer.numberOfLeadingZeros(idSlots.length) + 1);
    }
}
