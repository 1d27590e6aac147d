package io.shunt.query.cost;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ScorerModelTest {
    private final ScorerModel scorer = new ScorerModel();

    @Test
    void raisesTheNeededShareAtOnceOnlyAfterALongRun() {
        for (int index = 0; index < 1_000; index++) {
            scorer.recordNeed(Lane.SCREEN, index % 100 < 20);
            assertThat(scorer.getNeededShare(Lane.SCREEN)).isLessThan(0.3);
        }

        for (int index = 0; index < 32; index++) {
            scorer.recordNeed(Lane.SCREEN, true);
        }

        assertThat(scorer.getNeededShare(Lane.SCREEN)).isGreaterThan(0.95);
    }
}
