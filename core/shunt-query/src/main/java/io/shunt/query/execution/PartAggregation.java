package io.shunt.query.execution;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.shunt.protocol.FailedRows;
import io.shunt.protocol.ResultPages;
import io.shunt.protocol.wire.FailedRowRecord;
import io.shunt.protocol.wire.ResultSummary;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Merges the results of a sweep's parts, whose rows are disjoint. It passes their pages on without decoding a row. */
final class PartAggregation implements Aggregation {
    private static final int MIN_PAGE_BYTES = 128 << 10;

    private final List<ResultSummary> summaries = new ArrayList<>();
    private final Deque<List<ByteString>> pages = new ArrayDeque<>();

    /** Throws {@link ShuntException} if the parts together have too many failed rows to list. */
    PartAggregation(List<ResultPages> results) {
        long failedRowBytes = 0;
        for (ResultPages result : results) {
            ResultSummary summary = requireNonNull(result.findCompleteSummary());
            summaries.add(summary);
            pages.addAll(result.listPages());
            for (FailedRowRecord row : summary.getFailedRowsList()) {
                failedRowBytes += row.getSerializedSize();
                if (failedRowBytes > ScoreFailures.MAX_LISTED_BYTES) {
                    throw FailedRows.toException(FailedRows.decode(row));
                }
            }
        }
    }

    @Override
    public boolean isFinished() {
        return pages.isEmpty();
    }

    @Override
    public List<ByteString> takePage(ResultSummary.Builder summary) {
        List<ByteString> page = new ArrayList<>();
        for (long pageBytes = 0; pageBytes < MIN_PAGE_BYTES && !pages.isEmpty(); ) {
            for (ByteString row : pages.removeFirst()) {
                page.add(row);
                pageBytes += row.size();
            }
        }
        if (pages.isEmpty()) {
            summaries.forEach(part -> addCounts(part, summary));
        }
        return page;
    }

    private static void addCounts(ResultSummary part, ResultSummary.Builder total) {
        total.setRowCount(total.getRowCount() + part.getRowCount())
                .setInspectCount(total.getInspectCount() + part.getInspectCount())
                .setBlockCount(total.getBlockCount() + part.getBlockCount())
                .addAllFailedRows(part.getFailedRowsList());
        part.getRuleCountsMap()
                .forEach((ruleId, count) ->
                        total.putRuleCounts(ruleId, total.getRuleCountsOrDefault(ruleId, 0) + count));
    }

    @Override
    public List<EndedQuery.Decision> getDecisions() {
        return List.of();
    }
}
