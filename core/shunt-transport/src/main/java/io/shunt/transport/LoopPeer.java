package io.shunt.transport;

import com.google.protobuf.ByteString;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.Envelope;
import org.jspecify.annotations.Nullable;

/** Another event loop of this process. Messages are immutable, so they pass without being encoded. */
final class LoopPeer implements Peer {
    private final String id;
    private final NetworkContext receiver;
    private final LoopPeer otherEnd;

    /** Opens a link on which {@code receiver} sees the sender as {@code senderId}. */
    LoopPeer(String id, NetworkContext receiver, String senderId, NetworkContext sender) {
        this.id = id;
        this.receiver = receiver;
        otherEnd = new LoopPeer(senderId, sender, this);
    }

    private LoopPeer(String id, NetworkContext receiver, LoopPeer otherEnd) {
        this.id = id;
        this.receiver = receiver;
        this.otherEnd = otherEnd;
    }

    @Override
    public String getId() {
        return id;
    }

    @Override
    public @Nullable ByteString getTokenHash() {
        return null;
    }

    @Override
    public void send(Envelope envelope) {
        NettyEventLoop loop = receiver.loop();
        long sentNanos = loop.nanoTime();
        loop.execute(() -> receiver.dispatchMessage(otherEnd, envelope, loop.nanoTime() - sentNanos));
    }

    @Override
    public boolean isWritable() {
        return true;
    }
}
