package io.shunt.storage.store;

import io.shunt.storage.row.DecisionRows;
import io.shunt.storage.row.RowFilter;
import io.shunt.storage.row.Rows;

/** Consecutive blocks that have scans of a group, or else decision rows of it, from {@code minNanos} to {@code maxNanos}. */
final class Extent {
    final int groupId;
    final int startOffset;
    int endOffset;
    /** One bit for each station index of the scans, or 0 for decision rows. */
    int stationMask;

    long minNanos = Long.MAX_VALUE;
    long maxNanos = Long.MIN_VALUE;

    Extent(int groupId, int startOffset, int endOffset) {
        this.groupId = groupId;
        this.startOffset = startOffset;
        this.endOffset = endOffset;
    }

    void addRow(byte[] rows, int offset) {
        stationMask |= DecisionRows.isScan(rows, offset) ? 1 << Rows.getStationIndex(rows, offset) : 0;
        minNanos = Math.min(minNanos, Rows.getEpochNanos(rows, offset));
        maxNanos = Math.max(maxNanos, Rows.getEpochNanos(rows, offset));
    }

    void extend(Extent other) {
        endOffset = Math.max(endOffset, other.endOffset);
        stationMask |= other.stationMask;
        minNanos = Math.min(minNanos, other.minNanos);
        maxNanos = Math.max(maxNanos, other.maxNanos);
    }

    Extent copy() {
        var copy = new Extent(groupId, startOffset, endOffset);
        copy.extend(this);
        return copy;
    }

    boolean hasDecisions() {
        return stationMask == 0;
    }

    long getMinSecond() {
        return Rows.toEpochSecond(minNanos);
    }

    long getMaxSecond() {
        return Rows.toEpochSecond(maxNanos);
    }

    boolean overlaps(RowFilter filter) {
        return groupId == filter.groupId
                && (hasDecisions() ? filter.includesDecisions : filter.overlapsStations(stationMask))
                && filter.overlapsSeconds(getMinSecond(), getMaxSecond());
    }
}
