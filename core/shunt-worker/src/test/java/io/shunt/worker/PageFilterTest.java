package io.shunt.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.wire.ConditionsRecord;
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

    private static ConditionsRecord createWhere(int maxWeightG) {
        return ConditionsRecord.newBuilder().setMaxWeightG(maxWeightG).build();
    }
}
