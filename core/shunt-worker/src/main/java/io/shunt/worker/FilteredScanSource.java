package io.shunt.worker;

import com.google.protobuf.ByteString;
import io.shunt.api.Limits;
import io.shunt.protocol.ScanSource;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.wire.ConditionsRecord;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.Task;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads pages and applies a sweep's {@code where} to them. A {@code where} with text conditions or long lists can take
 * milliseconds to compile or to apply, so it runs in the background, where it delays no write. Only the event loop calls
 * this class.
 */
public final class FilteredScanSource {
    /** Bounds the pages that wait in memory for the executor. */
    static final int MAX_BACKGROUND_READ_COUNT = 4;

    /** Bounds the heap that the filters of unfinished lists hold. */
    static final int MAX_WHERE_ID_COUNT = 8;

    /** Bounds the filters that waiting reads name by id, which {@link Worker} does not count. */
    private static final int MAX_NAMED_WHERE_BYTES = MAX_WHERE_ID_COUNT * Limits.MAX_FILTER_BYTES;

    private static final Logger LOG = LoggerFactory.getLogger(FilteredScanSource.class);
    private static final int MAX_INLINE_WHERE_BYTES = 1 << 10;

    interface PageConsumer {
        /** {@code retainedBytes} includes the removed rows, whose buffer the others share. */
        void accept(ScanPage page, int retainedBytes);
    }

    /** {@code namedWhere} is present if the request has an id instead of its {@code where}. */
    private record Read(
            Task request, @Nullable ByteString namedWhere, BooleanSupplier isCancelled, PageConsumer onPage) {}

    private record FilteredPage(ScanPage page, ByteString where) {}

    private final ScanSource source;
    private final BackgroundExecutor executor;
    private final PageFilter inlineFilter = new PageFilter();
    private final PageFilter backgroundFilter = new PageFilter();
    private final Queue<Read> waitingReads = new ArrayDeque<>();
    private final RandomGenerator random;

    /** In order of last use. The ids are random, so none from before a restart names another filter. */
    private final SequencedMap<Long, ByteString> whereById = new LinkedHashMap<>();

    private int backgroundReadCount;

    public FilteredScanSource(ScanSource source, BackgroundExecutor executor, RandomGenerator random) {
        this.random = random;
        this.source = source;
        this.executor = executor;
    }

    /** Like {@link ScanSource#read}, but {@code onPage} may never run once {@code isCancelled} holds. */
    void read(Task request, BooleanSupplier isCancelled, PageConsumer onPage) {
        ConditionsRecord where = request.getWhere();
        ByteString namedWhere = whereById.get(request.getWhereId());
        if (request.getWhereId() != 0 && (namedWhere == null || sumNamedWhereBytes() > MAX_NAMED_WHERE_BYTES)) {
            onPage.accept(
                    ScanPage.newBuilder()
                            .setStatus(ScanPage.Status.PARTIAL)
                            .setNextCursor(request.getRange().getCursor())
                            .build(),
                    0);
        } else if (namedWhere == null
                && where.getPartyCount() + where.getKeywordCount() == 0
                && where.getSerializedSize() <= MAX_INLINE_WHERE_BYTES) {
            source.read(request.getRange(), page -> filterInline(new Read(request, null, isCancelled, onPage), page));
        } else {
            waitingReads.add(new Read(request, namedWhere, isCancelled, onPage));
            startBackgroundReads();
        }
    }

    /** A page with costly code fields is read again in its turn for the background, so that waiting pages stay bounded. */
    private void filterInline(Read read, ScanPage page) {
        ScanPage filtered = read.request().hasWhere()
                ? inlineFilter.tryFilterPage(page, read.request().getWhere())
                : page;
        if (filtered != null) {
            read.onPage().accept(filtered, page.getSerializedSize());
        } else {
            waitingReads.add(read);
            startBackgroundReads();
        }
    }

    private long sumNamedWhereBytes() {
        return waitingReads.stream()
                .mapToLong(read ->
                        read.namedWhere() == null ? 0 : read.namedWhere().size())
                .sum();
    }

    private void startBackgroundReads() {
        waitingReads.removeIf(read -> read.isCancelled().getAsBoolean());
        while (backgroundReadCount < MAX_BACKGROUND_READ_COUNT && !waitingReads.isEmpty()) {
            backgroundReadCount++;
            Read read = waitingReads.remove();
            source.read(read.request().getRange(), page -> filterInBackground(read, page));
        }
    }

    private void filterInBackground(Read read, ScanPage page) {
        executor.submit(
                () -> {
                    ByteString where = read.namedWhere() != null
                            ? read.namedWhere()
                            : read.request().getWhere().toByteString();
                    return new FilteredPage(
                            PageFilter.applyPredicate(page, backgroundFilter.getPredicate(where)), where);
                },
                filtered -> finishRead(read, addWhereId(read.request(), filtered), page.getSerializedSize()),
                failure -> {
                    boolean isTooLarge = PageFilter.isSizeError(failure);
                    if (!isTooLarge) {
                        LOG.error(
                                "Filtering a page of group_id={} failed",
                                read.request().getRange().getGroupId(),
                                failure);
                    }
                    finishRead(
                            read,
                            ScanPage.newBuilder()
                                    .setStatus(
                                            isTooLarge ? ScanPage.Status.FILTER_TOO_LARGE : ScanPage.Status.UNAVAILABLE)
                                    .build(),
                            0);
                });
    }

    /** Lets the next page of a list do without its {@code where}, which can be as large as the page. */
    private ScanPage addWhereId(Task request, FilteredPage filtered) {
        whereById.remove(request.getWhereId());
        if (filtered.page().getStatus() != ScanPage.Status.PARTIAL) {
            return filtered.page();
        }
        long whereId = random.nextLong(1, Long.MAX_VALUE);
        whereById.putLast(whereId, filtered.where());
        if (whereById.size() > MAX_WHERE_ID_COUNT) {
            whereById.pollFirstEntry();
        }
        return filtered.page().toBuilder().setWhereId(whereId).build();
    }

    private void finishRead(Read read, ScanPage page, int retainedBytes) {
        backgroundReadCount--;
        startBackgroundReads();
        read.onPage().accept(page, retainedBytes);
    }
}
