package io.shunt.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.wire.WorkerLoad;

/** Measures how fast this worker computes and how busy it is, from the CPU and wall time of its slices. */
final class LoadEstimator {
    /** Samples fade quickly while new ones arrive and slowly while idle, so a slow worker is retried gradually. */
    private static final double BUSY_MEMORY_NANOS = MILLISECONDS.toNanos(40);

    private static final double IDLE_MEMORY_NANOS = SECONDS.toNanos(1);
    private static final double UTILIZATION_MEMORY_NANOS = MILLISECONDS.toNanos(400);
    /** The nominal speed counts as a sample of this length. */
    private static final double PRIOR_NANOS = MILLISECONDS.toNanos(3);
    /** A pause says little about later speed, so a sample is at most this much slower than nominal. */
    private static final double MAX_SLOWDOWN = 25;

    private final double nominalSpeed;
    private final int parallelism;
    private double cpuNanos;
    private double wallNanos;
    private double utilization;
    private double screenUtilization;
    private long updatedAtNanos;
    private long threadDueNanos = Long.MAX_VALUE;

    LoadEstimator(double cpuCores, int parallelism) {
        this.nominalSpeed = Math.min(1, cpuCores / parallelism);
        this.parallelism = parallelism;
    }

    void recordSlice(long nowNanos, long sliceCpuNanos, long sliceWallNanos, boolean sweep) {
        advanceTo(nowNanos);
        threadDueNanos = Long.MAX_VALUE;
        double sampleNanos = Math.min((double) sliceWallNanos, MAX_SLOWDOWN * sliceCpuNanos / nominalSpeed);
        double retainedShare = Math.exp(-sampleNanos / BUSY_MEMORY_NANOS);
        cpuNanos = cpuNanos * retainedShare + sliceCpuNanos;
        wallNanos = wallNanos * retainedShare + sampleNanos;
        // Under a CPU quota, a short slice runs faster than the worker can sustain.
        double busyShare = Math.max(sampleNanos, sliceCpuNanos / nominalSpeed) / parallelism / UTILIZATION_MEMORY_NANOS;
        utilization = Math.min(1, utilization + busyShare);
        if (!sweep) {
            screenUtilization = Math.min(1, screenUtilization + busyShare);
        }
    }

    /** Records that every thread runs a slice, and that one should be free by {@code dueNanos}. */
    void recordThreadsBusy(long dueNanos) {
        threadDueNanos = dueNanos;
    }

    /** Estimates the CPU time that an overdue slice still needs: as much as it is late, since its row may be costly. */
    long estimateOverrunCpuNanos() {
        return updatedAtNanos > threadDueNanos ? (long) ((updatedAtNanos - threadDueNanos) * getSpeed()) : 0;
    }

    void advanceTo(long nowNanos) {
        long elapsedNanos = nowNanos - updatedAtNanos;
        if (elapsedNanos < MILLISECONDS.toNanos(1)) {
            return;
        }
        updatedAtNanos = nowNanos;
        double retainedSpeedShare = Math.exp(-elapsedNanos / IDLE_MEMORY_NANOS);
        cpuNanos *= retainedSpeedShare;
        wallNanos *= retainedSpeedShare;
        double retainedUtilizationShare = Math.exp(-elapsedNanos / UTILIZATION_MEMORY_NANOS);
        utilization *= retainedUtilizationShare;
        screenUtilization *= retainedUtilizationShare;
    }

    /** Returns the CPU time that one thread gets for each unit of wall time. */
    double getSpeed() {
        return Math.min(nominalSpeed, (cpuNanos + PRIOR_NANOS * nominalSpeed) / (wallNanos + PRIOR_NANOS));
    }

    /** Returns the speed that a task gets, which for a sweep excludes the screens that will preempt it. */
    double getSpeed(boolean sweep) {
        return sweep ? getSpeed() * Math.max(0.1, 1 - screenUtilization) : getSpeed();
    }

    /** Predicts the wall time until a task of {@code cpuNanos} finishes behind {@code backlogNanos} of CPU time. */
    long predictFinishNanos(long backlogNanos, long cpuNanos, boolean sweep) {
        return (long) (((double) backlogNanos / parallelism + estimateOverrunCpuNanos() + cpuNanos) / getSpeed(sweep));
    }

    double getUtilization() {
        return utilization;
    }

    WorkerLoad.Builder describeLoad() {
        return WorkerLoad.newBuilder()
                .setSpeed((float) getSpeed())
                .setNominalSpeed((float) nominalSpeed)
                .setParallelism(parallelism)
                .setUtilization((float) utilization)
                .setScreenUtilization((float) screenUtilization);
    }
}
