package io.shunt.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CachingParserTest {
    @Test
    void parsesEachDistinctValueOnce() {
        List<String> parsedValues = new ArrayList<>();
        var parser = new CachingParser<Integer>(value -> {
            parsedValues.add(value);
            return List.of(value.length());
        });

        assertThat(Stream.of("ab", "abc", "ab", null).map(parser::parseField))
                .containsExactly(List.of(2), List.of(3), List.of(2), List.of());
        assertThat(parsedValues).containsExactly("ab", "abc");
    }
}
