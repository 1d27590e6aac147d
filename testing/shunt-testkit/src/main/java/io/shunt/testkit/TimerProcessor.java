package io.shunt.testkit;

/** A dedicated virtual core: a slice finishes after the CPU time that it burned, and never delays the event loop. */
public final class TimerProcessor extends SimulatedProcessor {
    public TimerProcessor(VirtualScheduler scheduler, SimulatedEventLoop loop) {
        super(scheduler, loop);
    }

    @Override
    public int getParallelism() {
        return 1;
    }

    @Override
    public void run(Runnable slice, long estimatedCpuNanos, Runnable onFinished) {
        long startNanos = getCpuTimeNanos();
        slice.run();
        loop.schedule(getCpuTimeNanos() - startNanos, onFinished);
    }
}
