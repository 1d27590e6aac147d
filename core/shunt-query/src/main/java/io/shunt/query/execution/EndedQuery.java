package io.shunt.query.execution;

import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.QueryTrace;
import org.jspecify.annotations.Nullable;

/** A query that was answered, refused or timed out. It no longer changes, so it can be handed to another thread, except for {@link #buildTrace}. */
public interface EndedQuery {
    long getQueryId();

    /** Returns the caller's W3C {@code traceparent}, or an empty string. */
    default String getTraceParent() {
        return "";
    }

    boolean isSweep();

    /** Returns whether this is a part of a sweep. A part has the rows, and its root the outcome that the client got. */
    default boolean isPart() {
        return false;
    }

    long getElapsedNanos();

    /** Returns null if the query has a result. */
    @Nullable
    Failure getFailure();

    /** Returns 0 if no version was pinned. */
    long getRuleVersion();

    int getReplanCount();

    /** Returns the number of verdicts that this coordinator computed for the result, which is 0 after a failure. */
    int getJoinedRowCount();

    /** Returns how many of those verdicts came from other queries. */
    default int getReusedRowCount() {
        return 0;
    }

    /** Builds the trace on the event loop, at a cost that is proportional to the number of attempts. */
    QueryTrace buildTrace();
}
