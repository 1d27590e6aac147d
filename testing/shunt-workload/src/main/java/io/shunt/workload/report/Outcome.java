package io.shunt.workload.report;

import io.shunt.api.ErrorCode;
import io.shunt.workload.generator.Query;
import org.jspecify.annotations.Nullable;

/**
 * How one query of a class ended.
 *
 * @param latencyNanos from the scheduled send time
 * @param error null if the query has a result, which can be late
 * @param offeredRows all rows of the query
 * @param newRows the rows of its result that no earlier result listed
 */
record Outcome(Query query, long latencyNanos, @Nullable ErrorCode error, RowCosts offeredRows, RowCosts newRows) {
    boolean isMiss() {
        return error != null || latencyNanos > query.deadlineNanos();
    }
}
