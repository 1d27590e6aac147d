package io.shunt.coordinator.scoring;

import com.google.protobuf.ByteString;
import io.shunt.api.FailedRow;
import io.shunt.api.RowKey;
import io.shunt.api.Scan;
import io.shunt.protocol.ScanCodec;
import io.shunt.protocol.ScoreStage;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.ScoreFailure;

/** A row with the stage that has to score it. {@code payload} is its encoded scan. */
public record UnscoredRow(ScoreStage stage, RowKey key, ByteString payload) {
    /** Describes the row for a result's {@code failed_rows}. {@code topology} has the stage's scorers. */
    public FailedRow toFailedRow(ScoreFailure failure, Topology topology) {
        Scan scan = ScanCodec.decode(payload);
        return new FailedRow(
                key,
                scan.station(),
                scan.id(),
                scan.parcel(),
                topology.getState().getScorerNames(failure.getScorerIndex()),
                failure.getMessage());
    }
}
