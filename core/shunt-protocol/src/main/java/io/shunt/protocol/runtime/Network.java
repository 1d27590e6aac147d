package io.shunt.protocol.runtime;

import org.jspecify.annotations.Nullable;

/** Outbound connections of a node or client. Only the event loop calls it. */
public interface Network {
    /** Returns the same peer for every call with {@code nodeId}. It connects on the first send. */
    Peer getPeer(String nodeId);

    /** Sets the {@code host:port} of a node. A change closes the connection to the previous address. */
    void setAddress(String nodeId, String address);

    /** Closes and refuses the connections of nodes that do not support {@code version}. A network within one process has none. */
    default void raiseClusterVersion(int version) {}

    /** Returns null unless a node has reported a cluster version that this release does not support. */
    default @Nullable String getJoinRefusal() {
        return null;
    }
}
