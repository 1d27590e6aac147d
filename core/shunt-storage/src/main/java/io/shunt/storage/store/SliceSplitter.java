package io.shunt.storage.store;

import io.shunt.protocol.SliceSource;
import io.shunt.protocol.wire.ScanSlice;
import io.shunt.protocol.wire.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Divides a slice between seconds, and a single second by key. */
public final class SliceSplitter {
    /** Bounds the seconds that one call visits. The last subslice has the rest. */
    private static final int MAX_SUBSLICE_COUNT = 64;

    private SliceSplitter() {}

    /** Implements {@link io.shunt.protocol.SliceSource#splitSlice} for the group that has {@code buckets}. */
    public static List<ScanSlice> splitSlice(ScanSlice slice, GroupBuckets buckets, int maxRowCount) {
        long firstSecond = slice.getRange().getFrom().getEpochSecond();
        long endSecond = slice.getRange().getTo().getEpochSecond()
                + Integer.signum(slice.getRange().getTo().getNano());
        long partitionCount = slice.getPartitionMask() + 1;
        List<ScanSlice> subslices = new ArrayList<>();
        ScanSlice.Builder rest = slice.toBuilder();
        long rowCount = 0;
        for (Map.Entry<Long, Bucket> entry : buckets.listBuckets(firstSecond, endSecond)) {
            Bucket bucket = entry.getValue();
            long bucketRowCount = (bucket.cachedRows == null ? bucket.getScanCount() : bucket.cachedRows.getRowCount())
                    / partitionCount;
            if (rowCount > 0 && rowCount + bucketRowCount > maxRowCount) {
                Time boundary = Time.newBuilder().setEpochSecond(entry.getKey()).build();
                addPartitions(
                        rest.clone()
                                .setRange(rest.getRange().toBuilder().setTo(boundary))
                                .build(),
                        Math.ceilDiv(rowCount, maxRowCount),
                        subslices);
                rest.getRangeBuilder().setFrom(boundary);
                rowCount = 0;
                if (subslices.size() >= MAX_SUBSLICE_COUNT) {
                    break;
                }
            }
            rowCount += bucketRowCount;
        }
        addPartitions(rest.build(), Math.ceilDiv(rowCount, maxRowCount), subslices);
        return subslices;
    }

    private static void addPartitions(ScanSlice slice, long minCount, List<ScanSlice> subslices) {
        long count = Long.highestOneBit(2L * Math.clamp(minCount, 1, MAX_SUBSLICE_COUNT) - 1);
        subslices.addAll(SliceSource.partitionByKey(slice, count));
    }
}
