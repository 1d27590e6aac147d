package io.shunt.query.execution.pipeline;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.query.cost.SchedulerConfig;
import io.shunt.query.execution.ClientRequest;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The deadlines of the queries that share one {@link RowPipeline}. Unless it is {@linkplain #share shared}, all of them are equal. */
public final class QueryDeadlines {
    static final long MAX_SHORT_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);

    private final SchedulerConfig config;
    private final long firstNanos;
    private final long timeoutNanos;
    /** For how long a moved part has waited on other coordinators. */
    private final long previousWaitNanos;

    private long earliestNanos;
    private long latestNanos;
    /** Null unless the rows belong to several queries. */
    private @Nullable Function<Row, ClientRequest> rowRequests;

    QueryDeadlines(SchedulerConfig config, ClientRequest firstRequest) {
        this.config = config;
        timeoutNanos = firstRequest.getTimeoutNanos();
        previousWaitNanos =
                MICROSECONDS.toNanos(firstRequest.message().getPart().getPreviousWaitMicros());
        firstNanos = firstRequest.deadlineNanos();
        earliestNanos = firstNanos;
        latestNanos = firstNanos;
    }

    /** Notes that the rows belong to several screens, whose requests {@code newRowRequests} returns. */
    public void share(Function<Row, ClientRequest> newRowRequests) {
        rowRequests = newRowRequests;
    }

    @Nullable
    Function<Row, ClientRequest> findRowRequests() {
        return rowRequests;
    }

    /** Returns the deadline of the first query, which orders the pipelines. No later query has an earlier one. */
    long getFirstNanos() {
        return firstNanos;
    }

    /** Like {@link #getFirstNanos}, with all timeouts up to {@link #MAX_SHORT_TIMEOUT_NANOS} counted as that. */
    long getArrivalOrderNanos() {
        return firstNanos + Math.max(0, MAX_SHORT_TIMEOUT_NANOS - timeoutNanos);
    }

    /** Returns the earliest deadline of the queries that still wait. */
    long getEarliestNanos() {
        return earliestNanos;
    }

    public void setEarliestNanos(long deadlineNanos) {
        earliestNanos = deadlineNanos;
    }

    /** Returns when no query can use a task's output any longer. */
    long getLatestNanos() {
        return latestNanos;
    }

    public void addDeadline(long deadlineNanos) {
        latestNanos = Math.max(latestNanos, deadlineNanos);
    }

    /** Returns the deadline of the query that holds {@code row}. */
    long getRowDeadlineNanos(Row row) {
        return rowRequests == null ? earliestNanos : rowRequests.apply(row).deadlineNanos();
    }

    long getRowTimeoutNanos(Row row) {
        return rowRequests == null ? timeoutNanos : rowRequests.apply(row).getTimeoutNanos();
    }

    /** Returns the timeout of the first query. */
    long getTimeoutNanos() {
        return timeoutNanos;
    }

    long getMaxBatchNanos() {
        return config.getMaxBatchNanos(timeoutNanos);
    }

    /** Returns whether reads that began at {@code startNanos} must fail now if they lack a quorum. */
    public boolean isFailureDue(long startNanos, long nowNanos) {
        return config.isFailureDue(startNanos - previousWaitNanos, earliestNanos, nowNanos);
    }
}
