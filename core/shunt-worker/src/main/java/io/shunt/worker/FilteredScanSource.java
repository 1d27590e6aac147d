package io.shunt.worker;

import io.shunt.protocol.BackgroundExecutor;
import io.shunt.protocol.ScanSource;
import io.shunt.protocol.wire.ConditionsRecord;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.Task;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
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

    private static final Logger LOG = LoggerFactory.getLogger(FilteredScanSource.class);
    private static final int MAX_INLINE_WHERE_BYTES = 1 << 10;

    interface PageConsumer {
        /** {@code retainedBytes} includes the removed rows, whose buffer the others share. */
        void accept(ScanPage page, int retainedBytes);
    }

    private record Read(Task request, BooleanSupplier isCancelled, PageConsumer onPage) {}

    private final ScanSource source;
    private final BackgroundExecutor executor;
    private final PageFilter inlineFilter = new PageFilter();
    private final PageFilter backgroundFilter = new PageFilter();
    private final Queue<Read> waitingReads = new ArrayDeque<>();
    private int backgroundReadCount;

    public FilteredScanSource(ScanSource source, BackgroundExecutor executor) {
        this.source = source;
        this.executor = executor;
    }

    /** Like {@link ScanSource#read}, but {@code onPage} may never run once {@code isCancelled} holds. */
    void read(Task request, BooleanSupplier isCancelled, PageConsumer onPage) {
        ConditionsRecord where = request.getWhere();
        if (where.getPartyCount() + where.getKeywordCount() == 0
                && where.getSerializedSize() <= MAX_INLINE_WHERE_BYTES) {
            source.read(
                    request.getRange(),
                    page -> onPage.accept(
                            inlineFilter.filterPage(page, request.hasWhere() ? where : null),
                            page.getSerializedSize()));
        } else {
            waitingReads.add(new Read(request, isCancelled, onPage));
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
                () -> backgroundFilter.filterPage(page, read.request().getWhere()),
                filteredPage -> finishRead(read, filteredPage, page.getSerializedSize()),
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

    private void finishRead(Read read, ScanPage page, int retainedBytes) {
        backgroundReadCount--;
        startBackgroundReads();
        read.onPage().accept(page, retainedBytes);
    }
}
