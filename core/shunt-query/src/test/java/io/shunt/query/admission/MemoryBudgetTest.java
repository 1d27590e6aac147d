package io.shunt.query.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.query.cost.Lane;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
    private MemoryBudget budget = new MemoryBudget(new HeapBudget(200));

    @Test
    void tellsAQueryThatCanNeverFitFromOneThatCanBeRetried() {
        MemoryBudget.Reservation first = budget.createReservation(Lane.SCREEN, "large");
        first.reserve(60);

        assertRefusal(Lane.SCREEN, "large", 60, ErrorCode.LIMIT_EXCEEDED);
        assertRefusal(Lane.SCREEN, "other", 60, ErrorCode.OVERLOADED);

        first.release();
        budget.createReservation(Lane.SCREEN, "large").reserve(100);
        assertThat(budget.getUsedBytes()).isEqualTo(100);
    }

    @Test
    void keepsAShareForScreens() {
        budget.createReservation(Lane.SWEEP, "sweep").reserve(75);

        assertRefusal(Lane.SWEEP, "other", 1, ErrorCode.OVERLOADED);
        budget.createReservation(Lane.SCREEN, "screen").reserve(25);
        assertThat(budget.getUsedBytes(Lane.SCREEN)).isEqualTo(25);
    }

    @Test
    void countsTheQueriesOfAllEventLoops() {
        var heap = new HeapBudget(200);
        budget = new MemoryBudget(heap);
        MemoryBudget.Reservation onOtherLoop = new MemoryBudget(heap).createReservation(Lane.SCREEN, "first");
        onOtherLoop.reserve(90);

        assertRefusal(Lane.SCREEN, "second", 20, ErrorCode.OVERLOADED);
        onOtherLoop.release();
        budget.createReservation(Lane.SCREEN, "second").reserve(100);
        assertThat(budget.getUsedBytes()).isEqualTo(100);
    }

    private void assertRefusal(Lane lane, String queryKey, long bytes, ErrorCode expectedCode) {
        assertThatThrownBy(() -> budget.createReservation(lane, queryKey).reserve(bytes))
                .isInstanceOfSatisfying(
                        ShuntException.class,
                        refusal -> assertThat(refusal.getCode()).isEqualTo(expectedCode));
    }
}
