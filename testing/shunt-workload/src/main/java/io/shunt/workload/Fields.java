package io.shunt.workload;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/**
 * Typed access to one JSON object of a workload file. Every error is an {@link IllegalArgumentException} that names the
 * field's path. Wherever one number is read, the file may give a range, from which the seed draws once.
 */
final class Fields {
    private static final double MAX_DURATION_NANOS = Duration.ofDays(7).toNanos();
    private static final int MAX_QUOTED_LENGTH = 60;

    private final JsonNode object;
    private final String path;
    private final long seed;

    Fields(JsonNode object, String path, long seed) {
        if (!object.isObject()) {
            throw createError(path.isEmpty() ? "workload" : path, object, "an object");
        }
        this.object = object;
        this.path = path;
        this.seed = seed;
    }

    /** Refuses every field that is not in {@code names}, which are separated by spaces. */
    Fields allow(String names) {
        List<String> allowed = List.of(names.trim().split(" +", -1));
        for (String name : object.propertyNames()) {
            if (!allowed.contains(name)) {
                throw new IllegalArgumentException(
                        "unknown field " + getPath(name) + ", expected one of: " + String.join(", ", allowed));
            }
        }
        return this;
    }

    boolean has(String name) {
        return object.has(name);
    }

    /** Refuses the field {@code name}, present or absent, unless {@code condition} holds. */
    void require(boolean condition, String name, String expected) {
        if (!condition) {
            throw createError(getPath(name), object.get(name), expected);
        }
    }

    /** Returns a nested object, which is empty if the field is absent. */
    Fields getObject(String name) {
        return new Fields(has(name) ? object.get(name) : JsonNodeFactory.instance.objectNode(), getPath(name), seed);
    }

    <T> List<T> getObjects(String name, Function<Fields, T> reader) {
        require(!has(name) || object.get(name).isArray(), name, "a list");
        return getList(name, (fields, itemName) -> reader.apply(fields.getObject(itemName)));
    }

    /** Reads a list, or a single value as a list of one. */
    <T> List<T> getList(String name, BiFunction<Fields, String, T> reader) {
        JsonNode value = object.get(name);
        if (value == null) {
            return List.of();
        }
        if (!value.isArray()) {
            return List.of(reader.apply(this, name));
        }
        List<T> items = new ArrayList<>();
        for (JsonNode item : value) {
            String itemName = name + "[" + items.size() + "]";
            var holder = JsonNodeFactory.instance.objectNode().set(itemName, item);
            items.add(reader.apply(new Fields(holder, path, seed), itemName));
        }
        return List.copyOf(items);
    }

    String getText(String name) {
        JsonNode value = object.path(name);
        require(value.isString() && !value.stringValue().isBlank(), name, "a string that is not blank");
        return value.stringValue();
    }

    String getChoice(String name, String... choices) {
        JsonNode value = object.path(name);
        require(
                value.isString() && List.of(choices).contains(value.stringValue()),
                name,
                "one of: " + String.join(", ", choices));
        return value.stringValue();
    }

    <E extends Enum<E>> E getEnum(String name, Class<E> type) {
        String[] choices = Stream.of(type.getEnumConstants())
                .map(constant -> constant.name().toLowerCase(Locale.ROOT))
                .toArray(String[]::new);
        return Enum.valueOf(type, getChoice(name, choices).toUpperCase(Locale.ROOT));
    }

    /** Returns false if the field is absent. */
    boolean getBoolean(String name) {
        require(!has(name) || object.get(name).isBoolean(), name, "true or false");
        return has(name) && object.get(name).booleanValue();
    }

    Range getRange(String name, double min, double max) {
        JsonNode value = object.path(name);
        boolean isPair = value.isArray() && value.size() == 2;
        JsonNode low = isPair ? value.get(0) : value;
        JsonNode high = isPair ? value.get(1) : value;
        require(low.isNumber() && high.isNumber(), name, "a number or [low, high]");
        var range =
                new Range(low.numberValue().doubleValue(), high.numberValue().doubleValue());
        require(range.low() <= range.high(), name, "low <= high");
        require(range.low() >= min && range.high() <= max, name, formatNumber(min) + " to " + formatNumber(max));
        return range;
    }

    Range getRange(String name, double min, double max, double defaultValue) {
        return has(name) ? getRange(name, min, max) : Range.of(defaultValue);
    }

    double getNumber(String name, double min, double max) {
        return getRange(name, min, max).draw(createRandom(name));
    }

    double getNumber(String name, double min, double max, double defaultValue) {
        return has(name) ? getNumber(name, min, max) : defaultValue;
    }

    int getCount(String name, int min, int max) {
        Range range = getRange(name, min, max);
        require(range.low() % 1 == 0 && range.high() % 1 == 0, name, "an integer");
        return range.drawCount(createRandom(name));
    }

    int getCount(String name, int min, int max, int defaultValue) {
        return has(name) ? getCount(name, min, max) : defaultValue;
    }

    /** Converts a duration of either sign to nanoseconds, from the unit that ends its name. */
    Range getSignedNanosRange(String name) {
        double unitNanos = getUnitNanos(name);
        return getRange(name, -MAX_DURATION_NANOS / unitNanos, MAX_DURATION_NANOS / unitNanos)
                .multiply(unitNanos);
    }

    Range getNanosRange(String name) {
        Range range = getSignedNanosRange(name);
        require(range.low() >= 0, name, "at least 0");
        return range;
    }

    Range getNanosRange(String name, long defaultNanos) {
        return has(name) ? getNanosRange(name) : Range.of((double) defaultNanos);
    }

    /** Reads a duration that must be at least a millisecond on average, which bounds the rate of what it repeats. */
    Range getPeriodNanosRange(String name) {
        Range range = getNanosRange(name);
        require(range.getMean() >= 1e6, name, "at least 1 ms");
        return range;
    }

    long getNanos(String name) {
        return getNanosRange(name).drawLong(createRandom(name));
    }

    long getNanos(String name, long defaultNanos) {
        return has(name) ? getNanos(name) : defaultNanos;
    }

    private static double getUnitNanos(String name) {
        if (name.endsWith("_us")) {
            return 1e3;
        }
        return name.endsWith("_ms") ? 1e6 : 1e9;
    }

    private RandomGenerator createRandom(String name) {
        return Seeds.createRandom(seed, getPath(name), 0);
    }

    private String getPath(String name) {
        return path.isEmpty() ? name : path + "." + name;
    }

    private static String formatNumber(double number) {
        return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
    }

    private static IllegalArgumentException createError(String path, @Nullable JsonNode value, String expected) {
        if (value == null) {
            return new IllegalArgumentException(path + " is missing, expected " + expected);
        }
        String text = value.toString();
        String quoted = text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text;
        return new IllegalArgumentException(path + "=" + quoted + ", expected " + expected);
    }
}
