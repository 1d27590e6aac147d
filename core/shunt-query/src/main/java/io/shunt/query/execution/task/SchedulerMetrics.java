package io.shunt.query.execution.task;

import static java.util.Objects.requireNonNull;

import io.shunt.protocol.metrics.Metrics;
import io.shunt.query.execution.pipeline.BatchTask;
import io.shunt.query.plan.Fragment;
import io.shunt.query.replan.Trigger;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** Counts replans, and compares the predicted with the actual times of batches. */
public final class SchedulerMetrics {
    private final Map<Trigger, LongAdder> replanCounts = new EnumMap<>(Trigger.class);
    private final FragmentCounters scoreCounters;
    private final FragmentCounters joinCounters;
    private final FragmentCounters fusedCounters;

    private record FragmentCounters(
            LongAdder completed, LongAdder predictedMicros, LongAdder actualMicros, LongAdder errorMicros) {
        static FragmentCounters register(Metrics metrics, String operator) {
            String labels = "{operator=\"" + operator + "\"}";
            return new FragmentCounters(
                    metrics.getCounter("fragments_completed_total" + labels),
                    metrics.getCounter("fragment_predicted_microseconds_total" + labels),
                    metrics.getCounter("fragment_actual_microseconds_total" + labels),
                    metrics.getCounter("fragment_error_microseconds_total" + labels));
        }
    }

    public SchedulerMetrics(Metrics metrics) {
        for (Trigger trigger : Trigger.values()) {
            replanCounts.put(trigger, metrics.getCounter("replans_total{trigger=\"" + trigger.getLabel() + "\"}"));
        }
        scoreCounters = FragmentCounters.register(metrics, "score");
        joinCounters = FragmentCounters.register(metrics, "join");
        fusedCounters = FragmentCounters.register(metrics, "score_join");
    }

    public void recordReplan(Trigger trigger) {
        requireNonNull(replanCounts.get(trigger)).increment();
    }

    void recordCompletion(BatchTask task, long actualNanos) {
        Fragment fragment = task.getFragment();
        FragmentCounters counters =
                !fragment.hasJoin() ? scoreCounters : fragment.getScorerCount() == 0 ? joinCounters : fusedCounters;
        long predictedNanos = (long) task.getPredictedNanos();
        counters.completed().increment();
        counters.predictedMicros().add(predictedNanos / 1_000);
        counters.actualMicros().add(actualNanos / 1_000);
        counters.errorMicros().add(Math.abs(actualNanos - predictedNanos) / 1_000);
    }
}
