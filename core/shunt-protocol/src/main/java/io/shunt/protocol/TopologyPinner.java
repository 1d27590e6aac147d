package io.shunt.protocol;

/** Reads the topology from a majority of the catalog replicas. */
@FunctionalInterface
public interface TopologyPinner {
    /**
     * Runs {@code onPinned} once this node's components have every topology that any node pinned before this call, and a
     * majority of the catalog has the topology that this node had at this call. It retries without a timeout.
     */
    void pinTopology(Runnable onPinned);
}
