package io.shunt.query.execution;

import io.shunt.query.execution.trace.RequestTimeline;

/** Receives each query when its response is sent. It runs on the event loop, so it must be quick and never block. */
@FunctionalInterface
public interface QueryObserver {
    void onQueryEnded(EndedQuery query);

    /** Receives each request that is {@linkplain RequestTimeline#isSlow slow}, even if it was cancelled or never admitted. */
    default void onSlowRequest(RequestTimeline timeline) {}
}
