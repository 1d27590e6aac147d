package io.shunt.protocol.runtime;

/** The CPU on which a worker runs its stages: real threads in a server, and a virtual CPU in the simulator. */
public interface Processor {
    /** Work in steps, so that a simulator can let time pass between them. */
    @FunctionalInterface
    interface Steps {
        /** Returns whether another step follows. {@code nowNanos} is on the event loop's clock. */
        boolean runStep(long nowNanos);
    }

    /** The thread of one call of {@link #runIsolated}. */
    @FunctionalInterface
    interface IsolatedThread {
        /** A throttled thread gets almost no CPU time. This has no effect once the steps have ended. */
        void setThrottled(boolean throttled);
    }

    /** Returns how many slices can run at once. */
    int getParallelism();

    /**
     * Runs {@code slice}, then {@code onFinished} on the event loop, never within this call. Only the event loop calls
     * it, with at most {@link #getParallelism} slices outstanding.
     *
     * @param estimatedCpuNanos lets an implementation run a cheap slice without a thread hand-off
     */
    void run(Runnable slice, long estimatedCpuNanos, Runnable onFinished);

    /**
     * Runs code that may block or never return on a thread of its own, then {@code onFinished} on the event loop. Only the
     * event loop calls it, and {@link #getParallelism} does not limit it.
     */
    IsolatedThread runIsolated(Steps steps, Runnable onFinished);

    /** Returns the CPU time of the calling thread. Only differences within one slice are meaningful. */
    long getCpuTimeNanos();

    /** Like {@link #getCpuTimeNanos}, for the time in which scorers are known to have blocked. Waiting for a core is not blocking. */
    default long getBlockedTimeNanos() {
        return 0;
    }

    /** Consumes CPU time on the calling thread. The stand-in operators call it from within a slice. */
    void burn(long cpuNanos);

    /** Blocks an isolated thread without using CPU time, and ignores interrupts. For stand-ins. */
    void sleep(long durationNanos);

    /** Uses all the CPU time that an isolated thread gets within {@code durationNanos}. For stand-ins. */
    void spin(long durationNanos);
}
