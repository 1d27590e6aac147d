package io.shunt.cli.demo;

import io.shunt.api.QueryResult;
import io.shunt.api.Verdict;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The outcomes of the queries that ended in some interval. Not thread-safe. */
final class QueryCounts {
    static final String HEADER = " time  queries   p50 ms   max ms  replanned  missed  rule version";

    private final List<Double> latenciesMs = new ArrayList<>();
    private final Map<Verdict, Long> verdictCounts = new EnumMap<>(Verdict.class);
    private int missedCount;
    private int replannedCount;
    private long ruleVersion;

    /** Counts a query, which missed its deadline if {@code result} is null. */
    void add(@Nullable QueryResult result, double latencyMs) {
        latenciesMs.add(latencyMs);
        if (result == null) {
            missedCount++;
            return;
        }
        replannedCount += result.replanCount() > 0 ? 1 : 0;
        ruleVersion = Math.max(ruleVersion, result.ruleVersion());
        result.verdictCounts().forEach((verdict, count) -> verdictCounts.merge(verdict, count, Long::sum));
    }

    String formatRow(long second) {
        return "%3d s  %7d  %7.1f  %7.1f  %9d  %6d  %12d"
                .formatted(
                        second,
                        latenciesMs.size(),
                        getLatencyMs(0.5),
                        getLatencyMs(1),
                        replannedCount,
                        missedCount,
                        ruleVersion);
    }

    String formatSummary() {
        return """
                %,d queries, of which %,d were replanned and %,d missed their deadline.
                Latency: p50 %.1f ms, p99 %.1f ms, max %.1f ms. Verdicts: %,d clear, %,d inspect, %,d block.""".formatted(
                        latenciesMs.size(),
                        replannedCount,
                        missedCount,
                        getLatencyMs(0.5),
                        getLatencyMs(0.99),
                        getLatencyMs(1),
                        verdictCounts.getOrDefault(Verdict.CLEAR, 0L),
                        verdictCounts.getOrDefault(Verdict.INSPECT, 0L),
                        verdictCounts.getOrDefault(Verdict.BLOCK, 0L));
    }

    private double getLatencyMs(double quantile) {
        Collections.sort(latenciesMs);
        return latenciesMs.isEmpty() ? 0 : latenciesMs.get((int) Math.ceil(quantile * latenciesMs.size()) - 1);
    }
}
