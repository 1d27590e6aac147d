package io.shunt.checker;

import java.util.List;

/** Scans that were sent for storage. */
public final class PendingStore {
    private final List<Row> rows;

    PendingStore(List<Row> rows) {
        this.rows = rows;
    }

    /** Records that the client was told that the scans are stored. */
    public void confirm(long timeNanos) {
        rows.forEach(row -> row.confirmedNanos = Math.min(row.confirmedNanos, timeNanos));
    }
}
