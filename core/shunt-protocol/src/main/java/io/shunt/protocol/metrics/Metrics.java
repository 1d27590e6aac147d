package io.shunt.protocol.metrics;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BinaryOperator;
import java.util.function.DoubleSupplier;

/**
 * The counters and gauges of one node. A name follows Prometheus conventions without the {@code shunt_} prefix, and
 * can have labels: {@code replans_total{trigger="time"}}.
 */
public final class Metrics {
    /** The gauges of a coordinator's event loops that do not add up. */
    private static final Map<String, BinaryOperator<Double>> MERGER_BY_NAME = Map.of(
            "ready", Math::min,
            "rule_version", Math::max,
            "event_loop_max_cycle_seconds", Math::max,
            "suspect_workers", Math::max,
            "quarantined_rows", Math::max);

    private final Map<String, LongAdder> counters = new ConcurrentHashMap<>();
    private final Map<String, DoubleSupplier> gauges = new ConcurrentHashMap<>();

    /** Returns the counter with this name, which any thread may increment. */
    public LongAdder getCounter(String name) {
        return counters.computeIfAbsent(name, _ -> new LongAdder());
    }

    public void registerGauge(String name, DoubleSupplier gauge) {
        gauges.put(name, gauge);
    }

    /** Returns the snapshot of a process from those of its event loops. */
    public static SortedMap<String, Double> mergeSnapshots(List<? extends Map<String, Double>> snapshots) {
        SortedMap<String, Double> values = new TreeMap<>();
        for (Map<String, Double> snapshot : snapshots) {
            snapshot.forEach(
                    (name, value) -> values.merge(name, value, MERGER_BY_NAME.getOrDefault(name, Double::sum)));
        }
        return values;
    }

    /** Reads every value. Only the event loop calls it, because gauges read the state machines. */
    public SortedMap<String, Double> takeSnapshot() {
        SortedMap<String, Double> values = new TreeMap<>();
        counters.forEach((name, counter) -> values.put(name, counter.doubleValue()));
        gauges.forEach((name, gauge) -> values.put(name, gauge.getAsDouble()));
        return values;
    }
}
