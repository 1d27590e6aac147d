package io.shunt.storage.store;

import com.google.protobuf.ByteString;
import io.shunt.protocol.SliceSource;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.wire.RowCursor;
import io.shunt.protocol.wire.RowPage;
import io.shunt.protocol.wire.RowQuery;
import io.shunt.storage.disk.Disk;
import io.shunt.storage.row.RowBuffer;
import io.shunt.storage.row.RowFilter;
import io.shunt.storage.row.RowSet;
import io.shunt.storage.row.Rows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads one bounded page of a {@link RowQuery}: from the cache within the call, or else from the segments. */
public final class PageReader {
    private static final int TARGET_PAGE_BYTES = 256 << 10;

    /** Saves wake-ups for a visited page, which is not retained, and round trips for a copy, which has one page in flight. */
    private static final int LARGE_PAGE_BYTES = 3 * TARGET_PAGE_BYTES;

    private static final int MAX_READS_PER_PAGE = 8;
    private static final int MAX_QUEUED_COPY_PAGE_COUNT = 16;
    /** What a read costs even if it has no blocks. */
    private static final int READ_OVERHEAD_BYTES = 4 << 10;
    /** Bounds the heap: a page takes memory from the start of its read until the event loop has handled it. */
    private static final int MAX_RUNNING_BYTES = 1 << 20;
    /** Bounds the wait for the disk. Further pages are refused, and first pages from half of it, so that started lists finish. */
    private static final int MAX_QUEUED_BYTES = 64 << 20;

    /** In descending order. */
    public enum Priority {
        /** A recovery has one page in flight, and a higher limit, so that queries cannot starve it. */
        MERGE,
        QUERY,
        /** For a joining member. Its page starts only when no other is waiting. */
        COPY,
        /** For a recall job, which has one page in flight. It waits as a copy does. */
        JOB
    }

    private record SegmentRange(Segment segment, int startOffset, int endOffset) {}

    /** Collects the rows of a page on the executor's thread, and returns the next page's position unless there is none. */
    private interface PageSource {
        RowCursor.@Nullable Builder readRows(PageCollector collector) throws BlockReader.CorruptionException;
    }

    private record PagePlan(int byteCount, PageSource source) {}

    private record DiskRead(int byteCount, Callable<RowPage> readPage, Consumer<@Nullable RowPage> onPage) {}

    private final ScanStore store;
    private final BackgroundExecutor executor;
    private final LongAdder cachePageCounter;
    private final LongAdder diskPageCounter;
    /** Collects a page from the cache, so that no page needs a growing buffer of its own. */
    private final RowBuffer cachePage = new RowBuffer();

    private final Deque<DiskRead> queuedReads = new ArrayDeque<>();
    private final Deque<DiskRead> queuedCopyReads = new ArrayDeque<>();

    /** Only the executor's thread uses it. */
    private final BlockReader blocks;

    private int queuedBytes;
    private int runningBytes;

    public PageReader(ScanStore store, Disk disk, BackgroundExecutor executor, Metrics metrics) {
        this.store = store;
        this.blocks = new BlockReader(disk);
        this.executor = executor;
        this.cachePageCounter = metrics.getCounter("storage_pages_read_total{source=\"cache\"}");
        this.diskPageCounter = metrics.getCounter("storage_pages_read_total{source=\"disk\"}");
    }

    /**
     * Calls {@code onPage} once, with null if the page cannot be read. The pages of a query hold every selected row that
     * was durable before the first one, unless the watermark has passed the row or the store was reopened meanwhile.
     * With a {@code visitor}, the rows are passed to it on the executor's thread, and the page need not have them.
     */
    public void read(
            int groupId,
            RowQuery query,
            SliceSource.@Nullable RowVisitor visitor,
            Priority priority,
            Consumer<@Nullable RowPage> onPage) {
        boolean isForMerge = priority == Priority.MERGE || priority == Priority.COPY;
        RowCursor cursor = query.getCursor();
        long firstSecond =
                Math.max(cursor.getSecond(), Rows.toEpochSecond(query.getRange().getFromNanos()));
        long lastSecond = Rows.toEpochSecond(query.getRange().getToNanos() - 1);
        if (firstSecond > lastSecond) {
            onPage.accept(RowPage.getDefaultInstance());
            return;
        }
        Iterable<Map.Entry<Long, Bucket>> buckets =
                store.index.getBuckets(groupId).listBuckets(firstSecond, lastSecond + 1);
        var filter = new RowFilter(groupId, query, firstSecond, /* includesDecisions= */ isForMerge);
        RowPage cachedPage = readMemory(buckets, query, filter);
        if (cachedPage != null) {
            cachePageCounter.increment();
            if (visitor == null) {
                onPage.accept(cachedPage);
            } else {
                executor.submit(
                        Executors.callable(
                                () -> Rows.visitRows(cachedPage.getRows().toByteArray(), visitor)),
                        _ -> onPage.accept(cachedPage),
                        _ -> onPage.accept(null));
            }
        } else if (hasCapacity(priority, query)) {
            diskPageCounter.increment();
            long position = cursor.hasLogPosition() || query.getTailBytes() == 0
                    ? cursor.getLogPosition()
                    : findTailPosition(filter, query.getTailBytes());
            PagePlan plan = planDiskRead(
                    filter,
                    position,
                    cursor.getTableOffset(),
                    visitor != null || priority == Priority.COPY ? LARGE_PAGE_BYTES : TARGET_PAGE_BYTES);
            long mergeEndPosition = cursor.hasLogPosition() ? cursor.getEndLogPosition() : getEndPosition();
            long endPosition = isForMerge ? mergeEndPosition : Long.MAX_VALUE;
            var read = new DiskRead(
                    plan.byteCount(), () -> readPage(plan.source(), filter, visitor, firstSecond, endPosition), onPage);
            switch (priority) {
                case MERGE -> queuedReads.addFirst(read);
                case QUERY -> queuedReads.addLast(read);
                case COPY, JOB -> queuedCopyReads.addLast(read);
            }
            queuedBytes += read.byteCount();
            startReads();
        } else {
            onPage.accept(null);
        }
    }

