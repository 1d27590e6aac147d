package io.shunt.protocol.runtime;

/** The CPU on which a worker runs its stages: real threads in a server, and a virtual CPU in the simulator. */
public interface Processor extends ThreadOperations {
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

        /** Returns the {@link OwnTime} of the running step, which grows only while this is called at its interval. */
        default long sampleOwnNanos() {
            return 0;
        }
    }

    /** The time so far of the cores on which this process may run. {@code busyNanos} includes other processes, and what a hypervisor has taken. */
    record MachineTime(int coreCount, long busyNanos, long totalNanos) {
        public static final MachineTime UNKNOWN = new MachineTime(1, 0, 0);
    }

    default MachineTime readMachineTime() {
        return MachineTime.UNKNOWN;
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

    /** Counts the CPU time that a child process has used since {@code startNanos} against any limit, and runs {@code onCharged} once that allows it. Only the event loop calls it. */
    default void chargeChildCpu(long startNanos, long cpuNanos, Runnable onCharged) {
        onCharged.run();
    }
}
