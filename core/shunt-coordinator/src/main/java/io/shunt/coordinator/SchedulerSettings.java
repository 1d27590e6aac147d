package io.shunt.coordinator;

import io.shunt.planner.Policy;
import io.shunt.planner.Tuning;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The parsed form of {@link CoordinatorSettings}.
 *
 * @param tickNanos how often the running queries are checked
 * @param batchIntervalNanos how often a busy coordinator starts a batch of queries, unless their deadlines need more
 * @param minSilenceNanos how long a probe may go unanswered, on top of the network's usual delay
 * @param forcedCheckpoint for tests: every query is replanned when it first reaches this checkpoint
 */
record SchedulerSettings(
        Policy policy,
        long tickNanos,
        long batchIntervalNanos,
        long minSilenceNanos,

        @Nullable Checkpoint forcedCheckpoint) {
    static SchedulerSettings parse(String policyName, Map<String, String> values) {
        Tuning tuning = new Tuning(values);
        String checkpoint = tuning.takeChoice("force_replan", "", List.of("input", "scored", "joined"));
        SchedulerSettings settings = new SchedulerSettings(
                Policy.parse(policyName, tuning),
                (long) (Math.max(0.1, tuning.takeNumber("tick_ms", 4)) * 1e6),
                (long) (tuning.takeNumber("batch_ms", 16) * 1e6),
                (long) (tuning.takeNumber("silence_ms", 10) * 1e6),
                checkpoint.isEmpty() ? null : Checkpoint.valueOf(checkpoint.toUpperCase(Locale.ROOT)));
        tuning.requireAllTaken();
        return settings;
    }
}
