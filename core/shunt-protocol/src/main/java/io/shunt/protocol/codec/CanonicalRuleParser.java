package io.shunt.protocol.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.NameMatch;
import io.shunt.api.Rule;
import io.shunt.api.RuleMode;
import io.shunt.protocol.wire.ConditionsRecord;
import io.shunt.protocol.wire.RuleRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Parses exactly the bytes that {@link RuleCodec#encode(Rule)} produces, apart from negative numbers. Success proves that
 * they are canonical, so the catalog stores them without a second encoding. It creates no protobuf message.
 */
public final class CanonicalRuleParser {
    private final CodedInputStream input;
    private int tag;

    /** The size of the shortest encoding of the fields so far. Any other encoding of them is longer. */
    private int canonicalSize;

    private boolean hasCanonicalValues = true;

    private CanonicalRuleParser(ByteString encodedRule) throws IOException {
        input = encodedRule.newCodedInput();
        tag = input.readTag();
    }

    /** Returns null if {@code encodedRule} is malformed or not canonical. It does not validate the rule. */
    public static @Nullable Rule parse(ByteString encodedRule) {
        try {
            return new CanonicalRuleParser(encodedRule).readRule(encodedRule.size());
        } catch (IOException e) {
            return null;
        }
    }

    private @Nullable Rule readRule(int size) throws IOException {
        String id = readNonEmptyText(RuleRecord.ID_FIELD_NUMBER);
        Long blocks = readNumber(RuleRecord.BLOCKS_FIELD_NUMBER, 1, 1);
        String note = readNonEmptyText(RuleRecord.NOTE_FIELD_NUMBER);
        if (!isAt(RuleRecord.CONDITIONS_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED)) {
            return null;
        }
        long conditionsSize = input.readInt64();
        canonicalSize += CodedOutputStream.computeInt64Size(RuleRecord.CONDITIONS_FIELD_NUMBER, conditionsSize);
        long conditionsEnd = canonicalSize + conditionsSize;
        int outerLimit = input.pushLimit((int) conditionsSize);
        tag = input.readTag();
        Conditions conditions = readConditions();
        if (canonicalSize != conditionsEnd) {
            return null;
        }
        input.popLimit(outerLimit);
        tag = input.readTag();
        String source = readNonEmptyText(RuleRecord.SOURCE_FIELD_NUMBER);
        Long isShadow = readNumber(RuleRecord.IS_SHADOW_FIELD_NUMBER, 1, 1);
        return hasCanonicalValues && canonicalSize == size
                ? new Rule(
                        id,
                        blocks == null ? Action.INSPECT : Action.BLOCK,
                        note,
                        conditions,
                        source,
                        isShadow == null ? RuleMode.ENFORCE : RuleMode.SHADOW)
                : null;
    }

    /** The arguments are evaluated in the order of their field numbers. */
    private Conditions readConditions() throws IOException {
        return new Conditions(
                readList(ConditionsRecord.PARTY_FIELD_NUMBER),
                readList(ConditionsRecord.KEYWORD_FIELD_NUMBER),
                readList(ConditionsRecord.HS_PREFIX_FIELD_NUMBER),
                readList(ConditionsRecord.ORIGIN_FIELD_NUMBER),
                readList(ConditionsRecord.DESTINATION_FIELD_NUMBER),
                readList(ConditionsRecord.UN_NUMBER_FIELD_NUMBER),
                readNumber(ConditionsRecord.MIN_WEIGHT_G_FIELD_NUMBER, 0, Long.MAX_VALUE),
                readNumber(ConditionsRecord.MAX_WEIGHT_G_FIELD_NUMBER, 0, Long.MAX_VALUE),
                readNumber(ConditionsRecord.MIN_VALUE_CENTS_FIELD_NUMBER, 0, Long.MAX_VALUE),
                readNumber(ConditionsRecord.MAX_VALUE_CENTS_FIELD_NUMBER, 0, Long.MAX_VALUE),
                readText(ConditionsRecord.SCORER_FIELD_NUMBER),
                readInteger(ConditionsRecord.MIN_SCORE_FIELD_NUMBER),
                readList(ConditionsRecord.MISSING_FIELD_NUMBER),
                readList(ConditionsRecord.EXCEPT_PARTY_FIELD_NUMBER),
                /* parcel= */ List.of(),
                readMatch());
    }

    private NameMatch readMatch() throws IOException {
        Long number = readNumber(ConditionsRecord.MATCH_FIELD_NUMBER, 1, ConditionsRecord.NameMatch.FUZZY_VALUE);
        return number == null || !hasCanonicalValues ? NameMatch.TOKENS : RuleCodec.decodeMatch(number.intValue());
    }

    private List<String> readList(int fieldNumber) throws IOException {
        String first = readText(fieldNumber);
        if (first == null) {
            return List.of();
        }
        String second = readText(fieldNumber);
        if (second == null) {
            return List.of(first);
        }
        String item = readText(fieldNumber);
        if (item == null) {
            return List.of(first, second);
        }
        List<String> items = new ArrayList<>(List.of(first, second));
        for (; item != null; item = readText(fieldNumber)) {
            items.add(item);
        }
        return items;
    }

    /** Reads a field without presence, which the encoder omits if it is empty. */
    private String readNonEmptyText(int fieldNumber) throws IOException {
        String text = readText(fieldNumber);
        hasCanonicalValues &= text == null || !text.isEmpty();
        return text == null ? "" : text;
    }

    private @Nullable String readText(int fieldNumber) throws IOException {
        if (!isAt(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED)) {
            return null;
        }
        int start = input.getTotalBytesRead();
        String text = input.readStringRequireUtf8();
        // One byte for the length and one for each character is the shortest encoding, and needs no pass over the text.
        boolean isShortAscii = input.getTotalBytesRead() - start == 1 + text.length();
        canonicalSize += isShortAscii
                ? CodedOutputStream.computeTagSize(fieldNumber) + 1 + text.length()
                : CodedOutputStream.computeStringSize(fieldNumber, text);
        tag = input.readTag();
        return text;
    }

    private @Nullable Integer readInteger(int fieldNumber) throws IOException {
        Long value = readNumber(fieldNumber, 0, Integer.MAX_VALUE);
        return value == null ? null : value.intValue();
    }

    private @Nullable Long readNumber(int fieldNumber, long min, long max) throws IOException {
        if (!isAt(fieldNumber, WireFormat.WIRETYPE_VARINT)) {
            return null;
        }
        long value = input.readInt64();
        hasCanonicalValues &= value >= min && value <= max;
        canonicalSize += CodedOutputStream.computeInt64Size(fieldNumber, value);
        tag = input.readTag();
        return value;
    }

    private boolean isAt(int fieldNumber, int wireType) {
        return tag == (fieldNumber << 3 | wireType);
    }
}
