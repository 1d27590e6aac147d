package io.shunt.query.execution;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The time from which each running query needs ticks. Most screens end before it, so a tick reads only an array of times. */
final class TickSchedule {
    private final List<QueryExecution> queries = new ArrayList<>();
    private long[] firstTickNanos = {};

    /** Adds a query that is due at once. */
    void addQuery(QueryExecution query) {
        query.tickIndex = queries.size();
        queries.add(query);
        if (query.tickIndex == firstTickNanos.length) {
            firstTickNanos = Arrays.copyOf(firstTickNanos, 2 * queries.size());
        }
        firstTickNanos[query.tickIndex] = 0;
    }

    void setFirstTickNanos(QueryExecution query, long timeNanos) {
        firstTickNanos[query.tickIndex] = timeNanos;
    }

    void removeQuery(QueryExecution query) {
        QueryExecution last = queries.removeLast();
        if (!last.equals(query)) {
            last.tickIndex = query.tickIndex;
            queries.set(last.tickIndex, last);
            firstTickNanos[last.tickIndex] = firstTickNanos[queries.size()];
        }
    }

    List<QueryExecution> listDueQueries(long nowNanos) {
        List<QueryExecution> dueQueries = new ArrayList<>();
        for (int index = 0; index < queries.size(); index++) {
            if (nowNanos >= firstTickNanos[index]) {
                dueQueries.add(queries.get(index));
            }
        }
        return dueQueries;
    }
}
