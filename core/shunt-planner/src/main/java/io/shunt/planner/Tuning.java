package io.shunt.planner;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Overrides of scheduler defaults. Each reader takes its keys, and a key that nobody takes is an error. */
public final class Tuning {
    private final Map<String, String> remainingValues;

    public Tuning(Map<String, String> values) {
        remainingValues = new TreeMap<>(values);
    }

    public String takeChoice(String key, String defaultValue, List<String> choices) {
        String value = remainingValues.remove(key);
        if (value != null && !choices.contains(value)) {
            throw new IllegalArgumentException("tuning %s=\"%s\", expected one of %s".formatted(key, value, choices));
        }
        return value == null ? defaultValue : value;
    }

    public boolean takeBoolean(String key, boolean defaultValue) {
        return takeChoice(key, String.valueOf(defaultValue), List.of("true", "false"))
                .equals("true");
    }

    public double takeNumber(String key, double defaultValue) {
        String value = remainingValues.remove(key);
        if (value != null && !value.matches("\\d+(\\.\\d+)?")) {
            throw new IllegalArgumentException("tuning %s=\"%s\", expected a number".formatted(key, value));
        }
        return value == null ? defaultValue : Double.parseDouble(value);
    }

    public void requireAllTaken() {
        if (!remainingValues.isEmpty()) {
            throw new IllegalArgumentException("unknown tuning keys=" + remainingValues.keySet());
        }
    }
}
