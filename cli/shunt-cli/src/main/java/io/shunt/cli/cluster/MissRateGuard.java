package io.shunt.cli.cluster;

import io.shunt.protocol.wire.FleetStatus;
import io.shunt.protocol.wire.QueryInterval;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Compares the miss rates that the coordinators report during a batch with those before the first batch. */
final class MissRateGuard {
    /** Fewer misses are no evidence, because one pause of a node can cause them. */
    private static final long MIN_MISS_COUNT = 10;

    /** A miss rate that was already high varies by more than any fixed allowance. */
    private static final double BASELINE_FACTOR = 2;

    private record Counts(long missedCount, long queryCount) {
        static Counts sum(FleetStatus status, boolean isSweep, long fromSecond) {
            long missedCount = 0;
            long answeredCount = 0;
            for (QueryInterval interval : status.getIntervalsList()) {
                if (interval.getSweep() == isSweep && interval.getEpochSecond() >= fromSecond) {
                    missedCount += interval.getMissedCount();
                    answeredCount += interval.getLatencyCountsList().stream()
                            .mapToLong(Long::longValue)
                            .sum();
                }
            }
            return new Counts(missedCount, missedCount + answeredCount);
        }

        double getMissRate() {
            return (double) missedCount / Math.max(1, queryCount);
        }
    }

    private final FleetStatus baseline;
    private final double maxIncrease;

    /** {@code maxIncrease} is a share of the queries. */
    MissRateGuard(FleetStatus baseline, double maxIncrease) {
        this.baseline = baseline;
        this.maxIncrease = maxIncrease;
    }

    /** Describes a rise among the queries that have ended since the wall time {@code fromMillis}. */
    Optional<String> findIncrease(FleetStatus status, long fromMillis) {
        for (boolean isSweep : List.of(false, true)) {
            double previousRate = Counts.sum(baseline, isSweep, 0).getMissRate();
            Counts counts = Counts.sum(status, isSweep, fromMillis / 1000);
            if (counts.missedCount() >= MIN_MISS_COUNT
                    && counts.getMissRate() > BASELINE_FACTOR * previousRate + maxIncrease) {
                return Optional.of(String.format(
                        Locale.ROOT,
                        "%d of %d %s missed during the last batch (%.3f%%, against %.3f%% before); see shunt status, and then resume or roll back",
                        counts.missedCount(),
                        counts.queryCount(),
                        isSweep ? "sweeps" : "screens",
                        100 * counts.getMissRate(),
                        100 * previousRate));
            }
        }
        return Optional.empty();
    }
}
