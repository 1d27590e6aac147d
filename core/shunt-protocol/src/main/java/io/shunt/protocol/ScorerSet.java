package io.shunt.protocol;

import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Some of a cluster's scorers. An operation returns one of its operands where it can, so the usual row allocates no set.
 * Immutable.
 */
public final class ScorerSet {
    public static final ScorerSet NONE = new ScorerSet(List.of());
    private static final ScorerSet FIRST = new ScorerSet(List.of(0));

    private final List<Integer> indexes;
    /** The same indexes. Each row takes a dozen set operations, and a call on a list is not inlined. */
    private final int[] indexArray;

    /** {@code indexes} are in the topology's scorer names, ascending. */
    public ScorerSet(List<Integer> indexes) {
        this.indexes = List.copyOf(indexes);
        indexArray = new int[indexes.size()];
        for (int position = 0; position < indexArray.length; position++) {
            indexArray[position] = indexes.get(position);
        }
    }

    public List<Integer> indexes() {
        return indexes;
    }

    /** Like the constructor, but allocates nothing for the usual sets. */
    public static ScorerSet copyOf(List<Integer> indexes) {
        return indexes.isEmpty() ? NONE : indexes.size() == 1 ? of(indexes.get(0)) : new ScorerSet(indexes);
    }

    public static ScorerSet of(int index) {
        return index == 0 ? FIRST : new ScorerSet(List.of(index));
    }

    /** Returns the scorers with the indexes from 0 to {@code count}, exclusive. */
    public static ScorerSet ofFirst(int count) {
        return count == 1
                ? FIRST
                : new ScorerSet(IntStream.range(0, count).boxed().toList());
    }

    /** Returns those of {@code allNames} that are in {@code names}. */
    public static ScorerSet ofNames(List<String> names, List<String> allNames) {
        return names.isEmpty() ? NONE : ofFirst(allNames.size()).filter(index -> names.contains(allNames.get(index)));
    }

    public int size() {
        return indexArray.length;
    }

    public boolean isEmpty() {
        return indexArray.length == 0;
    }

    /** Returns the index of the scorer at {@code position} of this set. */
    public int get(int position) {
        return indexArray[position];
    }

    public boolean contains(int index) {
        return Arrays.binarySearch(indexArray, index) >= 0;
    }

    public boolean containsAll(ScorerSet other) {
        return countCommon(other) == other.size();
    }

    public boolean containsAny(ScorerSet other) {
        return countCommon(other) > 0;
    }

    private int countCommon(ScorerSet other) {
        int count = 0;
        for (int position = 0; position < other.size(); position++) {
            count += contains(other.get(position)) ? 1 : 0;
        }
        return count;
    }

    public ScorerSet plus(ScorerSet other) {
        int commonCount = countCommon(other);
        if (commonCount == other.size()) {
            return this;
        }
        if (commonCount == size()) {
            return other;
        }
        var union = new TreeSet<>(indexes);
        union.addAll(other.indexes);
        return new ScorerSet(List.copyOf(union));
    }

    public ScorerSet minus(ScorerSet other) {
        int commonCount = countCommon(other);
        if (commonCount == 0) {
            return this;
        }
        return commonCount == size() ? NONE : filter(index -> !other.contains(index));
    }

    public ScorerSet intersect(ScorerSet other) {
        return minus(minus(other));
    }

    public ScorerSet filter(IntPredicate condition) {
        return new ScorerSet(indexes.stream().filter(condition::test).toList());
    }

    public List<String> selectNames(List<String> allNames) {
        return indexes.stream().map(allNames::get).toList();
    }

    /** Returns {@code scores}, which are by scorer index, with the lowest value for each of these scorers. */
    public int[] maskScores(int[] scores) {
        if (isEmpty()) {
            return scores;
        }
        int[] maskedScores = scores.clone();
        indexes.forEach(index -> maskedScores[index] = Integer.MIN_VALUE);
        return maskedScores;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ScorerSet set && Arrays.equals(indexArray, set.indexArray);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(indexArray);
    }

    @Override
    public String toString() {
        return indexes.toString();
    }
}
