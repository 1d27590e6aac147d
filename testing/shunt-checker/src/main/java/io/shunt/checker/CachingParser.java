package io.shunt.checker;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Parses one field of scans. Most scans repeat the values of others, so it keeps recent results. Thread-safe. */
final class CachingParser<T> {
    /** The benchmark's scans have 200,000 distinct party names between two reshuffles. */
    private static final int MAX_ENTRY_COUNT = 250_000;

    private final Function<String, List<T>> parser;
    private final Map<String, List<T>> resultByValue = new ConcurrentHashMap<>();

    /** {@code parser} must be a pure function, and nothing may modify the items that it returns. */
    CachingParser(Function<String, List<T>> parser) {
        this.parser = parser;
    }

    List<T> parseField(@Nullable String value) {
        if (value == null) {
            return List.of();
        }
        List<T> result = resultByValue.get(value);
        if (result == null) {
            if (resultByValue.size() >= MAX_ENTRY_COUNT) {
                resultByValue.clear();
            }
            result = List.copyOf(parser.apply(value));
            resultByValue.put(value, result);
        }
        return result;
    }
}
