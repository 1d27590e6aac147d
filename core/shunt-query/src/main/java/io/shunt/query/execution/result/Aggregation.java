package io.shunt.query.execution.result;

import com.google.protobuf.ByteString;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.query.plan.Snapshot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs a {@link PlanNode.Aggregate} in steps, so that a large result does not delay other queries. */
public sealed interface Aggregation permits RowAggregation, DetailedAggregation, PartAggregation {
    int TARGET_PAGE_BYTES = 128 << 10;

    boolean isFinished();

    /** Returns true if {@link #takePage} can make progress. Otherwise it later resumes or fails {@code sender}. */
    default boolean preparePage(ResultSender sender) {
        return true;
    }

    /** Adds the next rows to the counts of {@code summary}, and returns those that the result lists, encoded. */
    List<ByteString> takePage(ResultSummary.Builder summary);

    /** Returns the number of verdicts that were computed on this coordinator. */
    int getJoinedRowCount();

    /** Returns the verdicts to log for a finished result, or null if it has none. */
    @Nullable
    Decisions findDecisions(long queryId, Decisions.QueryType queryType, Snapshot snapshot);
}
