package io.shunt.simulator;

import io.shunt.protocol.Processor;
import io.shunt.testkit.SimulatedEventLoop;
import io.shunt.worker.ThreadProcessor;

/** Runs a slice at once, and finishes it after the CPU time that it consumed, as {@link ThreadProcessor} would. */
final class VirtualProcessor implements Processor {
    private final SimulatedEventLoop loop;
    private final int threadCount;
    private long cpuTimeNanos;

    VirtualProcessor(SimulatedEventLoop loop, int threadCount) {
        this.loop = loop;
        this.threadCount = threadCount;
    }

    @Override
    public int getParallelism() {
        return Math.max(1, threadCount);
    }

    @Override
    public void run(Runnable slice, long estimatedCpuNanos, Runnable onFinished) {
        long startCpuNanos = cpuTimeNanos;
        slice.run();
        long sliceCpuNanos = cpuTimeNanos - startCpuNanos;
        if (threadCount == 0 || estimatedCpuNanos <= ThreadProcessor.MAX_INLINE_CPU_NANOS) {
            loop.consumeCpu(sliceCpuNanos);
            loop.execute(onFinished);
        } else {
            loop.recordOtherThreadCpu(sliceCpuNanos + Hardware.WAKE_UP_CPU_NANOS);
            loop.schedule(sliceCpuNanos + Hardware.drawHandOffNanos(loop.random()), onFinished);
        }
    }

    @Override
    public long getCpuTimeNanos() {
        cpuTimeNanos += Hardware.ROW_BLOCK_CPU_NANOS;
        return cpuTimeNanos;
    }

    /** Unlike {@link #getCpuTimeNanos}, this reading costs nothing. */
    long getConsumedCpuNanos() {
        return cpuTimeNanos;
    }

    @Override
    public void burn(long cpuNanos) {
        cpuTimeNanos += cpuNanos;
    }
}
