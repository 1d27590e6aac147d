package io.shunt.protocol;

import io.shunt.api.FailedRow;
import io.shunt.api.RowKey;
import io.shunt.protocol.wire.FailedRowRecord;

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

    public static FailedRow decode(FailedRowRecord row) {
        return new FailedRow(
                new RowKey(row.getKeyHigh(), row.getKeyLow()),
                row.getStation(),
                row.getId(),
                row.getParcel(),
                row.getScorer(),
                row.getMessage());
    }
}
