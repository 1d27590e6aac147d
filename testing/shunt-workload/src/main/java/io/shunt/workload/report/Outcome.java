package io.shunt.workload.report;

import io.shunt.api.ErrorCode;
import io.shunt.workload.generator.Query;
import org.jspecify.annotations.Nullable;

/**
 * How one query of a class ended.
 *
 * @param latencyNanos from the scheduled send time
 * @param error null if the query has a result, which can be late
 * @param rowCount the offered rows
 * @param costFactorSum the sum of their cost factors
 */
record Outcome(Query query, long latencyNanos, @Nullable ErrorCode error, long rowCount, double costFactorSum) {
    boolean isMiss() {
        return error != null || latencyNanos > query.deadlineNanos();
    }
}
