package io.shunt.query.cost;

import io.shunt.query.plan.Statistic;
import org.jspecify.annotations.Nullable;

/** What the {@link Optimizer} knows about the remaining rows of one query. */
public interface QueryStatistics {
    /** Returns the present estimate of {@code statistic}. */
    double getEstimate(Statistic statistic);

    /** Returns how many rows can share batches: the query's own that remain, or those that its lane usually queues at once. */
    double estimateRowCount();

    long getDeadlineNanos();

    long getMaxBatchNanos();

    /** Returns whether the query takes scores and verdicts from other queries. */
    boolean usesCache();

    /** Returns whether the query has a read that has not started, and whose replicas may score. */
    boolean allowsScoringAtReplica();

    /** Returns null unless the query is a recall that has loaded its delta. */
    @Nullable
    DeltaFilterModel findDeltaFilter();
}
