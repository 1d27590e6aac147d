package io.shunt.coordinator;

import java.util.Map;

/**
 * The scheduling policy and overrides of its defaults. Construction throws {@link IllegalArgumentException} for an
 * unknown policy, key or value.
 */
public record CoordinatorSettings(String policy, Map<String, String> tuning) {
    public static final CoordinatorSettings DEFAULT = new CoordinatorSettings("adaptive", Map.of());

    public CoordinatorSettings {
        tuning = Map.copyOf(tuning);
        SchedulerSettings.parse(policy, tuning);
    }
}
