package io.shunt.protocol.runtime;

import java.util.random.RandomGenerator;

/**
 * The thread, clocks and random source of one node. Every state machine of the node runs on it, so none needs a lock.
 * Only {@link #execute} and the clocks may be called from another thread.
 */
public interface EventLoop {
    /** Returns monotonic time, which is never negative and is comparable within this process only. */
    long nanoTime();

    /** Returns wall-clock time, which can step in either direction. No promise may depend on it. */
    long wallTimeMillis();

    RandomGenerator random();

    Cancellable schedule(long delayNanos, Runnable task);

    /**
     * Runs {@code task} after the messages that were already received are handled, and before the messages that their
     * handlers sent are flushed. A task that this task submits runs after that flush and the next poll for input.
     */
    void execute(Runnable task);

    /**
     * Lets input wait until {@code untilNanos} instead of waking the idle loop, so that one iteration handles many packets.
     * Earlier timers run without that input.
     */
    void deferInput(long untilNanos);

    /** Returns the total elapsed time that the loop has spent handling events. */
    long getBusyNanos();

    /** Returns the CPU time of the loop's thread, which excludes the time that it waited for a core. Only the loop may call it. */
    long getCpuNanos();

    /** Keeps the loop's thread busy until it has used {@code cpuNanos} of CPU time. */
    void consumeCpu(long cpuNanos);
}
