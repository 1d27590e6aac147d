package io.shunt.decisionlog;

import com.google.protobuf.ByteString;
import io.shunt.protocol.codec.DecisionBatches;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.wire.DecisionBatch;
import io.shunt.protocol.wire.DecisionGap;
import io.shunt.protocol.wire.QueryDecisions;
import io.shunt.storage.row.DecisionRows;
import io.shunt.storage.row.ParcelHash;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Records that are spooled and shipped together.
 *
 * @param batch an encoded {@code DecisionBatch} without its coordinator. Their concatenation is one too
 * @param station that of a screen's first scan; null if the frame may go to any replica group
 */
@SuppressWarnings("ArrayRecordComponent") // Frames are never compared.
record Frame(ByteString batch, int[] parcelHashes, @Nullable String station) {
    static Frame ofGap(DecisionGap gap) {
        return new Frame(
                DecisionBatch.newBuilder().addGaps(gap).build().toByteString(),
                new int[] {DecisionRows.GAP_HASH},
                null);
    }

    /** Restores the frame of one query from the spool. */
    static Frame decode(ByteString batch) {
        QueryDecisions query = DecisionBatches.parse(batch).getQueries(0);
        int[] parcelHashes = query.getRowsList().stream()
                .map(row -> row.getScan().toByteArray())
                .mapToInt(scan -> ParcelHash.hashScan(scan, 0, scan.length))
                .toArray();
        boolean isScreen = query.getType() == QueryDecisions.Type.SCREEN;
        return new Frame(
                batch,
                parcelHashes,
                isScreen ? ScanCodec.decodeStation(query.getRows(0).getScan()) : null);
    }

    boolean isGap() {
        return parcelHashes[0] == DecisionRows.GAP_HASH;
    }

    boolean mayHaveParcel(int parcelHash) {
        return IntStream.of(parcelHashes).anyMatch(hash -> hash == parcelHash);
    }
}
