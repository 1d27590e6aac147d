package io.shunt.simulator;

import io.shunt.testkit.NetworkCosts;
import io.shunt.workload.Role;

/** The CPU time that the simulated engine takes besides the stand-ins. journal/decisions/simulator.md has the calibration. */
public enum CostProfile {
    /** Fitted to real processes. A worker sleeps between its few packets, so it wakes up with cold caches. */
    CALIBRATED(170_000, 50_000, 20_000, 0, new NetworkCosts(30_000, 20_000, 12_500, 8)),

    /** Coordinators saturate at about half of the real load, which makes overload easy to provoke. */
    HIGH(80_000, 80_000, 80_000, 0, new NetworkCosts(60_000, 40_000, 25_000, 16)),

    /** Estimated from a fleet of virtual machines with TLS. Only this profile charges for a topology epoch. */
    FLEET(170_000, 80_000, 40_000, 25_000, new NetworkCosts(60_000, 40_000, 25_000, 16));

    private final long workerWakeUpNanos;
    private final long coordinatorWakeUpNanos;
    private final long warmWakeUpNanos;
    private final long epochNanosPerMember;

    @SuppressWarnings("ImmutableEnumChecker") // The record holds only numbers.
    private final NetworkCosts networkCosts;

    CostProfile(
            long workerWakeUpNanos,
            long coordinatorWakeUpNanos,
            long warmWakeUpNanos,
            long epochNanosPerMember,
            NetworkCosts networkCosts) {
        this.workerWakeUpNanos = workerWakeUpNanos;
        this.coordinatorWakeUpNanos = coordinatorWakeUpNanos;
        this.warmWakeUpNanos = warmWakeUpNanos;
        this.epochNanosPerMember = epochNanosPerMember;
        this.networkCosts = networkCosts;
    }

    /** Returns the cost of a wake-up after a sleep so short that the caches are still warm. */
    long getWarmWakeUpNanos() {
        return warmWakeUpNanos;
    }

    long getWakeUpNanos(Role role) {
        return switch (role) {
            case INTAKE, RULE, MIXED -> workerWakeUpNanos;
            case COORDINATOR, CATALOG -> coordinatorWakeUpNanos;
        };
    }

    /** Returns the CPU time that an event loop takes to parse, index and apply a topology of {@code memberCount} members. */
    long getEpochNanos(int memberCount) {
        return epochNanosPerMember * memberCount;
    }

    NetworkCosts getNetworkCosts() {
        return networkCosts;
    }
}
