package io.shunt.node.fault;

import io.shunt.protocol.runtime.ForwardingProcessor;
import io.shunt.protocol.runtime.Processor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Measures the CPU time that the stand-in operators burn, which is the numerator of the work ratio. */
final class MeteredProcessor extends ForwardingProcessor {
    private final LongSupplier threadCpuClock;
    private final LongAdder burnedNanos;
    private final Supplier<FaultSettings> settings;

    /** {@code threadCpuClock} is the calling thread's CPU time, from another source than {@code delegate}'s own readings. */
    MeteredProcessor(
            Processor delegate, LongSupplier threadCpuClock, LongAdder burnedNanos, Supplier<FaultSettings> settings) {
        super(delegate);
        this.threadCpuClock = threadCpuClock;
        this.burnedNanos = burnedNanos;
        this.settings = settings;
    }

    /** Also burns the extra time of {@code slow_instructions}, which the work ratio excludes. */
    @Override
    public void burn(long cpuNanos) {
        long startNanos = threadCpuClock.getAsLong();
        super.burn(cpuNanos);
        burnedNanos.add(threadCpuClock.getAsLong() - startNanos);
        long extraNanos = Math.round(cpuNanos * (settings.get().instructionSlowdown() - 1));
        if (extraNanos > 0) {
            super.burn(extraNanos);
        }
    }
}
