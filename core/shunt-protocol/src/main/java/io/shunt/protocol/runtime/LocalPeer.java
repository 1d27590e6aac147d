package io.shunt.protocol.runtime;

import com.google.protobuf.ByteString;
import io.shunt.protocol.wire.Envelope;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A peer on the same event loop. It delivers in a later task, because no state machine is reentrant. */
public final class LocalPeer implements Peer {
    private final String id;
    private final @Nullable ByteString tokenHash;
    private final EventLoop loop;
    private final BiConsumer<Peer, Envelope> receiver;

    /** {@code receiver} gets this peer, and each message that is sent to it. */
    public LocalPeer(String id, @Nullable ByteString tokenHash, EventLoop loop, BiConsumer<Peer, Envelope> receiver) {
        this.id = id;
        this.tokenHash = tokenHash;
        this.loop = loop;
        this.receiver = receiver;
    }

    /** Returns a peer through which {@code component} reaches itself, as if it were another node. */
    public static Peer createLoopback(String nodeId, EventLoop loop, Component component) {
        return new LocalPeer(nodeId, null, loop, (self, envelope) -> component.onMessage(self, envelope, 0));
    }

    @Override
    public String getId() {
        return id;
    }

    @Override
    public @Nullable ByteString getTokenHash() {
        return tokenHash;
    }

    @Override
    public void send(Envelope envelope) {
        loop.execute(() -> receiver.accept(this, envelope));
    }

    @Override
    public boolean isWritable() {
        return true;
    }
}
