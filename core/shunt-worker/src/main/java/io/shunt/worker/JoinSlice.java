package io.shunt.worker;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.shunt.api.RuleMatcher;
import io.shunt.api.Verdict;
import io.shunt.protocol.RowMatcher;
import io.shunt.protocol.ScoreRanges;
import io.shunt.protocol.ScorerDemand;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.codec.MatchCodec;
import io.shunt.protocol.codec.ScanFields;
import io.shunt.protocol.codec.ScanParser;
import io.shunt.protocol.runtime.Processor;
import io.shunt.protocol.wire.TaskOutput;

/** A few milliseconds of one task's join. It is the unit of preemption. */
final class JoinSlice implements Runnable {
    /** Cheaper rows are timed in blocks, because reading CPU time is a system call. */
    private static final long MIN_BLOCK_CPU_NANOS = MICROSECONDS.toNanos(30);

    private static final int MAX_BLOCK_ROW_COUNT = 32;

    /** Rows with this many matches are not cheap, whatever their estimate. */
    private static final int MAX_BLOCK_MATCH_COUNT = 1_000;

    private final ActiveTask task;
    private final Processor processor;
    private final long joinCostNanos;
    private final long targetCpuNanos;
    private final ScanParser parser = new ScanParser();
    /** Those of the last row. */
    private ScoreRanges scoreRanges = ScoreRanges.UNBOUNDED;

    private long cpuNanos;
    private double workNanos;

    /** The slice has ended before a large row. */
    private boolean isStopped;

    JoinSlice(ActiveTask task, Processor processor, long joinCostNanos, long targetCpuNanos) {
        this.task = task;
        this.processor = processor;
        this.joinCostNanos = joinCostNanos;
        this.targetCpuNanos = targetCpuNanos;
    }

    @Override
    public void run() {
        TaskOutput.Builder output = task.output.setHasScoreRanges(true);
        long startCpuNanos = processor.getCpuTimeNanos();
        long rowCpuNanos = task.request.getRowJoinWorkNanos();
        try {
            while (!isStopped
                    && task.getUnjoinedRowCount() > 0
                    && cpuNanos < targetCpuNanos
                    && task.matchCount < ActiveTask.MAX_MATCH_COUNT) {
                int maxRowCount = Math.min(
                        task.getUnjoinedRowCount(),
                        Math.clamp(MIN_BLOCK_CPU_NANOS / (rowCpuNanos + 1), 1, MAX_BLOCK_ROW_COUNT));
                int blockRowCount = 0;
                int matchCount = 0;
                while (blockRowCount < maxRowCount && matchCount < MAX_BLOCK_MATCH_COUNT) {
                    int rowMatchCount = joinRow(output.getJoinedRowCount() + blockRowCount);
                    if (isStopped) {
                        break;
                    }
                    matchCount += rowMatchCount;
                    blockRowCount++;
                }
                long blockCpuNanos = processor.getCpuTimeNanos() - startCpuNanos - cpuNanos;
                rowCpuNanos = blockCpuNanos / Math.max(1, blockRowCount);
                for (int index = 0; index < blockRowCount; index++) {
                    output.addJoinCpuNanos(rowCpuNanos);
                }
                output.setJoinedRowCount(output.getJoinedRowCount() + blockRowCount);
                cpuNanos += blockCpuNanos;
                // The time of so many matches is the rows' cost, and must not count as this worker's slowness.
                workNanos += isStopped || matchCount >= MAX_BLOCK_MATCH_COUNT
                        ? blockCpuNanos
                        : blockRowCount * task.request.getRowJoinWorkNanos();
                task.matchCount += matchCount;
            }
        } catch (RuntimeException e) {
            output.clear().setRejection(TaskOutput.Rejection.FAILED).setFailureMessage(e.toString());
        }
    }

    /** Returns the number of matching rules. */
    private int joinRow(int rowIndex) {
        int[] scores = task.findScores(rowIndex);
        if (scores == null) {
            return 0;
        }
        ScanFields scan = parser.locateFields(task.payloads.get(rowIndex));
        RowMatcher matcher = requireNonNull(task.matcher);
        ScorerDemand demand = matcher.findDemand(scan, task.onDemandScorers);
        ScorerSet visibleScorers = task.visibleScorers == null ? demand.scorers() : task.visibleScorers;
        scoreRanges = ScoreRanges.UNBOUNDED;
        // A row that lacks a score returns only its demand, and is joined again with that score.
        RuleMatcher.Match match = task.knownScorers.containsAll(visibleScorers)
                ? matcher.tryMatch(
                        scan,
                        task.onDemandScorers.minus(visibleScorers).maskScores(scores),
                        task.hasLargeRow ? Integer.MAX_VALUE : ActiveTask.MAX_MATCH_COUNT,
                        ranges -> scoreRanges = ranges)
                : RuleMatcher.Match.CLEAR;
        if (match == null) {
            task.hasLargeRow = true;
            isStopped = true;
            return 0;
        }
        StandInScorer.burnRowCost(processor, joinCostNanos, scan.getCostFactor());
        if (!match.isEmpty()
                || !demand.scorers().isEmpty()
                || !scoreRanges.ranges().isEmpty()) {
            TaskOutput.Match encodedMatch = MatchCodec.encode(
                    match, match.verdict() == Verdict.BLOCK ? matcher.countBlockingRules(match.ruleIds()) : 0);
            task.output.addMatches(TaskOutput.RowMatch.newBuilder()
                    .setRowIndex(rowIndex)
                    .setMatch(encodedMatch.toByteString())
                    .addAllNeededScorerIndexes(demand.scorers().indexes())
                    .addAllNeedingRuleCounts(demand.ruleCounts())
                    .addAllScoreRanges(MatchCodec.encodeScoreRanges(scoreRanges)));
        }
        return match.ruleIds().size() + match.shadowRuleIds().size();
    }

    long getCpuNanos() {
        return cpuNanos;
    }

    /** Returns the CPU time that the slice's rows usually take. */
    double getWorkNanos() {
        return workNanos;
    }
}
