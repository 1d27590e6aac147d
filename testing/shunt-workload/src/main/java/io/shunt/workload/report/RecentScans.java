package io.shunt.workload.report;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.workload.generator.Query;
import io.shunt.workload.generator.ScanGenerator;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** The ids of recently sent scans, from which the offered rows of a sweep without a result are counted. */
final class RecentScans {
    private static final long BUCKET_NANOS = MILLISECONDS.toNanos(20);

    private final ScanGenerator generator;
    private final long lookbackNanos;
    private final NavigableMap<Long, List<Long>> scanIdsByBucket = new TreeMap<>();

    RecentScans(ScanGenerator generator, long lookbackNanos) {
        this.generator = generator;
        this.lookbackNanos = lookbackNanos;
    }

    void add(Query.Screen screen) {
        if (!screen.isResend()) {
            screen.getScanIds(generator)
                    .forEach(scanId -> scanIdsByBucket
                            .computeIfAbsent(getBucket(generator.getTimeNanos(scanId)), _ -> new ArrayList<>())
                            .add(scanId));
            while (scanIdsByBucket.size() > 1
                    && scanIdsByBucket.firstKey() < getBucket(screen.scheduledNanos() - lookbackNanos)) {
                scanIdsByBucket.pollFirstEntry();
            }
        }
    }

    LongStream findScanIds(Query.Sweep sweep) {
        Long maxWeightG = sweep.maxWeightG();
        return scanIdsByBucket
                .subMap(getBucket(sweep.fromNanos()), true, getBucket(sweep.toNanos()), true)
                .values()
                .stream()
                .flatMap(List::stream)
                .mapToLong(Long::longValue)
                .filter(scanId -> sweep.stationIndexes().get(generator.getStationIndex(scanId))
                        && generator.getTimeNanos(scanId) >= sweep.fromNanos()
                        && generator.getTimeNanos(scanId) < sweep.toNanos())
                .filter(scanId -> maxWeightG == null
                        || requireNonNull(generator.createScan(scanId).weightG()) <= maxWeightG);
    }

    private static long getBucket(long timeNanos) {
        return Math.floorDiv(timeNanos, BUCKET_NANOS);
    }
}
