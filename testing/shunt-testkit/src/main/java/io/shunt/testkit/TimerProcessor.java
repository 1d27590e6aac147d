package io.shunt.testkit;

import io.shunt.protocol.EventLoop;
import io.shunt.protocol.Processor;

/** A dedicated virtual core: a slice finishes after the CPU time that it burned, and never delays the event loop. */
public final class TimerProcessor implements Processor {
    private final EventLoop loop;
    private long burnedNanos;

    public TimerProcessor(EventLoop loop) {
        this.loop = loop;
    }

    @Override
    public int getParallelism() {
        return 1;
    }

    @Override
    public void run(Runnable slice, long estimatedCpuNanos, Runnable onFinished) {
        long startNanos = burnedNanos;
        slice.run();
        loop.schedule(burnedNanos - startNanos, onFinished);
    }

    @Override
    public long getCpuTimeNanos() {
        return burnedNanos;
    }

    @Override
    public void burn(long cpuNanos) {
        burnedNanos += cpuNanos;
    }
}
