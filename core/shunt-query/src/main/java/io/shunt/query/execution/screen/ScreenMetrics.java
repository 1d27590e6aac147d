package io.shunt.query.execution.screen;

import static java.util.Objects.requireNonNull;

import io.shunt.protocol.metrics.Metrics;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** Sums the time from each screen's arrival to each of its stages, which shows what its latency consists of. */
public final class ScreenMetrics {
    enum Stage {
        PINNED,
        JOINED,
        WRITE_SENT,
        STORED,
        ANSWERED
    }

    private final Map<Stage, LongAdder> microsByStage = new EnumMap<>(Stage.class);

    public ScreenMetrics(Metrics metrics) {
        for (Stage stage : Stage.values()) {
            String label = stage.name().toLowerCase(Locale.ROOT);
            microsByStage.put(stage, metrics.getCounter("screen_stage_microseconds_total{stage=\"" + label + "\"}"));
        }
    }

    void recordStage(Stage stage, long elapsedNanos) {
        requireNonNull(microsByStage.get(stage)).add(elapsedNanos / 1_000);
    }
}
