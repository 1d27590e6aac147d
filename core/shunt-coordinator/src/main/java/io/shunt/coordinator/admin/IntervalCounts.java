package io.shunt.coordinator.admin;

import io.shunt.protocol.wire.QueryInterval;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The mutable form of a {@link QueryInterval}. */
final class IntervalCounts {
    final long epochSecond;
    final long[] latencyCounts = new long[QueryStatistics.LATENCY_BOUNDS_MS.size() + 1];
    long missedCount;
    long replannedCount;
    long sweptRowCount;
    long reusedRowCount;

    private final boolean sweep;

    IntervalCounts(long epochSecond, boolean sweep) {
        this.epochSecond = epochSecond;
        this.sweep = sweep;
    }

    /** Returns one interval for each second and kind of query, in order of time. */
    static List<QueryInterval> sumIntervals(Collection<QueryInterval> intervals) {
        Map<QueryInterval, IntervalCounts> sums = new TreeMap<>(
                Comparator.comparingLong(QueryInterval::getEpochSecond).thenComparing(QueryInterval::getSweep));
        for (QueryInterval interval : intervals) {
            sums.computeIfAbsent(interval, _ -> new IntervalCounts(interval.getEpochSecond(), interval.getSweep()))
                    .addInterval(interval);
        }
        return sums.values().stream().map(IntervalCounts::buildInterval).toList();
    }

    void addInterval(QueryInterval interval) {
        missedCount += interval.getMissedCount();
        replannedCount += interval.getReplannedCount();
        sweptRowCount += interval.getSweptRowCount();
        reusedRowCount += interval.getReusedRowCount();
        for (int index = 0; index < Math.min(latencyCounts.length, interval.getLatencyCountsCount()); index++) {
            latencyCounts[index] += interval.getLatencyCounts(index);
        }
    }

    QueryInterval buildInterval() {
        QueryInterval.Builder interval = QueryInterval.newBuilder()
                .setEpochSecond(epochSecond)
                .setSweep(sweep)
                .setMissedCount(missedCount)
                .setReplannedCount(replannedCount)
                .setSweptRowCount(sweptRowCount)
                .setReusedRowCount(reusedRowCount);
        int length = latencyCounts.length;
        while (length > 0 && latencyCounts[length - 1] == 0) {
            length--;
        }
        Arrays.stream(latencyCounts, 0, length).forEach(interval::addLatencyCounts);
        return interval.build();
    }
}
