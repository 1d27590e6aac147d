package io.shunt.query.execution.task;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.shunt.protocol.ScoreRanges;
import io.shunt.protocol.ScorerDemand;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.codec.MatchCodec;
import io.shunt.protocol.wire.ScoreFailure;
import io.shunt.protocol.wire.TaskOutput;
import io.shunt.query.cost.Estimates;
import io.shunt.query.plan.Snapshot;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads a {@link TaskOutput} by the index of a row in its task. */
public final class RowResults {
    /** Noise explains a smaller excess over a row's estimate. */
    private static final long MIN_COSTLY_NANOS = MILLISECONDS.toNanos(1);

    private final TaskOutput output;
    private final int scorerCount;
    private final TaskOutput.@Nullable RowMatch[] matchByIndex;
    private final Map<Integer, ScorerDemand> demandByIndex = new HashMap<>();
    private final Map<Integer, ScoreFailure> failureByIndex = new HashMap<>();

    public RowResults(TaskOutput output, int scorerCount) {
        this.output = output;
        this.scorerCount = scorerCount;
        matchByIndex = new TaskOutput.RowMatch[output.getJoinedRowCount()];
        for (TaskOutput.RowMatch match : output.getMatchesList()) {
            matchByIndex[match.getRowIndex()] = match;
            if (match.getNeededScorerIndexesCount() > 0) {
                demandByIndex.put(
                        match.getRowIndex(),
                        new ScorerDemand(
                                new ScorerSet(match.getNeededScorerIndexesList()),
                                List.copyOf(match.getNeedingRuleCountsList())));
            }
        }
        output.getScoreFailuresList()
                .forEach(failure -> failureByIndex.put(failure.getRowIndex(), failure.getFailure()));
    }

    /** Returns {@code cpuNanos} as a multiple of {@code estimatedNanos}, or 1 if noise could explain the difference. */
    public static double computeCostRatio(double cpuNanos, double estimatedNanos) {
        return cpuNanos < Math.max((double) MIN_COSTLY_NANOS, Estimates.OUTLIER_RATIO * estimatedNanos)
                ? 1
                : cpuNanos / estimatedNanos;
    }

    /** Returns whether a failure is the worker's, and says nothing about the row. */
    public static boolean isScorerFault(ScoreFailure failure) {
        return failure.getCause() == ScoreFailure.Cause.BROKEN
                || failure.getCause() == ScoreFailure.Cause.OTHER_SCORERS
                || failure.getCause() == ScoreFailure.Cause.UNAVAILABLE
                || failure.getCause() == ScoreFailure.Cause.QUERY_PAUSED;
    }

    public boolean hasScorerFault() {
        return !failureByIndex.isEmpty() && failureByIndex.values().stream().anyMatch(RowResults::isScorerFault);
    }

    public boolean hasCostlyRow(double estimatedRowNanos) {
        for (int index = 0; index < Math.max(output.getScoredRowCount(), output.getJoinedRowCount()); index++) {
            long cpuNanos = (isScored(index) ? getScoreCpuNanos(index) : 0)
                    + (isJoined(index) ? output.getJoinCpuNanos(index) : 0);
            if (computeCostRatio((double) cpuNanos, estimatedRowNanos) > 1) {
                return true;
            }
        }
        return false;
    }

    /** Throws {@link IllegalStateException} if rows were joined with other rules than those of {@code snapshot}. */
    public void checkVersion(Snapshot snapshot) {
        if (output.getJoinedRowCount() > 0
                && (output.getRuleVersion() != snapshot.ruleVersion()
                        || !output.getContentHash().equals(snapshot.contentHash()))) {
            throw new IllegalStateException(
                    "rows were joined with rule_version=%d, expected rule_version=%d and its content hash"
                            .formatted(output.getRuleVersion(), snapshot.ruleVersion()));
        }
    }

    public int getScorerCount() {
        return scorerCount;
    }

    public @Nullable ScoreFailure findFailure(int rowIndex) {
        return failureByIndex.isEmpty() ? null : failureByIndex.get(rowIndex);
    }

    public boolean isScored(int rowIndex) {
        return rowIndex < output.getScoredRowCount();
    }

    public boolean isJoined(int rowIndex) {
        return rowIndex < output.getJoinedRowCount();
    }

    /** {@code position} counts from the task's first scorer. */
    public int getScore(int rowIndex, int position) {
        return output.getScores(rowIndex * scorerCount + position);
    }

    /** Returns a joined row's encoded {@link TaskOutput.Match}, or null if it is clear. */
    public @Nullable ByteString findMatch(int rowIndex) {
        TaskOutput.RowMatch match = matchByIndex[rowIndex];
        return match == null || match.getMatch().isEmpty() ? null : match.getMatch();
    }

    /** Returns those of a joined row, or null if the worker reports none. */
    public @Nullable ScoreRanges findScoreRanges(int rowIndex) {
        if (!output.getHasScoreRanges()) {
            return null;
        }
        TaskOutput.RowMatch match = matchByIndex[rowIndex];
        return match == null ? ScoreRanges.UNBOUNDED : MatchCodec.decodeScoreRanges(match.getScoreRangesList());
    }

    public long getScoreCpuNanos(int rowIndex) {
        long cpuNanos = 0;
        for (int position = 0; position < scorerCount; position++) {
            cpuNanos += getScoreCpuNanos(rowIndex, position);
        }
        return cpuNanos;
    }

    public long getScoreCpuNanos(int rowIndex, int position) {
        return output.getScoreCpuNanos(rowIndex * scorerCount + position);
    }

    /** Returns the demand of a joined row. Unless the task had all of those scores, the row has no verdict. */
    public ScorerDemand getDemand(int rowIndex) {
        return demandByIndex.isEmpty() ? ScorerDemand.NONE : demandByIndex.getOrDefault(rowIndex, ScorerDemand.NONE);
    }

    public long getJoinCpuNanos(int rowIndex) {
        return output.getJoinCpuNanos(rowIndex);
    }
}
