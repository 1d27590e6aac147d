package io.shunt.query.scoring;

import com.google.protobuf.ByteString;
import io.shunt.api.FailedRow;
import io.shunt.api.RowKey;
import io.shunt.api.Scan;
import io.shunt.protocol.ScoreStage;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.wire.ScoreFailure;
import java.util.List;

/** A row with the stage that has to score it. {@code payload} is its encoded scan, and {@code queryHash} is that of its tasks. */
public record UnscoredRow(ScoreStage stage, RowKey key, ByteString payload, int queryHash, long queryTimeoutNanos) {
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
