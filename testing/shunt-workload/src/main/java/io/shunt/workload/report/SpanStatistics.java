package io.shunt.workload.report;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.workload.Workload;
import io.shunt.workload.generator.Query;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Accumulates the queries that were scheduled within the whole run or within one report window. */
final class SpanStatistics {
    /** Covers a reading of the nodes' counters that is late, or on another host's clock. */
    private static final long SAMPLING_MARGIN_NANOS = SECONDS.toNanos(1);

    private final Workload workload;
    private final long startNanos;
    private final long endNanos;
    private final List<ClassStatistics> classes;
    private double costFactorSum;
    private double answeredCostFactorSum;

    SpanStatistics(Workload workload, long startNanos, long endNanos) {
        this.workload = workload;
        this.startNanos = Math.min(startNanos, workload.durationNanos());
        this.endNanos = Math.min(endNanos, workload.durationNanos());
        classes = workload.getClassNames().stream()
                .map(_ -> new ClassStatistics(this.startNanos, this.endNanos))
                .toList();
    }

    void add(Outcome outcome) {
        long scheduledNanos = outcome.query().scheduledNanos();
        if (contains(outcome.query())) {
            if (outcome.query().classIndex() != Query.NO_CLASS) {
                classes.get(outcome.query().classIndex()).add(outcome);
            }
            costFactorSum += outcome.costFactorSum();
        }
        if (outcome.error() == null
                && scheduledNanos >= startNanos + SAMPLING_MARGIN_NANOS
                && scheduledNanos + outcome.latencyNanos() < endNanos - SAMPLING_MARGIN_NANOS) {
            answeredCostFactorSum += outcome.costFactorSum();
        }
    }

    void addFloorMiss(Query query) {
        if (contains(query)) {
            classes.get(query.classIndex()).addFloorMiss();
        }
    }

    private boolean contains(Query query) {
        return startNanos <= query.scheduledNanos() && query.scheduledNanos() < endNanos;
    }

    /** Returns the stand-in cost of the results that were certainly computed within this span. */
    double getAnsweredCpuSeconds() {
        return toCpuSeconds(answeredCostFactorSum);
    }

    private double toCpuSeconds(double factorSum) {
        return factorSum
                * (double) (workload.cost().scoreNanos() + workload.cost().joinNanos())
                / 1e9;
    }

    Report.WindowSummary createSummary() {

        return new Report.WindowSummary(
                startNanos / 1e9,
                (endNanos - startNanos) / 1e9,
                mapClasses(ClassStatistics::createSummary),
                toCpuSeconds(costFactorSum),
                null);
    }

    <T> Map<String, T> mapClasses(Function<ClassStatistics, T> mapper) {
        Map<String, T> values = new LinkedHashMap<>();
        for (int index = 0; index < classes.size(); index++) {
            values.put(workload.getClassNames().get(index), mapper.apply(classes.get(index)));
        }
        return values;
    }
}
