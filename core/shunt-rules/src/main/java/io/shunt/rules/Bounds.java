package io.shunt.rules;

import io.shunt.api.Conditions;
import io.shunt.protocol.codec.ScanFields;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The numeric conditions of a rule.
 *
 * <p>For the index, they are also a point, and so is a scan. The coordinates are weight, negated weight, value, negated
 * value and each score, clamped to {@code int}. The bounds can only hold if each of their coordinates is at most the
 * scan's.
 *
 * @param scorerIndex -1 if there is no condition on a score
 */
record Bounds(long minWeightG, long maxWeightG, long minValueCents, long maxValueCents, int scorerIndex, int minScore) {
    static final int WORD_COUNT = 5;

    /** The coordinate of an absent bound. */
    static final int UNBOUNDED = Integer.MIN_VALUE;

    static final int FIRST_SCORE_DIMENSION = 4;

    static Bounds compile(Conditions conditions, List<String> scorerNames) {
        return new Bounds(
                validateRange(
                        RuleField.MIN_WEIGHT_G,
                        conditions.minWeightG(),
                        RuleField.MAX_WEIGHT_G,
                        conditions.maxWeightG()),
                Objects.requireNonNullElse(conditions.maxWeightG(), Long.MAX_VALUE),
                validateRange(
                        RuleField.MIN_VALUE_CENTS,
                        conditions.minValueCents(),
                        RuleField.MAX_VALUE_CENTS,
                        conditions.maxValueCents()),
                Objects.requireNonNullElse(conditions.maxValueCents(), Long.MAX_VALUE),
                findScorerIndex(conditions, scorerNames),
                Objects.requireNonNullElse(conditions.minScore(), 0));
    }

    /** Returns the effective minimum, which excludes {@link ScanFields#ABSENT} if either bound is present. */
    private static long validateRange(RuleField minField, @Nullable Long min, RuleField maxField, @Nullable Long max) {
        if (min != null && min < 0) {
            throw minField.createError(min, "is negative");
        }
        if (max != null && max < 0) {
            throw maxField.createError(max, "is negative");
        }
        if (min != null && max != null && min > max) {
            throw minField.createError(min, "is above " + maxField + "=" + max);
        }
        if (min != null) {
            return min;
        }
        return max == null ? Long.MIN_VALUE : 0;
    }

    private static int findScorerIndex(Conditions conditions, List<String> scorerNames) {
        String scorer = Objects.requireNonNullElse(conditions.scorer(), Conditions.DEFAULT_SCORER);
        if (conditions.minScore() == null) {
            if (conditions.scorer() != null) {
                throw RuleField.SCORER.createError(scorer, "requires min_score");
            }
            return -1;
        }
        int scorerIndex = scorerNames.indexOf(scorer);
        if (scorerIndex < 0) {
            throw RuleField.SCORER.createError(scorer, "is not configured, expected one of " + scorerNames);
        }
        return scorerIndex;
    }

    /** Returns bounds that do not hold for the lowest score, which stands for one that the row lacks. */
    Bounds excludeAbsentScore() {
        return minScore == Integer.MIN_VALUE
                ? new Bounds(minWeightG, maxWeightG, minValueCents, maxValueCents, scorerIndex, minScore + 1)
                : this;
    }

    /** Reads what {@link #writeTo} wrote at {@code offset}. */
    static Bounds readFrom(LongList words, int offset) {
        long score = words.get(offset + 4);
        return new Bounds(
                words.get(offset),
                words.get(offset + 1),
                words.get(offset + 2),
                words.get(offset + 3),
                (int) (score >> Integer.SIZE),
                (int) score);
    }

    /** Appends {@link #WORD_COUNT} words. */
    void writeTo(LongList words) {
        words.add(minWeightG);
        words.add(maxWeightG);
        words.add(minValueCents);
        words.add(maxValueCents);
        words.add(((long) scorerIndex << Integer.SIZE) | Integer.toUnsignedLong(minScore));
    }

    boolean isUnbounded() {
        return minWeightG == Long.MIN_VALUE && minValueCents == Long.MIN_VALUE && scorerIndex < 0;
    }

    /** Tests the weight and the value. */
    boolean containsMeasures(ScanFields scan) {
        return scan.getWeightG() >= minWeightG
                && scan.getWeightG() <= maxWeightG
                && scan.getValueCents() >= minValueCents
                && scan.getValueCents() <= maxValueCents;
    }

    static int getDimensionCount(int scorerCount) {
        return FIRST_SCORE_DIMENSION + scorerCount;
    }

    int getCoordinate(int dimension) {
        return switch (dimension) {
            case 0 -> clampToInt(minWeightG);
            case 1 -> clampToInt(-maxWeightG);
            case 2 -> clampToInt(minValueCents);
            case 3 -> clampToInt(-maxValueCents);
            default -> dimension - FIRST_SCORE_DIMENSION == scorerIndex ? minScore : UNBOUNDED;
        };
    }

    /** Fills {@code point}, which has one element for each dimension. */
    static void computePoint(ScanFields scan, int[] scores, int[] point) {
        point[0] = clampToInt(scan.getWeightG());
        point[1] = clampToInt(-scan.getWeightG());
        point[2] = clampToInt(scan.getValueCents());
        point[3] = clampToInt(-scan.getValueCents());
        for (int dimension = FIRST_SCORE_DIMENSION; dimension < point.length; dimension++) {
            int scorerIndex = dimension - FIRST_SCORE_DIMENSION;
            // Around an activation, a query can lack the last scorers, which no rule of its version uses.
            // If one did, the maximum makes it a candidate, so that its test throws instead of clearing the scan.
            point[dimension] = scorerIndex < scores.length ? scores[scorerIndex] : Integer.MAX_VALUE;
        }
    }

    private static int clampToInt(long value) {
        return Math.clamp(value, Integer.MIN_VALUE, Integer.MAX_VALUE);
    }
}
