package io.shunt.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.Scan;
import io.shunt.api.Scorer;
import io.shunt.node.config.ScorerConfig;
import io.shunt.worker.scoring.ScorerAdapter;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScorersTest {
    private static final Scan SCAN =
            Scan.builder("intake-0", "1", Instant.EPOCH, "LF1").build();

    public static final class ConstantScorer implements Scorer {
        private final int score;

        public ConstantScorer(Map<String, String> settings) {
            score = Integer.parseInt(settings.getOrDefault("score", "7"));
        }

        @Override
        public int score(Scan scan) {
            return score;
        }
    }

    @Test
    void passesSettingsToConstructor() throws IOException {
        assertThat(createScorer(ConstantScorer.class.getName(), Map.of("score", "42"))
                        .score(SCAN))
                .isEqualTo(42);
        assertThat(createScorer(ConstantScorer.class.getName(), Map.of()).score(SCAN))
                .isEqualTo(7);
    }

    @ParameterizedTest
    @CsvSource({
        "com.example.Absent, ClassNotFoundException",
        "java.lang.String, ClassCastException",
        "io.shunt.node.ScorersTest$ConstantScorer, NumberFormatException"
    })
    void namesTheScorerThatCannotBeCreated(String className, String expectedCause) {
        assertThatThrownBy(() -> createScorer(className, Map.of("score", "high")))
                .hasMessageContainingAll("scorer model", className, expectedCause);
    }

    private static Scorer createScorer(String className, Map<String, String> settings) throws IOException {
        ScorerConfig config = ScorerConfig.createForClass("model", className, List.of(), settings);
        return ((ScorerAdapter) Scorers.createInstance(config, ScorersTest.class.getClassLoader())).scorer();
    }
}
