package io.shunt.catalog.placement;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FailedDestinationsTest {
    @Test
    void excludesANodeLongerAfterEachFurtherFailure() {
        var destinations = new FailedDestinations();
        long nowSeconds = 0;
        for (int expectedSeconds : new int[] {15, 60, 240, 600, 600}) {
            destinations.recordFailure("intake-0", SECONDS.toNanos(nowSeconds));
            destinations.recordFailure("intake-0", SECONDS.toNanos(++nowSeconds));

            nowSeconds += expectedSeconds;

            assertThat(destinations.listExcludedIds(SECONDS.toNanos(nowSeconds)))
                    .containsExactly("intake-0");
            assertThat(destinations.listExcludedIds(SECONDS.toNanos(++nowSeconds)))
                    .isEmpty();
        }
    }
}
