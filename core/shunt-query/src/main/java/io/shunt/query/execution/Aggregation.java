package io.shunt.query.execution;

import com.google.protobuf.ByteString;
import io.shunt.protocol.wire.ResultSummary;
import java.util.List;

/** Runs a {@link PlanNode.Aggregate} in steps, so that a large result does not delay other queries. */
sealed interface Aggregation permits RowAggregation, PartAggregation {
    boolean isFinished();

    /** Adds the next rows to the counts of {@code summary}, and returns those that the result lists, encoded. */
    List<ByteString> takePage(ResultSummary.Builder summary);

    /** Returns the verdicts that were computed on this coordinator. Once finished, any thread may read the list. */
    List<EndedQuery.Decision> getDecisions();
}
