package io.shunt.protocol;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The scores for which one join has the same match. A join only compares scores with thresholds, so all scores that compare
 * alike give its result.
 *
 * @param ranges at most one for each scorer, by scorer index. A scorer without a range may have any score
 */
public record ScoreRanges(List<Range> ranges) {
    public static final ScoreRanges UNBOUNDED = new ScoreRanges(List.of());

    /** Both ends are inclusive. */
    public record Range(int scorerIndex, int minScore, int maxScore) {}

    /** Returns these ranges without the scores that are on the other side of {@code threshold} than {@code score}. */
    public ScoreRanges addComparison(int scorerIndex, int score, int threshold) {
        if (threshold == Integer.MIN_VALUE) {
            return this;
        }
        return score >= threshold
                ? narrowRange(scorerIndex, threshold, Integer.MAX_VALUE)
                : narrowRange(scorerIndex, Integer.MIN_VALUE, threshold - 1);
    }

    public ScoreRanges intersect(ScoreRanges other) {
        ScoreRanges result = this;
        for (Range range : other.ranges) {
            result = result.narrowRange(range.scorerIndex, range.minScore, range.maxScore);
        }
        return result;
    }

    private ScoreRanges narrowRange(int scorerIndex, int minScore, int maxScore) {
        List<Range> newRanges = null;
        for (int position = 0; position < ranges.size(); position++) {
            Range range = ranges.get(position);
            if (range.scorerIndex == scorerIndex) {
                if (minScore <= range.minScore && range.maxScore <= maxScore) {
                    return this;
                }
                newRanges = new ArrayList<>(ranges);
                newRanges.set(
                        position,
                        new Range(scorerIndex, Math.max(minScore, range.minScore), Math.min(maxScore, range.maxScore)));
            }
        }
        if (newRanges == null) {
            newRanges = new ArrayList<>(ranges);
            newRanges.add(new Range(scorerIndex, minScore, maxScore));
            newRanges.sort(Comparator.comparingInt(Range::scorerIndex));
        }
        return new ScoreRanges(List.copyOf(newRanges));
    }

    /** {@code scores} is by scorer index. */
    public boolean contains(int[] scores) {
        for (Range range : ranges) {
            if (range.scorerIndex >= scores.length
                    || scores[range.scorerIndex] < range.minScore
                    || scores[range.scorerIndex] > range.maxScore) {
                return false;
            }
        }
        return true;
    }
}
