package io.shunt.storage.row;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.codec.ScanColumns;
import io.shunt.protocol.wire.RowQuery;
import io.shunt.protocol.wire.ScanRecord;
import java.util.Arrays;

/** The predicate of a {@link RowQuery}. Immutable, so any thread may use it. */
public final class RowFilter {
    public final int groupId;
    private final long fromNanos;
    private final long toNanos;
    private final long partitionMask;
    private final long partitionIndex;

    private final int[] stationIndexes;
    private final long[] seconds;
    /** The bytes with which the payloads of each station start. */
    private final byte[][] payloadPrefixes;

    /** One bit for each selected station index. */
    private final int stationMask;

    public final boolean includesDecisions;

    /** Also excludes the rows before {@code firstSecond}, which earlier pages have covered. */
    public RowFilter(int groupId, RowQuery query, long firstSecond, boolean includesDecisions) {
        this.includesDecisions = includesDecisions;
        this.groupId = groupId;
        this.fromNanos = Math.max(query.getRange().getFromNanos(), SECONDS.toNanos(firstSecond));
        this.toNanos = query.getRange().getToNanos();
        this.partitionMask = query.getPartitionMask();
        this.partitionIndex = query.getPartitionIndex();
        this.stationIndexes = new int[query.getStationIndexesCount()];
        Arrays.setAll(stationIndexes, query::getStationIndexes);
        Arrays.sort(stationIndexes);
        int mask = stationIndexes.length == 0 ? -1 : 0;
        for (int stationIndex : stationIndexes) {
            mask |= 1 << stationIndex;
        }
        this.stationMask = mask;
        this.seconds = new long[query.getSecondsCount()];
        Arrays.setAll(seconds, query::getSeconds);
        this.payloadPrefixes = new byte[query.getStationNamesCount()][];
        Arrays.setAll(
                payloadPrefixes,
                index -> ScanRecord.newBuilder()
                        .setStation(query.getStationNames(index))
                        .build()
                        .toByteArray());
    }

    /** Returns whether any second from {@code minSecond} to {@code maxSecond} is selected. */
    public boolean overlapsSeconds(long minSecond, long maxSecond) {
        int index = Arrays.binarySearch(seconds, minSecond);
        int nextIndex = index < 0 ? -index - 1 : index;
        return overlaps(SECONDS.toNanos(minSecond), SECONDS.toNanos(maxSecond + 1) - 1)
                && (seconds.length == 0 || (nextIndex < seconds.length && seconds[nextIndex] <= maxSecond));
    }

    /** Returns whether the time range includes any time from {@code minEpochNanos} to {@code maxEpochNanos}. */
    public boolean overlaps(long minEpochNanos, long maxEpochNanos) {
        return maxEpochNanos >= fromNanos && minEpochNanos < toNanos;
    }

    public boolean matches(byte[] rows, int offset) {
        return matchesTimeAndKey(Rows.getEpochNanos(rows, offset), Rows.getKeyLow(rows, offset))
                && Rows.getGroupId(rows, offset) == groupId
                && (DecisionRows.isScan(rows, offset) ? matchesStation(rows, offset) : includesDecisions);
    }

    /** Stores the indexes of the matching rows of {@code block} in {@code rowIndexes}, and returns their count. */
    public int selectRows(ColumnBlock block, int[] rowIndexes) {
        byte[] firstRow = block.decodeRow(0);
        if (Rows.getGroupId(firstRow, 0) != groupId || !matchesStation(firstRow, 0)) {
            return 0;
        }
        ScanColumns columns = block.columns;
        int count = 0;
        for (int rowIndex = 0; rowIndex < columns.getRowCount(); rowIndex++) {
            if (matchesTimeAndKey(columns.getEpochNanos(rowIndex), columns.getKeyLow(rowIndex))) {
                rowIndexes[count++] = rowIndex;
            }
        }
        return count;
    }

    private boolean matchesTimeAndKey(long epochNanos, long keyLow) {
        return epochNanos >= fromNanos
                && epochNanos < toNanos
                && (keyLow & partitionMask) == partitionIndex
                && (seconds.length == 0 || Arrays.binarySearch(seconds, Rows.toEpochSecond(epochNanos)) >= 0);
    }

    /** Returns whether {@code otherMask}, which has one bit for each station index, has a selected station. */
    public boolean overlapsStations(int otherMask) {
        return (stationMask & otherMask) != 0;
    }

    private boolean matchesStation(byte[] rows, int offset) {
        return (stationIndexes.length == 0
                        || Arrays.binarySearch(stationIndexes, Rows.getStationIndex(rows, offset)) >= 0)
                && (payloadPrefixes.length == 0 || hasOwnStationIndex(rows, offset));
    }

    /** Rows that another definition of the group stored stay on the disk after their loss is accepted. */
    private boolean hasOwnStationIndex(byte[] rows, int offset) {
        int stationIndex = Rows.getStationIndex(rows, offset);
        if (stationIndex >= payloadPrefixes.length) {
            return false;
        }
        byte[] prefix = payloadPrefixes[stationIndex];
        int start = offset + Rows.HEADER_BYTES;
        int end = Math.min(start + prefix.length, offset + Rows.getLength(rows, offset));
        return Arrays.equals(rows, start, end, prefix, 0, prefix.length);
    }
}
