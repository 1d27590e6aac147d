package io.shunt.query.cost;

import java.util.Map;
import java.util.TreeMap;

/** Overrides of defaults, from the cluster file. Each reader takes its keys, and a key that nobody takes is an error. */
public final class Tuning {
    private final Map<String, String> remainingValues;

    public Tuning(Map<String, String> values) {
        remainingValues = new TreeMap<>(values);
    }

    /** Changes the default of {@code key} for later readers. */
    public void setDefault(String key, long value) {
        remainingValues.putIfAbsent(key, Long.toString(value));
    }

    public double takeNumber(String key, double defaultValue, double minValue) {
        String value = remainingValues.remove(key);
        if (value != null && (!value.matches("\\d+(\\.\\d+)?") || Double.parseDouble(value) < minValue)) {
            throw new IllegalArgumentException(
                    "tuning %s=\"%s\", expected a number of at least %s".formatted(key, value, minValue));
        }
        return value == null ? defaultValue : Double.parseDouble(value);
    }

    long takeNanos(String key, double defaultMillis, double minMillis) {
        return (long) (takeNumber(key, defaultMillis, minMillis) * 1e6);
    }

    int takeCount(String key, int defaultCount) {
        return (int) takeNumber(key, defaultCount, 1);
    }

    public void requireAllTaken() {
        if (!remainingValues.isEmpty()) {
            throw new IllegalArgumentException("unknown tuning keys=" + remainingValues.keySet());
        }
    }
}
