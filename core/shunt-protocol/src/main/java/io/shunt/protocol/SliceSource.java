package io.shunt.protocol;

import io.shunt.protocol.codec.RowKeyList;
import io.shunt.protocol.codec.ScanColumns;
import io.shunt.protocol.wire.ScanDigest;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.ScanSlice;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Reads an intake node's scans in bulk, without an object for each row. Only the event loop calls it. */
public interface SliceSource {
    /** A slice whose listed rows have more bytes is split. */
    int MAX_LISTED_BYTES = 512 << 10;

    /** A key partition may list this many times as much, because each partition of a second reads all rows of that second. */
    int PARTITION_SIZE_FACTOR = 4;

    @FunctionalInterface
    interface RowVisitor {
        void visitRow(long keyHigh, long keyLow, byte[] bytes, int payloadOffset, int payloadLength);

        /** Visits the rows of {@code columns} at the first {@code count} of {@code rowIndexes}. Returns how many it has decoded. */
        default int visitColumns(ScanColumns columns, int[] rowIndexes, int count) {
            for (int index = 0; index < count; index++) {
                int rowIndex = rowIndexes[index];
                int length = columns.encodePayload(rowIndex);
                visitRow(columns.getKeyHigh(rowIndex), columns.getKeyLow(rowIndex), columns.getPayload(), 0, length);
            }
            return count;
        }
    }

    /**
     * Like {@link ScanSource#read}, but the page has no rows. They are passed to {@code visitor} before, off the event
     * loop, and count only if the page is {@code PARTIAL} or {@code COMPLETE}.
     */
    void readPage(ScanSlice slice, RowVisitor visitor, Consumer<ScanPage> onPage);

    /**
     * Returns the digest of the rows that {@link #readPage} would list, or null if only reading them can tell. It equals
     * {@link RowKeyList#computeDigest} unless a row would be listed twice.
     */
    @Nullable
    ScanDigest findDigest(ScanSlice slice);

    /** Returns disjoint slices that cover {@code slice}. All but the last have about {@code maxRowCount} rows at most. */
    List<ScanSlice> splitSlice(ScanSlice slice, int maxRowCount);

    /** Divides {@code slice} by row key into {@code count} slices, which is a power of two. The halves of a larger partition are neighbors. */
    static List<ScanSlice> partitionByKey(ScanSlice slice, long count) {
        long stride = slice.getPartitionMask() + 1;
        return LongStream.range(0, count)
                .map(position -> Long.reverse(position) >>> Long.numberOfLeadingZeros(count - 1))
                .mapToObj(index -> slice.toBuilder()
                        .setPartitionMask(count * stride - 1)
                        .setPartitionIndex(slice.getPartitionIndex() + index * stride)
                        .build())
                .toList();
    }
}