    private boolean hasCapacity(Priority priority, RowQuery query) {
        return switch (priority) {
            case MERGE -> queuedBytes < 2 * MAX_QUEUED_BYTES;
            case QUERY -> !isBusy(query);
            case COPY -> queuedCopyReads.size() < MAX_QUEUED_COPY_PAGE_COUNT;
            case JOB -> true;
        };
    }

    private long getEndPosition() {
        Map.Entry<Integer, Segment> last = store.getSegments().lastEntry();
        return last == null ? 0 : Segment.toPosition(last.getKey(), last.getValue().length);
    }

    /** Returns whether a page of {@code query} that needs the disk would be refused now. */
    public boolean isBusy(RowQuery query) {
        return queuedBytes >= (query.hasCursor() ? MAX_QUEUED_BYTES : MAX_QUEUED_BYTES / 2);
    }

    /** Lists unwritten rows first, so that one that is committed between two pages is not missed. Returns null if the page needs the disk. */
    private @Nullable RowPage readMemory(Iterable<Map.Entry<Long, Bucket>> buckets, RowQuery query, RowFilter filter) {
        RowCursor cursor = query.getCursor();
        if (cursor.hasLogPosition() || query.getTailBytes() > 0) {
            return null;
        }
        if (query.hasCursor() ? !cursor.hasUnwrittenPosition() : !store.writer.hasUnwrittenRowsToRead()) {
            return readCache(buckets, cursor, filter);
        }
        cachePage.clear();
        long nextPosition =
                store.writer.copyUnwrittenMatches(filter, cursor.getUnwrittenPosition(), cachePage, TARGET_PAGE_BYTES);
        RowCursor.Builder nextCursor = RowCursor.newBuilder();
        return RowPage.newBuilder()
                .setNextCursor(nextPosition < 0 ? nextCursor : nextCursor.setUnwrittenPosition(nextPosition))
                .setRows(ByteString.copyFrom(cachePage.getArray(), 0, cachePage.getSize()))
                .build();
    }

    /** Returns null if the page needs a second that is not cached, or a decision row. */
    private @Nullable RowPage readCache(Iterable<Map.Entry<Long, Bucket>> buckets, RowCursor cursor, RowFilter filter) {
        cachePage.clear();
        RowPage.Builder page = RowPage.newBuilder();
        for (Map.Entry<Long, Bucket> entry : buckets) {
            long second = entry.getKey();
            RowSet rows = entry.getValue().cachedRows;
            if (!filter.overlapsSeconds(second, second)) {
                continue;
            }
            if (rows == null || (filter.includesDecisions && entry.getValue().decisionRowCount > 0)) {
                return null;
            }
            int startPosition = second == cursor.getSecond() ? cursor.getCacheOffset() : 0;
            int nextPosition = rows.copyMatches(filter, startPosition, cachePage, TARGET_PAGE_BYTES);
            if (nextPosition >= 0) {
                page.setNextCursor(RowCursor.newBuilder().setSecond(second).setCacheOffset(nextPosition));
                break;
            }
        }
        return page.setRows(ByteString.copyFrom(cachePage.getArray(), 0, cachePage.getSize()))
                .build();
    }

