package io.shunt.protocol.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.api.Verdict;
import io.shunt.protocol.wire.DecisionBatch;
import io.shunt.protocol.wire.DecisionGap;
import io.shunt.protocol.wire.QueryDecisions;
import io.shunt.protocol.wire.RowDecision;
import io.shunt.protocol.wire.ScanRecord;
import java.util.List;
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

    public static boolean hasParcel(ByteString scan, String parcel) {
        return ScanCodec.locateFields(scan)
                .getText(ScanRecord.PARCEL_FIELD_NUMBER)
                .equals(parcel);
    }

    /** Returns the gaps of {@code batch}, and its records of {@code parcel}. */
    public static DecisionBatch selectParcel(DecisionBatch batch, String parcel) {
        return selectRows(batch, row -> hasParcel(row.getScan(), parcel));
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
