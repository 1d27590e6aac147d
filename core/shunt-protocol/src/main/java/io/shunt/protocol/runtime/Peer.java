package io.shunt.protocol.runtime;

import com.google.protobuf.ByteString;
import io.shunt.protocol.ProtocolVersions;
import io.shunt.protocol.wire.Envelope;
import org.jspecify.annotations.Nullable;

/**
 * The other end of a connection. Only the event loop calls it. Identity is by reference: the peer that
 * {@link Network#getPeer} returns lasts across reconnections, and an accepted connection has its own peer.
 */
public interface Peer {
    /** Returns the authenticated node id, or a label for a client. */
    String getId();

    /** Returns the SHA-256 hash of the token that a client presented, or null if the peer is a node. */
    @Nullable
    ByteString getTokenHash();

    /**
     * Sends without blocking. The messages of one loop iteration share a write. A message can be lost, delayed,
     * duplicated or reordered, so every protocol needs its own timeouts and must tolerate repeats.
     */
    void send(Envelope envelope);

    /** Returns false while the send buffer is above its high-water mark. Bulk senders wait for true. */
    boolean isWritable();

    /** Returns whether a large message has not left yet, but has made progress within {@code maxStallNanos}. That tells a slow link from a paused receiver. */
    default boolean isSendingLargeMessage(long maxStallNanos) {
        return false;
    }

    /**
     * Returns the {@linkplain ProtocolVersions protocol version} that the receiver of a message sent now understands. It can
     * change with each connection. The default is for a peer within this process.
     */
    default int getWireVersion() {
        return ProtocolVersions.RELEASE.maxVersion();
    }
}
