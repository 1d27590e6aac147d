package io.shunt.storage.store;

import io.shunt.protocol.metrics.Metrics;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The segments that lack committed rows which have not been copied from peers yet. */
final class SegmentDamage {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentDamage.class);

    /** The end of the log when the store was last opened. */
    SegmentLog.Tail tail = new SegmentLog.Tail(0, 0);
    /** The segment whose read failed, or 0. The failure may have been transient. */
    int suspectId;

    /** Whether a restart could still take repaired damage for a loss. */
    boolean isRepairUnsaved;

    /** Of the segments that the store had before its last reload. */
    private final Map<SegmentFile, Integer> intactBytesByPreviousFile = new HashMap<>();

    private final DurableState state;
    private final LongAdder corruptionCounter;
    private final LongAdder tornCommitCounter;
    private final NavigableMap<Integer, SegmentFile> damagedFileById = new TreeMap<>();
    private final Set<Integer> damagedIds = damagedFileById.keySet();
    /** Those of {@link #damagedIds} against which there is only a read error. */
    private final NavigableSet<Integer> unreadableIds = new TreeSet<>();

    SegmentDamage(DurableState state, Metrics metrics) {
        this.state = state;
        this.corruptionCounter = metrics.getCounter("storage_corruptions_total");
        this.tornCommitCounter = metrics.getCounter("storage_torn_commits_total");
    }

    boolean contains(int segmentId) {
        return damagedIds.contains(segmentId);
    }

    @Nullable
    String findFileName() {
        return damagedFileById.isEmpty()
                ? null
                : damagedFileById.firstEntry().getValue().formatName();
    }

    @Nullable
    Integer findUnreadableId() {
        return unreadableIds.isEmpty() ? null : unreadableIds.first();
    }

    /**
     * Called before a reload forgets {@code segments}. Returns the last id that must exist, because the journal that also records
     * it can be deleted with them. A segment without a commit may have no file.
     */
    int recordPreviousSegments(Collection<Segment> segments) {
        int lastId = damagedFileById.isEmpty() ? 0 : damagedFileById.lastKey();
        intactBytesByPreviousFile.clear();
        for (Segment segment : segments) {
            if (segment.intactBytes > 0) {
                intactBytesByPreviousFile.put(segment.file, segment.intactBytes);
                lastId = Math.max(lastId, segment.id);
            }
        }
        return lastId;
    }

    /** Judges a segment that was just loaded. */
    void checkIntegrity(Segment segment) {
        if (unreadableIds.remove(segment.id)) {
            damagedIds.remove(segment.id);
        }
        if (state.manifest.recordRegainedRows(segment, state.getWatermarkSecond())) {
            state.markDirty();
        }
        boolean isTail = segment.id == tail.segmentId();
        if (isTail) {
            segment.committedLength = Math.max(segment.committedLength, tail.committedLength());
        }
        if (segment.lacksCommittedBlocks()
                || (!isTail && !segment.sealed && (segment.file.isTable() || state.manifest.requiresSeal(segment.id)))
                || segment.intactBytes < intactBytesByPreviousFile.getOrDefault(segment.file, 0)) {
            if (!state.manifest.isRepaired(segment)) {
                recordDamage(
                        segment.file, "is corrupt: intact_length=%d, gaps=%s".formatted(segment.length, segment.gaps));
            }
        } else if (isTail && (segment.hasTrailingGarbage || !segment.gaps.isEmpty())) {
            LOG.warn(
                    "Segment {} has an incomplete commit after offset={}, which the journal does not record",
                    Segment.formatFileName(segment.id),
                    segment.committedLength);
            tornCommitCounter.increment();
        }
    }

    void recordUnreadable(SegmentFile file) {
        int segmentId = file.lastId();
        if (!contains(segmentId) && !state.manifest.isRepaired(new Segment(segmentId))) {
            unreadableIds.add(segmentId);
            recordDamage(file, "is unreadable");
        }
    }

    void recordDamage(SegmentFile file, String description) {
        if (damagedFileById.put(file.lastId(), file) == null) {
            LOG.error("Segment {} {}", file.formatName(), description);
            corruptionCounter.increment();
        }
    }

    /** Records the damage in the manifest, so that it does not count at a later start. */
    void markRepaired(Map<Integer, Segment> segmentById) {
        for (int id : damagedIds) {
            Segment segment = segmentById.get(id);
            if (segment == null) {
                state.manifest.markRemoved(id);
            } else {
                state.manifest.markRepaired(segment);
            }
            state.markDirty();
            isRepairUnsaved = true;
        }
        damagedIds.clear();
        unreadableIds.clear();
    }
}
