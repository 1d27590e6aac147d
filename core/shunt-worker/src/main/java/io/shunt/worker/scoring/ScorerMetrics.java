package io.shunt.worker.scoring;

import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.wire.ScoreFailure;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;

/** The counters of one scorer name, which all its versions share. */
final class ScorerMetrics {
    private final Metrics metrics;
    private final LongAdder batchCount;
    private final LongAdder rowCount;
    private final LongAdder cpuNanos;
    private final LongAdder wallNanos;
    private final LongAdder failedRowCount;

    ScorerMetrics(Metrics metrics, String scorerName) {
        this.metrics = metrics;
        String label = "{scorer=\"" + scorerName + "\"}";
        batchCount = metrics.getCounter("scorer_batches_total" + label);
        rowCount = metrics.getCounter("scorer_rows_total" + label);
        cpuNanos = metrics.getCounter("scorer_cpu_nanos_total" + label);
        wallNanos = metrics.getCounter("scorer_wall_nanos_total" + label);
        failedRowCount = metrics.getCounter("scorer_row_failures_total" + label);
    }

    void recordBatch(BatchResult result) {
        batchCount.increment();
        rowCount.add(result.getEndIndex());
        cpuNanos.add(result.cpuNanos);
        wallNanos.add(result.wallNanos);
    }

    void recordFailure(ScoreFailure failure) {
        failedRowCount.increment();
        countCause(metrics, failure);
    }

    static void countCause(Metrics metrics, ScoreFailure failure) {
        metrics.getCounter("scorer_failures_total{cause=\""
                        + failure.getCause().name().toLowerCase(Locale.ROOT) + "\"}")
                .increment();
    }
}
