package io.shunt.query.cost;

import static io.shunt.query.Fixtures.CONFIG;
import static io.shunt.query.Fixtures.JOIN_NANOS;
import static io.shunt.query.Fixtures.MILLISECOND;
import static io.shunt.query.Fixtures.SCORE_NANOS;
import static io.shunt.query.Fixtures.createCostModel;
import static io.shunt.query.Fixtures.createNode;
import static io.shunt.query.Fixtures.fillPool;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CostModelTest {
    private static final long SLACK_NANOS = 300 * MILLISECOND;

    private final CostModel model = createCostModel();

    /** On an intake node, 60 takes 40% of the slack, which leaves time for a replacement, and 70 takes nearly half. */
    @ParameterizedTest
    @CsvSource({"1, true", "60, true", "70, false", "100, false"})
    void scoresACostlyRowOnAFastWorkerHoweverBusyThatIs(int costRatio, boolean expectsIntake) {
        fillPool(model.getJoinPool(), 6, 1, 0.9);
        fillPool(model.getIntakePool(), 4, 0.1, 0);

        assertThat(model.isTooUrgentForIntake((double) costRatio * SCORE_NANOS, SLACK_NANOS))
                .isNotEqualTo(expectsIntake);
    }

    @ParameterizedTest
    @CsvSource({
        "SWEEP, 3, 400, 7.5",
        "SWEEP, 1, 400, 15",
        "SWEEP, 3, 640, 10",
        "SWEEP, 3, 5000, 15",
        "SCREEN, 3, 400, 15"
    })
    void shortSweepHasShorterBatchesOnSharedJoinWorkers(
            Lane lane, int shardCount, long timeoutMillis, double expectedMillis) {
        model.setWorkerShare(1.0 / shardCount);

        assertThat(model.getMaxBatchNanos(model.getJoinPool(), lane, timeoutMillis * MILLISECOND))
                .isEqualTo((long) (expectedMillis * MILLISECOND));
        assertThat(model.getMaxBatchNanos(model.getIntakePool(), lane, timeoutMillis * MILLISECOND))
                .isEqualTo(CONFIG.maxBatchNanos);
    }

    @Test
    void batchesGrowWithWorkAndUtilizationUpToTheLimit() {
        double idleNanos = computeBatchNanos(4);
        assertThat(computeBatchNanos(16)).isGreaterThan(idleNanos);
        assertThat(computeBatchNanos(100_000)).isEqualTo((double) CONFIG.maxBatchNanos);

        fillPool(model.getJoinPool(), 4, 1, 0.7);
        assertThat(computeBatchNanos(4)).isGreaterThan(idleNanos);
    }

    /** A late task is duplicated only once staying costs more than this price. */
    @Test
    void taskCostsMoreInABusyPool() {
        var work = new Work(0, JOIN_NANOS);
        fillPool(model.getJoinPool(), 4, 1, 0.1);
        double idlePrice = model.computeTaskPrice(model.getJoinPool(), work);

        fillPool(model.getJoinPool(), 4, 1, 0.9);

        assertThat(idlePrice).isPositive();
        assertThat(model.computeTaskPrice(model.getJoinPool(), work)).isGreaterThan(2 * idlePrice);
    }

    @Test
    void slowAndSuspectNodesReduceTheCapacityButAreNotTypical() {
        List<NodeModel> nodes = List.of(createNode(1, 0), createNode(1, 0), createNode(1, 0), createNode(0.05, 0));
        nodes.getFirst().markSuspect(0);
        model.getJoinPool().setNodes(nodes, nodes);

        assertThat(model.getJoinPool().predictRunNanos(new Work(0, 1_000))).isBetween(1_000.0, 1_050.0);
        assertThat(model.getJoinPool().predictDrainNanos(new Work(0, 2_050))).isCloseTo(1_000, within(1.0));
    }

    @Test
    void usesAllWorkersWhileMostOfItsShardIsUnusable() {
        List<NodeModel> nodes = Stream.generate(() -> createNode(1, 0)).limit(8).toList();
        model.getJoinPool().setNodes(nodes.subList(0, 3), nodes);
        assertThat(model.getJoinPool().getNodes()).hasSize(3);

        nodes.subList(0, 2).forEach(node -> node.markSuspect(0));
        model.refresh();
        assertThat(model.getJoinPool().getNodes()).isEqualTo(nodes);
    }

    @Test
    void learnsTheCostOfAHeavyStreamButNotFromOneRow() {
        RowCostModel costs = model.getJoinCosts();
        costs.record(7, 20 * JOIN_NANOS);
        assertThat(costs.estimateCpuNanos(7)).isLessThan(2f * JOIN_NANOS);

        for (int sample = 1; sample < 20; sample++) {
            costs.record(7, 20 * JOIN_NANOS);
        }
        assertThat(costs.estimateCpuNanos(7)).isBetween(7_500_000f, 8_000_000f);
        assertThat(costs.estimateCpuNanos(0)).isBetween(390_000f, 410_000f);
    }

    private double computeBatchNanos(int rowCount) {
        return model.computeBatchNanos(
                model.getJoinPool(), new Work(0, (double) rowCount * JOIN_NANOS), CONFIG.maxBatchNanos);
    }
}
