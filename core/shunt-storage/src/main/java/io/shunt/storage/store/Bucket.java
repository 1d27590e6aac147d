package io.shunt.storage.store;

import io.shunt.protocol.wire.RowDigest;
import io.shunt.storage.row.RowSet;
import io.shunt.storage.row.Rows;
import org.jspecify.annotations.Nullable;

/** The index entry of one group's rows whose {@code scanned_at} is in one second. */
public final class Bucket {
    record Id(long epochSecond, int groupId) {}

    /** The count and key sum of the durable rows. A row that is in the log twice counts twice. */
    public long rowCount;

    public long keySum;
    public long lastWriteNanos;
    /** Every row of the bucket, including those that are not durable yet; null after eviction. */
    public @Nullable RowSet cachedRows;

    public void addRow(byte[] rows, int offset) {
        rowCount++;
        keySum += Rows.getKeyHigh(rows, offset);
    }

    public void merge(Bucket delta) {
        rowCount += delta.rowCount;
        keySum += delta.keySum;
    }

    public RowDigest getDigest(long epochSecond) {
        return RowDigest.newBuilder()
                .setFirstSecond(epochSecond)
                .setRowCount(rowCount)
                .setKeySum(keySum)
                .build();
    }
}
