package io.shunt.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.StoreRequest;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/** An event loop and a network on loopback, with queues of what its component received. */
final class TestProcess implements Component, AutoCloseable {
    static final String SECRET = "0123456789abcdef";
    static final String ANY_PORT = "127.0.0.1:0";
    static final int TIMEOUT_SECONDS = 30;

    final Metrics metrics = new Metrics();
    final NettyEventLoop loop = new NettyEventLoop("test-loop", metrics);
    final TransportFaults faults = new TransportFaults();
    final BlockingQueue<Received> messages = new LinkedBlockingQueue<>();
    final BlockingQueue<Peer> disconnects = new LinkedBlockingQueue<>();
    final NettyNetwork network;

    record Received(Peer sender, Envelope envelope, long delayNanos) {}

    TestProcess(Function<TestProcess, NettyNetwork> networkFactory) {
        network = networkFactory.apply(this);
        run(() -> network.addComponent(this));
    }

    static Envelope createPing(long value) {
        return Envelope.newBuilder()
                .setClient(ClientMessage.newBuilder().setPing(value))
                .build();
    }

    static Envelope createEnvelope(int payloadBytes) {
        byte[] payload = new byte[payloadBytes];
        new Random(payloadBytes).nextBytes(payload);
        Request.Builder request =
                Request.newBuilder().setStore(StoreRequest.newBuilder().addScans(ByteString.copyFrom(payload)));
        return Envelope.newBuilder()
                .setClient(ClientMessage.newBuilder().setRequest(request))
                .build();
    }

    static void waitUntil(BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + SECONDS.toNanos(TIMEOUT_SECONDS);
        while (!condition.getAsBoolean()) {
            assertThat(deadlineNanos - System.nanoTime()).as("time left").isPositive();
            LockSupport.parkNanos(MILLISECONDS.toNanos(1));
        }
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        messages.add(new Received(sender, envelope, delayNanos));
    }

    @Override
    public void onDisconnect(Peer peer) {
        disconnects.add(peer);
    }

    <T> T call(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, loop::execute)
                .orTimeout(TIMEOUT_SECONDS, SECONDS)
                .join();
    }

    void run(Runnable task) {
        CompletableFuture.runAsync(task, loop::execute)
                .orTimeout(TIMEOUT_SECONDS, SECONDS)
                .join();
    }

    void setPort(String peerId, int port) {
        run(() -> network.setAddress(peerId, "127.0.0.1:" + port));
    }

    void send(String peerId, Envelope envelope) {
        run(() -> network.getPeer(peerId).send(envelope));
    }

    Received takeMessage() {
        waitUntil(() -> !messages.isEmpty());
        return messages.remove();
    }

    Peer takeDisconnect() {
        waitUntil(() -> !disconnects.isEmpty());
        return disconnects.remove();
    }

    double getMetric(String name) {
        return call(metrics::takeSnapshot).get(name);
    }

    @Override
    public void close() {
        network.close();
        loop.close();
    }
}
