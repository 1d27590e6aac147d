package io.shunt.storage.store;

import io.shunt.storage.row.RowFilter;
import java.util.ArrayList;
import java.util.List;

/**
 * The seconds that each part of a segment has rows of. A zone of the file has a few extents for each group, so a late row
 * or a scanner with a slow clock does not make the zone match every query, and no order of arrival inflates the index.
 */
final class ExtentIndex {
    private static final int ZONE_BYTES = 64 << 10;
    private static final int MAX_EXTENTS_PER_ZONE = 4;

    /** Consecutive blocks that start in one zone, and have rows of a group from {@code minSecond} to {@code maxSecond}. */
    static final class Extent {
        final int groupId;
        final int startOffset;
        int endOffset;
        long minSecond = Long.MAX_VALUE;
        long maxSecond = Long.MIN_VALUE;

        private Extent(int groupId, int startOffset) {
            this.groupId = groupId;
            this.startOffset = startOffset;
        }
    }

    private final List<Extent> extents = new ArrayList<>();

    /** Records rows in the blocks from {@code startOffset}, which is at least that of the previous call. */
    void add(int groupId, long minSecond, long maxSecond, int startOffset, int endOffset) {
        Extent nearest = null;
        long nearestDistance = Long.MAX_VALUE;
        int extentCount = 0;
        for (int index = extents.size() - 1;
                index >= 0 && extents.get(index).startOffset / ZONE_BYTES == startOffset / ZONE_BYTES;
                index--) {
            Extent extent = extents.get(index);
            if (extent.groupId == groupId) {
                extentCount++;
                long distance = Math.max(minSecond - extent.maxSecond, extent.minSecond - maxSecond);
                if (distance < nearestDistance) {
                    nearest = extent;
                    nearestDistance = distance;
                }
            }
        }
        if (nearest == null || (nearestDistance > 1 && extentCount < MAX_EXTENTS_PER_ZONE)) {
            nearest = new Extent(groupId, startOffset);
            extents.add(nearest);
        }
        nearest.endOffset = Math.max(nearest.endOffset, endOffset);
        nearest.minSecond = Math.min(nearest.minSecond, minSecond);
        nearest.maxSecond = Math.max(nearest.maxSecond, maxSecond);
    }

    void addAll(ExtentIndex tail) {
        for (Extent extent : tail.extents) {
            add(extent.groupId, extent.minSecond, extent.maxSecond, extent.startOffset, extent.endOffset);
        }
    }

    /** Returns the extents that may have rows of {@code filter}, in order of their start. They can overlap. */
    List<Extent> findExtents(RowFilter filter) {
        return extents.stream()
                .filter(extent ->
                        extent.groupId == filter.groupId && filter.overlapsSeconds(extent.minSecond, extent.maxSecond))
                .toList();
    }
}
