package io.shunt.workload.report;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Accumulates the outcomes of one query class within one span of the run. */
final class ClassStatistics {
    private static final class Second {
        final Durations latencies = new Durations(2);
        long queryCount;
        long missCount;
    }

    private final long startNanos;
    private final List<Second> seconds;
    private final Durations latencies = new Durations(3);
    private final Map<String, Long> countByError = new TreeMap<>();
    private long lateCount;
    private long floorMissCount;
    private long offeredRowCount;
    private long answeredRowCount;

    ClassStatistics(long startNanos, long endNanos) {
        this.startNanos = startNanos;
        seconds = Stream.generate(Second::new)
                .limit(Math.ceilDiv(endNanos - startNanos, SECONDS.toNanos(1)))
                .toList();
    }

    void add(Outcome outcome) {
        Second second = seconds.get((int) NANOSECONDS.toSeconds(outcome.query().scheduledNanos() - startNanos));
        // A quick refusal counts at its deadline, so that shedding load cannot improve a percentile.
        long latencyNanos = Math.max(
                outcome.latencyNanos(), outcome.isMiss() ? outcome.query().deadlineNanos() : 0);
        latencies.add(latencyNanos);
        second.latencies.add(latencyNanos);
        second.queryCount++;
        offeredRowCount += outcome.offeredRows().getRowCount();
        if (!outcome.isMiss()) {
            answeredRowCount += outcome.offeredRows().getRowCount();
            return;
        }
        second.missCount++;
        if (outcome.error() == null) {
            lateCount++;
        } else {
            countByError.merge(outcome.error().name(), 1L, Long::sum);
        }
    }

    void addFloorMiss() {
        floorMissCount++;
    }

    Report.ClassSummary createSummary() {
        long queryCount =
                seconds.stream().mapToLong(second -> second.queryCount).sum();
        long missCount = seconds.stream().mapToLong(second -> second.missCount).sum();
        long timeoutCount = countByError.getOrDefault(ErrorCode.DEADLINE_EXCEEDED.name(), 0L);
        return new Report.ClassSummary(
                queryCount,
                missCount,
                missCount - timeoutCount - lateCount,
                timeoutCount,
                lateCount,
                computeShare(missCount, queryCount),
                seconds.stream()
                        .mapToDouble(second -> computeShare(second.missCount, second.queryCount))
                        .max()
                        .orElse(0),
                offeredRowCount,
                answeredRowCount,
                latencies.getPercentiles(),
                countByError,
                floorMissCount,
                Map.of());
    }

    Report.ClassSeries createSeries() {
        List<Report.Percentiles> percentiles = seconds.stream()
                .map(second -> second.latencies.getPercentiles())
                .toList();
        return new Report.ClassSeries(
                seconds.stream().map(second -> second.queryCount).toList(),
                seconds.stream().map(second -> second.missCount).toList(),
                percentiles.stream().map(Report.Percentiles::p50).toList(),
                percentiles.stream().map(Report.Percentiles::p99).toList(),
                percentiles.stream().map(Report.Percentiles::max).toList());
    }

    /** Returns 0 if {@code totalCount} is 0. */
    static double computeShare(long count, long totalCount) {
        return totalCount == 0 ? 0 : (double) count / totalCount;
    }
}
