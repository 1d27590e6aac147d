package io.shunt.peer;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.Context;
import io.grpc.ServerCallHandler;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.shunt.peer.wire.StoreMessage;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.Network;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.Envelope;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Carries the scan store's writes and repair on one bidirectional stream for each pair of nodes, so they need no headers. */
final class StoreNetwork implements Network {
    private final String nodeId;
    private final EventLoop loop;
    private final Function<String, Channel> channelByNodeId;
    private final Map<String, Link> linkByNodeId = new HashMap<>();
    private Component store = new Component() {};

    StoreNetwork(String nodeId, EventLoop loop, Function<String, Channel> channelByNodeId) {
        this.nodeId = nodeId;
        this.loop = loop;
        this.channelByNodeId = channelByNodeId;
    }

    void startStore(Component newStore, Topology topology) {
        store = newStore;
        store.onTopology(topology);
        store.start();
    }

    ServerCallHandler<StoreMessage, StoreMessage> createHandler() {
        return ServerCalls.asyncBidiStreamingCall(replies -> new Link("", replies));
    }

    @Override
    public Peer getPeer(String peerId) {
        return linkByNodeId.computeIfAbsent(peerId, _ -> new Link(peerId, null));
    }

    @Override
    public void setAddress(String peerId, String address) {
        throw new UnsupportedOperationException("the peer stack has fixed members");
    }

    private final class Link implements Peer, StreamObserver<StoreMessage> {
        private final boolean isOutbound;
        private String peerId;
        private @Nullable StreamObserver<StoreMessage> output;

        Link(String peerId, @Nullable StreamObserver<StoreMessage> output) {
            this.peerId = peerId;
            this.output = output;
            isOutbound = output == null;
        }

        @Override
        public String getId() {
            return peerId;
        }

        @Override
        public @Nullable ByteString getTokenHash() {
            return null;
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public void send(Envelope envelope) {
            if (output == null && isOutbound) {
                Context.ROOT.run(() -> output = ClientCalls.asyncBidiStreamingCall(
                        channelByNodeId.apply(peerId).newCall(Methods.STORE, CallOptions.DEFAULT), this));
            }
            if (output != null) {
                output.onNext(StoreMessage.newBuilder()
                        .setSenderId(nodeId)
                        .setEnvelope(envelope)
                        .build());
            }
        }

        @Override
        public void onNext(StoreMessage message) {
            loop.execute(() -> {
                peerId = message.getSenderId();
                store.onMessage(this, message.getEnvelope(), 0);
            });
        }

        @Override
        public void onError(Throwable failure) {
            onCompleted();
        }

        @Override
        public void onCompleted() {
            loop.execute(() -> {
                output = null;
                store.onDisconnect(this);
            });
        }
    }
}
