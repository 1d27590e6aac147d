package io.shunt.workload.generator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.workload.Workload;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Small sweeps of older scans, which test completeness during the faults whatever the workload's own sweeps select. They
 * belong to no class, and together they read {@link #SCAN_SHARE} of the scans once.
 */
public final class LaggedSweeps {
    static final double SCAN_SHARE = 0.01;
    private static final double STATION_SHARE = 0.1;
    private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(250);
    private static final long MIN_LAG_NANOS = MILLISECONDS.toNanos(500);
    private static final long MAX_LAG_NANOS = SECONDS.toNanos(30);
    private static final long MIN_DEADLINE_NANOS = MILLISECONDS.toNanos(500);

    private LaggedSweeps() {}

    /** Returns the sweeps in order of time. A workload without faults has none. */
    public static List<Query.Sweep> createSweeps(ScanGenerator generator) {
        Workload workload = generator.getWorkload();
        if (workload.faults().isEmpty()) {
            return List.of();
        }
        RandomGenerator random = workload.createRandom("lagged sweeps", 0);
        int fleetSize = generator.getStations().size();
        int stationCount = (int) Math.ceil(fleetSize * STATION_SHARE);
        long windowNanos = Math.round(SCAN_SHARE * (double) INTERVAL_NANOS * fleetSize / stationCount);
        // With the longest deadline, a lagged sweep overtakes no query of the workload.
        long deadlineNanos = Math.max(MIN_DEADLINE_NANOS, workload.getMaxDeadlineNanos());
        List<Query.Sweep> sweeps = new ArrayList<>();
        for (long timeNanos = INTERVAL_NANOS; timeNanos < workload.durationNanos(); timeNanos += INTERVAL_NANOS) {
            long maxLagNanos = Math.min(MAX_LAG_NANOS, workload.warmupNanos() + timeNanos - windowNanos);
            if (maxLagNanos < MIN_LAG_NANOS) {
                continue;
            }
            // The lag is log-uniform, so that short faults and long ones both have their rows read.
            double lagFactor = StrictMath.pow((double) maxLagNanos / MIN_LAG_NANOS, random.nextDouble());
            long toNanos = timeNanos - Math.round(lagFactor * (double) MIN_LAG_NANOS);
            var stationIndexes = new BitSet();
            random.ints(0, fleetSize).distinct().limit(stationCount).forEach(stationIndexes::set);
            sweeps.add(new Query.Sweep(
                    Query.NO_CLASS, timeNanos, deadlineNanos, toNanos - windowNanos, toNanos, stationIndexes, null));
        }
        return sweeps;
    }
}
