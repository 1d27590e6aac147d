package io.shunt.query.execution;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.shunt.api.RuleMatcher;
import io.shunt.api.Verdict;
import io.shunt.protocol.RowVerdictCodec;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.query.plan.PlanNode;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Aggregates the finished rows of a pipeline. */
final class RowAggregation implements Aggregation {
    private static final int PAGE_ROW_COUNT = 1_024;
    private static final int TARGET_PAGE_BYTES = 1 << 20;
    private static final int MAX_VISITED_ROW_COUNT = 32 * PAGE_ROW_COUNT;

    private final List<Row> rows;
    private final PlanNode.Aggregate operator;
    private final ScoreFailures scoreFailures;
    private final RowVerdictCodec codec;
    private final @Nullable RecallComparison comparison;
    // A rebase changes the rows' own verdicts later.
    private final List<Row> decidedRows;
    private final List<RuleMatcher.Match> matches;
    private int nextRowIndex;

    RowAggregation(RowPipeline pipeline, RowVerdictCodec codec) {
        this.rows = pipeline.getLedger().getRows();
        this.operator = pipeline.getPlan().getRoot();
        this.scoreFailures = pipeline.getScoreFailures();
        this.codec = codec;
        this.comparison = pipeline.findComparison();
        this.decidedRows = new ArrayList<>(rows.size());
        this.matches = new ArrayList<>(rows.size());
    }

    @Override
    public boolean isFinished() {
        return nextRowIndex == rows.size();
    }

    @Override
    public List<ByteString> takePage(ResultSummary.Builder summary) {
        List<ByteString> page = new ArrayList<>(Math.min(rows.size(), PAGE_ROW_COUNT));
        int endIndex =
                Math.min(rows.size(), nextRowIndex + (comparison == null ? MAX_VISITED_ROW_COUNT : PAGE_ROW_COUNT / 4));
        long pageBytes = 0;
        while (nextRowIndex < endIndex && page.size() < PAGE_ROW_COUNT && pageBytes < TARGET_PAGE_BYTES) {
            Row row = rows.get(nextRowIndex++);
            if (row.state == Row.State.FAILED) {
                summary.addFailedRows(scoreFailures.getFailure(row));
                continue;
            }
            RuleMatcher.Match match = requireNonNull(
                    row.state == Row.State.JOINED ? row.match : null, "a row of a complete result has no verdict");
            decidedRows.add(row);
            matches.add(match);
            ByteString listedRow = comparison == null ? aggregateRow(row, match, summary) : compareRow(row, comparison);
            if (listedRow != null) {
                page.add(listedRow);
                pageBytes += listedRow.size();
            }
        }
        summary.setRowCount(comparison == null ? nextRowIndex : comparison.getReadRowCount());
        return page;
    }

    /** Counts a row, and returns its encoding if the result lists it. */
    private @Nullable ByteString aggregateRow(Row row, RuleMatcher.Match match, ResultSummary.Builder summary) {
        countMatch(match, summary);
        return operator.listsClearRows() || match.verdict() != Verdict.CLEAR ? encodeRow(row, match) : null;
    }

    private @Nullable ByteString compareRow(Row row, RecallComparison recall) {
        RecallComparison.Difference difference = recall.findDifference(row);
        return difference == null
                ? null
                : RowVerdictCodec.addPreviousVerdict(encodeRow(row, difference.match()), difference.previousVerdict());
    }

    private ByteString encodeRow(Row row, RuleMatcher.Match match) {
        return codec.encode(row.getKey(), row.payload, row.scores, match, operator.includesScans());
    }

    private static void countMatch(RuleMatcher.Match match, ResultSummary.Builder summary) {
        switch (match.verdict()) {
            case BLOCK -> summary.setBlockCount(summary.getBlockCount() + 1);
            case INSPECT -> summary.setInspectCount(summary.getInspectCount() + 1);
            case CLEAR -> {}
        }
        for (int index = 0; index < match.ruleIds().size(); index++) {
            String ruleId = match.ruleIds().get(index);
            summary.putRuleCounts(ruleId, summary.getRuleCountsOrDefault(ruleId, 0) + 1);
        }
    }

    @Override
    public List<EndedQuery.Decision> getDecisions() {
        return new AbstractList<>() {
            @Override
            public int size() {
                return decidedRows.size();
            }

            @Override
            public EndedQuery.Decision get(int index) {
                Row row = decidedRows.get(index);
                Integer[] scores = new Integer[row.scores.length];
                Arrays.setAll(scores, scorerIndex -> row.scores[scorerIndex]);
                return new EndedQuery.Decision(row.getKey(), row.payload, Arrays.asList(scores), matches.get(index));
            }
        };
    }
}
