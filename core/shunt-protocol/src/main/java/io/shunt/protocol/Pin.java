package io.shunt.protocol;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * The rule version of a query, and a topology that has every change acknowledged before the query started.
 *
 * @param ruleVersion 0 if the catalog has no version yet
 * @param successor present during the handover to a newer version
 */
public record Pin(
        long ruleVersion,
        ByteString contentHash,
        Topology topology,
        @Nullable Successor successor) {
    /**
     * An activated version that other pins may not have yet. A query may use it, but may return its result only after
     * some pin has reached it, as every round does that starts at {@code dueNanos} or later.
     */
    public record Successor(long ruleVersion, ByteString contentHash, long dueNanos) {}

    public Pin(long ruleVersion, ByteString contentHash, Topology topology) {
        this(ruleVersion, contentHash, topology, null);
    }

    /** Returns the digest of the scorers that must compute every score of the query. */
    public long getScorerDigest() {
        return topology.getState().getScorerDigest();
    }
}
