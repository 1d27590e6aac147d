package io.shunt.storage.statistics;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.codec.DecisionBatches;
import io.shunt.protocol.codec.DecisionCodec;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.wire.DecisionBatch;
import io.shunt.protocol.wire.DecisionGap;
import io.shunt.protocol.wire.QueryDecisions;
import io.shunt.protocol.wire.RowDecision;
import io.shunt.protocol.wire.RuleHits;
import io.shunt.protocol.wire.StatisticsQuery;
import io.shunt.storage.row.DecisionRows;
import io.shunt.storage.row.Rows;
import java.io.IOException;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Extracts {@link RuleHits} from records. Most records list no rule, so it builds no message for those. Not thread-safe. */
public final class HitCollector {
    private static final String TRUNCATED_REASON = "a record lists only some of the rules that matched its scan";

    private static final String OVERRULED_REASON =
            "the coordinator's clock disagreed with most other nodes', by whose clocks its screens are counted in another minute";

    /** An entry without its rule id and keys. */
    private static final int ENTRY_OVERHEAD_BYTES = 16;

    private record EntryKey(int groupId, long minute, String ruleId, boolean isShadow) {}

    private final Map<EntryKey, RuleHits.Entry.Builder> entryByKey = new LinkedHashMap<>();
    private final Set<RuleHits.Gap> gaps = new LinkedHashSet<>();
    private long sizeBytes;

    /** Ignores a scan's row. */
    public void addRow(byte[] rows, int offset) {
        if (!DecisionRows.isScan(rows, offset)) {
            addBatch(Rows.getGroupId(rows, offset), DecisionRows.getBatch(rows, offset));
        }
    }

    /** {@code batch} is an encoded {@link DecisionBatch}, which is not retained. */
    public void addBatch(int groupId, ByteString batch) {
        try {
            String coordinator = "";
            CodedInputStream input = batch.newCodedInput();
            for (int tag; (tag = input.readTag()) != 0; ) {
                switch (WireFormat.getTagFieldNumber(tag)) {
                    case DecisionBatch.COORDINATOR_FIELD_NUMBER -> coordinator = input.readString();
                    case DecisionBatch.GAPS_FIELD_NUMBER ->
                        addGap(createGap(groupId, coordinator, DecisionGap.parseFrom(input.readBytes())));
                    case DecisionBatch.QUERIES_FIELD_NUMBER -> {
                        int length = input.readRawVarint32();
                        int start = input.getTotalBytesRead();
                        if (hasMatchOfScreen(input, length)) {
                            addQuery(
                                    groupId,
                                    coordinator,
                                    QueryDecisions.parseFrom(batch.substring(start, start + length)));
                        }
                    }
                    default -> input.skipField(tag);
                }
            }
        } catch (IOException e) {
            throw new ShuntException(ErrorCode.INTERNAL, "malformed decision batch: " + e.getMessage());
        }
    }

    /** Returns about the encoded size of the hits so far. */
    public long getSizeBytes() {
        return sizeBytes;
    }

    public RuleHits createHits() {
        RuleHits.Builder hits = RuleHits.newBuilder().addAllGaps(gaps);
        entryByKey.values().forEach(hits::addEntries);
        return hits.build();
    }

    /** Returns the encoded batches of the gaps of one group that may apply to {@code query}. */
    public static List<ByteString> listGaps(RuleHits hits, int groupId, StatisticsQuery query) {
        return hits.getGapsList().stream()
                .filter(gap -> gap.getGroupId() == groupId)
                .filter(gap -> !gap.hasCountedMinute()
                        || gap.getCountedMinute() < query.getFromMinute()
                        || gap.getCountedMinute() >= query.getToMinute())
                .map(RuleHits.Gap::getBatch)
                .toList();
    }

