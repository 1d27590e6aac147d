package io.shunt.simulator;

import io.shunt.protocol.wire.QueryTrace;
import io.shunt.query.execution.EndedQuery;
import io.shunt.query.execution.QueryObserver;

/**
 * Checks the attempts of each ended query. It throws {@link AssertionError} at the first violation, because the engine
 * only logs an exception of a query that has ended.
 */
final class QueryAudit implements QueryObserver {
    /** Above the coordinator's limit on the moves of a row, for each of its stages. */
    private static final int MAX_ATTEMPTS_PER_ROW = 64;

    @Override
    public void onQueryEnded(EndedQuery query) {
        // The parts of a sweep have its rows.
        if (query.getFailure() != null || (query.isSweep() && !query.isPart())) {
            return;
        }
        QueryTrace trace = query.buildTrace();
        QueryTrace.Reuse reuse = trace.getReuse();
        long joinedRowCount = (long) reuse.getCachedRowCount() + reuse.getRebasedRowCount() + reuse.getSharedRowCount();
        long shippedRowCount = 0;
        for (QueryTrace.Attempt attempt : trace.getAttemptsList()) {
            joinedRowCount += attempt.getOperator().endsWith("join") ? attempt.getCommittedRowCount() : 0;
            shippedRowCount += attempt.getOperator().startsWith("read") ? 0 : attempt.getRowCount();
        }
        int rowCount = query.getJoinedRowCount();
        if (joinedRowCount != rowCount) {
            throw new AssertionError("the winning joins and the reused verdicts have %d rows, expected row_count=%d: %s"
                    .formatted(joinedRowCount, rowCount, trace));
        }
        if (shippedRowCount > (long) MAX_ATTEMPTS_PER_ROW * rowCount) {
            throw new AssertionError("the attempts have %d rows, expected at most %d times row_count=%d: %s"
                    .formatted(shippedRowCount, MAX_ATTEMPTS_PER_ROW, rowCount, trace));
        }
    }
}
