package io.shunt.storage;

import io.shunt.protocol.wire.RowDigest;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The index entry of one group's rows whose {@code scanned_at} is in one second. */
final class Bucket {
    /** The longest extent that is worth one read although it includes rows of other buckets. */
    private static final int MAX_EXTENT_BYTES = 128 << 10;

    record Id(long epochSecond, int groupId) {}

    /** The count and key sum of the durable rows. A row that is in the log twice counts twice. */
    long rowCount;

    long keySum;
    long lastWriteNanos;
    /** Every row of the bucket, including those that are not durable yet; null after eviction. */
    @Nullable
    RowSet cachedRows;

    /** The start and end log positions of the disjoint block ranges that hold the rows, in ascending order. */
    private long[] extents = new long[2];

    private int extentCount;

    int getExtentCount() {
        return extentCount;
    }

    long getExtentStart(int index) {
        return extents[2 * index];
    }

    long getExtentEnd(int index) {
        return extents[2 * index + 1];
    }

    /** Returns the index of the first extent that ends after {@code position}, or the extent count. */
    int findExtent(long position) {
        int low = 0;
        int high = extentCount;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (getExtentEnd(middle) > position) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    void addExtent(long start, long end) {
        int index = findExtent(start);
        if (index > 0 && end - getExtentStart(index - 1) <= MAX_EXTENT_BYTES) {
            extents[2 * index - 1] = end;
            return;
        }
        if (2 * extentCount == extents.length) {
            extents = Arrays.copyOf(extents, 2 * extents.length);
        }
        System.arraycopy(extents, 2 * index, extents, 2 * index + 2, 2 * (extentCount - index));
        extents[2 * index] = start;
        extents[2 * index + 1] = end;
        extentCount++;
    }

    /** Adds the rows of {@code delta}, which lie in other blocks. */
    void merge(Bucket delta) {
        rowCount += delta.rowCount;
        keySum += delta.keySum;
        for (int index = 0; index < delta.extentCount; index++) {
            addExtent(delta.getExtentStart(index), delta.getExtentEnd(index));
        }
    }

    RowDigest getDigest(long epochSecond) {
        return RowDigest.newBuilder()
                .setFirstSecond(epochSecond)
                .setRowCount(rowCount)
                .setKeySum(keySum)
                .build();
    }
}
