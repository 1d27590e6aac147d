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
    static final long SAMPLING_MARGIN_NANOS = SECONDS.toNanos(1);

    private final Workload workload;
    private final long startNanos;
    private final long endNanos;
    private final List<ClassStatistics> classes;
    private final RowCosts offeredRows = new RowCosts();
    private final RowCosts answeredRows = new RowCosts();
    private final RowCosts certainRows = new RowCosts();
    private final RowCosts certainDistinctRows = new RowCosts();

    private long answeredScreenCount;
    private long unconfirmedScreenCount;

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
            offeredRows.addAll(outcome.offeredRows());
            if (outcome.error() == null) {
                answeredRows.addAll(outcome.offeredRows());
            }
        }
        if (outcome.error() == null
                && scheduledNanos >= startNanos + SAMPLING_MARGIN_NANOS
                && scheduledNanos + outcome.latencyNanos() < endNanos - SAMPLING_MARGIN_NANOS) {
            certainRows.addAll(outcome.offeredRows());
            certainDistinctRows.addAll(outcome.newRows());
        }
    }

    void addAnsweredScreen(Query query, boolean isStored) {
        if (contains(query)) {
            answeredScreenCount++;
            unconfirmedScreenCount += isStored ? 0 : 1;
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
        return certainRows.getTotalNanos() / 1e9;
    }

    /** Returns the costs from which {@link StandInWork} computes the hit rates. */
    Report.Reuse describeReuse(boolean isEnabled) {
        return new Report.Reuse(isEnabled, null, null, answeredRows.toSeconds(), certainDistinctRows.toSeconds());
    }

    Report.WindowSummary createSummary() {

        return new Report.WindowSummary(
                startNanos / 1e9,
                (endNanos - startNanos) / 1e9,
                mapClasses(ClassStatistics::createSummary),
                offeredRows.getTotalNanos() / 1e9,
                null,
                ClassStatistics.computeShare(unconfirmedScreenCount, answeredScreenCount));
    }

    <T> Map<String, T> mapClasses(Function<ClassStatistics, T> mapper) {
        Map<String, T> values = new LinkedHashMap<>();
        for (int index = 0; index < classes.size(); index++) {
            values.put(workload.getClassNames().get(index), mapper.apply(classes.get(index)));
        }
        return values;
    }
}
