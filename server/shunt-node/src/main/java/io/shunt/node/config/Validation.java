package io.shunt.node.config;

import io.shunt.protocol.Topology;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks that the records of the cluster file share. Each throws {@link IllegalArgumentException}. */
final class Validation {
    private Validation() {}

    static void check(boolean condition, Supplier<String> message) {
        if (!condition) {
            throw new IllegalArgumentException(message.get());
        }
    }

    static void checkPresent(String field, @Nullable Object value) {
        check(value != null, () -> field + " is required");
    }

    static void checkName(String field, String value) {
        checkPresent(field, value);
        check(
                Topology.NAME_PATTERN.matcher(value).matches(),
                () -> "%s=\"%s\", expected a name that matches %s".formatted(field, value, Topology.NAME_PATTERN));
    }

    static void checkRange(String field, double value, long min, long max) {
        check(value >= min && value <= max, () -> "%s=%s, expected %d to %d".formatted(field, value, min, max));
    }

    static <T> void checkDistinct(String description, Stream<T> values) {
        Set<T> seen = new HashSet<>();
        values.forEach(value -> check(seen.add(value), () -> "%s \"%s\" appears twice".formatted(description, value)));
    }
}
