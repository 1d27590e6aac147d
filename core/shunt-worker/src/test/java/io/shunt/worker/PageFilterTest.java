package io.shunt.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.wire.ConditionsRecord;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PageFilterTest {
    @Test
    void reusesPredicatesAndEvictsTheLeastRecentlyUsed() {
        var filter = new PageFilter();
        var reused = filter.getPredicate(createWhere(0));
        var evicted = filter.getPredicate(createWhere(1));

        for (int weightG = 2; weightG <= PageFilter.MAX_ENTRY_COUNT; weightG++) {
            assertThat(filter.getPredicate(createWhere(0))).isSameAs(reused);
            assertThat(filter.getPredicate(createWhere(weightG))).isNotSameAs(reused);
        }

        assertThat(filter.getPredicate(createWhere(1))).isNotSameAs(evicted);
        assertThat(filter.getPredicate(createWhere(0))).isSameAs(reused);
    }

    @Test
    void evictsByCompiledSize() {
        var filter = new PageFilter();
        var first = filter.getPredicate(createExpandingWhere("a"));
        assertThat(filter.getPredicate(createExpandingWhere("a"))).isSameAs(first);

        filter.getPredicate(createExpandingWhere("b"));

        assertThat(filter.getPredicate(createExpandingWhere("a"))).isNotSameAs(first);
    }

    /** Returns 30 KB that compile to about 6 MB. */
    private static ConditionsRecord createExpandingWhere(String name) {
        return ConditionsRecord.newBuilder()
                .addAllParty(IntStream.range(0, 60)
                        .mapToObj(index -> name + index + "-co".repeat(165))
                        .toList())
                .build();
    }

    private static ConditionsRecord createWhere(int maxWeightG) {
        return ConditionsRecord.newBuilder().setMaxWeightG(maxWeightG).build();
    }
}
