package io.shunt.planner;

/**
 * A worker's report on itself.
 *
 * @param screenBacklogNanos queued CPU time of screens, which precede most sweeps
 * @param meanSweepSlackNanos the mean time until the deadlines of the queued sweeps
 * @param speed the CPU time that one thread gets for each unit of wall time
 * @param nominalSpeed the speed of the worker when it is healthy
 * @param screenUtilization the recent share of time spent on screens
 */
public record Load(
        long screenBacklogNanos,
        long totalBacklogNanos,
        long meanSweepSlackNanos,
        double speed,
        double nominalSpeed,
        int parallelism,
        double screenUtilization,
        double utilization) {
    static final Load UNKNOWN = new Load(0, 0, 0, 0.5, 0.5, 1, 0, 0);
}
