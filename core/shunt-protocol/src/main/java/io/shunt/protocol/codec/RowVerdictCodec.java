package io.shunt.protocol.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import io.shunt.api.ErrorCode;
import io.shunt.api.MatchDetail;
import io.shunt.api.RowKey;
import io.shunt.api.RuleMatcher;
import io.shunt.api.ShuntException;
import io.shunt.api.Verdict;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.wire.RowVerdict;
import io.shunt.protocol.wire.ScanRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes a {@link RowVerdict} from the bytes of its scan, without a message or a string. Not thread-safe. */
public final class RowVerdictCodec {
    /** A tag and the longest length or score. */
    private static final int MAX_FIELD_OVERHEAD_BYTES = 6;

    private static final int MAX_FIXED_BYTES = 64;
    private static final int MAX_UTF8_BYTES_PER_CHAR = 3;

    private final ScanParser parser = new ScanParser();
    private final byte[] scratch = new byte[4 << 10];

    /** {@code scores} has an item for every scorer, and those of {@code omittedScorers} are ignored. */
    public ByteString encode(
            RowKey key,
            ByteString payload,
            int[] scores,
            ScorerSet omittedScorers,
            RuleMatcher.Match match,
            boolean includesScan) {
        List<String> ruleIds = match.ruleIds();
        List<String> shadowRuleIds = match.shadowRuleIds();
        int maxSize = MAX_FIXED_BYTES
                + 2 * payload.size()
                + MAX_FIELD_OVERHEAD_BYTES * scores.length
                + computeMaxSize(ruleIds)
                + computeMaxSize(shadowRuleIds);
        byte[] buffer = maxSize <= scratch.length ? scratch : new byte[maxSize];
        CodedOutputStream output = CodedOutputStream.newInstance(buffer);
        ScanFields scan = parser.locateFields(payload);
        try {
            output.writeFixed64(RowVerdict.KEY_HIGH_FIELD_NUMBER, key.high());
            output.writeFixed64(RowVerdict.KEY_LOW_FIELD_NUMBER, key.low());
            copyText(scan, ScanRecord.STATION_FIELD_NUMBER, output, RowVerdict.STATION_FIELD_NUMBER);
            copyText(scan, ScanRecord.ID_FIELD_NUMBER, output, RowVerdict.ID_FIELD_NUMBER);
            copyText(scan, ScanRecord.PARCEL_FIELD_NUMBER, output, RowVerdict.PARCEL_FIELD_NUMBER);
            if (match.verdict() == Verdict.BLOCK) {
                output.writeBool(RowVerdict.BLOCKED_FIELD_NUMBER, true);
            }
            for (int index = 0; index < ruleIds.size(); index++) {
                output.writeString(RowVerdict.RULE_IDS_FIELD_NUMBER, ruleIds.get(index));
            }
            for (int position = 0; position < omittedScorers.size(); position++) {
                output.writeUInt32(RowVerdict.OMITTED_SCORER_INDEXES_FIELD_NUMBER, omittedScorers.get(position));
            }
            for (int index = 0; index < scores.length; index++) {
                if (!omittedScorers.contains(index)) {
                    output.writeSInt32(RowVerdict.SCORES_FIELD_NUMBER, scores[index]);
                }
            }
            if (includesScan) {
                output.writeBytes(RowVerdict.SCAN_FIELD_NUMBER, payload);
            }
            for (int index = 0; index < shadowRuleIds.size(); index++) {
                output.writeString(RowVerdict.SHADOW_RULE_IDS_FIELD_NUMBER, shadowRuleIds.get(index));
            }
            if (match.isShadowTruncated()) {
                output.writeBool(RowVerdict.IS_SHADOW_TRUNCATED_FIELD_NUMBER, true);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return ByteString.copyFrom(buffer, 0, output.getTotalBytesWritten());
    }

    private static int computeMaxSize(List<String> ruleIds) {
        int size = 0;
        for (int index = 0; index < ruleIds.size(); index++) {
            size += MAX_FIELD_OVERHEAD_BYTES
                    + MAX_UTF8_BYTES_PER_CHAR * ruleIds.get(index).length();
        }
        return size;
    }

    public static ByteString addPreviousVerdict(ByteString row, Verdict verdict) {
        return row.concat(RowVerdict.newBuilder()
                .setPreviousVerdict(verdict.name())
                .build()
                .toByteString());
    }

    public static ByteString addDetails(ByteString row, List<MatchDetail> details) {
        RowVerdict.Builder fields = RowVerdict.newBuilder();
        details.forEach(detail -> fields.addDetails(RowVerdict.Detail.newBuilder()
                .setRuleId(detail.ruleId())
                .setField(detail.field())
                .setItem(detail.item())));
        return row.concat(fields.build().toByteString());
    }

    public static RowVerdict decode(ByteString row) {
        try {
            return RowVerdict.parseFrom(row);
        } catch (InvalidProtocolBufferException e) {
            throw new ShuntException(ErrorCode.INTERNAL, "malformed result row: " + e.getMessage());
        }
    }

    /** Returns whether a row is flagged, without decoding its text. */
    public static boolean hasRuleIds(ByteString row) {
        try {
            CodedInputStream input = row.newCodedInput();
            for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
                if (WireFormat.getTagFieldNumber(tag) == RowVerdict.RULE_IDS_FIELD_NUMBER) {
                    return true;
                }
                input.skipField(tag);
            }
            return false;
        } catch (IOException e) {
            throw new ShuntException(ErrorCode.INTERNAL, "malformed result row: " + e.getMessage());
        }
    }

    public static RuleMatcher.Match decodeMatch(RowVerdict row) {
        Verdict flaggedVerdict = row.getBlocked() ? Verdict.BLOCK : Verdict.INSPECT;
        return new RuleMatcher.Match(
                row.getRuleIdsCount() == 0 ? Verdict.CLEAR : flaggedVerdict,
                List.copyOf(row.getRuleIdsList()),
                List.copyOf(row.getShadowRuleIdsList()),
                row.getIsShadowTruncated());
    }

    /** Returns an item for every scorer, which is null if the row omits its score. */
    public static List<@Nullable Integer> decodeScores(RowVerdict row) {
        List<@Nullable Integer> scores = new ArrayList<>(row.getScoresList());
        row.getOmittedScorerIndexesList().forEach(index -> scores.add(index, null));
        return scores;
    }

    private static void copyText(ScanFields scan, int scanFieldNumber, CodedOutputStream output, int fieldNumber)
            throws IOException {
        int start = scan.getStart(scanFieldNumber);
        output.writeByteArray(fieldNumber, scan.getBytes(), start, scan.getEnd(scanFieldNumber) - start);
    }
}
