package io.shunt.decisionlog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.shunt.api.Verdict;
import io.shunt.json.JsonBuffer;
import io.shunt.json.JsonOutput;
import io.shunt.json.ResultJson;
import io.shunt.protocol.codec.ScanFields;
import io.shunt.protocol.codec.ScanParser;
import io.shunt.protocol.wire.ScanRecord;
import io.shunt.query.execution.result.Decisions;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import tools.jackson.core.JsonGenerator;

/**
 * Accumulates decision records as JSON Lines. It runs for every screened scan, so it concatenates constant fragments with
 * the scan's own UTF-8, and uses a generator only for text that needs escapes. Not thread-safe.
 */
final class RecordEncoder {
    /** Format 1 has no checksums and no scorer digests. The lines of format 2 can be out of order. Format 4 adds ids. */
    static final int FORMAT = 4;

    private static final Map<Decisions.QueryType, byte[]> TYPES = Arrays.stream(Decisions.QueryType.values())
            .collect(Collectors.toUnmodifiableMap(
                    type -> type,
                    type -> encode("{\"type\":\"" + type.name().toLowerCase(Locale.ROOT) + "\",\"at\":")));
    private static final byte[] MATCHING_VERSION = encode(",\"matching_version\":");
    private static final byte[] DECISION_ID = encode("},\"decision_id\":\"");
    private static final byte[] QUERY_ID = encode(",\"query_id\":\"");
    private static final byte[] RULE_VERSION = encode("\",\"rule_version\":");
    private static final byte[] SCORER_DIGEST = encode("},\"scorer_digest\":\"");
    private static final byte[] SCORES = encode("],\"scores\":{");
    private static final byte[] SCAN = encode("\",\"scan\":{");
    private static final byte[] RECORD_END = encode("\"}\n");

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
            output.appendBytes(prefix, 0, prefix.length - 1);
            if (nano != 0) {
                output.appendFractionOfSecond(nano);
            }
            output.appendAscii("Z\"");
        }
    }

    private final ScanParser parser = new ScanParser();
    private final TimeWriter decisionTime = new TimeWriter();
    private final TimeWriter scanTime = new TimeWriter();
    private final JsonBuffer output = new JsonBuffer();
    private DecisionId firstId = new DecisionId(0, 0);
    private long atMillis;
    private int recordCount;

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

    /** Discards the accumulated records. The next ones get the time {@code atMillis}, and ids from {@code firstId}. */
    void startFrame(DecisionId firstId, long atMillis) {
        this.firstId = firstId;
        this.atMillis = atMillis;
        recordCount = 0;
        output.clear();
    }

    void addDecision(Decisions query, Decisions.Decision decision) {
        ScanFields scan = parser.locateFields(decision.payload());
        output.appendBytes(requireNonNull(TYPES.get(query.queryType())));
        decisionTime.append(Math.floorDiv(atMillis, 1_000), Math.floorMod(atMillis, 1_000) * 1_000_000);
        output.appendBytes(QUERY_ID);
        output.appendHex(query.queryId());
        output.appendBytes(RULE_VERSION);
        output.appendNumber(query.snapshot().ruleVersion());
        output.appendBytes(MATCHING_VERSION);
        output.appendNumber(query.snapshot().matchingVersion());
        output.appendBytes(requireNonNull(VERDICTS.get(decision.match().verdict())));
        List<String> ruleIds = decision.match().ruleIds();
        for (int index = 0; index < ruleIds.size(); index++) {
            output.appendBytes(encode((index == 0 ? "" : ",") + quote(ruleIds.get(index))));
        }
        List<String> scorerNames = query.snapshot().scorerNames();
        output.appendBytes(SCORES);
        for (int index = 0, scoreCount = 0; index < scorerNames.size(); index++) {
            Integer score = decision.scores().get(index);
            if (score != null) {
                output.appendBytes(encodeName(scoreCount++, scorerNames.get(index)));
                output.appendNumber(score);
            }
        }
        output.appendBytes(SCORER_DIGEST);
        output.appendHex(query.snapshot().scorerDigest());
        output.appendBytes(SCAN);
        for (int mask = scan.getPresenceMask(); mask != 0; mask &= mask - 1) {
            appendScanField(scan, Integer.numberOfTrailingZeros(mask));
        }
        output.appendBytes(DECISION_ID);
        output.appendHex(firstId.runId());
        output.appendHex(firstId.sequenceNumber() + recordCount);
        output.appendBytes(RECORD_END);
        recordCount++;
    }

    int getRecordCount() {
        return recordCount;
    }

    int getBufferedByteCount() {
        return output.getSize();
    }

    /** Returns a view of the accumulated records, which is valid until the next change. */
    Frame getFrame() {
        return new Frame(firstId, recordCount, atMillis, output.asByteBuffer());
    }

    private void appendScanField(ScanFields scan, int fieldNumber) {
        output.appendBytes(SCAN_FIELD_NAMES.get(fieldNumber - 1));
        switch (fieldNumber) {
            case ScanRecord.SCANNED_AT_FIELD_NUMBER -> {
                Instant time = parser.decodeTime();
                scanTime.append(time.getEpochSecond(), time.getNano());
            }
            case ScanRecord.WEIGHT_G_FIELD_NUMBER -> output.appendNumber(scan.getWeightG());
            case ScanRecord.VALUE_CENTS_FIELD_NUMBER -> output.appendNumber(scan.getValueCents());
            case ScanRecord.COST_FACTOR_FIELD_NUMBER -> output.appendAscii(Double.toString(scan.getCostFactor()));
            default -> appendScanText(scan, fieldNumber);
        }
    }

    private void appendScanText(ScanFields scan, int fieldNumber) {
        int start = scan.getStart(fieldNumber);
        if (!output.tryAppendString(scan.getBytes(), start, scan.getEnd(fieldNumber) - start)) {
            output.appendBytes(encode(quote(scan.getText(fieldNumber))));
        }
    }

    /** Returns the name of an object's member at {@code index}, with its separators. */
    private static byte[] encodeName(int index, String name) {
        return encode((index == 0 ? "" : ",") + quote(name) + ":");
    }

    /** A decision can have thousands of rule ids, so only one that needs escaping gets a generator. */
    private static String quote(String text) {
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character < ' ' || character > '~' || character == '"' || character == '\\') {
                return JsonOutput.format(json -> json.writeString(text));
            }
        }
        return '"' + text + '"';
    }

    private static byte[] encode(String text) {
        return text.getBytes(UTF_8);
    }
}
