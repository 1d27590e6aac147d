package io.shunt.testkit;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.protocol.runtime.OwnTime;
import io.shunt.protocol.runtime.Processor;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A processor in virtual time. Each step of an isolated thread runs at once, and the next follows after the time that it took. */
public abstract class SimulatedProcessor implements Processor {
    private static final long PAUSE_POLL_NANOS = MILLISECONDS.toNanos(1);
    private static final long SPIN_QUANTUM_NANOS = MILLISECONDS.toNanos(1);
    private static final long THROTTLED_PERIOD_NANOS = MILLISECONDS.toNanos(50);

    private final VirtualScheduler scheduler;
    protected final SimulatedEventLoop loop;
    private long totalCpuNanos;

    private @Nullable SimulatedThread currentThread;

    protected SimulatedProcessor(VirtualScheduler scheduler, SimulatedEventLoop loop) {
        this.scheduler = scheduler;
        this.loop = loop;
    }

    @Override
    public MachineTime readMachineTime() {
        return loop.getMachineTime();
    }

    @Override
    public IsolatedThread runIsolated(Steps steps, Runnable onFinished) {
        var thread = new SimulatedThread(steps, onFinished);
        scheduler.scheduleAt(loop.nanoTime() + chargeHandOff(), thread);
        return thread;
    }

    /** Charges the start of a thread, and returns its delay. */
    protected long chargeHandOff() {
        return 0;
    }

    /**
     * Charges {@code cpuNanos} in parts, so that a change of the CPU limit applies to the remainder. {@code chargeLastPart}
     * gets the CPU time of the last part, at once if there is only one.
     */
    protected final void chargeInParts(long cpuNanos, LongConsumer chargeLastPart) {
        long partNanos = loop.getMaxChargeNanos();
        if (cpuNanos <= partNanos) {
            chargeLastPart.accept(cpuNanos);
        } else if (!loop.isStopped()) {
            scheduler.scheduleAt(
                    loop.nanoTime() + loop.recordOtherThreadCpu(partNanos),
                    () -> chargeInParts(cpuNanos - partNanos, chargeLastPart));
        }
    }

    /** Returns the CPU time of the thread whose step is running, or else that of all threads and slices. */
    @Override
    public long getCpuTimeNanos() {
        return currentThread == null ? totalCpuNanos : currentThread.cpuNanos;
    }

    @Override
    public void burn(long cpuNanos) {
        totalCpuNanos += cpuNanos;
        if (currentThread != null) {
            currentThread.cpuNanos += cpuNanos;
        }
    }

    @Override
    public void sleep(long durationNanos) {
        requireNonNull(currentThread).sleepNanos += durationNanos;
    }

    @Override
    public void spin(long durationNanos) {
        requireNonNull(currentThread).spinEndNanos = scheduler.nanoTime() + durationNanos;
    }

    private final class SimulatedThread implements IsolatedThread, Runnable {
        private final Steps steps;
        private final Runnable onFinished;
        private long cpuNanos;
        private long sleepNanos;

        private long spinEndNanos;
        private boolean throttled;
        private boolean finished;
        private final OwnTime ownTime = new OwnTime();
        private long stepCpuNanos;

        SimulatedThread(Steps steps, Runnable onFinished) {
            this.steps = steps;
            this.onFinished = onFinished;
        }

        @Override
        public void setThrottled(boolean isThrottled) {
            throttled = isThrottled;
        }

        /** A step's CPU time is counted at its start, so it passes like a sleep. */
        @Override
        public long sampleOwnNanos() {
            boolean isSpinning = scheduler.nanoTime() < spinEndNanos;
            long ownNanos = ownTime.addSample(scheduler.nanoTime(), cpuNanos, !isSpinning);
            return isSpinning ? ownNanos : Math.min(ownNanos, stepCpuNanos + sleepNanos);
        }

        @Override
        public void run() {
            if (loop.isStopped()) {
                return;
            }
            if (loop.isPaused()) {
                scheduler.schedule(PAUSE_POLL_NANOS, this);
            } else if (scheduler.nanoTime() < spinEndNanos) {
                cpuNanos += SPIN_QUANTUM_NANOS;
                totalCpuNanos += SPIN_QUANTUM_NANOS;
                scheduler.schedule(
                        Math.max(loop.recordOtherThreadCpu(SPIN_QUANTUM_NANOS), throttled ? THROTTLED_PERIOD_NANOS : 0),
                        this);
            } else if (finished) {
                loop.execute(onFinished);
            } else {
                runSteps();
            }
        }

        /** Runs steps until one takes time. */
        private void runSteps() {
            long nowNanos = scheduler.nanoTime();
            long startCpuNanos = cpuNanos;
            sleepNanos = 0;
            currentThread = this;
            while (!finished && cpuNanos == startCpuNanos && sleepNanos == 0 && spinEndNanos <= nowNanos) {
                finished = !steps.runStep(nowNanos);
            }
            currentThread = null;
            stepCpuNanos = cpuNanos - startCpuNanos;
            chargeInParts(
                    cpuNanos - startCpuNanos,
                    partNanos -> scheduler.schedule(loop.recordOtherThreadCpu(partNanos) + sleepNanos, this));
        }
    }
}
