package io.shunt.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ScoreRangesTest {
    /** Two workers with the same rules can have different indexes, which compare the scores in different orders. */
    @Test
    void doesNotDependOnTheOrderOfComparisons() {
        assertThat(ScoreRanges.UNBOUNDED.addComparison(1, 10, 999).addComparison(0, 500, 346))
                .isEqualTo(ScoreRanges.UNBOUNDED.addComparison(0, 500, 346).addComparison(1, 10, 999));
    }
}
