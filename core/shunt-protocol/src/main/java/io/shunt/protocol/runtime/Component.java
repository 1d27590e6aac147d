package io.shunt.protocol.runtime;

import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.Envelope;
import org.jspecify.annotations.Nullable;

/** A single-threaded state machine of a node. It does no I/O of its own, and only the event loop calls it. */
public interface Component {
    /** Starts the unready reason of a component that already serves, but on whose disk no restart or replacement may rely yet. */
    String VERIFYING_PREFIX = "verifying ";

    /** Called once, after the first {@link #onTopology} and before any message. */
    default void start() {}

    /** Returns false for a kind that {@link #onMessage} always ignores. A node then saves the call, whose code is seldom in a cache. */
    default boolean receivesKind(Envelope.KindCase kind) {
        return true;
    }

    /**
     * Called for every message of the kinds that this component {@linkplain #receivesKind receives}, and possibly for others.
     *
     * @param delayNanos how much longer this message took from {@link Peer#send} to this call than the fastest recent
     *     message on its connection; an estimate for scheduling, never for correctness
     */
    default void onMessage(Peer sender, Envelope envelope, long delayNanos) {}

    /** Called when a connection closes or an attempt to connect fails. Silent failures produce no call. */
    default void onDisconnect(Peer peer) {}

    /** Called with the cluster file's topology, which has epoch 0, and then with each newer one that the node learns. */
    default void onTopology(Topology topology) {}

    /** Returns null if the component has caught up and can serve, and otherwise what it is waiting for. */
    default @Nullable String getUnreadyReason() {
        return null;
    }
}
