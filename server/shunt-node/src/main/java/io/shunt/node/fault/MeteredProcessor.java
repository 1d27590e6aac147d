package io.shunt.node.fault;

import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.runtime.ForwardingProcessor;
import io.shunt.protocol.runtime.Processor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Measures the CPU time that the stand-in operators burn, which is the numerator of the work ratio. */
public final class MeteredProcessor extends ForwardingProcessor {
    /** Bound while the thread runs a scorer. */
    static final ScopedValue<Boolean> IS_SCORING = ScopedValue.newInstance();

    private final LongSupplier threadCpuClock;
    private final LongAdder burnedNanos;
    private final LongAdder scoreNanos;
    private final Supplier<ScorerFaults> faults;

    /** {@code threadCpuClock} is the calling thread's CPU time, from another source than {@code delegate}'s own readings. */
    public MeteredProcessor(
            Processor delegate, LongSupplier threadCpuClock, Metrics metrics, Supplier<ScorerFaults> faults) {
        super(delegate);
        this.threadCpuClock = threadCpuClock;
        this.burnedNanos = metrics.getCounter("stand_in_cpu_nanos_total");
        this.scoreNanos = metrics.getCounter("stand_in_score_cpu_nanos_total");
        this.faults = faults;
    }

    /** Also burns the extra time of {@code slow_instructions}, which the work ratio excludes. */
    @Override
    public void burn(long cpuNanos) {
        long startNanos = threadCpuClock.getAsLong();
        super.burn(cpuNanos);
        long elapsedNanos = threadCpuClock.getAsLong() - startNanos;
        burnedNanos.add(elapsedNanos);
        if (IS_SCORING.isBound()) {
            scoreNanos.add(elapsedNanos);
        }
        long extraNanos = faults.get().computeExtraNanos(cpuNanos);
        if (extraNanos > 0) {
            super.burn(extraNanos);
        }
    }
}
