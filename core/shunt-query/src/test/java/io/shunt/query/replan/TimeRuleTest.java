package io.shunt.query.replan;

import static io.shunt.query.Fixtures.CONFIG;
import static io.shunt.query.Fixtures.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.shunt.protocol.wire.WorkerLoad;
import io.shunt.query.Fixtures;
import io.shunt.query.cost.CostModel;
import io.shunt.query.cost.Lane;
import io.shunt.query.cost.Work;
import io.shunt.query.plan.Fragment;
import io.shunt.query.plan.PlanNode;
import io.shunt.query.replan.TaskStatus.State;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TimeRuleTest {
    private static final long LATE_NANOS = 900 * MILLISECOND;
    private static final int TASK_COUNT = 10_000;

    private final TimeRule rule = new TimeRule(CONFIG);

    @ParameterizedTest
    @EnumSource
    void replacesALostOrReturnedTaskEvenWithoutBudget(State state) {
        countDuplicates(Lane.SCREEN, TASK_COUNT);

        assertThat(new FakeTask(state).applyRule(rule, 0))
                .isEqualTo(state == State.LOST || state == State.RETURNED ? List.of(Trigger.TIME) : List.of());
    }

    @Test
    void duplicatesOnlyAnOverdueTaskThatHasUsedItsShareOfTheTime() {
        FakeTask task = createOverdueTask(Lane.SCREEN);

        assertThat(new FakeTask(State.RUNNING).applyRule(rule, LATE_NANOS)).isEmpty();
        task.usualLatencyNanos = MILLISECOND;
        assertThat(task.applyRule(rule, 2 * MILLISECOND)).isEmpty();
        assertThat(task.applyRule(rule, LATE_NANOS)).containsExactly(Trigger.TIME);
    }

    @Test
    void duplicatesATaskOnlyOnceStayingCostsMoreThanThePriceOfACopy() {
        FakeTask task = createOverdueTask(Lane.SWEEP);
        task.usualLatencyNanos = MILLISECOND;
        task.copyPriceNanos = 1_500 * MILLISECOND;

        assertThat(task.applyRule(rule, 260 * MILLISECOND)).isEmpty();
        assertThat(task.applyRule(rule, 300 * MILLISECOND)).containsExactly(Trigger.TIME);
    }

    @Test
    void paysAHigherPriceAsTheDeadlineApproaches() {
        FakeTask task = createOverdueTask(Lane.SWEEP);
        task.usualLatencyNanos = MILLISECOND;
        task.copyPriceNanos = 1_500 * MILLISECOND;

        assertThat(task.applyRule(rule, 260 * MILLISECOND)).isEmpty();
        task.deadlineNanos = 500 * MILLISECOND;
        assertThat(task.applyRule(rule, 260 * MILLISECOND)).containsExactly(Trigger.TIME);
    }

    /** The task's own node is idle, so only the price of its pool differs. */
    @Test
    void duplicatesATaskLaterAtTheCostModelsPriceForABusyPool() {
        assertThat(findDuplicationMillis(0.95))
                .isGreaterThan(findDuplicationMillis(0.1) + 20)
                .isLessThan(1_000);
    }

    private static long findDuplicationMillis(double utilization) {
        CostModel model = Fixtures.createCostModel();
        model.getJoinPool().getNodes().forEach(node -> node.recordLoad(Fixtures.createLoad(1, utilization), 0, 0));
        model.refresh(0);
        FakeTask task = createOverdueTask(Lane.SWEEP);
        task.usualLatencyNanos = MILLISECOND;
        task.copyPriceNanos = model.computeTaskPrice(model.getJoinPool(), new Work(0, task.getWorkNanos()));
        var freshRule = new TimeRule(CONFIG);
        return LongStream.range(0, 1_000)
                .filter(millis ->
                        !task.applyRule(freshRule, millis * MILLISECOND).isEmpty())
                .findFirst()
                .orElse(1_000);
    }

    @Test
    void duplicatesTheTaskOfASlowNodeWithinThatNodesUsualLatency() {
        FakeTask task = createOverdueTask(Lane.SCREEN);

        assertThat(task.applyRule(rule, 300 * MILLISECOND)).isEmpty();
        task.slownessNanos = LATE_NANOS - 50 * MILLISECOND;
        assertThat(task.applyRule(rule, 300 * MILLISECOND)).containsExactly(Trigger.TIME);
    }

    @Test
    void earnsMoreBudgetInAnIdlePool() {
        countDuplicates(Lane.SCREEN, TASK_COUNT);
        var completedTask = new FakeTask(State.COMPLETED);
        completedTask.poolPrice = 5;

        int duplicateCount = 0;
        for (int index = 0; index < TASK_COUNT; index++) {
            rule.onCompleted(completedTask, 0);
            duplicateCount += countDuplicates(Lane.SCREEN, 1);
        }

        assertThat((double) duplicateCount).isCloseTo(5 * CONFIG.duplicateBudget * TASK_COUNT, within(2.0));
    }

    @Test
    void waitsLongerBeforeItDuplicatesTheTaskOfABusyNode() {
        FakeTask task = createOverdueTask(Lane.SWEEP);
        task.getNode().recordLoad(WorkerLoad.newBuilder().setUtilization(1).build(), 0, 0);

        assertThat(task.applyRule(rule, LATE_NANOS)).isEmpty();
        task.usualLatencyNanos = LATE_NANOS / 2 - 1;
        assertThat(task.applyRule(rule, LATE_NANOS)).containsExactly(Trigger.TIME);
    }

    @Test
    void duplicatesNoPartThatCannotBeRaced() {
        FakeTask task = createOverduePart();
        task.canBeRaced = false;

        assertThat(task.applyRule(rule, LATE_NANOS)).isEmpty();
    }

    @Test
    void duplicatesAPartAfterAQuarterOfAStep() {
        FakeTask task = createOverduePart();
        task.usualLatencyNanos = MILLISECOND;

        assertThat(task.applyRule(rule, 31 * MILLISECOND)).isEmpty();
        assertThat(task.applyRule(rule, 32 * MILLISECOND)).containsExactly(Trigger.TIME);
    }

    @Test
    void duplicatesAnOverdueBatchAtOnceIfItsProbeIsLateAndNoLongCallExplainsThat() {
        FakeTask task = createOverdueTask(Lane.SCREEN);
        task.usualLatencyNanos = MILLISECOND;
        task.isProbeLate = true;
        task.longCallWorkNanos = MILLISECOND;

        assertThat(task.applyRule(rule, 2 * MILLISECOND)).isEmpty();
        task.longCallWorkNanos = 0;
        assertThat(task.applyRule(rule, 2 * MILLISECOND)).containsExactly(Trigger.TIME);
    }

    @Test
    void earnsNoBudgetForBatchesFromCompletedParts() {
        countDuplicates(Lane.SWEEP, TASK_COUNT);

        IntStream.range(0, TASK_COUNT).forEach(_ -> rule.onCompleted(createOverduePart(), 0));

        assertThat(countDuplicates(Lane.SWEEP, 1)).isZero();
    }

    private static FakeTask createOverduePart() {
        FakeTask task = createOverdueTask(Lane.SWEEP);
        task.fragment = new Fragment(List.of(new PlanNode.Exchange(List.of())));
        return task;
    }

    @Test
    void boundsTheDuplicatesOfABacklogForEachLane() {
        assertThat(countDuplicates(Lane.SWEEP, TASK_COUNT)).isBetween(1, TASK_COUNT / 100);
        assertThat(countDuplicates(Lane.SCREEN, TASK_COUNT)).isBetween(1, TASK_COUNT / 100);
    }

    @Test
    void duplicatesAStragglerAfterSlightlyLateTasksHaveSpentTheBudget() {
        countDuplicates(Lane.SWEEP, TASK_COUNT);
        FakeTask straggler = createOverdueTask(Lane.SWEEP);
        straggler.usualLatencyNanos = LATE_NANOS / 2;

        assertThat(straggler.applyRule(rule, LATE_NANOS)).containsExactly(Trigger.TIME);
    }

    @Test
    void earnsBudgetInProportionToCompletedWork() {
        countDuplicates(Lane.SCREEN, TASK_COUNT);

        int duplicateCount = 0;
        for (int index = 0; index < TASK_COUNT; index++) {
            rule.onCompleted(new FakeTask(State.COMPLETED), 0);
            duplicateCount += countDuplicates(Lane.SCREEN, 1);
        }

        assertThat((double) duplicateCount).isCloseTo(CONFIG.duplicateBudget * TASK_COUNT, within(2.0));
    }

    private int countDuplicates(Lane lane, int taskCount) {
        return IntStream.range(0, taskCount)
                .map(_ -> createOverdueTask(lane).applyRule(rule, LATE_NANOS).size())
                .sum();
    }

    private static FakeTask createOverdueTask(Lane lane) {
        var task = new FakeTask(State.RUNNING);
        task.lane = lane;
        task.usualLatencyNanos = LATE_NANOS - 1;
        return task;
    }
}
