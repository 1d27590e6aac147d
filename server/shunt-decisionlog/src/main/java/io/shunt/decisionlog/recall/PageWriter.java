package io.shunt.decisionlog.recall;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.api.RowKey;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.DecisionBatch;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.RecallCheckpoint.PageRange;
import io.shunt.protocol.wire.RecallJobRows;
import io.shunt.protocol.wire.RecallPageId;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.storage.row.DecisionRows;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Appends the rows of some steps to a range of pages, one page at a time. After a failure, that range must get no further page. */
final class PageWriter {
    static final int MAX_PAGE_ROW_COUNT = 1_000;

    private static final int TARGET_PAGE_BYTES = 256 << 10;
    private static final long WRITE_TIMEOUT_NANOS = SECONDS.toNanos(5);
    /** A replica refuses a time behind a fence of the feed, and then reports its clock. */
    private static final int MAX_ATTEMPT_COUNT = 2;

    private final EventLoop loop;
    private final JobServices services;
    private final ReplicaGroup group;
    private final PageRange.Builder range;
    private final Iterator<ByteString> rows;
    private final Iterator<ByteString> failedRows;
    private final Consumer<PageRange> onWritten;
    private final Consumer<Failure> onFailure;
    private boolean isCancelled;

    PageWriter(
            EventLoop loop,
            JobServices services,
            ReplicaGroup group,
            PageRange range,
            List<StepResult> steps,
            Consumer<PageRange> onWritten,
            Consumer<Failure> onFailure) {
        this.loop = loop;
        this.services = services;
        this.group = group;
        this.range = range.toBuilder();
        this.rows = iterateRows(steps, StepResult::rowPages);
        this.failedRows = iterateRows(steps, StepResult::failedRowPages);
        this.onWritten = onWritten;
        this.onFailure = onFailure;
    }

    /** The iterator buffers the rows of one item of the stream that is flattened last, which is a page. */
    private static Iterator<ByteString> iterateRows(
            List<StepResult> steps, Function<StepResult, List<List<ByteString>>> pages) {
        return steps.stream().map(pages).flatMap(List::stream).toList().stream()
                .flatMap(List::stream)
                .iterator();
    }

    void cancel() {
        isCancelled = true;
    }

    void writeNextPage() {
        if (!rows.hasNext() && !failedRows.hasNext()) {
            onWritten.accept(range.build());
            return;
        }
        RecallPageId id = RecallPageId.newBuilder()
                .setRangeId(range.getId())
                .setPageIndex(range.getPageCount())
                .build();
        RecallJobRows.Builder page = RecallJobRows.newBuilder().setId(id);
        long byteCount = 0;
        for (int rowCount = 0; rowCount < MAX_PAGE_ROW_COUNT && byteCount < TARGET_PAGE_BYTES; rowCount++) {
            if (rows.hasNext()) {
                ByteString row = rows.next();
                page.addRows(row);
                byteCount += row.size();
            } else if (failedRows.hasNext()) {
                ByteString row = failedRows.next();
                page.addFailedRows(row);
                byteCount += row.size();
            }
        }
        writePage(
                DecisionRows.encodeHeader(List.of(new int[] {DecisionRows.hashRecallPage(id)}))
                        .concat(DecisionBatch.newBuilder()
                                .setRecallPage(page)
                                .build()
                                .toByteString()),
                1);
    }

    private void writePage(ByteString payload, int attemptCount) {
        var row = new EncodedScan(
                group.getStations(0),
                Instant.EPOCH.plusNanos(services.clock().getFeedNanos(group)),
                new RowKey(loop.random().nextLong(), DecisionRows.RECALL_PAGE_KEY_LOW),
                payload);
        // The writer may be in the middle of its own step.
        services.writer()
                .writeDecisionRow(
                        row,
                        WRITE_TIMEOUT_NANOS,
                        failure -> loop.execute(() -> finishWrite(payload, attemptCount, failure)));
        services.writer().flushEarly();
    }

    private void finishWrite(ByteString payload, int attemptCount, @Nullable Failure failure) {
        if (isCancelled) {
            return;
        }
        if (failure == null) {
            range.setPageCount(range.getPageCount() + 1);
            writeNextPage();
        } else if (attemptCount < MAX_ATTEMPT_COUNT) {
            writePage(payload, attemptCount + 1);
        } else {
            onFailure.accept(failure);
        }
    }
}
