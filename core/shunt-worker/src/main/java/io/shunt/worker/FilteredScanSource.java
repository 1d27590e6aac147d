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
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads pages and applies a sweep's {@code where} to them. A {@code where} with text conditions or long lists can take
 * milliseconds to compile or to apply, so it runs in the background, where it delays no write. A page with a
 * costly row moves to a second executor, which caches that row's result, so other pages do not wait for it. Only the event
 * loop calls this class.
 */
public final class FilteredScanSource {
    /** Bounds the pages that wait in memory for the executor. */
    static final int MAX_BACKGROUND_READ_COUNT = 4;

    /** Bounds the pages and compiled filters that wait for costly rows. */
    private static final int MAX_COSTLY_READ_COUNT = 2;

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

    private final ScanSource source;
    private final BackgroundExecutor executor;
    private final BackgroundExecutor costlyExecutor;
    private final PageFilter inlineFilter = new PageFilter();
    private final PageFilter backgroundFilter = new PageFilter();
    private final CostlyFilterResults costlyResults = new CostlyFilterResults();
    private final Lane ordinaryLane = new Lane(MAX_BACKGROUND_READ_COUNT);
    private final Lane costlyLane = new Lane(MAX_COSTLY_READ_COUNT);
    private final RandomGenerator random;

    /** In order of last use. The ids are random, so none from before a restart names another filter. */
    private final SequencedMap<Long, ByteString> whereById = new LinkedHashMap<>();

    public FilteredScanSource(
            ScanSource source, BackgroundExecutor executor, BackgroundExecutor costlyExecutor, RandomGenerator random) {
        this.random = random;
        this.source = source;
        this.executor = executor;
        this.costlyExecutor = costlyExecutor;
    }

    /** Like {@link ScanSource#read}, but {@code onPage} may never run once {@code isCancelled} holds, which any thread may test. */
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
            ordinaryLane.addRead(new Read(request, namedWhere, isCancelled, onPage));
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
            ordinaryLane.addRead(read);
        }
    }

    private long sumNamedWhereBytes() {
        return Stream.concat(ordinaryLane.waitingReads.stream(), costlyLane.waitingReads.stream())
                .mapToLong(read ->
                        read.namedWhere() == null ? 0 : read.namedWhere().size())
                .sum();
    }

    /** Runs on {@link #executor}. */
    private PageSelection startSelection(Read read, ScanPage page) {
        ByteString where = read.namedWhere() != null
                ? read.namedWhere()
                : read.request().getWhere().toByteString();
        return new PageSelection(page, where, backgroundFilter.getPredicate(where), costlyResults).testCheapRows();
    }

    /** Lets the next page of a list do without its {@code where}, which can be as large as the page. */
    private ScanPage addWhereId(Task request, ScanPage page, ByteString where) {
        whereById.remove(request.getWhereId());
        if (page.getStatus() != ScanPage.Status.PARTIAL) {
            return page;
        }
        long whereId = random.nextLong(1, Long.MAX_VALUE);
        whereById.putLast(whereId, where);
        if (whereById.size() > MAX_WHERE_ID_COUNT) {
            whereById.pollFirstEntry();
        }
        return page.toBuilder().setWhereId(whereId).build();
    }

    /** A queue of reads, of which at most {@code maxRunningCount} hold a page. */
    private final class Lane {
        private final Queue<Read> waitingReads = new ArrayDeque<>();
        private final int maxRunningCount;
        private int runningCount;

        Lane(int maxRunningCount) {
            this.maxRunningCount = maxRunningCount;
        }

        void addRead(Read read) {
            waitingReads.add(read);
            startReads();
        }

        private void startReads() {
            waitingReads.removeIf(read -> read.isCancelled().getAsBoolean());
            while (runningCount < maxRunningCount && !waitingReads.isEmpty()) {
                runningCount++;
                Read read = waitingReads.remove();
                source.read(
                        read.request().getRange(),
                        page -> submitStep(executor, read, () -> startSelection(read, page)));
            }
        }

        private void submitStep(BackgroundExecutor stepExecutor, Read read, Callable<PageSelection> step) {
            stepExecutor.submit(step, selection -> continueRead(read, selection), failure -> failRead(read, failure));
        }

        private void continueRead(Read read, PageSelection selection) {
            if (selection.isFinished()) {
                ScanPage page = addWhereId(read.request(), selection.buildPage(), selection.getWhere());
                releaseSlot();
                read.onPage().accept(page, selection.getPageBytes());
            } else if (read.isCancelled().getAsBoolean()) {
                releaseSlot();
            } else if (equals(costlyLane)) {
                submitStep(costlyExecutor, read, () -> selection.testCostlyRow(read.isCancelled()));
            } else {
                // The page is read again in its turn, so that waiting pages stay bounded.
                costlyLane.addRead(read);
                releaseSlot();
            }
        }

        private void failRead(Read read, Exception failure) {
            boolean isTooLarge = PageFilter.isSizeError(failure);
            if (!isTooLarge) {
                LOG.error(
                        "Filtering a page of group_id={} failed",
                        read.request().getRange().getGroupId(),
                        failure);
            }
            releaseSlot();
            ScanPage.Status status = isTooLarge ? ScanPage.Status.FILTER_TOO_LARGE : ScanPage.Status.UNAVAILABLE;
            read.onPage().accept(ScanPage.newBuilder().setStatus(status).build(), 0);
        }

        private void releaseSlot() {
            runningCount--;
            startReads();
        }
    }
}
