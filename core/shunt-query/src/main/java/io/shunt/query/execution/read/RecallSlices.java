package io.shunt.query.execution.read;

import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.wire.RecallSlice;
import io.shunt.protocol.wire.ScanRange;
import io.shunt.protocol.wire.ScanSlice;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts between the slices that a step of a recall job reads, and the short list of them that a checkpoint stores. */
final class RecallSlices {
    private RecallSlices() {}

    static ScanSlice expandSlice(RecallSlice slice, ScanRange range, ScanSlice.Builder options) {
        return options.setRange(range.toBuilder().setFrom(slice.getFrom()).setTo(slice.getTo()))
                .setPartitionMask(slice.getPartitionMask())
                .setPartitionIndex(slice.getPartitionIndex())
                .build();
    }

    /** Undoes the splits of neighbors. The result covers the same scans, in order of start. */
    static List<RecallSlice> mergeSlices(List<ScanSlice> slices) {
        List<RecallSlice> merged = new ArrayList<>();
        for (ScanSlice slice : slices) {
            RecallSlice next = RecallSlice.newBuilder()
                    .setFrom(slice.getRange().getFrom())
                    .setTo(slice.getRange().getTo())
                    .setPartitionMask(slice.getPartitionMask())
                    .setPartitionIndex(slice.getPartitionIndex())
                    .build();
            for (RecallSlice union; !merged.isEmpty() && (union = findUnion(merged.getLast(), next)) != null; ) {
                merged.removeLast();
                next = union;
            }
            merged.add(next);
        }
        merged.sort(Comparator.comparing(slice -> ScanCodec.decodeTime(slice.getFrom())));
        return merged;
    }

    private static @Nullable RecallSlice findUnion(RecallSlice first, RecallSlice second) {
        long mask = first.getPartitionMask();
        long indexDifference = first.getPartitionIndex() ^ second.getPartitionIndex();
        if (mask != second.getPartitionMask()) {
            return null;
        }
        if (indexDifference == 0) {
            return first.getTo().equals(second.getFrom())
                    ? first.toBuilder().setTo(second.getTo()).build()
                    : null;
        }
        return indexDifference == Long.highestOneBit(mask)
                        && first.getFrom().equals(second.getFrom())
                        && first.getTo().equals(second.getTo())
                ? first.toBuilder()
                        .setPartitionMask(mask >>> 1)
                        .setPartitionIndex(first.getPartitionIndex() & (mask >>> 1))
                        .build()
                : null;
    }
}
