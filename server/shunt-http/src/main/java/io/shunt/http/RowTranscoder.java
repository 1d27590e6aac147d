package io.shunt.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.shunt.json.JsonBuffer;
import io.shunt.json.JsonOutput;
import io.shunt.protocol.wire.RowVerdict;
import java.io.IOException;
import java.io.OutputStream;
import java.util.BitSet;
import java.util.List;

/**
 * Converts a result row from its wire form to the bytes that {@link io.shunt.json.ResultJson#writeRow} would write, without
 * creating a string. It declines a row that is long, has text to escape or includes its scan. See
 * journal/decisions/interface-timings.md. Not thread-safe.
 */
final class RowTranscoder {
    private static final int MAX_ROW_BYTES = 256;
    private static final byte[] ROW_KEY = encode("{\"row_key\":\"");
    private static final byte[] STATION = encode("\",\"station\":");
    private static final byte[] ID = encode(",\"id\":");
    private static final byte[] PARCEL = encode(",\"parcel\":");
    private static final byte[] CLEAR = encode(",\"verdict\":\"clear\",\"rule_ids\":[");
    private static final byte[] INSPECT = encode(",\"verdict\":\"inspect\",\"rule_ids\":[");
    private static final byte[] BLOCK = encode(",\"verdict\":\"block\",\"rule_ids\":[");
    private static final byte[] COMMA = encode(",");
    private static final byte[] SCORES = encode("],\"scores\":{");
    private static final byte[] END = encode("}}");

    private final List<byte[]> scorePrefixes;
    private final BitSet omittedScorers = new BitSet();
    private final byte[] row = new byte[MAX_ROW_BYTES + Long.BYTES];
    private final JsonBuffer json = new JsonBuffer();
    private CodedInputStream input = CodedInputStream.newInstance(row, 0, 0);
    /** The tag of the field whose value {@link #input} reads next, or 0 at the end of the row. */
    private int tag;

    RowTranscoder(List<String> scorerNames) {
        scorePrefixes = scorerNames.stream()
                .map(name -> encode(JsonOutput.format(generator -> generator.writeString(name)) + ":"))
                .toList();
    }

    /** Writes the row to {@code target} and returns true, or writes nothing if it declines the row. */
    boolean tryWriteRow(ByteString encodedRow, OutputStream target) throws IOException {
        if (encodedRow.size() > MAX_ROW_BYTES) {
            return false;
        }
        encodedRow.copyTo(row, 0);
        input = CodedInputStream.newInstance(row, 0, encodedRow.size());
        tag = input.readTag();
        json.clear();
        json.appendBytes(ROW_KEY);
        boolean isTranscoded = copyHex(RowVerdict.KEY_HIGH_FIELD_NUMBER)
                && copyHex(RowVerdict.KEY_LOW_FIELD_NUMBER)
                && copyText(RowVerdict.STATION_FIELD_NUMBER, STATION)
                && copyText(RowVerdict.ID_FIELD_NUMBER, ID)
                && copyText(RowVerdict.PARCEL_FIELD_NUMBER, PARCEL)
                && copyVerdict()
                && copyScores()
                && tag == 0;
        if (isTranscoded) {
            json.appendBytes(END);
            json.writeTo(target);
        }
        return isTranscoded;
    }

    private boolean copyHex(int fieldNumber) throws IOException {
        if (!isNextField(fieldNumber, WireFormat.WIRETYPE_FIXED64)) {
            return false;
        }
        json.appendHex(input.readFixed64());
        tag = input.readTag();
        return true;
    }

    private boolean copyText(int fieldNumber, byte[] prefix) throws IOException {
        if (!isNextField(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED)) {
            return false;
        }
        int length = input.readRawVarint32();
        int start = input.getTotalBytesRead();
        input.skipRawBytes(length);
        json.appendBytes(prefix);
        if (!json.tryAppendString(row, start, length)) {
            return false;
        }
        tag = input.readTag();
        return true;
    }

    private boolean copyVerdict() throws IOException {
        boolean isBlocked = false;
        if (isNextField(RowVerdict.BLOCKED_FIELD_NUMBER, WireFormat.WIRETYPE_VARINT)) {
            isBlocked = input.readBool();
            tag = input.readTag();
        }
        if (!isRuleIdNext()) {
            json.appendBytes(isBlocked ? BLOCK : CLEAR);
        }
        for (byte[] prefix = isBlocked ? BLOCK : INSPECT; isRuleIdNext(); prefix = COMMA) {
            if (!copyText(RowVerdict.RULE_IDS_FIELD_NUMBER, prefix)) {
                return false;
            }
        }
        return true;
    }

    private boolean copyScores() throws IOException {
        json.appendBytes(SCORES);
        omittedScorers.clear();
        while (isNextField(RowVerdict.OMITTED_SCORER_INDEXES_FIELD_NUMBER, WireFormat.WIRETYPE_VARINT)) {
            omittedScorers.set(input.readUInt32());
            tag = input.readTag();
        }
        int firstIndex = omittedScorers.nextClearBit(0);
        for (int index = firstIndex; index < scorePrefixes.size(); index = omittedScorers.nextClearBit(index + 1)) {
            if (!isNextField(RowVerdict.SCORES_FIELD_NUMBER, WireFormat.WIRETYPE_VARINT)) {
                return false;
            }
            if (index > firstIndex) {
                json.appendBytes(COMMA);
            }
            json.appendBytes(scorePrefixes.get(index));
            json.appendNumber(input.readSInt32());
            tag = input.readTag();
        }
        return true;
    }

    private boolean isRuleIdNext() {
        return isNextField(RowVerdict.RULE_IDS_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
    }

    private boolean isNextField(int fieldNumber, int wireType) {
        return tag == (fieldNumber << 3 | wireType);
    }

    private static byte[] encode(String text) {
        return text.getBytes(UTF_8);
    }
}
