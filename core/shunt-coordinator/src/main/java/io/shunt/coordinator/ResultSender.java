package io.shunt.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.RuleMatcher;
import io.shunt.api.Verdict;
import io.shunt.protocol.EventLoop;
import io.shunt.protocol.Failures;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.ResultPage;
import io.shunt.protocol.wire.ResultSummary;
import java.util.ArrayList;
import java.util.List;

/** Sends a complete result, one page in each loop iteration, so that a large one does not delay other queries. */
final class ResultSender {
    private static final int PAGE_ROW_COUNT = 1_024;
    private static final int TARGET_PAGE_BYTES = 1 << 20;
    private static final int MAX_VISITED_ROW_COUNT = 32 * PAGE_ROW_COUNT;
    private static final long BACKPRESSURE_POLL_NANOS = MILLISECONDS.toNanos(1);

    private final QueryRequest request;
    private final Query query;
    private final EventLoop loop;
    private final ResultSummary.Builder summary;

    private int nextRowIndex;

    ResultSender(QueryRequest request, ResultSummary.Builder summary) {
        this.request = request;
        this.query = request.query;
        this.loop = query.engine.loop;
        this.summary = summary;
    }

    void sendPages() {
        ClientRequest client = request.client;
        if (request.isEnded()) {
            return;
        }
        if (nextRowIndex > 0 && loop.nanoTime() >= client.deadlineNanos()) {
            request.fail(
                    Failures.create(
                            ErrorCode.DEADLINE_EXCEEDED,
                            "cause=transfer: sent_rows=%d of %d".formatted(nextRowIndex, request.rows.size())),
                    loop.nanoTime());
            return;
        }
        if (nextRowIndex > 0 && !client.key().client().isWritable()) {
            loop.schedule(BACKPRESSURE_POLL_NANOS, this::sendPages);
            return;
        }
        List<ByteString> page = takePage();
        if (nextRowIndex == request.rows.size()) {
            client.respond(Response.newBuilder()
                    .setResult(summary.setRowCount((long) nextRowIndex + summary.getFailedRowsCount())
                            .addAllRows(page)));
            request.end(loop.nanoTime());
            return;
        }
        if (!page.isEmpty()) {
            client.send(ClientMessage.newBuilder()
                    .setResultPage(ResultPage.newBuilder()
                            .setRequestId(client.key().requestId())
                            .setQueryId(request.executionId)
                            .setPageIndex(summary.getPageCount())
                            .addAllRows(page)));
            summary.setPageCount(summary.getPageCount() + 1);
        }
        loop.execute(this::sendPages);
    }

    /** Counts the next rows, and returns those that are listed. */
    private List<ByteString> takePage() {
        List<ByteString> page = new ArrayList<>(Math.min(request.rows.size(), PAGE_ROW_COUNT));
        int endIndex = Math.min(request.rows.size(), nextRowIndex + MAX_VISITED_ROW_COUNT);
        long pageBytes = 0;
        while (nextRowIndex < endIndex && page.size() < PAGE_ROW_COUNT && pageBytes < TARGET_PAGE_BYTES) {
            Row row = request.rows.get(nextRowIndex++);
            RuleMatcher.Match match = requireNonNull(row.match, "a row of a complete result has no verdict");
            switch (match.verdict()) {
                case BLOCK -> summary.setBlockCount(summary.getBlockCount() + 1);
                case INSPECT -> summary.setInspectCount(summary.getInspectCount() + 1);
                case CLEAR -> {}
            }
            for (int index = 0; index < match.ruleIds().size(); index++) {
                String ruleId = match.ruleIds().get(index);
                summary.putRuleCounts(ruleId, summary.getRuleCountsOrDefault(ruleId, 0) + 1);
            }
            if (query.listsClearRows() || match.verdict() != Verdict.CLEAR) {
                page.add(query.engine.rowCodec.encode(
                        row.getKey(), row.payload, requireNonNull(row.scores), match, query.includesScans()));
                pageBytes += page.getLast().size();
            }
        }
        return page;
    }
}
