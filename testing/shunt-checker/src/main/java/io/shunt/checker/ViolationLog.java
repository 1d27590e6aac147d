package io.shunt.checker;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Counts violations, and keeps the first ones of each promise. */
final class ViolationLog {
    private static final int MAX_LISTED_PER_PROMISE = 100;

    private final List<Violation> listed = new ArrayList<>();
    private final Map<Promise, Long> countByPromise = new EnumMap<>(Promise.class);

    void add(Violation violation) {
        if (countByPromise.merge(violation.promise(), 1L, Long::sum) <= MAX_LISTED_PER_PROMISE) {
            listed.add(violation);
        }
    }

    void add(Promise promise, String message) {
        add(new Violation(promise, message));
    }

    CheckResult createResult(long checkedQueryCount, long checkedRowCount, SweepCoverage sweepCoverage) {
        long count = countByPromise.values().stream().mapToLong(Long::longValue).sum();
        return new CheckResult(List.copyOf(listed), count, checkedQueryCount, checkedRowCount, sweepCoverage);
    }
}
