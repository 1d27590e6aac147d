package io.shunt.client;

import io.shunt.api.FailedRow;
import io.shunt.api.QueryResult;
import io.shunt.api.Verdict;
import io.shunt.protocol.codec.FailedRows;
import io.shunt.protocol.codec.PackedRuleCounts;
import io.shunt.protocol.codec.ResultPages;
import io.shunt.protocol.codec.TraceCodec;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.protocol.wire.StoreOutcome;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Collects the messages of one query attempt, which can arrive in any order and more than once. */
final class ResultAssembler {
    private final ResultPages pages;
    private @Nullable StoreOutcome storeOutcome;

    /** A client inside a coordinator holds large results off the heap, which it shares with the screens. */
    ResultAssembler(boolean isInCoordinator) {
        pages = new ResultPages(isInCoordinator ? ByteBuffer::allocateDirect : ByteBuffer::allocate);
    }

    void add(ClientMessage message) {
        pages.add(message);
        if (message.hasStoreOutcome()) {
            storeOutcome = message.getStoreOutcome();
        }
    }

    /** Returns null until the summary and all of its pages have arrived. */
    @Nullable
    ResultSummary findCompleteSummary() {
        return pages.findCompleteSummary();
    }

    @Nullable
    StoreOutcome findStoreOutcome() {
        return storeOutcome;
    }

    QueryResult buildResult(ResultSummary complete, Request request) {
        long requestedQueryId = request.hasSweep()
                ? request.getSweep().getQueryId()
                : request.getScreen().getQueryId();
        List<FailedRow> failedRows = complete.getPageCount() == 0 && complete.getFailedRowsCount() == 0
                ? List.of()
                : pages.listFailedRows().stream()
                        .flatMap(List::stream)
                        .map(FailedRows::parse)
                        .map(FailedRows::decode)
                        .toList();
        Map<Verdict, Long> verdictCounts = new EnumMap<>(Verdict.class);
        verdictCounts.put(
                Verdict.CLEAR,
                complete.getRowCount() - complete.getInspectCount() - complete.getBlockCount() - failedRows.size());
        verdictCounts.put(Verdict.INSPECT, complete.getInspectCount());
        verdictCounts.put(Verdict.BLOCK, complete.getBlockCount());
        return new QueryResult(
                HexFormat.of().toHexDigits(requestedQueryId != 0 ? requestedQueryId : complete.getQueryId()),
                complete.getRuleVersion(),
                complete.getRowCount(),
                complete.getReplanCount(),
                request.getSweep().hasRecall() ? Map.of() : Collections.unmodifiableMap(verdictCounts),
                PackedRuleCounts.getRuleCounts(complete),
                new ResultRows(
                        complete.getPageCount() == 0 ? List.of(complete.getRowsList()) : pages.listPages(),
                        complete.getScorerNamesList()),
                complete.hasTrace() ? TraceCodec.decode(complete.getTrace()) : null,
                HexFormat.of().toHexDigits(complete.getScorerDigest()),
                failedRows);
    }
}
