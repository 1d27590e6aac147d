package io.shunt.testkit;

import io.shunt.protocol.runtime.Processor.MachineTime;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cores of a virtual machine. The threads of its processes take turns on them, and its hypervisor stalls them. */
public final class SimulatedHost {
    private static final long TIME_SLICE_NANOS = 3_000_000;

    // The length of a stall is log-uniform, from 2 to 30 ms.
    private static final double MIN_STALL_NANOS = 2e6;
    private static final double MAX_STALL_RATIO = 15;
    private static final double MEAN_STALL_NANOS =
            MIN_STALL_NANOS * (MAX_STALL_RATIO - 1) / StrictMath.log(MAX_STALL_RATIO);

    private final VirtualScheduler scheduler;
    private final RandomGenerator random;
    private final List<Core> cores;
    private final double stallsPerCpuNano;
    private long busyNanos;

    /** The hypervisor takes {@code stolenShare} of the time in which a core has work. */
    public record Spec(int coreCount, double stolenShare) {
        public Spec {
            if (coreCount < 1 || !(stolenShare >= 0 && stolenShare < 1)) {
                throw new IllegalArgumentException(
                        "a host has cores=%d and stolen_share=%s, expected at least 1 core and a share from 0 to below 1"
                                .formatted(coreCount, stolenShare));
            }
        }
    }

    private static final class Core {
        private @Nullable Object thread;
        private long sliceNanos;
        private long freeAtNanos;
    }

    public SimulatedHost(VirtualScheduler scheduler, Spec spec) {
        this.scheduler = scheduler;
        random = scheduler.splitRandom();
        cores = Stream.generate(Core::new).limit(spec.coreCount()).toList();
        stallsPerCpuNano = spec.stolenShare() / (1 - spec.stolenShare()) / MEAN_STALL_NANOS;
    }

    /** Queues {@code cpuNanos} of {@code thread}, and returns when they end. The thread keeps its core for a time slice. */
    long runThread(Object thread, long cpuNanos) {
        Core selected = cores.getFirst();
        for (Core core : cores) {
            if (thread.equals(core.thread)
                    && core.freeAtNanos >= scheduler.nanoTime()
                    && core.sliceNanos < TIME_SLICE_NANOS) {
                return occupyCore(core, cpuNanos);
            }
            selected = core.freeAtNanos < selected.freeAtNanos ? core : selected;
        }
        selected.thread = thread;
        selected.sliceNanos = 0;
        return occupyCore(selected, cpuNanos);
    }

    private long occupyCore(Core core, long cpuNanos) {
        long stallNanos = random.nextDouble() < cpuNanos * stallsPerCpuNano
                ? (long) (MIN_STALL_NANOS * StrictMath.pow(MAX_STALL_RATIO, random.nextDouble()))
                : 0;
        core.sliceNanos += cpuNanos;
        core.freeAtNanos = Math.max(core.freeAtNanos, scheduler.nanoTime()) + cpuNanos + stallNanos;
        busyNanos += cpuNanos + stallNanos;
        return core.freeAtNanos;
    }

    MachineTime getMachineTime() {
        return new MachineTime(cores.size(), busyNanos, cores.size() * scheduler.nanoTime());
    }
}
