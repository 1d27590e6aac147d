package io.shunt.catalog;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.shunt.protocol.CatalogCodec;
import io.shunt.protocol.wire.RuleDelta;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.AbstractList;
import java.util.Collections;
import java.util.List;
import java.util.RandomAccess;

/** Encoded rules in one byte array, in order of id. Immutable. */
final class SortedRules {
    static final SortedRules EMPTY = new SortedRules(ByteString.EMPTY);

    private final ByteString encoded;
    private final List<ByteString> rules;
    private final List<String> ids = new IdList();

    /** One plus the index of the last rule whose id hashes to the slot. A binary search finds the other rules. */
    private final int[] idSlots;

    private SortedRules(ByteString encoded) {
        this.encoded = encoded;
        rules = CatalogCodec.parse(RuleDelta.parser(), encoded).getUpsertsList();
        idSlots = new int[8 * Integer.highestOneBit(rules.size() + 1)];
        for (int index = 0; index < rules.size(); index++) {
            idSlots[getSlot(ids.get(index))] = index + 1;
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

    /** Returns a RuleDelta with every rule. */
    ByteString getEncoded() {
        return encoded;
    }

    List<String> getIds() {
        return ids;
    }

    long countRuleBytes() {
        return rules.stream().mapToLong(ByteString::size).sum();
    }

    /** Returns the encoded rule, which is empty if there is none. */
    ByteString findRule(String id) {
        int index = idSlots[getSlot(id)] - 1;
        if (index >= 0 && !ids.get(index).equals(id)) {
            index = Collections.binarySearch(ids, id);
        }
        return index >= 0 ? rules.get(index) : ByteString.EMPTY;
    }

    /** Both lists are in order of id. An id in both is upserted. */
    SortedRules merge(List<ByteString> upserts, List<String> deletedIds) {
        RuleDelta.Builder merged = RuleDelta.newBuilder();
        int upsertIndex = 0;
        for (ByteString rule : rules) {
            String id = readId(rule);
            int order = -1;
            while (order < 0 && upsertIndex < upserts.size()) {
                order = readId(upserts.get(upsertIndex)).compareTo(id);
                if (order <= 0) {
                    merged.addUpserts(upserts.get(upsertIndex++));
                }
            }
            if (order != 0 && Collections.binarySearch(deletedIds, id) < 0) {
                merged.addUpserts(rule);
            }
        }
        merged.addAllUpserts(upserts.subList(upsertIndex, upserts.size()));
        return new SortedRules(merged.build().toByteString());
    }

    private int getSlot(String id) {
        return (id.hashCode() * 0x9E3779B9) >>> (Integer.numberOfLeadingZeros(idSlots.length) + 1);
    }

    private final class IdList extends AbstractList<String> implements RandomAccess {
        @Override
        public String get(int index) {
            return readId(rules.get(index));
        }

        @Override
        public int size() {
            return rules.size();
        }
    }
}
