package io.shunt.worker.scoring;

import io.shunt.protocol.wire.ScoreFailure;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges the outcomes of a stage's scorers, which run independently of each other. Only the event loop calls it. */
final class CombinedScores {
    // Allocating an array of arrays calls into the JVM.
    private static final int[][] NO_SCORES = {};
    private static final long[][] NO_CPU_NANOS = {};

    private final List<Integer> scorerIndexes;
    private final ScoreListener listener;

    // For each row. A stage of one scorer needs none of them.
    private final int[][] scores;
    private final long[][] rowCpuNanos;
    private final @Nullable ScoreFailure[] failures;

    /** Row by row, the scorers that have scored it. */
    private final BitSet knownScores = new BitSet();

    CombinedScores(List<Integer> scorerIndexes, int rowCount, ScoreListener listener) {
        this.scorerIndexes = scorerIndexes;
        this.listener = listener;
        boolean isSingle = scorerIndexes.size() == 1;
        scores = isSingle ? NO_SCORES : new int[rowCount][scorerIndexes.size()];
        rowCpuNanos = isSingle ? NO_CPU_NANOS : new long[rowCount][scorerIndexes.size()];
        failures = new ScoreFailure[scores.length];
    }

    ScoreListener createListener(int indexInStage) {
        return new ScoreListener() {
            @Override
            public void onScores(int rowIndex, int[] rowScores, long[] cpuNanos) {
                if (scores.length == 0) {
                    listener.onScores(rowIndex, rowScores, cpuNanos);
                } else {
                    recordScore(rowIndex, indexInStage, rowScores[0], cpuNanos[0]);
                }
            }

            @Override
            public void onFailure(int rowIndex, ScoreFailure failure) {
                ScoreFailure named = failure.toBuilder()
                        .setScorerIndex(scorerIndexes.get(indexInStage))
                        .build();
                if (scores.length == 0 || recordFailure(rowIndex, named)) {
                    listener.onFailure(rowIndex, named);
                }
            }

            @Override
            public void onCallEnded(long ownNanos) {
                listener.onCallEnded(ownNanos);
            }

            @Override
            public void flush() {
                listener.flush();
            }
        };
    }

    private void recordScore(int rowIndex, int indexInStage, int score, long cpuNanos) {
        int offset = rowIndex * scorerIndexes.size();
        scores[rowIndex][indexInStage] = score;
        rowCpuNanos[rowIndex][indexInStage] = cpuNanos;
        knownScores.set(offset + indexInStage);
        if (knownScores.nextClearBit(offset) >= offset + scorerIndexes.size()) {
            listener.onScores(rowIndex, scores[rowIndex], rowCpuNanos[rowIndex]);
        }
    }

    /** Returns whether {@code failure} replaces the row's earlier one. A suspicion always does, so that the row is isolated. */
    private boolean recordFailure(int rowIndex, ScoreFailure failure) {
        ScoreFailure previous = failures[rowIndex];
        if (previous != null
                && previous.getCause() != ScoreFailure.Cause.OVERDUE
                && failure.getCause() != ScoreFailure.Cause.SUSPECTED) {
            return false;
        }
        failures[rowIndex] = failure;
        return true;
    }
}
