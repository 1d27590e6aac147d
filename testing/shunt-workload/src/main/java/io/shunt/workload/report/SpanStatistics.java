package io.shunt.workload.report;

import io.shunt.workload.Workload;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Accumulates the queries that were scheduled within the whole run or within one report window. */
final class SpanStatistics {
    private final Workload workload;
    private final long startNanos;
    private final long endNanos;
    private final List<ClassStatistics> classes;
    private double costFactorSum;

    SpanStatistics(Workload workload, long startNanos, long endNanos) {
        this.workload = workload;
        this.startNanos = Math.min(startNanos, workload.durationNanos());
        this.endNanos = Math.min(endNanos, workload.durationNanos());
        classes = workload.queries().stream()
                .map(_ -> new ClassStatistics(this.startNanos, this.endNanos))
                .toList();
    }

    void add(Outcome outcome) {
        long scheduledNanos = outcome.query().scheduledNanos();
        if (startNanos <= scheduledNanos && scheduledNanos < endNanos) {
            classes.get(outcome.query().classIndex()).add(outcome);
            costFactorSum += outcome.costFactorSum();
        }
    }

    Report.WindowSummary createSummary() {
        double offeredNanos = costFactorSum
                * (double) (workload.cost().scoreNanos() + workload.cost().joinNanos());
        return new Report.WindowSummary(
                startNanos / 1e9,
                (endNanos - startNanos) / 1e9,
                mapClasses(ClassStatistics::createSummary),
                offeredNanos / 1e9,
                null);
    }

    <T> Map<String, T> mapClasses(Function<ClassStatistics, T> mapper) {
        Map<String, T> values = new LinkedHashMap<>();
        for (int index = 0; index < classes.size(); index++) {
            values.put(workload.queries().get(index).name(), mapper.apply(classes.get(index)));
        }
        return values;
    }
}
