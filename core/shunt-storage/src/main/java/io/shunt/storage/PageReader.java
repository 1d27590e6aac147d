package io.shunt.storage;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.shunt.protocol.BackgroundExecutor;
import io.shunt.protocol.Metrics;
import io.shunt.protocol.wire.RowCursor;
import io.shunt.protocol.wire.RowPage;
import io.shunt.protocol.wire.RowQuery;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads one bounded page of a {@link RowQuery}: from the cache within the call, or else from the segments. */
final class PageReader {
    private static final int TARGET_PAGE_BYTES = 256 << 10;
    private static final int MAX_READS_PER_PAGE = 8;
    /** Bounds the heap: a page takes memory from the start of its read until the event loop has handled it. */
    private static final int MAX_RUNNING_BYTES = 1 << 20;
    /** Bounds the wait for the disk. Further pages are refused. */
    private static final int MAX_QUEUED_BYTES = 64 << 20;

    private record SegmentRange(Segment segment, int offset, int length) {}

    private record DiskRead(
            List<SegmentRange> ranges,
            int byteCount,
            RowFilter filter,
            RowPage.Builder page,
            Consumer<@Nullable RowPage> onPage) {}

    private static final class CorruptionException extends IOException {
        private static final long serialVersionUID = 1;

        final transient Segment segment;

        CorruptionException(Segment segment, IOException cause) {
            super(cause);
            this.segment = segment;
        }
    }

    private final ScanStore store;
    private final Disk disk;
    private final BackgroundExecutor executor;
    private final LongAdder cachePageCounter;
    private final LongAdder diskPageCounter;
    /** Collects a page from the cache, so that no page needs a growing buffer of its own. */
    private final RowBuffer cachePage = new RowBuffer();

    private final Queue<DiskRead> queuedReads = new ArrayDeque<>();
    private int queuedBytes;
    private int runningBytes;

    PageReader(ScanStore store, Disk disk, BackgroundExecutor executor, Metrics metrics) {
        this.store = store;
        this.disk = disk;
        this.executor = executor;
        this.cachePageCounter = metrics.getCounter("storage_pages_read_total{source=\"cache\"}");
        this.diskPageCounter = metrics.getCounter("storage_pages_read_total{source=\"disk\"}");
    }

    /**
     * Calls {@code onPage} once, with null if the page cannot be read. The pages of a query hold every selected row that
     * was durable before the first one, unless the watermark has passed the row or the store was reopened meanwhile.
     */
    void read(int groupId, RowQuery query, Consumer<@Nullable RowPage> onPage) {
        RowCursor cursor = query.getCursor();
        long firstSecond =
                Math.max(cursor.getSecond(), Rows.toEpochSecond(query.getRange().getFromNanos()));
        long lastSecond = Rows.toEpochSecond(query.getRange().getToNanos() - 1);
        if (firstSecond > lastSecond) {
            onPage.accept(RowPage.getDefaultInstance());
            return;
        }
        NavigableMap<Long, Bucket> buckets =
                store.index.getBuckets(groupId).subMap(firstSecond, true, lastSecond, true);
        var filter = new RowFilter(groupId, query, firstSecond);
        if (!cursor.hasLogPosition() && buckets.values().stream().allMatch(bucket -> bucket.cachedRows != null)) {
            cachePageCounter.increment();
            onPage.accept(readCache(buckets, cursor, filter));
        } else if (queuedBytes < MAX_QUEUED_BYTES) {
            diskPageCounter.increment();
            readSegments(buckets.values(), firstSecond, cursor.getLogPosition(), filter, onPage);
        } else {
            onPage.accept(null);
        }
    }

    private RowPage readCache(NavigableMap<Long, Bucket> buckets, RowCursor cursor, RowFilter filter) {
        cachePage.clear();
        RowPage.Builder page = RowPage.newBuilder();
        for (Map.Entry<Long, Bucket> entry : buckets.entrySet()) {
            int startPosition = entry.getKey() == cursor.getSecond() ? cursor.getCacheOffset() : 0;
            int nextPosition = requireNonNull(entry.getValue().cachedRows)
                    .copyMatches(filter, startPosition, cachePage, TARGET_PAGE_BYTES);
            if (nextPosition >= 0) {
                page.setNextCursor(
                        RowCursor.newBuilder().setSecond(entry.getKey()).setCacheOffset(nextPosition));
                break;
            }
        }
        return page.setRows(ByteString.copyFrom(cachePage.getArray(), 0, cachePage.getSize()))
                .build();
    }

