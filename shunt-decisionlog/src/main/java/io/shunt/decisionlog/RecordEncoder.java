package io.shunt.decisionlog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.shunt.api.Verdict;
import io.shunt.coordinator.EndedQuery;
import io.shunt.json.JsonOutput;
import io.shunt.json.ResultJson;
import io.shunt.protocol.ScanFields;
import io.shunt.protocol.ScanParser;
import io.shunt.protocol.wire.ScanRecord;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.core.JsonGenerator;

/**
 * Accumulates decision records as JSON Lines. It runs for every screened scan, so it concatenates constant fragments with
 * the scan's own UTF-8, and uses a generator only for text that needs escapes. Not thread-safe.
 */
final class RecordEncoder {
    static final int FORMAT = 1;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ONES = 0x0101_0101_0101_0101L;

    private static final byte[] SCREEN = encode("{\"type\":\"screen\",\"at\":");
    private static final byte[] SWEEP = encode("{\"type\":\"sweep\",\"at\":");
    private static final byte[] QUERY_ID = encode(",\"query_id\":\"");
    private static final byte[] RULE_VERSION = encode("\",\"rule_version\":");
    private static final byte[] SCORES = encode("],\"scores\":{");
    private static final byte[] SCAN = encode("},\"scan\":{");
    private static final byte[] RECORD_END = encode("}}\n");

    private static final Map<Verdict, byte[]> VERDICTS = Arrays.stream(Verdict.values())
            .collect(Collectors.toUnmodifiableMap(
                    verdict -> verdict,
                    verdict -> encode(",\"verdict\":" + quote(ResultJson.formatVerdict(verdict)) + ",\"rule_ids\":[")));

    /** Indexed by field number minus 1. The first field is required. */
    private static final List<byte[]> SCAN_FIELD_NAMES = ScanRecord.getDescriptor().getFields().stream()
            .map(field -> encodeName(field.getIndex(), field.getName()))
            .toList();

    /** Formats times as {@link Instant#toString} does, and computes the date and time of day once for each second. */
    private final class TimeWriter {
        private long epochSecond = Long.MIN_VALUE;
        private byte[] prefix = {};

        void append(long newEpochSecond, int nano) {
            if (newEpochSecond != epochSecond) {
                epochSecond = newEpochSecond;
                prefix = encode("\"" + Instant.ofEpochSecond(epochSecond));
            }
            appendBytes(prefix, 0, prefix.length - 1);
            if (nano != 0) {
                // The leading 1 keeps the zeros, and becomes the point.
                int pointOffset = size;
                int divisor = nano % 1_000_000 == 0 ? 1_000_000 : nano % 1_000 == 0 ? 1_000 : 1;
                appendNumber((1_000_000_000 + nano) / divisor);
                buffer[pointOffset] = '.';
            }
            appendAscii("Z\"");
        }
    }

    private final List<byte[]> scorerNames;
    private final ScanParser parser = new ScanParser();
    private final TimeWriter decisionTime = new TimeWriter();
    private final TimeWriter scanTime = new TimeWriter();
    private byte[] buffer = {};
    private int size;
    private int recordCount;

    RecordEncoder(List<String> scorerNames) {
        this.scorerNames = IntStream.range(0, scorerNames.size())
                .mapToObj(index -> encodeName(index, scorerNames.get(index)))
                .toList();
    }

    /** Returns a record that is not a decision, as one line. */
    static byte[] encodeEvent(String type, long atMillis, Consumer<JsonGenerator> fieldWriter) {
        String record = JsonOutput.format(json -> {
            json.writeStartObject();
            json.writeStringProperty("type", type);
            json.writeStringProperty("at", Instant.ofEpochMilli(atMillis).toString());
            fieldWriter.accept(json);
            json.writeEndObject();
        });
        return (record + "\n").getBytes(UTF_8);
    }

    void addDecision(long atMillis, EndedQuery query, EndedQuery.Decision decision) {
        ScanFields scan = parser.locateFields(decision.payload());
        appendBytes(query.isSweep() ? SWEEP : SCREEN);
        decisionTime.append(Math.floorDiv(atMillis, 1_000), Math.floorMod(atMillis, 1_000) * 1_000_000);
        appendBytes(QUERY_ID);
        appendHex(query.getQueryId());
        appendBytes(RULE_VERSION);
        appendNumber(query.getRuleVersion());
        appendBytes(requireNonNull(VERDICTS.get(decision.match().verdict())));
        List<String> ruleIds = decision.match().ruleIds();
        for (int index = 0; index < ruleIds.size(); index++) {
            appendBytes(encode((index == 0 ? "" : ",") + quote(ruleIds.get(index))));
        }
        appendBytes(SCORES);
        for (int index = 0; index < scorerNames.size(); index++) {
            appendBytes(scorerNames.get(index));
            appendNumber(decision.scores().get(index));
        }
        appendBytes(SCAN);
        for (int mask = scan.getPresenceMask(); mask != 0; mask &= mask - 1) {
            appendScanField(scan, Integer.numberOfTrailingZeros(mask));
        }
        appendBytes(RECORD_END);
        recordCount++;
    }

