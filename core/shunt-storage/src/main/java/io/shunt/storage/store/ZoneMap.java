package io.shunt.storage.store;

import io.shunt.storage.row.RowFilter;
import java.util.Arrays;

/** The range of {@code scanned_at} in each zone, which is a run of consecutive rows, so that a read can skip most of them. */
public final class ZoneMap {
    private static final int START_POSITION = 0;
    private static final int MIN_EPOCH_NANOS = 1;
    private static final int MAX_EPOCH_NANOS = 2;
    private static final int FIELD_COUNT = 3;

    private long[] fields = new long[FIELD_COUNT];
    private int zoneCount;

    public int getZoneCount() {
        return zoneCount;
    }

    public long getMemoryBytes() {
        return (long) Long.BYTES * fields.length;
    }

    /** Starts a zone with the row at {@code position}. */
    public void addZone(int position, long epochNanos) {
        int offset = FIELD_COUNT * zoneCount++;
        if (offset == fields.length) {
            fields = Arrays.copyOf(fields, 2 * fields.length);
        }
        fields[offset + START_POSITION] = position;
        fields[offset + MIN_EPOCH_NANOS] = epochNanos;
        fields[offset + MAX_EPOCH_NANOS] = epochNanos;
    }

    public void extendLastZone(long epochNanos) {
        int offset = FIELD_COUNT * (zoneCount - 1);
        fields[offset + MIN_EPOCH_NANOS] = Math.min(fields[offset + MIN_EPOCH_NANOS], epochNanos);
        fields[offset + MAX_EPOCH_NANOS] = Math.max(fields[offset + MAX_EPOCH_NANOS], epochNanos);
    }

    public boolean overlaps(int zoneIndex, RowFilter filter) {
        int offset = FIELD_COUNT * zoneIndex;
        return filter.overlaps(fields[offset + MIN_EPOCH_NANOS], fields[offset + MAX_EPOCH_NANOS]);
    }

    public int getStartPosition(int zoneIndex) {
        return (int) fields[FIELD_COUNT * zoneIndex + START_POSITION];
    }

    /** Returns the start of the next zone, or {@code Integer.MAX_VALUE} for the last one. */
    public int getEndPosition(int zoneIndex) {
        return zoneIndex + 1 < zoneCount ? getStartPosition(zoneIndex + 1) : Integer.MAX_VALUE;
    }
}
