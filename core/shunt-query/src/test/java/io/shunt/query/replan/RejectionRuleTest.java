package io.shunt.query.replan;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.query.replan.TaskStatus.State;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RejectionRuleTest {
    @ParameterizedTest
    @EnumSource
    void replacesOnlyARejectedTask(State state) {
        assertThat(new FakeTask(state).applyRule(new RejectionRule(), 0))
                .isEqualTo(state == State.REJECTED ? List.of(Trigger.REJECTION) : List.of());
    }
}
