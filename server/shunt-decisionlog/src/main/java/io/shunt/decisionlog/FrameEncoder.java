package io.shunt.decisionlog;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.shunt.api.RuleMatcher;
import io.shunt.api.Verdict;
import io.shunt.decisionlog.spool.RecordClock;
import io.shunt.protocol.codec.DecisionBatches;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.wire.DecisionBatch;
import io.shunt.protocol.wire.QueryDecisions;
import io.shunt.protocol.wire.RowDecision;
import io.shunt.query.execution.result.Decisions;
import io.shunt.query.plan.Snapshot;
import io.shunt.storage.row.ParcelHash;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes verdicts as frames. It runs for every screened scan, so it builds no message for a clear one. Not thread-safe. */
final class FrameEncoder {
    /** Bounds a record, and with it a row of a replica. */
    static final int MAX_RULE_ID_CHARS = 1 << 20;

    private static final int MAX_RETAINED_BYTES = 256 << 10;
    /** A tag, and the longest length or number. */
    private static final int MAX_FIELD_OVERHEAD_BYTES = 11;

    private byte[] buffer = new byte[4 << 10];
    private int[] parcelHashes = new int[16];
    private int size;
    private Decisions.@Nullable QueryType previousType;
    private @Nullable Snapshot previousSnapshot;
    /** The fields that the queries of one type and snapshot have in common. */
    private ByteString sharedFields = ByteString.EMPTY;

    /** Encodes the next of {@code remainingItems}, which has one, until the frame has about {@code targetBytes}. */
    Frame encodeFrame(
            Decisions decisions, Iterator<Decisions.Decision> remainingItems, RecordClock.Time time, int targetBytes) {
        try {
            // The frame's tag and length go in front at the end.
            size = MAX_FIELD_OVERHEAD_BYTES;
            appendQueryFields(decisions, time);
            String station = null;
            int rowCount = 0;
            do {
                Decisions.Decision decision = remainingItems.next();
                if (rowCount == 0 && decisions.queryType() == Decisions.QueryType.SCREEN) {
                    station = ScanCodec.decodeStation(decision.payload());
                }
                if (rowCount == parcelHashes.length) {
                    parcelHashes = Arrays.copyOf(parcelHashes, 2 * rowCount);
                }
                parcelHashes[rowCount++] = appendRow(decision);
            } while (size < targetBytes && remainingItems.hasNext());
            return new Frame(takeBatch(), Arrays.copyOf(parcelHashes, rowCount), station);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void appendQueryFields(Decisions decisions, RecordClock.Time time) throws IOException {
        Snapshot snapshot = decisions.snapshot();
        if (decisions.queryType() != previousType || !snapshot.equals(previousSnapshot)) {
            previousType = decisions.queryType();
            previousSnapshot = snapshot;
            sharedFields = QueryDecisions.newBuilder()
                    .setType(QueryDecisions.Type.valueOf(decisions.queryType().name()))
                    .setRuleVersion(snapshot.ruleVersion())
                    .setMatchingVersion(snapshot.matchingVersion())
                    .setScorerDigest(snapshot.scorerDigest())
                    .addAllScorerNames(snapshot.scorerNames())
                    .build()
                    .toByteString();
        }
        CodedOutputStream output = openOutput(sharedFields.size() + 3 * MAX_FIELD_OVERHEAD_BYTES);
        output.writeRawBytes(sharedFields);
        output.writeInt64(QueryDecisions.AT_MILLIS_FIELD_NUMBER, time.atMillis());
        if (time.ownMillis() != time.atMillis()) {
            output.writeInt64(QueryDecisions.OVERRULED_AT_MILLIS_FIELD_NUMBER, time.ownMillis());
        }
        output.writeFixed64(QueryDecisions.QUERY_ID_FIELD_NUMBER, decisions.queryId());
        size += output.getTotalBytesWritten();
    }

    /** Returns the hash of the row's parcel. */
    private int appendRow(Decisions.Decision decision) throws IOException {
        RowDecision match = encodeMatch(decision.match());
        List<? extends @Nullable Integer> scores = decision.scores();
        for (int index = 0; index < scores.size(); index++) {
            Integer score = scores.get(index);
            if (score != null && score == DecisionBatches.ABSENT_SCORE) {
                match = match.toBuilder().addLowestScoreIndexes(index).build();
            }
        }
        int length = match.getSerializedSize()
                + CodedOutputStream.computeBytesSize(RowDecision.SCAN_FIELD_NUMBER, decision.payload());
        for (int index = 0; index < scores.size(); index++) {
            length += CodedOutputStream.computeSInt32Size(
                    RowDecision.SCORES_FIELD_NUMBER, encodeScore(scores.get(index)));
        }
        CodedOutputStream output = openOutput(MAX_FIELD_OVERHEAD_BYTES + length);
        output.writeTag(QueryDecisions.ROWS_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
        output.writeUInt32NoTag(length);
        match.writeTo(output);
        for (int index = 0; index < scores.size(); index++) {
            output.writeSInt32(RowDecision.SCORES_FIELD_NUMBER, encodeScore(scores.get(index)));
        }
        output.writeBytes(RowDecision.SCAN_FIELD_NUMBER, decision.payload());
        size += output.getTotalBytesWritten();
        return ParcelHash.hashScan(buffer, size - decision.payload().size(), size);
    }

    private static int encodeScore(@Nullable Integer score) {
        return score == null ? DecisionBatches.ABSENT_SCORE : score;
    }

    private static RowDecision encodeMatch(RuleMatcher.Match match) {
        if (match.isEmpty()) {
            return RowDecision.getDefaultInstance();
        }
        RowDecision.Builder row = RowDecision.newBuilder()
                .setBlocked(match.verdict() == Verdict.BLOCK)
                .addAllShadowRuleIds(match.shadowRuleIds())
                .setIsShadowTruncated(match.isShadowTruncated());
        int charCount = 0;
        for (Iterator<String> ids = match.ruleIds().iterator(); ids.hasNext() && charCount < MAX_RULE_ID_CHARS; ) {
            String ruleId = ids.next();
            row.addRuleIds(ruleId);
            charCount += ruleId.length();
        }
        return row.setOmittedRuleCount(match.ruleIds().size() - row.getRuleIdsCount())
                .build();
    }

    private ByteString takeBatch() throws IOException {
        int length = size - MAX_FIELD_OVERHEAD_BYTES;
        int start = MAX_FIELD_OVERHEAD_BYTES
                - CodedOutputStream.computeUInt32Size(DecisionBatch.QUERIES_FIELD_NUMBER, length);
        CodedOutputStream output = CodedOutputStream.newInstance(buffer, start, MAX_FIELD_OVERHEAD_BYTES - start);
        output.writeTag(DecisionBatch.QUERIES_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
        output.writeUInt32NoTag(length);
        ByteString batch = ByteString.copyFrom(buffer, start, size - start);
        if (buffer.length > MAX_RETAINED_BYTES) {
            buffer = new byte[MAX_RETAINED_BYTES];
        }
        return batch;
    }

    private CodedOutputStream openOutput(int maxBytes) {
        if (size + maxBytes > buffer.length) {
            buffer = Arrays.copyOf(buffer, Math.max(size + maxBytes, 2 * buffer.length));
        }
        return CodedOutputStream.newInstance(buffer, size, maxBytes);
    }
}
