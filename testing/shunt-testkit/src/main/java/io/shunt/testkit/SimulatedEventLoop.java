package io.shunt.testkit;

import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.Processor.MachineTime;
import java.util.ArrayDeque;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An event loop in virtual time. One iteration handles the pending input and timers, runs the submitted tasks, and
 * flushes. It takes as long as {@link #consumeCpu} says, and input that arrives meanwhile waits for the next one.
 */
public final class SimulatedEventLoop implements EventLoop {
    /** An iteration lets virtual time catch up after this long, so that it sees a change of its speed. */
    private static final long MAX_RUN_AHEAD_NANOS = 10_000_000;

    /** After a sleep this long, the caches hold none of the loop's code and data. */
    private static final double COOLING_NANOS = 4_000_000;

    private final VirtualScheduler scheduler;
    private final RandomGenerator random;
    private final CpuQuota quota;
    private final ArrayDeque<Runnable> inputs = new ArrayDeque<>();
    private final ArrayDeque<Runnable> deferredInputs = new ArrayDeque<>();
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final ArrayDeque<Runnable> flushes = new ArrayDeque<>();
    private final Runnable scheduledIteration = this::runScheduledIteration;

    private Runnable afterEachEvent = () -> {};
    private @Nullable SimulatedHost host;
    private long loopCpuNanos;
    private long wakeUpCostNanos;
    private long warmWakeUpCostNanos;
    private double slowdown = 1;
    private long wallClockOffsetMillis;
    private long busyUntilNanos = -1;
    private long consumedCpuNanos;
    private long busyNanos;
    private long inputDeferredUntilNanos;
    private int pauseCount;
    /** The inputs that the current iteration has yet to handle. Later ones wait for the next iteration. */
    private int remainingInputCount;

    private boolean iterationPending;
    private boolean stopped;

    public SimulatedEventLoop(VirtualScheduler scheduler) {
        this.scheduler = scheduler;
        random = scheduler.splitRandom();
        quota = new CpuQuota(scheduler.nanoTime());
    }

    @Override
    public long nanoTime() {
        return Math.max(scheduler.nanoTime(), busyUntilNanos);
    }

    @Override
    public long wallTimeMillis() {
        return VirtualScheduler.START_EPOCH_MILLIS + nanoTime() / 1_000_000 + wallClockOffsetMillis;
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
        long nowNanos = nanoTime();
        Timer timer = new Timer(task);
        timer.expiry = scheduler.scheduleAt(nowNanos + Math.min(delayNanos, Long.MAX_VALUE - nowNanos), timer);
        return timer;
    }

    @Override
    public void execute(Runnable task) {
        if (!stopped) {
            tasks.add(task);
            scheduleIteration();
        }
    }

    @Override
    public void deferInput(long untilNanos) {
        inputDeferredUntilNanos = untilNanos;
    }

    @Override
    public long getCpuNanos() {
        return loopCpuNanos;
    }

    @Override
    public long getBusyNanos() {
        return busyNanos;
    }

    /** Stops handling events until a matching {@link #resume}, as SIGSTOP does. Pauses can overlap. */
    public void pause() {
        pauseCount++;
    }

    public void resume() {
        pauseCount--;
        scheduleIteration();
    }

    public boolean isPaused() {
        return pauseCount > 0;
    }

    /** Discards every pending and future event. */
    public void stop() {
        stopped = true;
        inputs.clear();
        tasks.clear();
        flushes.clear();
    }

    public boolean isStopped() {
        return stopped;
    }

    public void stepWallClock(long offsetMillis) {
        wallClockOffsetMillis += offsetMillis;
    }

    /** Keeps the loop busy for {@code cpuNanos} times the slowdown, and while the CPU limit stalls it. */
    @Override
    public void consumeCpu(long cpuNanos) {
        consumedCpuNanos += cpuNanos;
        loopCpuNanos += cpuNanos;
        long startNanos = nanoTime();
        busyUntilNanos = runThread(this, startNanos, (long) (cpuNanos * slowdown));
        busyNanos += busyUntilNanos - startNanos;
    }

    /** Charges the process for CPU time that does not occupy the loop, and returns the elapsed time of that thread. */
    public long recordOtherThreadCpu(long cpuNanos) {
        consumedCpuNanos += cpuNanos;
        return runThread(quota, nanoTime(), cpuNanos) - nanoTime();
    }

    /** Returns when both the quota and the host have supplied {@code cpuNanos}. {@code thread} is only an identity. */
    private long runThread(Object thread, long startNanos, long cpuNanos) {
        return Math.max(quota.consume(startNanos, cpuNanos), host == null ? 0 : host.runThread(thread, cpuNanos));
    }

    /** Makes the process share the cores of {@code newHost}. With null, each of its threads has a core. */
    public void setHost(@Nullable SimulatedHost newHost) {
        host = newHost;
    }

    MachineTime getMachineTime() {
        return host == null ? MachineTime.UNKNOWN : host.getMachineTime();
    }

    /** Returns the most CPU time to charge at once under the current CPU limit. */
    long getMaxChargeNanos() {
        return quota.getMaxChargeNanos();
    }

    public long getConsumedCpuNanos() {
        return consumedCpuNanos;
    }

    /** Limits all threads of the process to {@code cores}, as a cgroup does. 0 lifts the limit. */
    public void setCpuLimit(double cores) {
        quota.setCores(cores);
    }

    /** Sets the elapsed time for each unit of CPU time. */
    public void setSlowdown(double slowdown) {
        this.slowdown = slowdown;
    }

    /** Sets the CPU time of an iteration that finds the loop idle, after the shortest sleep and after a long one. */
    public void setWakeUpCostNanos(long warmNanos, long coldNanos) {
        warmWakeUpCostNanos = warmNanos;
        wakeUpCostNanos = coldNanos;
    }

    /** Sets a callback that runs after every message, timer and task, to check invariants. */
    public void setAfterEachEvent(Runnable afterEachEvent) {
        this.afterEachEvent = afterEachEvent;
    }

    /** Queues the handler of an input. Only an event of the scheduler may call it, never a task of a loop. */
    void accept(Runnable handler) {
        if (stopped) {
            return;
        }
        if (scheduler.nanoTime() >= inputDeferredUntilNanos) {
            runSoon(handler);
            return;
        }
        if (deferredInputs.isEmpty()) {
            scheduler.scheduleAt(inputDeferredUntilNanos, () -> runSoon(() -> {}));
        }
        deferredInputs.add(handler);
    }

    private void runSoon(Runnable handler) {
        if (stopped) {
            return;
        }
        inputs.addAll(deferredInputs);
        deferredInputs.clear();
        inputs.add(handler);
        if (iterationPending || busyUntilNanos > scheduler.nanoTime()) {
            scheduleIteration();
        } else {
            runScheduledIteration();
        }
    }

    /** Runs {@code flush} at the end of the current iteration, or of a new one. */
    void requestFlush(Runnable flush) {
        if (!stopped) {
            flushes.add(flush);
            scheduleIteration();
        }
    }

    void finishEvent() {
        afterEachEvent.run();
    }

    private void scheduleIteration() {
        if (!iterationPending && !isPaused() && !(inputs.isEmpty() && tasks.isEmpty() && flushes.isEmpty())) {
            iterationPending = true;
            scheduler.scheduleAt(busyUntilNanos, scheduledIteration);
        }
    }

    private void runScheduledIteration() {
        iterationPending = true;
        if (!isPaused() && !stopped) {
            if (busyUntilNanos < scheduler.nanoTime()) {
                double idleNanos = (double) (scheduler.nanoTime() - busyUntilNanos);
                consumeCpu(warmWakeUpCostNanos
                        + (long) ((wakeUpCostNanos - warmWakeUpCostNanos) * Math.min(1, idleNanos / COOLING_NANOS)));
            }
            if (remainingInputCount == 0) {
                remainingInputCount = inputs.size();
            }
            for (; remainingInputCount > 0 && !stopped && !isPaused(); remainingInputCount--) {
                if (busyUntilNanos - scheduler.nanoTime() > MAX_RUN_AHEAD_NANOS) {
                    scheduler.scheduleAt(busyUntilNanos, scheduledIteration);
                    return;
                }
                inputs.remove().run();
            }
            for (int count = tasks.size(); count > 0 && !tasks.isEmpty() && !isPaused(); count--) {
                tasks.remove().run();
                finishEvent();
            }
            while (!flushes.isEmpty()) {
                flushes.remove().run();
            }
        }
        iterationPending = false;
        scheduleIteration();
    }

    /** Can be cancelled until its task starts, even if it expired while the loop was busy or paused. */
    private final class Timer implements Cancellable, Runnable {
        private @Nullable Runnable task;
        private @Nullable Cancellable expiry;

        private Timer(Runnable task) {
            this.task = task;
        }

        @Override
        public void run() {
            if (expiry != null) {
                expiry = null;
                runSoon(this);
            } else if (task != null) {
                task.run();
                finishEvent();
            }
        }

        @Override
        public void cancel() {
            task = null;
            if (expiry != null) {
                expiry.cancel();
            }
        }
    }
}
