package io.shunt.query.execution;

import com.google.protobuf.ByteString;
import io.shunt.api.RowKey;
import io.shunt.api.RuleMatcher;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.QueryTrace;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query that was answered, refused or timed out. It no longer changes, so it can be handed to another thread, except for {@link #buildTrace}. */
public interface EndedQuery {
    long getQueryId();

    boolean isSweep();

    /** Returns whether this is a part of a sweep. A part has the decisions, and its root the outcome that the client got. */
    default boolean isPart() {
        return false;
    }

    long getElapsedNanos();

    /** Returns null if the query has a result. */
    @Nullable
    Failure getFailure();

    /** Returns 0 if no version was pinned. */
    long getRuleVersion();

    /** Identifies the scorers of the decisions. */
    long getScorerDigest();

    /** In the order of each decision's scores. */
    List<String> getScorerNames();

    int getReplanCount();

    /** Returns the number of decisions, which is 0 after a failure. */
    int getDecisionCount();

    Decision getDecision(int index);

    /** Builds the trace on the event loop, at a cost that is proportional to the number of attempts. */
    QueryTrace buildTrace();

    /** The verdict on one row, with its scores in the order of the cluster's scorers.  */
    record Decision(RowKey key, ByteString payload, List<Integer> scores, RuleMatcher.Match match) {}
}
