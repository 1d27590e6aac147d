package io.shunt.storage.store;

import com.google.protobuf.ByteString;
import io.shunt.api.RowKey;
import io.shunt.api.Scan;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.wire.DecisionBatch;
import io.shunt.protocol.wire.QueryDecisions;
import io.shunt.protocol.wire.RowDecision;
import io.shunt.storage.disk.FileDisk;
import io.shunt.storage.disk.OverlayDisk;
import io.shunt.storage.row.DecisionRows;
import io.shunt.storage.row.ParcelHash;
import io.shunt.storage.row.RowBuffer;
import io.shunt.storage.row.Rows;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Writes the segments of an earlier time, because a real node compacts decision rows only after 10 minutes. */
public final class OldSegments {
    private static final int SEGMENT_BYTES = 4 << 20;

    private OldSegments() {}

    /** Stores {@code scans} as station 0 of group 0. Each has a record in which the rule {@code ruleId} blocks it. */
    public static void writeScreenedScans(Path scanDirectory, List<Scan> scans, String ruleId) throws IOException {
        var log = new SegmentLog(new OverlayDisk(new FileDisk(scanDirectory)));
        log.recover(/* mayDiscardJournal= */ false);
        var rows = new RowBuffer();
        int segmentId = 0;
        for (Scan scan : scans) {
            EncodedScan encoded = EncodedScan.of(scan);
            Rows.encode(encoded, 0, 0, rows);
            Rows.encode(createDecisionRow(scan.parcel(), encoded, ruleId), 0, 0, rows);
            if (rows.getSize() >= SEGMENT_BYTES || scan.equals(scans.getLast())) {
                log.append(
                        ++segmentId,
                        rows,
                        new Blocks.Timestamp(0, scan.scannedAt().toEpochMilli()),
                        1);
                rows.clear();
            }
        }
    }

    private static EncodedScan createDecisionRow(String parcel, EncodedScan scan, String ruleId) {
        ByteString batch = DecisionBatch.newBuilder()
                .setCoordinator("coordinator-0")
                .addQueries(QueryDecisions.newBuilder()
                        .setType(QueryDecisions.Type.SCREEN)
                        .setAtMillis(scan.scannedAt().toEpochMilli())
                        .setRuleVersion(1)
                        .addRows(RowDecision.newBuilder()
                                .setScan(scan.payload())
                                .setBlocked(true)
                                .addRuleIds(ruleId)))
                .build()
                .toByteString();
        ByteString header = DecisionRows.encodeHeader(List.of(new int[] {ParcelHash.hashParcel(parcel)}));
        return new EncodedScan("", scan.scannedAt(), new RowKey(scan.key().low(), 1), header.concat(batch));
    }
}
