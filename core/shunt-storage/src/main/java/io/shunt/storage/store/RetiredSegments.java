package io.shunt.storage.store;

import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.storage.disk.Disk;
import java.util.HashSet;
import java.util.Set;

/**
 * Deletes the segments that have only rows of groups which this node has left, and which no longer rely on its disk. A segment
 * that also has other rows expires as usual.
 */
public final class RetiredSegments {
    private final ScanStore store;
    private final Disk disk;
    private final BackgroundExecutor readExecutor;
    /** The index cannot forget exactly the rows of these, so they wait for their expiry. */
    private final Set<Integer> unreadableSegmentIds = new HashSet<>();

    private Set<Integer> groupIds = Set.of();
    private boolean isReading;

    RetiredSegments(ScanStore store, Disk disk, BackgroundExecutor readExecutor) {
        this.store = store;
        this.disk = disk;
        this.readExecutor = readExecutor;
    }

    public void setGroupIds(Set<Integer> newGroupIds) {
        groupIds = newGroupIds;
    }

    /** Reads each segment first, because the digests must stay exact in case the node joins the group again. */
    void deleteSegments(int afterId) {
        if (isReading || groupIds.isEmpty()) {
            return;
        }
        store.getSegments().tailMap(afterId, false).values().stream()
                .filter(this::isRetired)
                .findFirst()
                .ifPresent(segment -> {
                    isReading = true;
                    int length = segment.length;
                    readExecutor.submit(
                            () -> IndexDelta.compute(segment.file, 0, disk.read(segment.fileName, 0, length)),
                            delta -> finishRead(segment, delta),
                            _ -> {
                                isReading = false;
                                unreadableSegmentIds.add(segment.id);
                            });
                });
    }

    private void finishRead(Segment segment, IndexDelta delta) {
        isReading = false;
        if (!store.isLoaded()) {
            return;
        }
        if (delta.segment().intactBytes != segment.intactBytes) {
            unreadableSegmentIds.add(segment.id);
        } else if (segment.equals(store.getSegments().get(segment.id))
                && isRetired(segment)
                && store.purger.tryRemoveSegment(segment)) {
            store.index.subtract(delta);
        }
        deleteSegments(segment.id);
    }

    private boolean isRetired(Segment segment) {
        return !segment.groupIds.isEmpty()
                && !unreadableSegmentIds.contains(segment.id)
                && groupIds.containsAll(segment.groupIds);
    }
}
