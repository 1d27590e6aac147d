package io.shunt.worker.scoring;

import io.shunt.protocol.KeptScorerVersions;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.wire.ScoreFailure;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;

/** The counters of one scorer of one version. */
final class ScorerMetrics {
    /** The upper bounds of the histogram of batch latencies, in nanoseconds. */
    private static final List<Long> BATCH_BOUNDS = List.of(
            1_000_000L,
            3_000_000L,
            10_000_000L,
            30_000_000L,
            100_000_000L,
            300_000_000L,
            1_000_000_000L,
            Long.MAX_VALUE);

    private final Metrics metrics;
    private final List<LongAdder> bucketCounts;
    private final LongAdder batchCount;
    private final LongAdder rowCount;
    private final LongAdder cpuNanos;
    private final LongAdder wallNanos;
    private final LongAdder failedRowCount;

    ScorerMetrics(Metrics metrics, String scorerName, long scorerDigest) {
        this.metrics = metrics;
        String labels =
                "scorer=\"%s\",digest=\"%s\"".formatted(scorerName, KeptScorerVersions.formatDigest(scorerDigest));
        String label = "{" + labels + "}";
        bucketCounts = BATCH_BOUNDS.stream()
                .map(bound -> metrics.getCounter("scorer_batch_nanos_bucket{%s,le=\"%s\"}"
                        .formatted(labels, bound == Long.MAX_VALUE ? "+Inf" : bound)))
                .toList();
        metrics.registerGauge(
                "scorer_batch_nanos_sum" + label, metrics.getCounter("scorer_wall_nanos_total" + label)::sum);
        metrics.registerGauge(
                "scorer_batch_nanos_count" + label, metrics.getCounter("scorer_batches_total" + label)::sum);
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
        for (int index = BATCH_BOUNDS.size() - 1; index >= 0 && result.wallNanos <= BATCH_BOUNDS.get(index); index--) {
            bucketCounts.get(index).increment();
        }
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
