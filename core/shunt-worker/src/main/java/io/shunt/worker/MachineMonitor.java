package io.shunt.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.protocol.runtime.Processor;

/** Measures how scarce the cores of this worker's machine are, which other nodes and a hypervisor may use too. */
final class MachineMonitor {
    /** Linux counts CPU time in units of 10 ms. */
    private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

    private final Processor processor;
    private Processor.MachineTime sample = Processor.MachineTime.UNKNOWN;
    private long nextSampleNanos = Long.MIN_VALUE;
    private double contention;

    MachineMonitor(Processor processor) {
        this.processor = processor;
    }

    /** Returns the probability that a thread has lately found every core busy, by Sakasegawa's approximation of an M/M/c queue. */
    double getContention(long nowNanos) {
        if (nowNanos >= nextSampleNanos) {
            nextSampleNanos = nowNanos + SAMPLE_INTERVAL_NANOS;
            Processor.MachineTime previous = sample;
            sample = processor.readMachineTime();
            double utilization = (double) (sample.busyNanos() - previous.busyNanos())
                    / Math.max(1, sample.totalNanos() - previous.totalNanos());
            contention = StrictMath.pow(Math.clamp(utilization, 0, 1), Math.sqrt(2.0 * (sample.coreCount() + 1)) - 1);
        }
        return contention;
    }
}
