package io.shunt.checker;

import java.util.List;

/**
 * The outcome of checking one history.
 *
 * @param violations the first 100 violations of each promise
 * @param violationCount all violations, listed or not
 * @param checkedQueryCount queries with a result
 * @param checkedRowCount listed rows of those results
 */
public record CheckResult(
        List<Violation> violations,
        long violationCount,
        long checkedQueryCount,
        long checkedRowCount,
        SweepCoverage sweepCoverage) {}
