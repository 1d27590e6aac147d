package io.shunt.checker;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** A {@link CachingParser} for each matching version. Thread-safe. */
final class VersionedParser<T> {
    private final BiFunction<String, Integer, List<T>> parser;
    private final Map<Integer, CachingParser<T>> parserByVersion = new ConcurrentHashMap<>();

    VersionedParser(BiFunction<String, Integer, List<T>> parser) {
        this.parser = parser;
    }

    List<T> parseField(@Nullable String value, int version) {
        return parserByVersion
                .computeIfAbsent(version, _ -> new CachingParser<>(text -> parser.apply(text, version)))
                .parseField(value);
    }
}
