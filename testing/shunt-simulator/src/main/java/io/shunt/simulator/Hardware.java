package io.shunt.simulator;

import java.util.random.RandomGenerator;

/** What the simulated machines have in every {@link CostProfile}. journal/decisions/simulator.md says how they were calibrated. */
final class Hardware {
    static final int PROCESSOR_COUNT = 2;
    static final long MAX_HEAP_BYTES = 4L << 30;

    /** The real work around a block of rows: decoding, matching and reading the CPU clock. */
    static final long ROW_BLOCK_CPU_NANOS = 10_000;

    private Hardware() {}

    /** Draws the time from a write until the receiver's thread runs, without the injected round trip. */
    static long drawTransitNanos(RandomGenerator random) {
        return 30_000 + (long) (40_000 * random.nextExponential());
    }

    /** Draws the time of a hand-off to another thread and back. */
    static long drawHandOffNanos(RandomGenerator random) {
        return 50_000 + (long) (50_000 * random.nextExponential());
    }

    /** Draws from a log-normal distribution with a median of 0.64 ms and a 99th percentile of 3.8 ms. */
    static long drawFsyncNanos(RandomGenerator random) {
        return (long) (640_000 * StrictMath.exp(0.77 * random.nextGaussian()));
    }

    /** Draws the time that a join worker takes to build the index of a rule version. */
    static long drawIndexBuildNanos(RandomGenerator random) {
        return random.nextLong(20_000_000, 60_000_000);
    }

    /** Draws the time from the launch of a JVM until it listens. */
    static long drawBootNanos(RandomGenerator random) {
        return random.nextLong(500_000_000, 1_000_000_000);
    }
}
