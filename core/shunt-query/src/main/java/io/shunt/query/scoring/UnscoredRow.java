package io.shunt.query.scoring;

import com.google.protobuf.ByteString;
import io.shunt.api.FailedRow;
import io.shunt.api.RowKey;
import io.shunt.api.Scan;
import io.shunt.protocol.ScoreStage;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.ScoreFailure;
import java.util.List;

/** A row with the stage that has to score it. {@code payload} is its encoded scan, and {@code queryHash} is that of its tasks. */
public record UnscoredRow(
        ScoreStage stage,
        RowKey key,
        ByteString payload,
        int queryHash,
        long queryTimeoutNanos,
        FailureEffect failureEffect) {
    /** What follows if the row is found at fault just before its query's deadline. */
    public enum FailureEffect {
        /** The query has no result either way, and its error names the row. */
        REPLACES_TIMEOUT,
        /** A result lists the row without a verdict, or a recall job ends instead of repeating its step. */
        DECIDES_RESULT;

        public static FailureEffect of(Request request) {
            return request.getScreen().getListFailedRows()
                            || request.getSweep().getListFailedRows()
                            || request.getSweep().getRecall().hasStep()
                    ? DECIDES_RESULT
                    : REPLACES_TIMEOUT;
        }
    }

    /** Describes the row for a result's {@code failed_rows}.  */
    public FailedRow toFailedRow(ScoreFailure failure, List<String> scorerNames) {
        Scan scan = ScanCodec.decode(payload);
        return new FailedRow(
                key,
                scan.station(),
                scan.id(),
                scan.parcel(),
                scorerNames.get(failure.getScorerIndex()),
                failure.getMessage());
    }
}