    /** Reads in log order, so that each block is read once however many of the buckets it serves. */
    private void readSegments(
            Collection<Bucket> buckets,
            long firstSecond,
            long startPosition,
            RowFilter filter,
            Consumer<@Nullable RowPage> onPage) {
        List<SegmentRange> ranges = new ArrayList<>();
        int totalBytes = 0;
        long start = findNextStart(buckets, startPosition);
        while (start != Long.MAX_VALUE && totalBytes < TARGET_PAGE_BYTES && ranges.size() < MAX_READS_PER_PAGE) {
            long end = findEnd(buckets, start);
            Segment segment = requireNonNull(store.getSegments().get(Segment.getId(start)));
            ranges.add(new SegmentRange(segment, Segment.getOffset(start), (int) (end - start)));
            totalBytes += (int) (end - start);
            start = findNextStart(buckets, end);
        }
        RowPage.Builder page = RowPage.newBuilder();
        if (start != Long.MAX_VALUE) {
            page.setNextCursor(RowCursor.newBuilder().setSecond(firstSecond).setLogPosition(start));
        }
        var read = new DiskRead(ranges, Math.max(totalBytes, Disk.PAGE_BYTES), filter, page, onPage);
        queuedReads.add(read);
        queuedBytes += read.byteCount();
        startReads();
    }

    private void startReads() {
        while (runningBytes < MAX_RUNNING_BYTES && !queuedReads.isEmpty()) {
            DiskRead read = queuedReads.remove();
            queuedBytes -= read.byteCount();
            runningBytes += read.byteCount();
            executor.submit(
                    () -> readRanges(read.ranges(), read.filter()),
                    rows -> finishRead(read, read.page().setRows(rows).build()),
                    exception -> {
                        if (exception instanceof CorruptionException corruption) {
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

    /** Returns the lowest position at or after {@code position} that is in an extent, or {@code Long.MAX_VALUE}. */
    private static long findNextStart(Collection<Bucket> buckets, long position) {
        long start = Long.MAX_VALUE;
        for (Bucket bucket : buckets) {
            int index = bucket.findExtent(position);
            if (index < bucket.getExtentCount()) {
                start = Math.min(start, Math.max(position, bucket.getExtentStart(index)));
            }
        }
        return start;
    }

    /** Returns the last end of an extent within one page of {@code start}. No extent is longer than a page. */
    private static long findEnd(Collection<Bucket> buckets, long start) {
        long end = start;
        for (Bucket bucket : buckets) {
            int index = bucket.findExtent(start + TARGET_PAGE_BYTES);
            if (index > 0) {
                end = Math.max(end, bucket.getExtentEnd(index - 1));
            }
        }
        return end;
    }

    /** Runs on the executor's thread. */
    private ByteString readRanges(List<SegmentRange> ranges, RowFilter filter) throws CorruptionException {
        var output = new RowBuffer();
        for (SegmentRange range : ranges) {
            try {
                readRange(range, filter, output);
            } catch (IOException exception) {
                throw new CorruptionException(range.segment(), exception);
            }
        }
        return output.asByteString();
    }

    private void readRange(SegmentRange range, RowFilter filter, RowBuffer output) throws IOException {
        Segment segment = range.segment();
        byte[] data = disk.read(Segment.formatFileName(segment.id), range.offset(), range.length());
        for (int end = 0; end < range.length(); ) {
            int start = Blocks.findBlock(data, end);
            if (start != end && (start < 0 || !segment.isKnownGap(range.offset() + end, range.offset() + start))) {
                throw new IOException("no intact block at offset=" + (range.offset() + end));
            }
            end = start + Blocks.getLength(data, start);
            for (int offset = Blocks.getRowsOffset(data, start); offset < end; offset += Rows.getLength(data, offset)) {
                if (filter.matches(data, offset)) {
                    output.append(data, offset);
                }
            }
        }
    }
}