    /** Consumes a {@link QueryDecisions} of {@code length} bytes. */
    private static boolean hasMatchOfScreen(CodedInputStream input, int length) throws IOException {
        int outerLimit = input.pushLimit(length);
        boolean isScreen = false;
        boolean hasMatch = false;
        for (int tag; (tag = input.readTag()) != 0; ) {
            switch (WireFormat.getTagFieldNumber(tag)) {
                case QueryDecisions.TYPE_FIELD_NUMBER ->
                    isScreen = input.readEnum() == QueryDecisions.Type.SCREEN_VALUE;
                case QueryDecisions.ROWS_FIELD_NUMBER -> hasMatch |= hasRuleId(input);
                default -> input.skipField(tag);
            }
        }
        input.popLimit(outerLimit);
        return isScreen && hasMatch;
    }

    /** Consumes a {@link RowDecision} and its length. */
    private static boolean hasRuleId(CodedInputStream input) throws IOException {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        boolean hasRuleId = false;
        for (int tag; (tag = input.readTag()) != 0; input.skipField(tag)) {
            hasRuleId |= WireFormat.getTagFieldNumber(tag) == RowDecision.RULE_IDS_FIELD_NUMBER
                    || WireFormat.getTagFieldNumber(tag) == RowDecision.SHADOW_RULE_IDS_FIELD_NUMBER;
        }
        input.popLimit(outerLimit);
        return hasRuleId;
    }

    private void addQuery(int groupId, String coordinator, QueryDecisions query) {
        long minute = MILLISECONDS.toMinutes(query.getAtMillis());
        long overruledMinute = MILLISECONDS.toMinutes(query.getOverruledAtMillis());
        if (query.hasOverruledAtMillis() && overruledMinute != minute) {
            addGap(createGap(groupId, coordinator, createMinuteGap(overruledMinute, OVERRULED_REASON))
                    .setCountedMinute(minute));
        }
        for (RowDecision row : query.getRowsList()) {
            if (row.getRuleIdsCount() + row.getShadowRuleIdsCount() > 0) {
                long scanKey = ScanCodec.computeKey(row.getScan()).high();
                addHits(groupId, minute, row.getRuleIdsList(), /* isShadow= */ false, scanKey);
                addHits(groupId, minute, row.getShadowRuleIdsList(), /* isShadow= */ true, scanKey);
            }
            if (row.getIsShadowTruncated() || row.getOmittedRuleCount() > 0) {
                addGap(createGap(groupId, coordinator, createMinuteGap(minute, TRUNCATED_REASON)));
            }
        }
    }

    private void addHits(int groupId, long minute, List<String> ruleIds, boolean isShadow, long scanKey) {
        for (String ruleId : ruleIds) {
            RuleHits.Entry.Builder entry = entryByKey.computeIfAbsent(
                    new EntryKey(groupId, minute, ruleId, isShadow),
                    _ -> RuleHits.Entry.newBuilder()
                            .setGroupId(groupId)
                            .setMinute(minute)
                            .setRuleId(ruleId)
                            .setIsShadow(isShadow));
            sizeBytes += Long.BYTES + (entry.getScanKeysCount() == 0 ? ENTRY_OVERHEAD_BYTES + ruleId.length() : 0);
            entry.addScanKeys(scanKey);
        }
    }

    private static DecisionGap createMinuteGap(long minute, String reason) {
        Instant start = Instant.ofEpochSecond(60 * minute);
        return DecisionCodec.encodeGap(start, start.plusMillis(59_999), reason);
    }

    private static RuleHits.Gap.Builder createGap(int groupId, String coordinator, DecisionGap gap) {
        return RuleHits.Gap.newBuilder().setGroupId(groupId).setBatch(DecisionBatches.encodeGapBatch(coordinator, gap));
    }

    private void addGap(RuleHits.Gap.Builder gap) {
        if (gaps.add(gap.build())) {
            sizeBytes += ENTRY_OVERHEAD_BYTES + gap.getBatch().size();
        }
    }
}
