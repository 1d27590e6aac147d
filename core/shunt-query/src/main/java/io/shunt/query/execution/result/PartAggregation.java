package io.shunt.query.execution.result;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.shunt.protocol.codec.FailedRows;
import io.shunt.protocol.codec.PackedRuleCounts;
import io.shunt.protocol.codec.ResultPages;
import io.shunt.protocol.codec.RowVerdictCodec;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.protocol.wire.RowVerdict;
import io.shunt.query.execution.delta.DeltaService;
import io.shunt.query.plan.Snapshot;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Merges the results of a sweep's parts, whose rows are disjoint. It passes their pages on without decoding a row. */
public final class PartAggregation implements Aggregation {
    /** Allows for decoding a flagged row, and for the fixed fields of its record. */
    private static final int DECISION_OVERHEAD_BYTES = 768;

    private final List<ResultSummary> summaries = new ArrayList<>();
    private final Deque<List<ByteString>> pages = new ArrayDeque<>();

    /** One for each of {@link #pages}. */
    private final Deque<List<ByteString>> failedRowPages = new ArrayDeque<>();

    private final List<FlaggedPage> flaggedPages = new ArrayList<>();
    private final long resultBytes;
    private final DeltaService deltas;
    private final boolean hasManyRuleCounts;
    private ResultSummary.@Nullable PackedCounts packedCounts;

    /** {@code scans} has one item for each of {@code rows} that is not clear. */
    private record FlaggedPage(List<ByteString> rows, List<ByteString> scans) {
        Stream<Decisions.Decision> decodeDecisions() {
            List<RowVerdict> flaggedRows = rows.stream()
                    .filter(RowVerdictCodec::hasRuleIds)
                    .map(RowVerdictCodec::decode)
                    .toList();
            return IntStream.range(0, scans.size())
                    .mapToObj(index -> new Decisions.Decision(
                            scans.get(index),
                            RowVerdictCodec.decodeScores(flaggedRows.get(index)),
                            RowVerdictCodec.decodeMatch(flaggedRows.get(index))));
        }
    }

    public PartAggregation(List<ResultPages> results, long resultBytes, DeltaService deltas) {
        this.deltas = deltas;
        this.resultBytes = resultBytes;

        for (ResultPages result : results) {
            ResultSummary summary = requireNonNull(result.findCompleteSummary());
            summaries.add(summary);
            Iterator<List<ByteString>> flaggedScans = result.listFlaggedScans().iterator();
            for (List<ByteString> rows : result.listPages()) {
                pages.add(rows);
                List<ByteString> scans = flaggedScans.next();
                if (!scans.isEmpty()) {
                    flaggedPages.add(new FlaggedPage(rows, scans));
                }
            }
            failedRowPages.addAll(result.listFailedRows());
        }
        hasManyRuleCounts = summaries.stream()
                        .mapToLong(part -> PackedRuleCounts.getRuleCounts(part).size())
                        .sum()
                > PackedRuleIds.MAX_INLINE_COUNT;
    }

    @Override
    public boolean isFinished() {
        return pages.isEmpty();
    }

    @Override
    public boolean preparePage(ResultSender sender) {
        if (packedCounts != null || !hasManyRuleCounts) {
            return true;
        }
        deltas.runInBackground(
                () -> PackedRuleCounts.encodeCounts(sumRuleCounts()),
                counts -> {
                    packedCounts = counts;
                    sender.resume();
                },
                sender::fail);
        return false;
    }

    private Map<String, Long> sumRuleCounts() {
        Map<String, Long> countByRuleId = new LinkedHashMap<>();
        for (ResultSummary part : summaries) {
            PackedRuleCounts.getRuleCounts(part)
                    .forEach((ruleId, count) -> countByRuleId.merge(ruleId, count, Long::sum));
        }
        return countByRuleId;
    }

    @Override
    public List<ByteString> takePage(ResultSummary.Builder summary) {
        List<ByteString> page = new ArrayList<>();
        for (long pageBytes = 0; pageBytes < TARGET_PAGE_BYTES && !pages.isEmpty(); ) {
            for (ByteString row : pages.removeFirst()) {
                page.add(row);
                pageBytes += row.size();
            }
            for (ByteString row : failedRowPages.removeFirst()) {
                summary.addFailedRows(FailedRows.parse(row));
                pageBytes += row.size();
            }
        }
        if (pages.isEmpty()) {
            summaries.forEach(part -> addCounts(part, summary));
            if (packedCounts == null) {
                summary.putAllRuleCounts(sumRuleCounts());
            } else {
                summary.setPackedRuleCounts(packedCounts);
            }
        }
        return page;
    }

    private static void addCounts(ResultSummary part, ResultSummary.Builder total) {
        total.setRowCount(total.getRowCount() + part.getRowCount())
                .setInspectCount(total.getInspectCount() + part.getInspectCount())
                .setBlockCount(total.getBlockCount() + part.getBlockCount())
                .setDeltaLoadNanos(total.getDeltaLoadNanos() + part.getDeltaLoadNanos())
                .addAllUnreadSlices(part.getUnreadSlicesList());
    }

    @Override
    public int getJoinedRowCount() {
        return 0;
    }

    @Override
    public @Nullable Decisions findDecisions(long queryId, Decisions.QueryType queryType, Snapshot snapshot) {
        int count = flaggedPages.stream().mapToInt(page -> page.scans().size()).sum();
        return count == 0
                ? null
                : new Decisions(
                        queryId,
                        queryType,
                        snapshot,
                        count,
                        resultBytes + (long) DECISION_OVERHEAD_BYTES * count,
                        () -> flaggedPages.stream()
                                .flatMap(FlaggedPage::decodeDecisions)
                                .iterator());
    }
}