    /** Reads in log order, so that a query reads each block once, in whatever order its rows arrived. */
    private PagePlan planDiskRead(RowFilter filter, long position, int tableOffset, int targetBytes) {
        List<SegmentRange> ranges = new ArrayList<>();
        int byteCount = READ_OVERHEAD_BYTES;
        for (Segment segment :
                store.getSegments().tailMap(Segment.getId(position)).values()) {
            if (segment.isTableWithRows(filter)) {
                if (!ranges.isEmpty()) {
                    return planRanges(ranges, byteCount, createCursor(segment.file.firstId(), 0));
                }
                // A position inside the segments that the table has replaced says nothing about it, so it is read from
                // its start.
                int startOffset = segment.file.firstId() == Segment.getId(position) ? tableOffset : 0;
                return new PagePlan(
                        targetBytes, collector -> readTable(segment, filter, startOffset, targetBytes, collector));
            }
            int offset = segment.id == Segment.getId(position) ? Segment.getOffset(position) : 0;
            for (Extent extent : segment.findExtents(filter)) {
                int startOffset = Math.max(offset, extent.startOffset);
                if (startOffset >= extent.endOffset) {
                    continue;
                }
                if (byteCount >= targetBytes || ranges.size() == MAX_READS_PER_PAGE) {
                    return planRanges(ranges, byteCount, createCursor(segment.id, startOffset));
                }
                byteCount += extent.endOffset - startOffset;
                if (!ranges.isEmpty()
                        && ranges.getLast().segment().equals(segment)
                        && ranges.getLast().endOffset() == startOffset) {
                    startOffset = ranges.removeLast().startOffset();
                }
                offset = extent.endOffset;
                ranges.add(new SegmentRange(segment, startOffset, offset));
            }
        }
        return planRanges(ranges, byteCount, null);
    }

    private PagePlan planRanges(List<SegmentRange> ranges, int byteCount, RowCursor.@Nullable Builder nextCursor) {
        return new PagePlan(byteCount, collector -> {
            for (SegmentRange range : ranges) {
                blocks.readRows(range.segment(), range.startOffset(), range.endOffset(), collector);
            }
            return nextCursor;
        });
    }

    /** Runs on the executor's thread. It reads only the blocks of the filter's stations. */
    private RowCursor.Builder readTable(
            Segment table, RowFilter filter, int startOffset, int targetBytes, PageCollector collector)
            throws BlockReader.CorruptionException {
        int byteCount = 0;
        for (Extent extent : blocks.readDirectory(table)) {
            if (extent.startOffset >= startOffset && extent.overlaps(filter)) {
                if (byteCount + collector.getDecodedBytes() >= targetBytes) {
                    return createCursor(table.file.firstId(), 0).setTableOffset(extent.startOffset);
                }
                blocks.readRows(table, extent.startOffset, extent.endOffset, collector);
                byteCount += Math.max(TableEncoder.TARGET_BLOCK_BYTES, (extent.endOffset - extent.startOffset) / 2);
            }
        }
        return createCursor(table.id + 1, 0);
    }

    private static RowCursor.Builder createCursor(int segmentId, int offset) {
        return RowCursor.newBuilder().setLogPosition(Segment.toPosition(segmentId, offset));
    }

    /** Returns the position from which the extents of {@code filter} have {@code tailBytes}, or 0 if they have fewer. A tail has no table. */
    private long findTailPosition(RowFilter filter, int tailBytes) {
        int byteCount = 0;
        for (Segment segment : store.getSegments().sequencedValues().reversed()) {
            if (segment.isTableWithRows(filter)) {
                return Segment.toPosition(segment.id + 1, 0);
            }
            int offset = segment.length;
            List<Extent> extents = new ArrayList<>(segment.findExtents(filter));
            extents.sort(Comparator.comparingInt(extent -> -extent.endOffset));
            for (Extent extent : extents) {
                byteCount += Math.max(0, Math.min(offset, extent.endOffset) - extent.startOffset);
                offset = Math.min(offset, extent.startOffset);
                if (byteCount >= tailBytes) {
                    return Segment.toPosition(segment.id, offset);
                }
            }
        }
        return 0;
    }

    private void startReads() {
        while (runningBytes < MAX_RUNNING_BYTES && !(queuedReads.isEmpty() && queuedCopyReads.isEmpty())) {
            DiskRead read = queuedReads.isEmpty() ? queuedCopyReads.remove() : queuedReads.remove();
            queuedBytes -= read.byteCount();
            runningBytes += read.byteCount();
            executor.submit(read.readPage(), page -> finishRead(read, page), exception -> {
                if (exception instanceof BlockReader.CorruptionException corruption) {
                    store.reportReadFailure(corruption.segment, exception);
                }
                finishRead(read, null);
            });
        }
    }

    private void finishRead(DiskRead read, @Nullable RowPage page) {
        runningBytes -= read.byteCount();
        startReads();
        read.onPage().accept(page);
    }

    /** Runs on the executor's thread. Without {@code endPosition}, replicas that merge from each other would follow each other's logs without end. */
    private static RowPage readPage(
            PageSource source,
            RowFilter filter,
            SliceSource.@Nullable RowVisitor visitor,
            long firstSecond,
            long endPosition)
            throws BlockReader.CorruptionException {
        var collector = new PageCollector(filter, visitor);
        RowCursor.Builder nextCursor = source.readRows(collector);
        RowPage.Builder page = RowPage.newBuilder().setRows(collector.getRows());
        if (nextCursor != null && nextCursor.getLogPosition() < endPosition) {
            page.setNextCursor(nextCursor
                    .setSecond(firstSecond)
                    .setEndLogPosition(endPosition == Long.MAX_VALUE ? 0 : endPosition));
        }
        return page.build();
    }
}
