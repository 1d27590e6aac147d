package io.shunt.catalog.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReturnTrackerTest {
    @ParameterizedTest
    @CsvSource({"0, 0", "2, 0", "3, 30", "50, 30"})
    void countsANodeAsReturnedForThirtyRoundsAfterAnOutageButNotAfterAPause(
            int outageRoundCount, int expectedRoundCount) {
        var tracker = new ReturnTracker();

        List<Integer> returnedRounds = IntStream.range(0, 100)
                .filter(round -> tracker.advanceRound(List.of("intake-0"), _ -> round >= outageRoundCount)
                        .contains("intake-0"))
                .boxed()
                .toList();

        assertThat(returnedRounds)
                .isEqualTo(IntStream.range(outageRoundCount, outageRoundCount + expectedRoundCount)
                        .boxed()
                        .toList());
    }
}
