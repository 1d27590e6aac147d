package io.shunt.simulator;

import io.shunt.testkit.SimulatedEventLoop;
import io.shunt.testkit.SimulatedProcessor;
import io.shunt.testkit.VirtualScheduler;
import io.shunt.worker.ThreadProcessor;

/** Runs a slice at once, and finishes it after the CPU time that it consumed, as {@link ThreadProcessor} would. */
final class VirtualProcessor extends SimulatedProcessor {
    private final int threadCount;
    private final long wakeUpNanos;
    private int outstandingSliceCount;

    VirtualProcessor(VirtualScheduler scheduler, SimulatedEventLoop loop, int threadCount, long wakeUpNanos) {
        super(scheduler, loop);
        this.threadCount = threadCount;
        this.wakeUpNanos = wakeUpNanos;
    }

    @Override
    public int getParallelism() {
        return Math.max(1, threadCount);
    }

    @Override
    public void run(Runnable slice, long estimatedCpuNanos, Runnable onFinished) {
        long startCpuNanos = getConsumedCpuNanos();
        slice.run();
        long sliceCpuNanos = getConsumedCpuNanos() - startCpuNanos;
        boolean isAlone = outstandingSliceCount++ == 0;
        Runnable finish = () -> {
            outstandingSliceCount--;
            onFinished.run();
        };
        if (threadCount == 0 || (isAlone && estimatedCpuNanos <= ThreadProcessor.MAX_INLINE_CPU_NANOS)) {
            // The slice occupies the loop between its parts too.
            loop.pause();
            chargeInParts(sliceCpuNanos, partNanos -> {
                loop.consumeCpu(partNanos);
                loop.resume();
                loop.execute(finish);
            });
        } else {
            chargeInParts(sliceCpuNanos + wakeUpNanos, partNanos -> {
                long elapsedNanos = loop.recordOtherThreadCpu(partNanos);
                loop.schedule(elapsedNanos + Hardware.drawHandOffNanos(loop.random()), finish);
            });
        }
    }

    @Override
    public long getCpuTimeNanos() {
        burn(Hardware.ROW_BLOCK_CPU_NANOS);
        return getConsumedCpuNanos();
    }

    /** Unlike {@link #getCpuTimeNanos}, this reading costs nothing. */
    long getConsumedCpuNanos() {
        return super.getCpuTimeNanos();
    }

    @Override
    protected long chargeHandOff() {
        return loop.recordOtherThreadCpu(wakeUpNanos);
    }
}
