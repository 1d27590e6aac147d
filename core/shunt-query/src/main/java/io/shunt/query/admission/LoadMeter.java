package io.shunt.query.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.runtime.EventLoop;
import io.shunt.query.cost.SchedulerConfig;
import java.util.function.BooleanSupplier;

/**
 * Measures how well this coordinator can take more queries, as one number that it reports to clients and to other
 * coordinators. See {@link CoordinatorRouting} for the scale.
 */
public final class LoadMeter {
    /** A coordinator looks healthy as soon as its queries have left, so a high load fades slowly. */
    private static final double PEAK_MEMORY_NANOS = SECONDS.toNanos(2);
    /** Stalls for this share of the time count as a full load, because a slowed loop stalls long before it is full. */
    private static final double FULL_LOAD_STALL_SHARE = 0.3;

    private static final double MAX_LOAD = 2;

    private final EventLoop loop;
    private final SchedulerConfig config;
    private final BooleanSupplier hasCalmPeers;
    private final CpuProbe cpuProbe;
    private final StallMonitor stallMonitor;
    private final double memoryNanos;
    private long tickCpuNanos;
    private long stallEndNanos;
    private long sampledAtNanos;
    private long sampledBusyNanos;
    private double busyShare;
    private double stallShare;
    private double elasticLoad;
    private double ownLoad;
    private double peakLoad;
    private double externalLoad;

    /** {@code hasCalmPeers} tells whether other coordinators could take this one's queries. */
    public LoadMeter(EventLoop loop, SchedulerConfig config, BooleanSupplier hasCalmPeers) {
        this.config = config;
        memoryNanos = config.memoryNanos / 2.0;
        this.loop = loop;
        this.hasCalmPeers = hasCalmPeers;
        cpuProbe = new CpuProbe(loop, hasCalmPeers);
        stallMonitor = new StallMonitor(loop);
    }

    /**
     * Records a tick that ran {@code lateNanos} after its time. A delay that the loop's own work explains is no stall, or a
     * busy coordinator would send its work to other busy ones.
     */
    public void recordTick(long lateNanos) {
        long cpuNanos = loop.getCpuNanos();
        long stallNanos = lateNanos - Math.max(2 * config.tickNanos, cpuNanos - tickCpuNanos);
        stallMonitor.recordDelay(lateNanos - (cpuNanos - tickCpuNanos));
        tickCpuNanos = cpuNanos;
        cpuProbe.recordCpuTime(cpuNanos, loop.nanoTime());
        if (stallNanos > 0) {
            recordStall(stallNanos);
        }
    }

    private void recordStall(long stallNanos) {
        long nowNanos = loop.nanoTime();
        // One pause, however long, says little about the time after it.
        boolean followsStall = nowNanos - stallNanos - stallEndNanos < config.maxBatchNanos;
        stallShare += (followsStall ? stallNanos : Math.min(stallNanos, config.maxBatchNanos)) / memoryNanos;
        stallEndNanos = nowNanos;
        if (stallShare > FULL_LOAD_STALL_SHARE) {
            cpuProbe.suspectStarvation();
        }
    }

    /** Sets the load that stands for trouble outside the event loop, such as an unreachable catalog. */
    public void setExternalLoad(double load) {
        externalLoad = Math.min(MAX_LOAD, load);
    }

    public double getExternalLoad() {
        return externalLoad;
    }

    /** Returns the load that callers see. It includes trouble outside the loop, and remembers a peak. */
    public double getLoad(long nowNanos) {
        sampleLoad(nowNanos);
        return Math.max(peakLoad, externalLoad);
    }

    /** Sets the busy share that only shortens batches. It yields to further queries, so other nodes do not see it. */
    void setElasticLoad(double load) {
        elasticLoad = load;
    }

    /** Like {@link #getOwnLoad}, with the {@linkplain #setElasticLoad elastic load}. */
    double getTotalLoad(long nowNanos) {
        return Math.max(getOwnLoad(nowNanos), busyShare);
    }

    /** Returns the present load of the event loop itself. */
    public double getOwnLoad(long nowNanos) {
        sampleLoad(nowNanos);
        return ownLoad;
    }

    /** Like {@link #getOwnLoad}, but without the stalls of the last seconds. Between those, the loop can answer a copy. */
    public double getMeasuredLoad(long nowNanos) {
        sampleLoad(nowNanos);
        return cpuProbe.isStarved() ? MAX_LOAD : computeMeasuredLoad();
    }

    private double computeMeasuredLoad() {
        return Math.min(MAX_LOAD, Math.max(busyShare - elasticLoad, stallShare / FULL_LOAD_STALL_SHARE));
    }

    /** Returns the share of the time that the event loop needs for its queries. It includes waits for a core, but no idle stall. */
    public double getBusyShare(long nowNanos) {
        sampleLoad(nowNanos);
        return busyShare - elasticLoad;
    }

    private void sampleLoad(long nowNanos) {
        double elapsedNanos = (double) (nowNanos - sampledAtNanos);
        if (elapsedNanos >= MILLISECONDS.toNanos(1)) {
            double retainedShare = memoryNanos / (memoryNanos + elapsedNanos);
            busyShare = retainedShare * (busyShare + (loop.getBusyNanos() - sampledBusyNanos) / memoryNanos);
            stallShare *= retainedShare;
            ownLoad = cpuProbe.isStarved() || (stallMonitor.isStalling() && hasCalmPeers.getAsBoolean())
                    ? MAX_LOAD
                    : computeMeasuredLoad();
            peakLoad = Math.max(ownLoad, peakLoad * Math.exp(-elapsedNanos / PEAK_MEMORY_NANOS));
            sampledAtNanos = nowNanos;
            sampledBusyNanos = loop.getBusyNanos();
        }
    }
}
