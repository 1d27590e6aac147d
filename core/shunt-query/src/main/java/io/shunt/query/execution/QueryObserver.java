package io.shunt.query.execution;

/** Receives each query when its response is sent. It runs on the event loop, so it must be quick and never block. */
@FunctionalInterface
public interface QueryObserver {
    void onQueryEnded(EndedQuery query);

    /** Receives each request that is {@linkplain RequestTimeline#isSlow slow}, even if it was cancelled or never admitted. */
    default void onSlowRequest(RequestTimeline timeline) {}

    /** Returns the heap that this observer retains of large ended queries, which counts against new large ones. */
    default long getBacklogBytes() {
        return 0;
    }

    /** Returns whether this observer may soon lose what it receives, so that callers should prefer other coordinators. */
    default boolean isOverloaded() {
        return false;
    }
}
