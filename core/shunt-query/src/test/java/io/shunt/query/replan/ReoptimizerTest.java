package io.shunt.query.replan;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.query.Fixtures;
import io.shunt.query.SchedulingPolicy;
import io.shunt.query.cost.Tuning;
import io.shunt.query.replan.ReplanRule.Decision;
import io.shunt.query.replan.TaskStatus.State;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReoptimizerTest {
    @Test
    void continuesAfterAProbeAndStopsAtTheFirstReplacement() {
        var task = new FakeTask(State.RUNNING);
        ReplanRule probe = (_, _) -> new Decision.Probe();

        new Reoptimizer(
                        Fixtures.CONFIG,
                        null,
                        List.of(
                                (_, _) -> null,
                                probe,
                                (_, _) -> new Decision.Replace(Trigger.HEALTH, ""),
                                (_, _) -> new Decision.Replace(Trigger.TIME, ""),
                                probe))
                .reviewTask(task, 0);

        assertThat(task.probeCount).isOne();
        assertThat(task.triggers).containsExactly(Trigger.HEALTH);
    }

    @ParameterizedTest
    @CsvSource({"LOST, false, TIME", "RETURNED, false, TIME", "RETURNED, true, CARDINALITY", "REJECTED, true, REJECTION"
    })
    void defaultRulesReplaceEveryTaskThatEndsUnfinished(State state, boolean costly, Trigger expectedTrigger) {
        var task = new FakeTask(state);
        task.costly = costly;

        new Reoptimizer(
                        Fixtures.CONFIG,
                        null,
                        SchedulingPolicy.createDefault(new Tuning(Map.of())).rules())
                .reviewTask(task, 0);

        assertThat(task.triggers).containsExactly(expectedTrigger);
    }
}
