package io.shunt.transport;

import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.metrics.PacketCounter;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.Envelope;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** What the connections of one network share. Only the event loop uses it. */
record NetworkContext(
        NettyEventLoop loop,
        BackgroundThread background,
        HostResolver resolver,
        VersionNegotiator versions,
        RevocationMonitor revocations,
        List<Component> components,
        @Nullable TransportFaults faults,
        ByteBuffer scratch,
        MemoryBudget sendBudget,
        MemoryBudget receiveBudget,
        LongAdder sentFrameCount,
        LongAdder sentByteCount,
        PacketCounter packets,
        LongAdder receivedFrameCount,
        LongAdder droppedFrameCount,
        LongAdder failedHandshakeCount,
        LongAdder disconnectCount) {

    static NetworkContext create(
            NettyEventLoop loop, Metrics metrics, @Nullable TransportFaults faults, long bufferLimitBytes) {
        return create(
                loop,
                metrics,
                faults,
                HostResolver.SYSTEM,
                new MemoryBudget(bufferLimitBytes),
                new MemoryBudget(bufferLimitBytes));
    }

    static NetworkContext create(
            NettyEventLoop loop,
            Metrics metrics,
            @Nullable TransportFaults faults,
            HostResolver resolver,
            MemoryBudget sendBudget,
            MemoryBudget receiveBudget) {
        metrics.registerGauge("transport_send_buffer_bytes", sendBudget::getUsedBytes);
        return new NetworkContext(
                loop,
                new BackgroundThread("shunt-transport", loop),
                resolver,
                new VersionNegotiator(),
                new RevocationMonitor(loop),
                new ArrayList<>(),
                faults,
                ByteBuffer.allocate(Frame.MAX_SMALL_PAYLOAD_BYTES),
                sendBudget,
                receiveBudget,
                metrics.getCounter("transport_frames_sent_total"),
                metrics.getCounter("transport_bytes_sent_total"),
                new PacketCounter(metrics),
                metrics.getCounter("transport_frames_received_total"),
                metrics.getCounter("transport_frames_dropped_total"),
                metrics.getCounter("transport_handshakes_failed_total"),
                metrics.getCounter("transport_disconnects_total"));
    }

    void dispatchMessage(Peer sender, Envelope envelope, long delayNanos) {
        receivedFrameCount.increment();
        for (int index = 0; index < components.size(); index++) {
            try {
                components.get(index).onMessage(sender, envelope, delayNanos);
            } catch (RuntimeException | Error e) {
                loop.reportError(e);
            }
        }
    }

    /** Defers the call, so that no component is entered from within its own {@link Peer#send}. */
    void dispatchDisconnect(Peer peer) {
        disconnectCount.increment();
        // Each task is guarded by itself.
        components.forEach(component -> loop.execute(() -> component.onDisconnect(peer)));
    }
}
