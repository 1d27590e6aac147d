package io.shunt.protocol;

/** The CPU on which a worker runs its stages: real threads in a server, and a virtual CPU in the simulator. */
public interface Processor {
    /** Returns how many slices can run at once. */
    int getParallelism();

    /**
     * Runs {@code slice}, then {@code onFinished} on the event loop, never within this call. Only the event loop calls
     * it, with at most {@link #getParallelism} slices outstanding.
     *
     * @param estimatedCpuNanos lets an implementation run a cheap slice without a thread hand-off
     */
    void run(Runnable slice, long estimatedCpuNanos, Runnable onFinished);

    /** Returns the CPU time of the calling thread. Only differences within one slice are meaningful. */
    long getCpuTimeNanos();

    /** Consumes CPU time on the calling thread. The stand-in operators call it from within a slice. */
    void burn(long cpuNanos);
}
