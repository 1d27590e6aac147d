package io.shunt.storage.store;

import io.shunt.protocol.wire.FeedFilter;
import io.shunt.storage.row.DecisionRows;
import io.shunt.storage.row.Rows;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An LRU cache of the groups and feed partitions that each block has records of. The first read of a block fills it, and the other
 * partitions then skip the block unless they have a record in it. It holds no rows. One thread at a time may use it.
 * See journal/decisions/readers-of-records.md.
 */
final class PartitionIndex {
    /** Holds several minutes of 100 groups, so the consumers need not be at the same position. */
    static final long DEFAULT_MAX_BYTES = 32 << 20;

    /** A map entry with its table slot, a key, a summary and the header of its array. */
    private static final int ENTRY_OVERHEAD_BYTES = 48 + 24 + 24 + 16;

    private static final int PREFIX_BITS = 16;

    /** The hash prefix of a row that any partition may select. A query with this prefix only causes needless reads. */
    private static final int WILDCARD_PREFIX = 0;

    private record BlockKey(Object segmentKey, int startOffset) {}

    private static final class BlockSummary {
        final int endOffset;

        /** The sorted results of {@link #encodeEntry}. */
        final int[] entries;

        BlockSummary(int endOffset, int[] entries) {
            this.endOffset = endOffset;
            this.entries = entries;
        }

        boolean mayHaveRecords(int groupId, FeedFilter filter) {
            long index = filter.getPartitionIndex();
            long count = filter.getPartitionCount();
            return hasEntryInRange(groupId, WILDCARD_PREFIX, WILDCARD_PREFIX)
                    || hasEntryInRange(
                            groupId, (index << PREFIX_BITS) / count, (((index + 1) << PREFIX_BITS) - 1) / count);
        }

        private boolean hasEntryInRange(int groupId, long minPrefix, long maxPrefix) {
            int index = Arrays.binarySearch(entries, encodeEntry(groupId, minPrefix));
            return index >= 0 || (~index < entries.length && entries[~index] <= encodeEntry(groupId, maxPrefix));
        }

        long countBytes() {
            return ENTRY_OVERHEAD_BYTES + (long) Integer.BYTES * entries.length;
        }
    }

    /** Passes the rows of consecutive blocks on, and summarizes each block. */
    private final class Summarizer implements BlockReader.Visitor {
        private final Segment segment;
        private final BlockReader.Visitor visitor;
        private int startOffset;
        private IntStream.Builder entries = IntStream.builder();

        Summarizer(Segment segment, int startOffset, BlockReader.Visitor visitor) {
            this.segment = segment;
            this.startOffset = startOffset;
            this.visitor = visitor;
        }

        @Override
        public void addRow(byte[] rows, int offset) {
            int groupId = Rows.getGroupId(rows, offset);
            if (!DecisionRows.isScan(rows, offset)
                    && !DecisionRows.tryVisitPartitionHashes(
                            rows,
                            offset,
                            hash -> entries.add(encodeEntry(groupId, hash >>> (Long.SIZE - PREFIX_BITS))))) {
                entries.add(encodeEntry(groupId, WILDCARD_PREFIX));
            }
            visitor.addRow(rows, offset);
        }

        @Override
        public void finishBlock(int endOffset) {
            int[] blockEntries = entries.build().toArray();
            Arrays.sort(blockEntries);
            putSummary(new BlockKey(segment.cacheKey, startOffset), new BlockSummary(endOffset, blockEntries));
            entries = IntStream.builder();
            startOffset = endOffset;
        }
    }

    private final Map<BlockKey, BlockSummary> summaryByKey = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
    private final long maxBytes;
    private long sizeBytes;

    PartitionIndex(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Visits at least the decision rows of {@code extent} that {@code filter} selects, and returns the number of bytes read for that. */
    int readRows(BlockReader blocks, Segment segment, Extent extent, FeedFilter filter, BlockReader.Visitor visitor)
            throws BlockReader.CorruptionException {
        int startOffset = extent.startOffset;
        int endOffset = extent.endOffset;
        boolean isSummarized = true;
        if (filter.getPartitionCount() > 1) {
            // One read covers the first to the last block that is needed.
            startOffset = extent.endOffset;
            endOffset = extent.startOffset;
            for (int offset = extent.startOffset; offset < extent.endOffset; ) {
                BlockSummary summary = findSummary(segment, offset);
                int nextOffset = summary == null ? extent.endOffset : summary.endOffset;
                if (summary == null || summary.mayHaveRecords(extent.groupId, filter)) {
                    startOffset = Math.min(startOffset, offset);
                    endOffset = nextOffset;
                }
                isSummarized = summary != null;
                offset = nextOffset;
            }
        }
        if (startOffset >= endOffset) {
            return 0;
        }
        blocks.readRows(
                segment,
                startOffset,
                endOffset,
                isSummarized ? visitor : new Summarizer(segment, startOffset, visitor));
        return endOffset - startOffset;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    /** Groups whose ids have the same low bits share their entries, which only causes needless reads. */
    private static int encodeEntry(int groupId, long hashPrefix) {
        return (groupId << PREFIX_BITS) | (int) hashPrefix;
    }

    private @Nullable BlockSummary findSummary(Segment segment, int startOffset) {
        return summaryByKey.get(new BlockKey(segment.cacheKey, startOffset));
    }

    private void putSummary(BlockKey key, BlockSummary summary) {
        if (summaryByKey.putIfAbsent(key, summary) == null) {
            sizeBytes += summary.countBytes();
        }
        for (Iterator<BlockSummary> oldest = summaryByKey.values().iterator(); sizeBytes > maxBytes; oldest.remove()) {
            sizeBytes -= oldest.next().countBytes();
        }
    }
}
