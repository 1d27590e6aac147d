package io.shunt.query.execution.result;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.shunt.api.RuleMatcher;
import io.shunt.api.Verdict;
import io.shunt.protocol.ScorerDemand;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.codec.PackedRuleCounts;
import io.shunt.protocol.codec.RowVerdictCodec;
import io.shunt.protocol.wire.FailedRowRecord;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.query.admission.MemoryBudget;
import io.shunt.query.cost.Lane;
import io.shunt.query.execution.delta.DeltaService;
import io.shunt.query.execution.pipeline.Row;
import io.shunt.query.execution.pipeline.RowPipeline;
import io.shunt.query.execution.pipeline.ScoreFailures;
import io.shunt.query.plan.PlanNode;
import io.shunt.query.plan.Snapshot;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates the finished rows of one query. A row with many matches, and many rule counts, are encoded in the background,
 * and the event loop takes no page meanwhile.
 */
public final class RowAggregation implements Aggregation {
    private static final int PAGE_ROW_COUNT = 1_024;
    private static final int MAX_VISITED_ROW_COUNT = 2 * PAGE_ROW_COUNT;

    private final List<Row> rows;
    private final PlanNode.Aggregate operator;
    private final ScorerSet onDemandScorers;
    private final ScoreFailures scoreFailures;
    private final RowVerdictCodec codec;
    private final @Nullable RecallComparison comparison;
    private final @Nullable RecallDifferences differences;
    private final DeltaService deltas;
    private final boolean isPart;
    private final boolean logsFlaggedScans;
    private final Map<String, Integer> rowCountByRuleId = new LinkedHashMap<>();
    /** The encoding of the next row, if that is large. Its rules are counted. */
    private @Nullable ByteString largeRow;

    private ResultSummary.@Nullable PackedCounts packedCounts;
    private BiConsumer<ByteString, RuleMatcher.Match> rowListener = (_, _) -> {};
    private int joinedRowCount;
    private long rowBytes;
    private int nextRowIndex;

    public RowAggregation(RowPipeline pipeline, List<Row> rows, RowVerdictCodec codec) {
        this.rows = rows;
        this.operator = pipeline.getPlan().getRoot();
        this.onDemandScorers = pipeline.getPlan().getSnapshot().onDemandScorers();
        this.scoreFailures = pipeline.getScoreFailures();
        this.codec = codec;
        this.deltas = pipeline.getDeltaService();
        this.comparison = pipeline.findComparison();
        this.differences = comparison == null ? null : comparison.createDifferences(rows);
        this.isPart = pipeline.getLane() == Lane.SWEEP;
        this.logsFlaggedScans =
                isPart && !pipeline.usesInactiveScorers() && (comparison == null || !comparison.isPreview());
    }

    /** {@code listener} gets the scan and the match of each row that {@link #takePage} lists. */
    void setRowListener(BiConsumer<ByteString, RuleMatcher.Match> listener) {
        rowListener = listener;
    }

    DeltaService getDeltaService() {
        return deltas;
    }

    @Override
    public boolean isFinished() {
        return nextRowIndex == rows.size()
                && (packedCounts != null || rowCountByRuleId.size() <= PackedRuleIds.MAX_INLINE_COUNT);
    }

    @Override
    public boolean preparePage(ResultSender sender) {
        if (differences != null && !differences.prepareBatch(sender)) {
            return false;
        }
        if (nextRowIndex < rows.size()) {
            return largeRow != null || prepareRow(rows.get(nextRowIndex), sender);
        }
        if (isFinished()) {
            return true;
        }
        deltas.runInBackground(
                () -> PackedRuleCounts.encodeCounts(rowCountByRuleId),
                counts -> {
                    packedCounts = counts;
                    sender.resume();
                },
                sender::fail);
        return false;
    }

    private boolean prepareRow(Row row, ResultSender sender) {
        if (row.state == Row.State.FAILED) {
            return true;
        }
        RuleMatcher.Match match = findResultMatch(row);
        if (match == null || !PackedRuleIds.isLarge(match)) {
            return true;
        }
        // A rebase may change the row meanwhile.
        int[] scores = row.scores.clone();
        ScorerSet omittedScorers = listOmittedScorers(
                differences == null ? row.getDemand() : differences.peekNext().demand());
        deltas.runInBackground(
                () -> encodeRow(row, scores, omittedScorers, match, new RowVerdictCodec()),
                encoding -> {
                    largeRow = encoding;
                    sender.resume();
                },
                sender::fail);
        return false;
    }

    /** Returns the match that the result has for the next row, or null if a recall does not list that. */
    private RuleMatcher.@Nullable Match findResultMatch(Row row) {
        RuleMatcher.Match match = requireNonNull(
                row.state == Row.State.JOINED ? row.match : null, "a row of a complete result has no verdict");
        if (differences == null) {
            return match;
        }
        return differences.peekNext().isListed() ? differences.peekNext().match() : null;
    }

