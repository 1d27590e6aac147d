package io.shunt.planner;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlannerTest {
    private static final long NOW_NANOS = SECONDS.toNanos(10);
    private static final long SLACK_NANOS = MILLISECONDS.toNanos(300);
    private static final Load IDLE = new Load(0, 0, 0, 1, 1, 1, 0, 0);

    private final Policy policy = Policy.parse("adaptive", new Tuning(Map.of()));
    private final CostModel model = new CostModel(policy);
    private final Planner planner = new Planner(policy, model, new SplittableRandom(1));
    private final List<NodeModel> intakeNodes = createNodes("intake", MachineClass.INTAKE, 4);
    private final List<NodeModel> ruleNodes = createNodes("rule", MachineClass.RULE, 6);

    private record TestRow(int index, int getStreamHash, boolean isScored, double getCostRatio) implements PlannedRow {
        TestRow(int index, int streamHash, boolean isScored) {
            this(index, streamHash, isScored, 1);
        }
    }

    PlannerTest() {
        model.setNodes(Stream.concat(intakeNodes.stream(), ruleNodes.stream()).toList(), 0, 1);
        for (int sample = 0; sample < 100; sample++) {
            model.getScoreCosts().record(0, 200_000);
            model.getJoinCosts().record(0, 400_000);
        }
    }

    @Property(tries = 100, seed = "1")
    void coversEachRowExactlyOnceWithScoredRowsFirst(
            @ForAll List<Boolean> scoredFlags, @ForAll boolean pinned, @ForAll boolean busy) {
        ruleNodes.forEach(node -> node.recordLoad(NOW_NANOS, new Load(0, 0, 0, 1, 1, 1, 0, busy ? 0.6 : 0), 1, 1));
        List<TestRow> rows = IntStream.range(0, scoredFlags.size())
                .mapToObj(index -> new TestRow(index, 0, scoredFlags.get(index)))
                .toList();

        Plan<TestRow> plan = planner.plan(rows, createContext(pinned ? 1 : 0));

        assertThat(Stream.concat(
                        plan.fragments().stream().flatMap(fragment -> fragment.rows().stream()),
                        plan.deferredRows().stream()))
                .containsExactlyInAnyOrderElementsOf(rows);
        assertThat(plan.fragments()).allSatisfy(fragment -> {
            assertThat(fragment.rows()).isSortedAccordingTo(Comparator.comparing(row -> !row.isScored()));
            assertThat(fragment.operator().joins())
                    .isEqualTo(pinned && fragment.node().getMachineClass() == MachineClass.RULE);
        });
    }

    @Test
    void fusesScoringWhileJoinWorkersAreIdle() {
        assertThat(planner.plan(createRows(2, false), createContext(1)).fragments())
                .extracting(Fragment::operator)
                .containsExactly(Operator.SCORE_JOIN);
    }

    @Test
    void scoresOnIntakeNodesWhileJoinWorkersAreBusy() {
        ruleNodes.forEach(node -> node.recordLoad(NOW_NANOS, new Load(0, 0, 0, 1, 1, 1, 0, 0.9), 1, 1));

        assertThat(planner.plan(createRows(2, false), createContext(1)).fragments())
                .extracting(Fragment::operator)
                .containsExactly(Operator.SCORE);
    }

    @ParameterizedTest
    @CsvSource({"1, SCORE", "60, SCORE_JOIN"})
    void scoresACostlyRowOnAFastWorkerHoweverBusyThatIs(double costRatio, Operator expected) {
        ruleNodes.forEach(node -> node.recordLoad(NOW_NANOS, new Load(0, 0, 0, 1, 1, 1, 0, 0.9), 1, 1));
        intakeNodes.forEach(node -> node.recordLoad(NOW_NANOS, new Load(0, 0, 0, 0.1, 0.1, 1, 0, 0), 1, 1));

        assertThat(planner.plan(List.of(new TestRow(0, 0, false, costRatio)), createContext(1))
                        .fragments())
                .extracting(Fragment::operator)
                .containsExactly(expected);
    }

    @ParameterizedTest
    @CsvSource({"400000, 1", "900000, 1", "3000000, 15", "90000000, 32"})
    void takesOnlyALargeScoreSampleForAnOutlier(long sampleNanos, double expectedRatio) {
        assertThat(model.getScoreCosts().getOutlierRatio(0, sampleNanos)).isCloseTo(expectedRatio, within(0.1));
    }

    @Test
    void spreadsALargeJoinOverTheNodesThatCanRunIt() {
        ruleNodes.get(0).setSuspect(true);
        ruleNodes.get(1).recordLoad(NOW_NANOS, new Load(0, 0, 0, 0.05, 1, 1, 0, 0), 1, 1);
        ruleNodes.get(2).recordLoad(NOW_NANOS, IDLE, 2, 0b01);

        Plan<TestRow> plan = planner.plan(createRows(600, true), createContext(1));

        assertThat(plan.fragments())
                .extracting(Fragment::node)
                .containsExactlyInAnyOrderElementsOf(ruleNodes.subList(3, 6));
    }

    @ParameterizedTest
    @CsvSource({"true,0.9,true", "true,0.5,false", "false,0.9,false"})
    void usesADegradedNodeOnlyForPartsOfASweepInACongestedPool(boolean sweep, double utilization, boolean expected) {
        ruleNodes.forEach(node -> node.recordLoad(NOW_NANOS, new Load(0, 0, 0, 1, 1, 1, 0, utilization), 1, 1));
        NodeModel degradedNode = ruleNodes.getFirst();
        degradedNode.recordLoad(NOW_NANOS, new Load(0, 0, 0, 0.1, 1, 1, 0, 0), 1, 1);
        List<TestRow> rows = createRows(1_000, true);

        Plan<TestRow> plan =
                planner.plan(rows, new PlanContext(NOW_NANOS, SLACK_NANOS, sweep, 1, List.of(), null, 0, 0));

        // A whole piece would take 150 ms there, and the other nodes finish in 80 ms.
        assertThat(plan.fragments().stream()
                        .anyMatch(fragment -> fragment.node().equals(degradedNode)))
                .isEqualTo(expected);
        assertThat(plan.durationNanos()).isLessThan(MILLISECONDS.toNanos(100));
        assertThat(plan.fragments()).flatExtracting(Fragment::rows).containsExactlyInAnyOrderElementsOf(rows);
    }

    @Test
    void learnsAConstantErrorOfItsPredictions() {
        List<TestRow> rows = createRows(2, true);
        long actualNanos = planner.plan(rows, createContext(1)).durationNanos() + 3_000_000;
        for (int sample = 0; sample < 2_000; sample++) {
            model.recordCompletion(
                    planner.plan(rows, createContext(1)).fragments().getFirst(), actualNanos, true);
        }

        assertThat(planner.plan(rows, createContext(1)).durationNanos()).isCloseTo(actualNanos, within(50_000L));
    }

    @Test
    void learnsTheCostOfAHeavyStream() {
        for (int sample = 0; sample < 20; sample++) {
            model.getJoinCosts().record(7, 8_000_000);
        }

        assertThat(model.estimateCpuNanos(new TestRow(0, 7, true), true)).isBetween(7_500_000L, 8_000_000L);
        assertThat(model.estimateCpuNanos(new TestRow(0, 0, true), true)).isBetween(390_000L, 410_000L);
    }

    @Test
    void keepsAMovedFragmentOfALargeQueryInOnePiece() {
        List<TestRow> rows = createRows(30, true);
        long slackNanos = 100_000_000;

        assertThat(planner.plan(rows, new PlanContext(NOW_NANOS, slackNanos, true, 1, List.of(), null, 1, 30))
                        .fragments())
                .extracting(fragment -> fragment.rows().size())
                .containsExactly(15, 15);
        assertThat(planner.plan(rows, new PlanContext(NOW_NANOS, slackNanos, true, 1, List.of(), null, 1, 5_000))
                        .fragments())
                .extracting(Fragment::rows)
                .containsExactly(rows);
    }

    @ParameterizedTest
    @CsvSource({"350,25,25", "90,26,27"})
    void givesEveryWorkerNearlyTheSameNumberOfCoordinators(int workerCount, int minCount, int maxCount) {
        List<NodeModel> nodes = createNodes("rule", MachineClass.RULE, workerCount);
        Map<NodeModel, Integer> coordinatorCounts = new HashMap<>();
        for (int coordinatorIndex = 0; coordinatorIndex < 50; coordinatorIndex++) {
            NodePool pool = new NodePool(nodes, coordinatorIndex, 50);
            pool.refresh(NOW_NANOS, 1);
            pool.getSubset().forEach(node -> coordinatorCounts.merge(node, 1, Integer::sum));
        }

        assertThat(coordinatorCounts.values()).hasSize(workerCount).containsOnly(minCount, maxCount);
    }

    @ParameterizedTest
    @CsvSource({
        "20,15,200,STAY",
        "80,10,200,MOVE",
        "150,60,200,MOVE",
        "50,25,60,DUPLICATE",
        "150,140,200,STAY",
        "300,250,200,STAY"
    })
    void movesOnlyForAClearGainOrADeadlineAtRisk(
            long stayMs, long moveMs, long slackMs, Reoptimizer.Decision expected) {
        assertThat(Reoptimizer.decide(stayMs * 1_000_000, moveMs * 1_000_000, slackMs * 1_000_000))
                .isEqualTo(expected);
    }

    private static List<NodeModel> createNodes(String role, MachineClass machineClass, int count) {
        List<NodeModel> nodes = IntStream.range(0, count)
                .mapToObj(index -> new NodeModel(role + "-" + index, index % 4, machineClass))
                .toList();
        nodes.forEach(node -> node.recordLoad(NOW_NANOS, IDLE, 1, 1));
        return nodes;
    }

    private static List<TestRow> createRows(int count, boolean scored) {
        return IntStream.range(0, count)
                .mapToObj(index -> new TestRow(index, 0, scored))
                .toList();
    }

    private static PlanContext createContext(long ruleVersion) {
        return new PlanContext(NOW_NANOS, SLACK_NANOS, true, ruleVersion, List.of(), null, 0, 0);
    }
}
