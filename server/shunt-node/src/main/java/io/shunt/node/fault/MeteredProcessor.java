package io.shunt.node.fault;

import io.shunt.protocol.Processor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/**
 * Measures the CPU time that the stand-in operators burn, which is the numerator of the work ratio.
 *
 * @param threadCpuClock the calling thread's CPU time, from another source than {@code delegate}'s own readings
 */
record MeteredProcessor(Processor delegate, LongSupplier threadCpuClock, LongAdder burnedNanos) implements Processor {
    @Override
    public void burn(long cpuNanos) {
        long startNanos = threadCpuClock.getAsLong();
        delegate.burn(cpuNanos);
        burnedNanos.add(threadCpuClock.getAsLong() - startNanos);
    }

    @Override
    public int getParallelism() {
        return delegate.getParallelism();
    }

    @Override
    public void run(Runnable slice, long estimatedCpuNanos, Runnable onFinished) {
        delegate.run(slice, estimatedCpuNanos, onFinished);
    }

    @Override
    public long getCpuTimeNanos() {
        return delegate.getCpuTimeNanos();
    }
}
