package io.shunt.protocol.runtime;

/** Outbound connections of a node or client. Only the event loop calls it. */
public interface Network {
    /** Returns the same peer for every call with {@code nodeId}. It connects on the first send. */
    Peer getPeer(String nodeId);

    /** Sets the {@code host:port} of a node. A change closes the connection to the previous address. */
    void setAddress(String nodeId, String address);
}
