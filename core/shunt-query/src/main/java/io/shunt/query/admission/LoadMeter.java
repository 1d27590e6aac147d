package io.shunt.query.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.EventLoop;

/**
 * Measures how well this coordinator can take more queries, as one number that it reports to clients and to other
 * coordinators. See {@link CoordinatorRouting} for the scale.
 */
public final class LoadMeter {
    private static final double MEMORY_NANOS = MILLISECONDS.toNanos(150);
    /** A slowed coordinator looks healthy as soon as its queries have left, so a high load fades slowly. */
    private static final double PEAK_MEMORY_NANOS = SECONDS.toNanos(2);
    /** Stalls for this share of the time count as a full load, because a slowed loop stalls long before it is full. */
    private static final double FULL_LOAD_STALL_SHARE = 0.3;

    /** One pause, however long, says little about the time after it. */
    private static final long MAX_LONE_STALL_NANOS = MILLISECONDS.toNanos(20);

    private static final double MAX_LOAD = 2;

    private final EventLoop loop;
    private long stallEndNanos;
    private long sampledAtNanos;
    private long sampledBusyNanos;
    private double busyShare;
    private double stallShare;
    private double peakLoad;
    private double externalLoad;

    public LoadMeter(EventLoop loop) {
        this.loop = loop;
    }

    public void recordStall(long stallNanos) {
        long nowNanos = loop.nanoTime();
        boolean followsStall = nowNanos - stallNanos - stallEndNanos < MAX_LONE_STALL_NANOS;
        stallShare += (followsStall ? stallNanos : Math.min(stallNanos, MAX_LONE_STALL_NANOS)) / MEMORY_NANOS;
        stallEndNanos = nowNanos;
    }

    /** Sets the load that stands for trouble outside the event loop, such as an unreachable catalog. */
    public void setExternalLoad(double load) {
        externalLoad = Math.min(MAX_LOAD, load);
    }

    public double getLoad(long nowNanos) {
        double elapsedNanos = (double) (nowNanos - sampledAtNanos);
        if (elapsedNanos >= MILLISECONDS.toNanos(1)) {
            double retainedShare = MEMORY_NANOS / (MEMORY_NANOS + elapsedNanos);
            busyShare = retainedShare * (busyShare + (loop.getBusyNanos() - sampledBusyNanos) / MEMORY_NANOS);
            stallShare *= retainedShare;
            peakLoad = Math.clamp(
                    Math.max(busyShare, stallShare / FULL_LOAD_STALL_SHARE),
                    peakLoad * Math.exp(-elapsedNanos / PEAK_MEMORY_NANOS),
                    MAX_LOAD);
            sampledAtNanos = nowNanos;
            sampledBusyNanos = loop.getBusyNanos();
        }
        return Math.max(peakLoad, externalLoad);
    }
}
