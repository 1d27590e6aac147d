package io.shunt.workload.generator;

import io.shunt.api.Conditions;
import io.shunt.api.OnScoreError;
import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.api.SweepRequest;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A request of the arrival schedule. Its latency and its deadline run from {@link #scheduledNanos}. */
public sealed interface Query {
    /** The class index of a request that is checked but belongs to no class of the report. */
    int NO_CLASS = -1;

    /** Returns the index in the workload's {@code queries}, or {@link #NO_CLASS}. */
    int classIndex();

    long scheduledNanos();

    long deadlineNanos();

    /**
     * Scans of one stream in consecutive microseconds. With {@link #NO_CLASS}, they are stored without screening.
     *
     * @param isResend whether an earlier query had the same scans
     */
    record Screen(
            int classIndex, long scheduledNanos, long deadlineNanos, long firstScanId, int scanCount, boolean isResend)
            implements Query {
        public LongStream getScanIds(ScanGenerator generator) {
            return IntStream.range(0, scanCount).mapToLong(offset -> generator.advanceScanId(firstScanId, offset));
        }

        public List<Scan> createScans(ScanGenerator generator) {
            var scans = new Scan[scanCount];
            Arrays.setAll(scans, offset -> generator.createScan(generator.advanceScanId(firstScanId, offset)));
            return List.of(scans);
        }

        public ScreenRequest createRequest(ScanGenerator generator) {
            return new ScreenRequest(createScans(generator), Duration.ofNanos(deadlineNanos));
        }
    }

    /**
     * A sweep that lists all rows.
     *
     * @param stationIndexes never modified
     * @param maxWeightG the filter, or null for none
     */
    record Sweep(
            int classIndex,
            long scheduledNanos,
            long deadlineNanos,
            long fromNanos,
            long toNanos,
            BitSet stationIndexes,
            @Nullable Long maxWeightG)
            implements Query {
        public SweepRequest createRequest(ScanGenerator generator) {
            return new SweepRequest(
                    generator.toInstant(fromNanos),
                    generator.toInstant(toNanos),
                    stationIndexes.stream()
                            .mapToObj(generator.getStations()::get)
                            .toList(),
                    maxWeightG == null
                            ? null
                            : Conditions.builder().maxWeightG(maxWeightG).build(),
                    /* includeAll= */ true,
                    Duration.ofNanos(deadlineNanos),
                    /* explain= */ false,
                    /* includeScans= */ false,
                    // A sweep for the checker alone is useful only with a result.
                    classIndex == NO_CLASS && !generator.getPoisonScanIds().isEmpty()
                            ? OnScoreError.LIST
                            : OnScoreError.FAIL);
        }
    }
}
