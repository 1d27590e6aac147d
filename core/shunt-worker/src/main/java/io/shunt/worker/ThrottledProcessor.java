package io.shunt.worker;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.ForwardingProcessor;
import io.shunt.protocol.runtime.Processor;
import java.util.function.DoubleSupplier;

/** Limits stages to a number of cores by delaying the end of each slice or isolated run in proportion to its CPU time. */
public final class ThrottledProcessor extends ForwardingProcessor {
    /** A shorter delay is carried to the next slice, and a timer's lateness is refunded up to this much. */
    private static final long MAX_CARRY_NANOS = MICROSECONDS.toNanos(300);

    /** A call cannot be slowed while it runs, and the debt of a longer one would stall the worker long after it. */
    private static final long MAX_CHARGED_CPU_NANOS = SECONDS.toNanos(1);

    private final EventLoop loop;
    private final DoubleSupplier coreLimit;

    /** When the delays for all the CPU time so far end. */
    private long throttledUntilNanos;

    public ThrottledProcessor(Processor delegate, EventLoop loop, DoubleSupplier coreLimit) {
        super(delegate);
        this.loop = loop;
        this.coreLimit = coreLimit;
    }

    @Override
    public void run(Runnable slice, long estimatedCpuNanos, Runnable onFinished) {
        if (!isLimited()) {
            super.run(slice, estimatedCpuNanos, onFinished);
            return;
        }
        var work = new ChargedWork(
                _ -> {
                    slice.run();
                    return false;
                },
                onFinished);
        super.run(() -> work.runStep(0), estimatedCpuNanos, work::chargeCpu);
    }

    @Override
    public IsolatedThread runIsolated(Steps steps, Runnable onFinished) {
        if (!isLimited()) {
            return super.runIsolated(steps, onFinished);
        }
        var work = new ChargedWork(steps, onFinished);
        IsolatedThread thread = super.runIsolated(work, work::chargeCpu);
        return new IsolatedThread() {
            @Override
            public void setThrottled(boolean throttled) {
                work.isExempt |= throttled;
                thread.setThrottled(throttled);
            }

            @Override
            public long sampleOwnNanos() {
                return thread.sampleOwnNanos();
            }
        };
    }

    @Override
    public void chargeChildCpu(long startNanos, long cpuNanos, Runnable onCharged) {
        if (isLimited()) {
            delayCompletion(startNanos - MAX_CARRY_NANOS, cpuNanos, coreLimit.getAsDouble(), onCharged);
        } else {
            onCharged.run();
        }
    }

    private void delayCompletion(long startNanos, long cpuNanos, double cores, Runnable onFinished) {
        long chargeNanos = cpuNanos > MAX_CHARGED_CPU_NANOS ? 0 : (long) (cpuNanos / cores);
        throttledUntilNanos = Math.max(throttledUntilNanos, startNanos) + chargeNanos;
        long delayNanos = Math.max(throttledUntilNanos, startNanos + chargeNanos * getParallelism()) - loop.nanoTime();
        if (delayNanos > MAX_CARRY_NANOS) {
            loop.schedule(delayNanos, onFinished);
        } else {
            onFinished.run();
        }
    }

    private boolean isLimited() {
        return coreLimit.getAsDouble() <= getParallelism();
    }

    private final class ChargedWork implements Steps {
        private final long startNanos = loop.nanoTime() - MAX_CARRY_NANOS;
        private final double cores = coreLimit.getAsDouble();
        private final Steps steps;
        private final Runnable onFinished;
        private long startCpuNanos = -1;
        private long cpuNanos;
        private boolean isExempt;

        ChargedWork(Steps steps, Runnable onFinished) {
            this.steps = steps;
            this.onFinished = onFinished;
        }

        @Override
        public boolean runStep(long nowNanos) {
            if (startCpuNanos < 0) {
                startCpuNanos = getCpuTimeNanos();
            }
            boolean hasNextStep = steps.runStep(nowNanos);
            if (!hasNextStep) {
                cpuNanos = getCpuTimeNanos() - startCpuNanos;
            }
            return hasNextStep;
        }

        void chargeCpu() {
            delayCompletion(startNanos, isExempt ? 0 : cpuNanos, cores, onFinished);
        }
    }
}
