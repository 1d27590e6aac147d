package io.shunt.protocol.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.api.Verdict;
import io.shunt.protocol.wire.DecisionBatch;
import io.shunt.protocol.wire.DecisionGap;
import io.shunt.protocol.wire.QueryDecisions;
import io.shunt.protocol.wire.RowDecision;
import io.shunt.protocol.wire.ScanRecord;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/** Parses and filters stored records. */
public final class DecisionBatches {
    /** The score of a scorer that did not run. */
    public static final int ABSENT_SCORE = Integer.MIN_VALUE;

    private DecisionBatches() {}

    public static DecisionBatch parse(ByteString batch) {
        try {
            return DecisionBatch.parseFrom(batch);
        } catch (InvalidProtocolBufferException e) {
            throw new ShuntException(ErrorCode.INTERNAL, "malformed decision batch: " + e.getMessage());
        }
    }

    /** Returns an encoded batch with only {@code gap}. */
    public static ByteString encodeGapBatch(String source, DecisionGap gap) {
        return DecisionBatch.newBuilder()
                .setCoordinator(source)
                .addGaps(gap)
                .build()
                .toByteString();
    }

    public static Verdict getVerdict(RowDecision row) {
        if (row.getBlocked()) {
            return Verdict.BLOCK;
        }
        return row.getRuleIdsCount() > 0 ? Verdict.INSPECT : Verdict.CLEAR;
    }

    /** Returns the latest time that a query's records have on any clock. A lookup omits them only if it starts after that. */
    public static long getLatestMillis(QueryDecisions query) {
        return query.hasOverruledAtMillis()
                ? Math.max(query.getAtMillis(), query.getOverruledAtMillis())
                : query.getAtMillis();
    }

    public static boolean hasParcel(ByteString scan, String parcel) {
        return ScanCodec.locateFields(scan)
                .getText(ScanRecord.PARCEL_FIELD_NUMBER)
                .equals(parcel);
    }

    /** Returns the gaps of {@code batch}, and its records of {@code parcel}. */
    public static DecisionBatch selectParcel(DecisionBatch batch, String parcel) {
        return selectRows(batch, row -> hasParcel(row.getScan(), parcel));
    }

    /** Returns the gaps of {@code batch}, and its records that do not precede {@code from} on every clock. */
    static DecisionBatch selectFrom(DecisionBatch batch, Instant from) {
        return batch.toBuilder()
                .clearQueries()
                .addAllQueries(batch.getQueriesList().stream()
                        .filter(query ->
                                !Instant.ofEpochMilli(getLatestMillis(query)).isBefore(from))
                        .toList())
                .build();
    }

    /** Returns the gaps of {@code batch}, and its records that list a rule or a shadow rule. */
    public static DecisionBatch selectMatches(DecisionBatch batch) {
        return selectRows(batch, row -> row.getRuleIdsCount() + row.getShadowRuleIdsCount() > 0);
    }

    /** Returns the gaps, and the records with one of {@code verdictNames} unless that is empty. No bytes stand for neither. */
    public static ByteString selectVerdicts(ByteString batch, List<String> verdictNames) {
        if (verdictNames.isEmpty()) {
            return batch;
        }
        DecisionBatch selected = selectRows(
                parse(batch), row -> verdictNames.contains(getVerdict(row).name()));
        return selected.getQueriesCount() + selected.getGapsCount() == 0 ? ByteString.EMPTY : selected.toByteString();
    }

    /** Returns the gaps, and the records of the queries in one partition. No bytes stand for neither. It parses no record. */
    public static ByteString selectPartition(ByteString batch, int partitionIndex, int partitionCount) {
        return selectQueries(batch, queryId -> computePartition(queryId, partitionCount) == partitionIndex);
    }

    /** Returns the gaps, or no bytes if there is none. It parses no record. */
    public static ByteString selectGaps(ByteString batch) {
        return selectQueries(batch, _ -> false);
    }

    /**
     * The partitions divide the unsigned range of this hash into equal parts. Consumers at different positions must agree on a record's
     * partition, so this never changes.
     */
    public static long hashQueryId(long queryId) {
        return queryId * 0x9e3779b97f4a7c15L;
    }

    private static int computePartition(long queryId, int partitionCount) {
        return (int) Math.unsignedMultiplyHigh(hashQueryId(queryId), partitionCount);
    }

    /** Returns the gaps, and the queries whose id {@code isSelected} accepts. No bytes stand for neither. It parses no record. */
    public static ByteString selectQueries(ByteString batch, LongPredicate isSelected) {
        try {
            List<ByteString> fields = new ArrayList<>();
            boolean hasContent = false;
            CodedInputStream input = batch.newCodedInput();
            for (int start = 0, tag; (tag = input.readTag()) != 0; start = input.getTotalBytesRead()) {
                int fieldNumber = WireFormat.getTagFieldNumber(tag);
                if (fieldNumber != DecisionBatch.QUERIES_FIELD_NUMBER) {
                    input.skipField(tag);
                } else if (!isSelected.test(readQueryId(input))) {
                    continue;
                }
                hasContent |= fieldNumber != DecisionBatch.COORDINATOR_FIELD_NUMBER;
                fields.add(batch.substring(start, input.getTotalBytesRead()));
            }
            return hasContent ? ByteString.copyFrom(fields) : ByteString.EMPTY;
        } catch (IOException e) {
            throw new ShuntException(ErrorCode.INTERNAL, "malformed decision batch: " + e.getMessage());
        }
    }

    /** Consumes a {@link QueryDecisions} and its length. */
    private static long readQueryId(CodedInputStream input) throws IOException {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        int tag = input.readTag();
        for (;
                tag != 0 && WireFormat.getTagFieldNumber(tag) != QueryDecisions.QUERY_ID_FIELD_NUMBER;
                tag = input.readTag()) {
            input.skipField(tag);
        }
        long queryId = tag == 0 ? 0 : input.readFixed64();
        input.skipRawBytes(input.getBytesUntilLimit());
        input.popLimit(outerLimit);
        return queryId;
    }

    private static DecisionBatch selectRows(DecisionBatch batch, Predicate<RowDecision> filter) {
        DecisionBatch.Builder selected = batch.toBuilder().clearQueries();
        for (QueryDecisions query : batch.getQueriesList()) {
            List<RowDecision> rows = query.getRowsList().stream().filter(filter).toList();
            if (!rows.isEmpty()) {
                selected.addQueries(query.toBuilder().clearRows().addAllRows(rows));
            }
        }
        return selected.build();
    }
}
