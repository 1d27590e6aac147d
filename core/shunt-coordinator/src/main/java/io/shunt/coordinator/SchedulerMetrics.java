package io.shunt.coordinator;

import static java.util.Objects.requireNonNull;

import io.shunt.planner.Fragment;
import io.shunt.planner.Operator;
import io.shunt.planner.Trigger;
import io.shunt.protocol.Metrics;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;

/** Counts replans, and compares predicted with actual fragment times. */
final class SchedulerMetrics {
    private final Map<Trigger, LongAdder> replanCounts = new EnumMap<>(Trigger.class);
    private final Map<Operator, OperatorCounters> countersByOperator = new EnumMap<>(Operator.class);

    private record OperatorCounters(
            LongAdder completed, LongAdder predictedMicros, LongAdder actualMicros, LongAdder errorMicros) {}

    SchedulerMetrics(Metrics metrics) {
        for (Trigger trigger : Trigger.values()) {
            if (trigger != Trigger.INITIAL) {
                replanCounts.put(trigger, metrics.getCounter("replans_total{trigger=\"" + trigger.getLabel() + "\"}"));
            }
        }
        for (Operator operator : List.of(Operator.SCORE, Operator.JOIN, Operator.SCORE_JOIN)) {
            Function<String, LongAdder> getCounter =
                    name -> metrics.getCounter(name + "{operator=\"" + operator.getLabel() + "\"}");
            countersByOperator.put(
                    operator,
                    new OperatorCounters(
                            getCounter.apply("fragments_completed_total"),
                            getCounter.apply("fragment_predicted_microseconds_total"),
                            getCounter.apply("fragment_actual_microseconds_total"),
                            getCounter.apply("fragment_error_microseconds_total")));
        }
    }

    void recordReplan(Trigger trigger) {
        requireNonNull(replanCounts.get(trigger)).increment();
    }

    void recordCompletion(Fragment<?> fragment, long actualNanos) {
        OperatorCounters counters = countersByOperator.get(fragment.operator());
        if (counters != null) {
            counters.completed().increment();
            counters.predictedMicros().add(fragment.durationNanos() / 1_000);
            counters.actualMicros().add(actualNanos / 1_000);
            counters.errorMicros().add(Math.abs(actualNanos - fragment.durationNanos()) / 1_000);
        }
    }
}
