package io.shunt.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeOptionsTest {
    private static final Instant NOW = Instant.parse("2027-01-08T00:00:00Z");

    @ParameterizedTest
    @CsvSource({"30s, PT30S", "5m, PT5M", "2h, PT2H", "7d, P7D"})
    void parsesEachUnitAsAnAgeAndAsADelay(String text, Duration expected) {
        assertThat(TimeOptions.parseTime("--from", text, NOW)).isEqualTo(NOW.minus(expected));
        assertThat(TimeOptions.parseFutureTime("--expires", text, NOW)).isEqualTo(NOW.plus(expected));
    }
}
