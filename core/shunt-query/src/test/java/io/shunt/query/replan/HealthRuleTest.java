package io.shunt.query.replan;

import static io.shunt.query.Fixtures.CONFIG;
import static io.shunt.query.Fixtures.createLoad;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.CoordinatorRouting;
import io.shunt.query.plan.Fragment;
import io.shunt.query.plan.PlanNode;
import io.shunt.query.replan.TaskStatus.State;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HealthRuleTest {
    private final HealthRule rule = new HealthRule(CONFIG);
    private final FakeTask task = new FakeTask(State.RUNNING);
    private final long lateNanos = task.deadlineNanos / 2;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void probesAHealthyNodeOnlyIfTheTaskIsQuiet(boolean quiet) {
        task.quiet = quiet;

        assertThat(task.applyRule(rule, lateNanos)).isEmpty();
        assertThat(task.probeCount).isEqualTo(quiet ? 1 : 0);
    }

    @ParameterizedTest
    @CsvSource({"20, 20", "5000, 44"})
    void waitsForASilentHomeAsLongAsACopyCostsButAtMostAStep(long priceMillis, long expectedWaitMillis) {
        task.fragment = new Fragment(List.of(new PlanNode.Exchange(List.of())));
        task.deadlineNanos = MILLISECONDS.toNanos(400);
        task.copyPriceNanos = (double) MILLISECONDS.toNanos(priceMillis);
        task.node.markSuspect(0);

        assertThat(task.applyRule(rule, MILLISECONDS.toNanos(expectedWaitMillis)))
                .isEmpty();
        assertThat(task.applyRule(rule, MILLISECONDS.toNanos(expectedWaitMillis + 1)))
                .containsExactly(Trigger.HEALTH);
    }

    @Test
    void toleratesSilenceOnlyForAPartWithSpareSlack() {
        var part = new FakeTask(State.RUNNING);
        part.fragment = new Fragment(List.of(new PlanNode.Exchange(List.of())));
        part.node.markSuspect(0);
        task.node.markSuspect(0);

        assertThat(task.applyRule(rule, CONFIG.silenceNanos)).containsExactly(Trigger.HEALTH);
        assertThat(part.applyRule(rule, CONFIG.silenceNanos)).isEmpty();
        part.deadlineNanos /= 4;
        assertThat(part.applyRule(rule, CONFIG.silenceNanos)).containsExactly(Trigger.HEALTH);
    }

    @ParameterizedTest
    @CsvSource({"40, 40", "10000, 111"})
    void toleratesTheSilenceOfAScoringNodeForThePriceOfACopyOrOneStep(long priceMillis, long toleranceMillis) {
        task.longCallWorkNanos = task.getWorkNanos();
        task.copyPriceNanos = priceMillis * 1e6;
        task.node.markSuspect(0);

        assertThat(task.applyRule(rule, MILLISECONDS.toNanos(toleranceMillis))).isEmpty();
        assertThat(task.applyRule(rule, MILLISECONDS.toNanos(toleranceMillis + 1)))
                .containsExactly(Trigger.HEALTH);
    }

    @Test
    void replacesATaskOnANodeThatReportsStalls() {
        task.node.recordLoad(createLoad(1, 2 * CoordinatorRouting.STALLING_LOAD), 0, 0);

        assertThat(task.applyRule(rule, lateNanos)).containsExactly(Trigger.HEALTH);
    }

    @Test
    void keepsATaskOnABusyNodeThatAnswersAgain() {
        task.node.markSuspect(0);
        task.node.recordLoad(createLoad(1, 1), 0, 1);

        assertThat(task.applyRule(rule, lateNanos)).isEmpty();
    }

    @Test
    void keepsProbingForAReplacedTaskButReplacesItOnce() {
        task.node.recordLoad(createLoad(1, 2 * CoordinatorRouting.STALLING_LOAD), 0, 0);
        task.quiet = true;
        task.applyRule(rule, lateNanos);

        assertThat(task.applyRule(rule, lateNanos)).hasSize(1);
        assertThat(task.probeCount).isOne();
    }

    @Test
    void leavesAnEndedTaskToTheOtherRules() {
        task.node.markSuspect(0);
        task.state = State.REJECTED;

        assertThat(task.applyRule(rule, lateNanos)).isEmpty();
    }
}
