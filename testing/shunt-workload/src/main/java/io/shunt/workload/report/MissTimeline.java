package io.shunt.workload.report;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;

/** Divides the span of one query among causes. Times are milliseconds since its scheduled send time. */
final class MissTimeline {
    private final NavigableMap<Double, MissCause> causeByStartMs = new TreeMap<>();
    private final double endMs;

    MissTimeline(MissCause initialCause, double endMs) {
        this.endMs = endMs;
        causeByStartMs.put(0.0, initialCause);
    }

    /** Replaces the cause of an interval. */
    void assign(MissCause cause, double fromMs, double toMs) {
        double low = Math.max(0, fromMs);
        double high = Math.min(endMs, toMs);
        if (low < high) {
            causeByStartMs.put(
                    high, requireNonNull(causeByStartMs.floorEntry(high)).getValue());
            causeByStartMs.subMap(low, high).clear();
            causeByStartMs.put(low, cause);
        }
    }

    /** Returns the total of each cause by its label, in descending order. */
    SequencedMap<String, Double> sumMillis() {
        Map<MissCause, Double> totals = new EnumMap<>(MissCause.class);
        causeByStartMs.forEach((startMs, cause) -> totals.merge(
                cause, Objects.requireNonNullElse(causeByStartMs.higherKey(startMs), endMs) - startMs, Double::sum));
        SequencedMap<String, Double> millisByLabel = new LinkedHashMap<>();
        totals.entrySet().stream()
                .sorted(Map.Entry.<MissCause, Double>comparingByValue().reversed())
                .forEachOrdered(
                        total -> millisByLabel.put(total.getKey().getLabel(), Math.rint(total.getValue() * 10) / 10));
        return millisByLabel;
    }
}
