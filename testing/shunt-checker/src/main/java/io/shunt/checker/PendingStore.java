package io.shunt.checker;

import java.util.List;

/** Scans that were sent for storage. */
public final class PendingStore {
    private final int hostIndex;
    private final List<Row> rows;

    PendingStore(int hostIndex, List<Row> rows) {
        this.hostIndex = hostIndex;
        this.rows = rows;
    }

    /** Records that the client was told that the scans are stored. */
    public void confirm(long timeNanos) {
        for (Row row : rows) {
            if (timeNanos < row.confirmed.nanos()) {
                row.confirmed = new Timestamp(hostIndex, timeNanos);
            }
        }
    }
}
