package io.shunt.node.fault;

import io.shunt.protocol.Processor;
import java.util.concurrent.atomic.LongAdder;

/** Counts the CPU time that the stand-in operators burn, which is the numerator of the work ratio. */
record MeteredProcessor(Processor delegate, LongAdder burnedNanos) implements Processor {
    @Override
    public void burn(long cpuNanos) {
        delegate.burn(cpuNanos);
        burnedNanos.add(cpuNanos);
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
