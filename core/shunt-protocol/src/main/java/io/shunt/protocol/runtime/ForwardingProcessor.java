package io.shunt.protocol.runtime;

/** Passes every call to another processor. A decorator overrides what it changes. */
public abstract class ForwardingProcessor implements Processor {
    private final Processor delegate;

    protected ForwardingProcessor(Processor delegate) {
        this.delegate = delegate;
    }

    @Override
    public MachineTime readMachineTime() {
        return delegate.readMachineTime();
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
    public IsolatedThread runIsolated(Steps steps, Runnable onFinished) {
        return delegate.runIsolated(steps, onFinished);
    }

    @Override
    public long getCpuTimeNanos() {
        return delegate.getCpuTimeNanos();
    }

    @Override
    public void chargeChildCpu(long startNanos, long cpuNanos, Runnable onCharged) {
        delegate.chargeChildCpu(startNanos, cpuNanos, onCharged);
    }

    @Override
    public void burn(long cpuNanos) {
        delegate.burn(cpuNanos);
    }

    @Override
    public void sleep(long durationNanos) {
        delegate.sleep(durationNanos);
    }

    @Override
    public void spin(long durationNanos) {
        delegate.spin(durationNanos);
    }
}
