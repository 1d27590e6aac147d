package io.shunt.storage.store;

import io.shunt.protocol.wire.RowDigest;
import io.shunt.storage.row.DecisionRows;
import io.shunt.storage.row.RowSet;
import io.shunt.storage.row.Rows;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The index entry of one group's rows whose time is in one second. */
public final class Bucket {
    record Id(long epochSecond, int groupId) {}

    /** The count and key sum of the durable rows. A row that is in the log twice counts twice. */
    public long rowCount;

    public long keySum;
    public long lastWriteNanos;
    /** The share of the decision rows in those two. */
    int decisionRowCount;

    long decisionKeySum;
    /** Every scan of the bucket, including those that are not durable yet; null after eviction. */
    public @Nullable RowSet cachedRows;
    /** The high halves of the keys of the decision rows, while the bucket is cached and has any. */
    @Nullable
    Set<Long> cachedDecisionKeys;

    public void addRow(byte[] rows, int offset) {
        rowCount++;
        keySum += Rows.getKeyHigh(rows, offset);
        if (!DecisionRows.isScan(rows, offset)) {
            decisionRowCount++;
            decisionKeySum += Rows.getKeyHigh(rows, offset);
        }
    }

    public void merge(Bucket delta) {
        rowCount += delta.rowCount;
        keySum += delta.keySum;
        decisionRowCount += delta.decisionRowCount;
        decisionKeySum += delta.decisionKeySum;
    }

    void subtract(Bucket delta) {
        rowCount -= delta.rowCount;
        keySum -= delta.keySum;
        decisionRowCount -= delta.decisionRowCount;
        decisionKeySum -= delta.decisionKeySum;
    }

    public long getScanCount() {
        return rowCount - decisionRowCount;
    }

    public long getScanKeySum() {
        return keySum - decisionKeySum;
    }

    public RowDigest getDigest(long epochSecond) {
        return RowDigest.newBuilder()
                .setFirstSecond(epochSecond)
                .setRowCount(rowCount)
                .setKeySum(keySum)
                .build();
    }
}
