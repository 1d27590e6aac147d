package io.shunt.query.replan;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.query.replan.TaskStatus.State;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CardinalityRuleTest {
    @ParameterizedTest
    @EnumSource
    void replacesACostlyTaskOnlyOnceItIsReturned(State state) {
        var task = new FakeTask(state);
        task.costly = true;

        assertThat(task.applyRule(new CardinalityRule(), 0))
                .isEqualTo(state == State.RETURNED ? List.of(Trigger.CARDINALITY) : List.of());
    }

    @Test
    void ignoresAReturnedTaskWhoseRowsMetTheirEstimate() {
        assertThat(new FakeTask(State.RETURNED).applyRule(new CardinalityRule(), 0))
                .isEmpty();
    }
}