    int getRecordCount() {
        return recordCount;
    }

    int getBufferedByteCount() {
        return size;
    }

    /** Returns the accumulated lines and empties the buffer. */
    ByteBuffer takeLines() {
        ByteBuffer lines = ByteBuffer.wrap(Arrays.copyOf(buffer, size));
        size = 0;
        recordCount = 0;
        return lines;
    }

    private void appendScanField(ScanFields scan, int fieldNumber) {
        appendBytes(SCAN_FIELD_NAMES.get(fieldNumber - 1));
        switch (fieldNumber) {
            case ScanRecord.SCANNED_AT_FIELD_NUMBER -> {
                Instant time = parser.decodeTime();
                scanTime.append(time.getEpochSecond(), time.getNano());
            }
            case ScanRecord.WEIGHT_G_FIELD_NUMBER -> appendNumber(scan.getWeightG());
            case ScanRecord.VALUE_CENTS_FIELD_NUMBER -> appendNumber(scan.getValueCents());
            case ScanRecord.COST_FACTOR_FIELD_NUMBER -> appendAscii(Double.toString(scan.getCostFactor()));
            default -> appendScanText(scan, fieldNumber);
        }
    }

    /** Copies and examines 8 bytes at a time, which the padding of the scan allows. */
    private void appendScanText(ScanFields scan, int fieldNumber) {
        byte[] bytes = scan.getBytes();
        int start = scan.getStart(fieldNumber);
        int length = scan.getEnd(fieldNumber) - start;
        reserve(length + 1 + Long.BYTES);
        for (int offset = 0; offset < length; offset += Long.BYTES) {
            long word = (long) WORD.get(bytes, start + offset);
            if (findEscapedByte(word) < Math.min(Long.BYTES, length - offset)) {
                appendBytes(encode(quote(scan.getText(fieldNumber))));
                return;
            }
            WORD.set(buffer, size + 1 + offset, word);
        }
        buffer[size] = '"';
        buffer[size + 1 + length] = '"';
        size += length + 2;
    }

    /** Returns the index of the first control character, quote or backslash in {@code word}, or 8. */
    private static int findEscapedByte(long word) {
        long flags = flagBytesBelow(word, ' ')
                | flagBytesBelow(word ^ ONES * '"', 1)
                | flagBytesBelow(word ^ ONES * '\\', 1);
        return Long.numberOfTrailingZeros(flags) / Byte.SIZE;
    }

    /** Sets the high bit of the first byte that is below {@code limit}, and perhaps of later ones. */
    private static long flagBytesBelow(long word, int limit) {
        return (word - ONES * limit) & ~word & ONES << 7;
    }

    private void appendNumber(long value) {
        if (value < 0 || value > Integer.MAX_VALUE) {
            appendAscii(Long.toString(value));
            return;
        }
        int digitCount = 1;
        for (long limit = 10; limit <= value; limit *= 10) {
            digitCount++;
        }
        reserve(digitCount);
        for (int index = digitCount - 1, rest = (int) value; index >= 0; index--, rest /= 10) {
            buffer[size + index] = (byte) ('0' + rest % 10);
        }
        size += digitCount;
    }

    private void appendHex(long value) {
        reserve(Long.SIZE / 4);
        for (int shift = Long.SIZE - 4; shift >= 0; shift -= 4) {
            buffer[size++] = (byte) HexFormat.of().toLowHexDigit((int) (value >>> shift));
        }
    }

    private void appendAscii(String text) {
        reserve(text.length());
        for (int index = 0; index < text.length(); index++) {
            buffer[size++] = (byte) text.charAt(index);
        }
    }

    private void appendBytes(byte[] bytes) {
        appendBytes(bytes, 0, bytes.length);
    }

    private void appendBytes(byte[] bytes, int offset, int length) {
        reserve(length);
        System.arraycopy(bytes, offset, buffer, size, length);
        size += length;
    }

    private void reserve(int length) {
        if (size + length > buffer.length) {
            buffer = Arrays.copyOf(buffer, 2 * (size + length));
        }
    }

    /** Returns the name of an object's member at {@code index}, with its separators. */
    private static byte[] encodeName(int index, String name) {
        return encode((index == 0 ? "" : ",") + quote(name) + ":");
    }

    private static String quote(String text) {
        return JsonOutput.format(json -> json.writeString(text));
    }

    private static byte[] encode(String text) {
        return text.getBytes(UTF_8);
    }
}
