package io.shunt.storage.store;

import io.shunt.protocol.wire.ByteRanges;
import io.shunt.protocol.wire.SegmentRange;
import io.shunt.protocol.wire.StoreState;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Which segments a disk must have, and which damage is already repaired. Segment ids are consecutive from 1. */
final class SegmentManifest {
    /** The segments that expired, or that were missing and whose rows were copied from peers. */
    private final BitSet removedIds = new BitSet();

    private final Map<Integer, Integer> intactBytesByRepairedId = new TreeMap<>();
    private final Map<Integer, ByteRanges> intactRangesByRepairedId = new TreeMap<>();
    /** Earlier segments have format version 1, and so no seal. 0 until a state of the current version exists. */
    private int firstSealedId;

    /** The stations of the segments up to this one are not compared with the catalog's groups. */
    private int lastUncheckedId;

    void merge(StoreState state) {
        state.getRemovedSegmentsList().forEach(range -> removedIds.set(range.getFromId(), range.getToId()));
        state.getIntactBytesByRepairedSegmentMap()
                .forEach((id, intactBytes) -> intactBytesByRepairedId.merge(id, intactBytes, Math::min));
        intactRangesByRepairedId.putAll(state.getIntactRangesByRepairedSegmentMap());
        firstSealedId = Math.max(firstSealedId, state.getFirstSealedSegmentId());
        markUnchecked(state.getLastUncheckedSegmentId());
    }

    /** On a disk without a manifest, takes {@code existingIds} as complete. */
    void initialize(List<Integer> existingIds) {
        if (firstSealedId == 0) {
            firstSealedId = existingIds.isEmpty() ? 1 : existingIds.getLast() + 1;
            findMissingIds(existingIds, firstSealedId - 1).forEach(removedIds::set);
        }
    }

    void writeTo(StoreState.Builder state) {
        int toId;
        for (int fromId = removedIds.nextSetBit(0); fromId >= 0; fromId = removedIds.nextSetBit(toId)) {
            toId = removedIds.nextClearBit(fromId);
            state.addRemovedSegments(SegmentRange.newBuilder().setFromId(fromId).setToId(toId));
        }
        intactBytesByRepairedId.keySet().removeIf(removedIds::get);
        intactRangesByRepairedId.keySet().removeIf(removedIds::get);
        state.putAllIntactBytesByRepairedSegment(intactBytesByRepairedId)
                .putAllIntactRangesByRepairedSegment(intactRangesByRepairedId)
                .setFirstSealedSegmentId(firstSealedId)
                .setLastUncheckedSegmentId(lastUncheckedId);
    }

    int getLastUncheckedId() {
        return lastUncheckedId;
    }

    void markUnchecked(int lastId) {
        lastUncheckedId = Math.max(lastUncheckedId, lastId);
    }

    int getLastRemovedId() {
        return Math.max(0, removedIds.length() - 1);
    }

    List<Integer> findMissingIds(List<Integer> existingIds, int lastId) {
        var missingIds = new BitSet();
        missingIds.set(1, lastId + 1);
        missingIds.andNot(removedIds);
        existingIds.forEach(missingIds::clear);
        return missingIds.stream().boxed().toList();
    }

    boolean requiresSeal(int id) {
        return id >= firstSealedId;
    }

    /** Returns whether the rows that a damaged segment lacks have expired, or are in later segments. */
    boolean isRepaired(Segment segment) {
        return removedIds.get(segment.id)
                || (segment.intactBytes >= intactBytesByRepairedId.getOrDefault(segment.id, Integer.MAX_VALUE)
                        && segment.isIntactIn(
                                intactRangesByRepairedId.getOrDefault(segment.id, ByteRanges.getDefaultInstance())));
    }

    /** Returns whether the segment is known to lack rows, although peers have replaced them. */
    boolean wasDamaged(int id) {
        return removedIds.get(id) || intactBytesByRepairedId.containsKey(id);
    }

    void markRepaired(Segment segment) {
        intactBytesByRepairedId.put(segment.id, segment.intactBytes);
        intactRangesByRepairedId.put(segment.id, segment.listIntactRanges());
    }

    /**
     * Returns whether {@code segment} has regained rows that were given up, and records them. Merges rely on them from now on,
     * so their next loss is new damage.
     */
    boolean recordRegainedRows(Segment segment, long watermarkSecond) {
        boolean hasRegainedRows = removedIds.get(segment.id)
                ? segment.maxEpochSecond >= watermarkSecond
                : isRepaired(segment) && !segment.listIntactRanges().equals(intactRangesByRepairedId.get(segment.id));
        if (hasRegainedRows) {
            removedIds.clear(segment.id);
            markRepaired(segment);
        }
        return hasRegainedRows;
    }

    void markRemoved(int id) {
        removedIds.set(id);
    }
}
