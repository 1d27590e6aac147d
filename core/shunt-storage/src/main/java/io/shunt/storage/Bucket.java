package io.shunt.storage;

import io.shunt.protocol.wire.RowDigest;
import org.jspecify.annotations.Nullable;

/** The index entry of one group's rows whose {@code scanned_at} is in one second. */
final class Bucket {
    record Id(long epochSecond, int groupId) {}

    /** The count and key sum of the durable rows. A row that is in the log twice counts twice. */
    long rowCount;

    long keySum;
    long lastWriteNanos;
    /** Every row of the bucket, including those that are not durable yet; null after eviction. */
    @Nullable
    RowSet cachedRows;

    void addRow(byte[] rows, int offset) {
        rowCount++;
        keySum += Rows.getKeyHigh(rows, offset);
    }

    void merge(Bucket delta) {
        rowCount += delta.rowCount;
        keySum += delta.keySum;
    }

    RowDigest getDigest(long epochSecond) {
        return RowDigest.newBuilder()
                .setFirstSecond(epochSecond)
                .setRowCount(rowCount)
                .setKeySum(keySum)
                .build();
    }
}
