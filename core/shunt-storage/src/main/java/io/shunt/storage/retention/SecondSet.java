package io.shunt.storage.retention;

import io.shunt.protocol.wire.SecondRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * An immutable set of epoch seconds.
 *
 * @param ranges ascending and non-empty, and no two are adjacent
 */
record SecondSet(List<SecondRange> ranges) {
    static final SecondSet EMPTY = new SecondSet(List.of());

    static SecondSet of(long fromSecond, long toSecond) {
        return of(List.of(createRange(fromSecond, toSecond)));
    }

    /** Returns the union of {@code ranges}, which may be in any order. */
    static SecondSet of(List<SecondRange> ranges) {
        return selectCovered(ranges, List.of(), 1);
    }

    /** Returns the seconds that at least {@code minCount} of {@code sets} contain. {@code minCount} must be positive. */
    static SecondSet selectCommon(List<SecondSet> sets, int minCount) {
        return selectCovered(sets.stream().flatMap(set -> set.ranges.stream()).toList(), List.of(), minCount);
    }

    SecondSet unite(SecondSet other) {
        return selectCommon(List.of(this, other), 1);
    }

    SecondSet subtract(SecondSet other) {
        return selectCovered(ranges, other.ranges, 1);
    }

    SecondSet selectRange(long fromSecond, long toSecond) {
        return selectCommon(List.of(this, of(fromSecond, toSecond)), 2);
    }

    SecondSet selectLongestRanges(int maxCount) {
        return of(ranges.stream()
                .sorted(Comparator.comparingLong(range -> range.getFromSecond() - range.getToSecond()))
                .limit(maxCount)
                .toList());
    }

    boolean isEmpty() {
        return ranges.isEmpty();
    }

    boolean overlaps(long fromSecond, long toSecond) {
        return ranges.stream()
                .anyMatch(
                        range -> Math.max(fromSecond, range.getFromSecond()) < Math.min(toSecond, range.getToSecond()));
    }

    /** Returns the first second, or 0 if the set is empty. */
    long getFromSecond() {
        return isEmpty() ? 0 : ranges.getFirst().getFromSecond();
    }

    /** Returns the second after the last one, or 0 if the set is empty. */
    long getToSecond() {
        return isEmpty() ? 0 : ranges.getLast().getToSecond();
    }

    static SecondRange createRange(long fromSecond, long toSecond) {
        return SecondRange.newBuilder()
                .setFromSecond(fromSecond)
                .setToSecond(toSecond)
                .build();
    }

    /** Returns the seconds that are in at least {@code minCount} more of {@code added} than of {@code subtracted}. */
    private static SecondSet selectCovered(List<SecondRange> added, List<SecondRange> subtracted, int minCount) {
        Map<Long, Integer> deltaBySecond = new TreeMap<>();
        added.forEach(range -> addDelta(deltaBySecond, range, 1));
        subtracted.forEach(range -> addDelta(deltaBySecond, range, -1));
        List<SecondRange> result = new ArrayList<>();
        int count = 0;
        long fromSecond = 0;
        for (Map.Entry<Long, Integer> entry : deltaBySecond.entrySet()) {
            boolean wasCovered = count >= minCount;
            count += entry.getValue();
            if (!wasCovered) {
                fromSecond = entry.getKey();
            } else if (count < minCount) {
                result.add(createRange(fromSecond, entry.getKey()));
            }
        }
        return new SecondSet(List.copyOf(result));
    }

    private static void addDelta(Map<Long, Integer> deltaBySecond, SecondRange range, int delta) {
        if (range.getFromSecond() < range.getToSecond()) {
            deltaBySecond.merge(range.getFromSecond(), delta, Integer::sum);
            deltaBySecond.merge(range.getToSecond(), -delta, Integer::sum);
        }
    }
}