    @Override
    public List<ByteString> takePage(ResultSummary.Builder summary) {
        List<ByteString> page = new ArrayList<>(Math.min(rows.size(), PAGE_ROW_COUNT));
        int endIndex = Math.min(rows.size(), nextRowIndex + MAX_VISITED_ROW_COUNT);
        long pageBytes = 0;
        while (nextRowIndex < endIndex && page.size() < PAGE_ROW_COUNT && pageBytes < TARGET_PAGE_BYTES) {
            Row row = rows.get(nextRowIndex);
            if (row.state == Row.State.FAILED) {
                nextRowIndex++;
                summary.addFailedRows(scoreFailures.getFailure(row));
                pageBytes += scoreFailures.getFailure(row).getSerializedSize();
                continue;
            }
            if (differences != null && !differences.hasNext()) {
                break;
            }
            RuleMatcher.Match match = findResultMatch(row);
            if (match != null && largeRow == null && PackedRuleIds.isLarge(match)) {
                break;
            }
            FailedRowRecord previousFailure = comparison == null ? null : comparison.findPreviousFailure(nextRowIndex);
            if (previousFailure != null) {
                summary.addFailedRows(previousFailure);
                pageBytes += previousFailure.getSerializedSize();
            }
            nextRowIndex++;
            joinedRowCount++;
            rowBytes += row.payload.size() + MemoryBudget.ROW_OVERHEAD_BYTES;
            ByteString listedRow = differences == null
                    ? aggregateRow(row, requireNonNull(match), summary)
                    : compareRow(row, differences, summary);
            if (listedRow != null) {
                page.add(listedRow);
                pageBytes += listedRow.size() + (isPart ? row.payload.size() : 0);
            }
        }
        summary.setRowCount(comparison == null ? nextRowIndex : comparison.getReadRowCount());
        if (packedCounts != null) {
            summary.setPackedRuleCounts(packedCounts);
        } else if (isFinished() && !rowCountByRuleId.isEmpty()) {
            rowCountByRuleId.forEach((ruleId, rowCount) -> summary.putRuleCounts(ruleId, rowCount));
        }
        return page;
    }

    /** Counts a row, and returns its encoding if the result lists it. */
    private @Nullable ByteString aggregateRow(Row row, RuleMatcher.Match match, ResultSummary.Builder summary) {
        switch (match.verdict()) {
            case BLOCK -> summary.setBlockCount(summary.getBlockCount() + 1);
            case INSPECT -> summary.setInspectCount(summary.getInspectCount() + 1);
            case CLEAR -> {}
        }
        // The decision log encodes a small screen on the event loop, and tells it by this size.
        rowBytes += isPart ? 0 : MatchPool.estimateHeapBytes(match) + MatchPool.estimateShadowBytes(match);
        return operator.listsClearRows() || match.verdict() != Verdict.CLEAR
                ? listRow(row, match, row.getDemand(), summary)
                : null;
    }

    private @Nullable ByteString compareRow(Row row, RecallDifferences recall, ResultSummary.Builder summary) {
        RecallComparison.Difference difference = recall.takeNext();
        return !difference.isListed()
                ? null
                : RowVerdictCodec.addPreviousVerdict(
                        listRow(row, difference.match(), difference.demand(), summary), difference.previousVerdict());
    }

    /** Returns the encoding of a row. A part also sends the scan of a flagged one, which its root logs. */
    private ByteString listRow(Row row, RuleMatcher.Match match, ScorerDemand demand, ResultSummary.Builder summary) {
        if (logsFlaggedScans && match.verdict() != Verdict.CLEAR) {
            summary.addFlaggedScans(row.payload);
        }
        ByteString encoding =
                largeRow != null ? largeRow : encodeRow(row, row.scores, listOmittedScorers(demand), match, codec);
        largeRow = null;
        rowListener.accept(row.payload, match);
        return encoding;
    }

    /** Also counts the row's rules, unless the query is a recall. Every row that has any is listed. */
    private ByteString encodeRow(
            Row row, int[] scores, ScorerSet omittedScorers, RuleMatcher.Match match, RowVerdictCodec rowCodec) {
        for (int index = 0; comparison == null && index < match.ruleIds().size(); index++) {
            rowCountByRuleId.merge(match.ruleIds().get(index), 1, Integer::sum);
        }
        return rowCodec.encode(row.getKey(), row.payload, scores, omittedScorers, match, operator.includesScans());
    }

    /** A plan may have computed such scores, but the result must not depend on the plan. */
    private ScorerSet listOmittedScorers(ScorerDemand demand) {
        return onDemandScorers.minus(demand.scorers());
    }

    @Override
    public int getJoinedRowCount() {
        return joinedRowCount;
    }

    /** The sweep of a part can still fail, so only its root knows whether a caller got these verdicts. */
    @Override
    public @Nullable Decisions findDecisions(long queryId, Decisions.QueryType queryType, Snapshot snapshot) {
        if (isPart || joinedRowCount == 0) {
            return null;
        }
        List<Row> joinedRows = joinedRowCount == rows.size()
                ? rows
                : rows.stream().filter(row -> row.state == Row.State.JOINED).toList();
        return new Decisions(
                queryId, queryType, snapshot, joinedRowCount, rowBytes, viewAsDecisions(joinedRows, onDemandScorers));
    }

    private static List<Decisions.Decision> viewAsDecisions(List<Row> joinedRows, ScorerSet onDemandScorers) {
        return new AbstractList<>() {
            @Override
            public int size() {
                return joinedRows.size();
            }

            @Override
            public Decisions.Decision get(int index) {
                Row row = joinedRows.get(index);
                ScorerSet omittedScorers = onDemandScorers.minus(row.getDemand().scorers());
                @Nullable Integer[] scores = new Integer[row.scores.length];
                for (int scorerIndex = 0; scorerIndex < scores.length; scorerIndex++) {
                    scores[scorerIndex] = omittedScorers.contains(scorerIndex) ? null : row.scores[scorerIndex];
                }
                return new Decisions.Decision(row.payload, Arrays.asList(scores), requireNonNull(row.match));
            }
        };
    }
}
