package io.shunt.simulator;

import io.shunt.coordinator.EndedQuery;
import io.shunt.coordinator.QueryObserver;
import io.shunt.protocol.wire.QueryTrace;

/** Checks the attempts of each ended query, and throws {@link IllegalStateException} at the first violation. */
final class QueryAudit implements QueryObserver {
    /** Above the coordinator's limit on the moves of a row, for each of its stages. */
    private static final int MAX_ATTEMPTS_PER_ROW = 64;

    @Override
    public void onQueryEnded(EndedQuery query) {
        if (query.getFailure() != null) {
            return;
        }
        QueryTrace trace = query.buildTrace();
        long joinedRowCount = 0;
        long shippedRowCount = 0;
        for (QueryTrace.Attempt attempt : trace.getAttemptsList()) {
            joinedRowCount += attempt.getOperator().endsWith("join") ? attempt.getCommittedRowCount() : 0;
            shippedRowCount += attempt.getOperator().startsWith("read") ? 0 : attempt.getRowCount();
        }
        int rowCount = query.getTracedRowCount();
        if (joinedRowCount != rowCount) {
            throw new IllegalStateException("the winning joins have %d rows, expected row_count=%d: %s"
                    .formatted(joinedRowCount, rowCount, trace));
        }
        if (shippedRowCount > (long) MAX_ATTEMPTS_PER_ROW * rowCount) {
            throw new IllegalStateException("the attempts have %d rows, expected at most %d times row_count=%d: %s"
                    .formatted(shippedRowCount, MAX_ATTEMPTS_PER_ROW, rowCount, trace));
        }
    }
}
