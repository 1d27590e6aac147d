package io.shunt.protocol.codec;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.FailedRow;
import io.shunt.api.RowKey;
import io.shunt.api.ShuntException;
import io.shunt.protocol.wire.FailedRowRecord;
import java.util.List;

/** Converts between {@link FailedRow} and its wire form. */
public final class FailedRows {
    private FailedRows() {}

    public static FailedRowRecord encode(FailedRow row) {
        return FailedRowRecord.newBuilder()
                .setKeyHigh(row.rowKey().high())
                .setKeyLow(row.rowKey().low())
                .setStation(row.station())
                .setId(row.id())
                .setParcel(row.parcel())
                .setScorer(row.scorer())
                .setMessage(row.message())
                .build();
    }

    /** Returns the error of a query that holds {@code row} and does not list it. */
    public static ShuntException toException(FailedRow row) {
        return new ShuntException(
                ErrorCode.SCORER_FAILED,
                "scorer=%s failed on the scan with station=%s, id=%s, parcel=%s, row_key=%s: %s"
                        .formatted(row.scorer(), row.station(), row.id(), row.parcel(), row.rowKey(), row.message()));
    }

    public static FailedRow decode(FailedRowRecord row) {
        return new FailedRow(
                new RowKey(row.getKeyHigh(), row.getKeyLow()),
                row.getStation(),
                row.getId(),
                row.getParcel(),
                row.getScorer(),
                row.getMessage());
    }

    public static List<ByteString> serialize(List<FailedRowRecord> rows) {
        return rows.isEmpty()
                ? List.of()
                : rows.stream().map(FailedRowRecord::toByteString).toList();
    }

    public static FailedRowRecord parse(ByteString row) {
        return CatalogCodec.parse(FailedRowRecord.parser(), row);
    }
}
