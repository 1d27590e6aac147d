package io.shunt.query.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.query.cost.Lane;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
    private MemoryBudget budget = new MemoryBudget(new HeapBudget(200), () -> 0);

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
    void countsTheLogBacklogAgainstLargeQueriesOnly() {
        long limitBytes = 8L * MemoryBudget.MAX_SMALL_SCREEN_BYTES;
        budget = new MemoryBudget(new HeapBudget(2 * limitBytes), () -> limitBytes);

        assertRefusal(Lane.SWEEP, "sweep", 1, ErrorCode.OVERLOADED);
        assertRefusal(Lane.SCREEN, "large", MemoryBudget.MAX_SMALL_SCREEN_BYTES + 1, ErrorCode.OVERLOADED);
        budget.createReservation(Lane.SCREEN, "small").reserve(MemoryBudget.MAX_SMALL_SCREEN_BYTES);
        assertThat(budget.getUsedBytes()).isEqualTo(MemoryBudget.MAX_SMALL_SCREEN_BYTES);
    }

    @Test
    void countsTheQueriesOfAllEventLoops() {
        var heap = new HeapBudget(200);
        budget = new MemoryBudget(heap, () -> 0);
        MemoryBudget.Reservation onOtherLoop = new MemoryBudget(heap, () -> 0).createReservation(Lane.SCREEN, "first");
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
