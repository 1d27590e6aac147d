package io.shunt.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.protocol.runtime.EventLoop;

/** Measures how much of its CPU quota a replica's event loop has recently used. Writers size their batches by that. */
final class UtilizationMeter {
    private static final double MEMORY_NANOS = MILLISECONDS.toNanos(200);

    private final EventLoop loop;
    private double loopCores = 1;
    private double busyShare;
    private long sampledAtNanos;
    private long sampledBusyNanos;

    UtilizationMeter(EventLoop loop) {
        this.loop = loop;
    }

    void setCpuCores(double cores) {
        loopCores = Math.min(1, cores);
    }

    float sampleUtilization() {
        long nowNanos = loop.nanoTime();
        busyShare = (busyShare * MEMORY_NANOS + (loop.getBusyNanos() - sampledBusyNanos))
                / (MEMORY_NANOS + (nowNanos - sampledAtNanos));
        sampledAtNanos = nowNanos;
        sampledBusyNanos = loop.getBusyNanos();
        return (float) Math.min(1, busyShare / loopCores);
    }
}
