package io.shunt.storage.store;

import io.shunt.storage.row.RowFilter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The times that each part of a segment has rows of. A zone of the file has a few extents for each group, so a late row
 * or a scanner with a slow clock does not make the zone match every query, and no order of arrival inflates the index.
 */
final class ExtentIndex {
    private static final int ZONE_BYTES = 64 << 10;
    private static final int MAX_EXTENTS_PER_ZONE = 4;

    private final List<Extent> extents = new ArrayList<>();
    private final Map<Integer, List<Extent>> decisionExtentsByGroupId = new HashMap<>(2);

    /** Records rows in blocks that start no earlier than those of the previous call. */
    void add(Extent added) {
        Extent nearest = null;
        long nearestDistance = Long.MAX_VALUE;
        int extentCount = 0;
        for (int index = extents.size() - 1;
                index >= 0 && extents.get(index).startOffset / ZONE_BYTES == added.startOffset / ZONE_BYTES;
                index--) {
            Extent extent = extents.get(index);
            if (extent.groupId == added.groupId && extent.hasDecisions() == added.hasDecisions()) {
                extentCount++;
                long distance = Math.max(
                        added.getMinSecond() - extent.getMaxSecond(), extent.getMinSecond() - added.getMaxSecond());
                if (distance < nearestDistance) {
                    nearest = extent;
                    nearestDistance = distance;
                }
            }
        }
        if (nearest == null || (nearestDistance > 1 && extentCount < MAX_EXTENTS_PER_ZONE)) {
            extents.add(added.copy());
            if (added.hasDecisions()) {
                decisionExtentsByGroupId
                        .computeIfAbsent(added.groupId, _ -> new ArrayList<>())
                        .add(extents.getLast());
            }
        } else {
            nearest.extend(added);
        }
    }

    void addAll(ExtentIndex tail) {
        tail.extents.forEach(this::add);
    }

    /** The caller must not change them. */
    List<Extent> getExtents() {
        return extents;
    }

    /** Returns the extents with the decision rows of one group. The caller must not change them. */
    List<Extent> getDecisionExtents(int groupId) {
        return decisionExtentsByGroupId.getOrDefault(groupId, List.of());
    }

    /** Returns the extents that may have rows of {@code filter}, in order of their start. They can overlap. */
    List<Extent> findExtents(RowFilter filter) {
        return extents.stream().filter(extent -> extent.overlaps(filter)).toList();
    }
}
