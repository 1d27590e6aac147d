package io.shunt.worker;

import io.shunt.protocol.BackgroundExecutor;
import io.shunt.protocol.ScanFields;
import io.shunt.protocol.ScanSource;
import io.shunt.protocol.wire.ConditionsRecord;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.Task;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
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

    /** Bounds the heap that the predicates of unfinished lists hold. */
    static final int MAX_WHERE_ID_COUNT = 8;

    private static final Logger LOG = LoggerFactory.getLogger(FilteredScanSource.class);
    private static final int MAX_INLINE_WHERE_BYTES = 1 << 10;

    interface PageConsumer {
        /** {@code retainedBytes} includes the removed rows, whose buffer the others share. */
        void accept(ScanPage page, int retainedBytes);
    }

    /** {@code predicate} is present if the request has an id instead of its {@code where}. */
    private record Read(
            Task request,
            @Nullable Predicate<ScanFields> predicate,
            BooleanSupplier isCancelled,
            PageConsumer onPage) {}

    private record FilteredPage(ScanPage page, Predicate<ScanFields> predicate) {}

    private final ScanSource source;
    private final BackgroundExecutor executor;
    private final PageFilter inlineFilter = new PageFilter();
    private final PageFilter backgroundFilter = new PageFilter();
    private final Queue<Read> waitingReads = new ArrayDeque<>();
    private final RandomGenerator random;

    /** In order of last use. The ids are random, so none from before a restart names another predicate. */
    private final SequencedMap<Long, Predicate<ScanFields>> predicateById = new LinkedHashMap<>();

    private int backgroundReadCount;

    public FilteredScanSource(ScanSource source, BackgroundExecutor executor, RandomGenerator random) {
        this.random = random;
        this.source = source;
        this.executor = executor;
    }

    /** Like {@link ScanSource#read}, but {@code onPage} may never run once {@code isCancelled} holds. */
    void read(Task request, BooleanSupplier isCancelled, PageConsumer onPage) {
        ConditionsRecord where = request.getWhere();
        Predicate<ScanFields> predicate = predicateById.get(request.getWhereId());
        if (request.getWhereId() != 0 && predicate == null) {
            onPage.accept(
                    ScanPage.newBuilder()
                            .setStatus(ScanPage.Status.PARTIAL)
                            .setNextCursor(request.getRange().getCursor())
                            .build(),
                    0);
        } else if (predicate == null
                && where.getPartyCount() + where.getKeywordCount() == 0
                && where.getSerializedSize() <= MAX_INLINE_WHERE_BYTES) {
            source.read(
                    request.getRange(),
                    page -> onPage.accept(
                            inlineFilter.filterPage(page, request.hasWhere() ? where : null),
                            page.getSerializedSize()));
        } else {
            waitingReads.add(new Read(request, predicate, isCancelled, onPage));
            startBackgroundReads();
        }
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
                    Predicate<ScanFields> predicate = read.predicate() != null
                            ? read.predicate()
                            : backgroundFilter.getPredicate(read.request().getWhere());
                    return new FilteredPage(PageFilter.applyPredicate(page, predicate), predicate);
                },
                filtered -> finishRead(read, addWhereId(read.request(), filtered), page.getSerializedSize()),
                failure -> {
                    LOG.error(
                            "Filtering a page of group_id={} failed",
                            read.request().getRange().getGroupId(),
                            failure);
                    finishRead(
                            read,
                            ScanPage.newBuilder()
                                    .setStatus(ScanPage.Status.UNAVAILABLE)
                                    .build(),
                            0);
                });
    }

    /** Lets the next page of a list do without its {@code where}, which can be as large as the page. */
    private ScanPage addWhereId(Task request, FilteredPage filtered) {
        predicateById.remove(request.getWhereId());
        if (filtered.page().getStatus() != ScanPage.Status.PARTIAL) {
            return filtered.page();
        }
        long whereId = random.nextLong(1, Long.MAX_VALUE);
        predicateById.putLast(whereId, filtered.predicate());
        if (predicateById.size() > MAX_WHERE_ID_COUNT) {
            predicateById.pollFirstEntry();
        }
        return filtered.page().toBuilder().setWhereId(whereId).build();
    }

    private void finishRead(Read read, ScanPage page, int retainedBytes) {
        backgroundReadCount--;
        startBackgroundReads();
        read.onPage().accept(page, retainedBytes);
    }
}
