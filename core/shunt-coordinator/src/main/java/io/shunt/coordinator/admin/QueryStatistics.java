package io.shunt.coordinator.admin;

import io.shunt.api.ErrorCode;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.QueryInterval;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Counts the outcomes and latencies of one type of query: in total for Prometheus, and by second for the console.
 * Recording an answered query allocates nothing. Thread-safe, because HTTP threads record their own queries.
 */
final class QueryStatistics {
    static final List<Double> LATENCY_BOUNDS_MS = List.of(
            1.0, 2.0, 3.0, 5.0, 7.5, 10.0, 15.0, 20.0, 30.0, 50.0, 75.0, 100.0, 150.0, 200.0, 300.0, 500.0, 1000.0,
            2500.0, 10000.0);

    private static final long[] LATENCY_BOUNDS_NANOS = LATENCY_BOUNDS_MS.stream()
            .mapToLong(millis -> (long) (millis * 1e6))
            .toArray();
    static final int HISTORY_SECONDS = 120;

    private final boolean sweep;
    private final long[] latencyCounts = new long[LATENCY_BOUNDS_NANOS.length + 1];
    private final long[] failureCounts = new long[ErrorCode.values().length];
    private final Deque<IntervalCounts> history = new ArrayDeque<>();
    private double latencySumNanos;
    private long missedCount;
    private long replannedCount;

    QueryStatistics(boolean sweep, Metrics metrics) {
        this.sweep = sweep;
        String type = "type=\"" + (sweep ? "sweep" : "screen") + '"';
        DoubleSupplier answeredCount = () -> Arrays.stream(latencyCounts).sum();
        registerGauge(metrics, "queries_total{" + type + ",outcome=\"ANSWERED\"}", answeredCount);
        for (ErrorCode code : ErrorCode.values()) {
            registerGauge(
                    metrics,
                    "queries_total{" + type + ",outcome=\"" + code + "\"}",
                    () -> failureCounts[getIndex(code)]);
        }
        registerGauge(metrics, "queries_missed_total{" + type + "}", () -> missedCount);
        registerGauge(metrics, "queries_replanned_total{" + type + "}", () -> replannedCount);
        for (int index = 0; index < latencyCounts.length; index++) {
            int bucketCount = index + 1;
            String bound = index == LATENCY_BOUNDS_NANOS.length
                    ? "+Inf"
                    : BigDecimal.valueOf(LATENCY_BOUNDS_NANOS[index], 9)
                            .stripTrailingZeros()
                            .toPlainString();
            registerGauge(
                    metrics,
                    "query_duration_seconds_bucket{" + type + ",le=\"" + bound + "\"}",
                    () -> Arrays.stream(latencyCounts, 0, bucketCount).sum());
        }
        registerGauge(metrics, "query_duration_seconds_count{" + type + "}", answeredCount);
        registerGauge(metrics, "query_duration_seconds_sum{" + type + "}", () -> latencySumNanos / 1e9);
    }

    /** Returns whether a query was refused or timed out for a reason other than the caller's own error. */
    static boolean isMiss(Failure failure) {
        return switch (Failures.decodeCode(failure)) {
            case INVALID_ARGUMENT, OUTSIDE_RETENTION, UNAUTHENTICATED, PERMISSION_DENIED, LIMIT_EXCEEDED -> false;
            default -> true;
        };
    }

    synchronized void recordReplannedQuery(long wallTimeMillis) {
        replannedCount++;
        getInterval(wallTimeMillis / 1000).replannedCount++;
    }

    synchronized void recordSweptRows(int rowCount, int reusedRowCount, long wallTimeMillis) {
        IntervalCounts interval = getInterval(wallTimeMillis / 1000);
        interval.sweptRowCount += rowCount;
        interval.reusedRowCount += reusedRowCount;
    }

    synchronized void recordOutcome(long elapsedNanos, @Nullable Failure failure, long wallTimeMillis) {
        IntervalCounts interval = getInterval(wallTimeMillis / 1000);
        if (failure == null) {
            int bucket = 0;
            while (bucket < LATENCY_BOUNDS_NANOS.length && elapsedNanos > LATENCY_BOUNDS_NANOS[bucket]) {
                bucket++;
            }
            latencyCounts[bucket]++;
            interval.latencyCounts[bucket]++;
            latencySumNanos += elapsedNanos;
            return;
        }
        failureCounts[getIndex(Failures.decodeCode(failure))]++;
        if (isMiss(failure)) {
            missedCount++;
            interval.missedCount++;
        }
    }

    /** Returns the seconds of the last two minutes in which a query ended, without the current one. */
    synchronized List<QueryInterval> buildIntervals(long wallTimeMillis) {
        long currentSecond = wallTimeMillis / 1000;
        return history.stream()
                .filter(counts -> counts.epochSecond < currentSecond)
                .filter(counts -> counts.epochSecond >= currentSecond - HISTORY_SECONDS)
                .map(IntervalCounts::buildInterval)
                .toList();
    }

    private void registerGauge(Metrics metrics, String name, DoubleSupplier value) {
        metrics.registerGauge(name, () -> {
            synchronized (this) {
                return value.getAsDouble();
            }
        });
    }

    private IntervalCounts getInterval(long epochSecond) {
        // A thread can read the clock just before another one starts the next second.
        if (history.isEmpty()
                || epochSecond > history.getLast().epochSecond
                || epochSecond < history.getLast().epochSecond - 1) {
            if (history.size() > HISTORY_SECONDS) {
                history.removeFirst();
            }
            history.addLast(new IntervalCounts(epochSecond, sweep));
        }
        return history.getLast();
    }

    @SuppressWarnings("EnumOrdinal") // The index never leaves this process.
    private static int getIndex(ErrorCode code) {
        return code.ordinal();
    }
}
