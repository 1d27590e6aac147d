package io.shunt.storage.store;

import io.shunt.storage.disk.Disk;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** Visits the segments, and the blocks of tables, that may have one parcel hash or a gap. The visitor gets all their rows, whatever their hash and group. */
abstract class IndexedRead implements HistoryReader.Read, BlockReader.Visitor {
    private static final int MAX_TABLES_PER_STEP = 64;
    private static final int MAX_BLOCKS_PER_STEP = 64;

    private record FoundBlock(Segment table, Extent extent) {}

    final int groupId;
    final int parcelHash;

    private final Deque<FoundBlock> foundBlocks = new ArrayDeque<>();
    private int lastSegmentId;
    private int endSegmentId = -1;

    IndexedRead(int groupId, int parcelHash) {
        this.groupId = groupId;
        this.parcelHash = parcelHash;
    }

    abstract boolean needsBlock(Extent extent);

    @Override
    public HistoryReader.@Nullable Step planStep(NavigableMap<Integer, Segment> segmentById) {
        if (endSegmentId < 0) {
            endSegmentId = segmentById.isEmpty() ? 0 : segmentById.lastKey();
        }
        if (!foundBlocks.isEmpty()) {
            return this::readFoundBlocks;
        }
        List<Segment> tables = new ArrayList<>();
        for (Segment segment : segmentById.tailMap(lastSegmentId, false).values()) {
            boolean hasGroup = segment.groupIds.contains(groupId);
            boolean isCandidate = hasGroup
                    && segment.table == null
                    && (segment.hasDecisionGaps || segment.parcels.mayContain(parcelHash));
            if (lastSegmentId >= endSegmentId
                    || tables.size() == MAX_TABLES_PER_STEP
                    || (isCandidate && !tables.isEmpty())) {
                break;
            }
            lastSegmentId = segment.id;
            if (isCandidate) {
                int length = segment.length;
                return blocks -> blocks.readRows(segment, 0, length, this);
            }
            if (hasGroup && segment.table != null) {
                tables.add(segment);
            }
        }
        return tables.isEmpty() ? null : blocks -> searchIndexes(tables, blocks);
    }

    private void searchIndexes(List<Segment> tables, BlockReader blocks) throws IOException {
        Map<Disk.Range, byte[]> pages = blocks.readIndexPages(tables, parcelHash);
        for (Segment table : tables) {
            for (Extent extent : blocks.findBlocks(table, pages, parcelHash)) {
                if (extent.groupId == groupId && needsBlock(extent)) {
                    foundBlocks.add(new FoundBlock(table, extent));
                }
            }
        }
        readFoundBlocks(blocks);
    }

    private void readFoundBlocks(BlockReader blocks) throws IOException {
        for (int count = 0; count < MAX_BLOCKS_PER_STEP && !foundBlocks.isEmpty(); count++) {
            FoundBlock block = foundBlocks.remove();
            blocks.readRows(block.table(), block.extent().startOffset, block.extent().endOffset, this);
        }
    }
}
