package io.shunt.protocol.runtime;

/** Measures and spends the time of the calling thread, which is real or virtual. */
public interface ThreadOperations {
    /** Returns the CPU time of the calling thread. Only differences within one slice are meaningful. */
    long getCpuTimeNanos();

    /** Consumes CPU time on the calling thread. The stand-in operators call it from within a slice. */
    void burn(long cpuNanos);

    /** Blocks an isolated thread without using CPU time, and ignores interrupts. For stand-ins. */
    void sleep(long durationNanos);

    /** Uses all the CPU time that an isolated thread gets within {@code durationNanos}. For stand-ins. */
    void spin(long durationNanos);
}
