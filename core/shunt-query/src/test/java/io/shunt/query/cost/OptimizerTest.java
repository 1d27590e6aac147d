package io.shunt.query.cost;

import static io.shunt.query.Fixtures.CONFIG;
import static io.shunt.query.Fixtures.MILLISECOND;
import static io.shunt.query.Fixtures.fillPool;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.protocol.ScorerSet;
import io.shunt.query.Fixtures;
import io.shunt.query.plan.Choice;
import io.shunt.query.plan.PhysicalPlan;
import io.shunt.query.plan.Plan;
import io.shunt.query.plan.Planner;
import io.shunt.query.plan.Site;
import io.shunt.query.plan.Snapshot;
import io.shunt.query.plan.Statistic;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The scorers {@code risk} and {@code fraud} cost 0.2 ms, and the join 0.4 ms. {@code image} is {@code on_demand}, and costs 5 ms. */
class OptimizerTest {
    private static final Snapshot ON_DEMAND_SNAPSHOT =
            new Snapshot(7, ByteString.EMPTY, 4, 42, List.of("risk", "fraud", "image"), ScorerSet.of(2));
    private static final Statistic NEEDED_SHARE = Statistic.ofNeededShare(2);

    private final CostModel model = Fixtures.createCostModel();
    private final Optimizer optimizer = new Optimizer(model, ScorerOrder.BY_COST);
    private final FakeQuery query = new FakeQuery();
    private Plan plan = Planner.planScreen(Fixtures.SNAPSHOT);

    private final class FakeQuery implements QueryStatistics {
        final Map<Statistic, Double> estimates = new HashMap<>();
        double rowCount = 1_000;
        boolean isSweep;
        boolean usesCache;
        DeltaFilterModel filter;

        @Override
        public double getEstimate(Statistic statistic) {
            return statistic.equals(Statistic.JOIN_UTILIZATION)
                    ? model.getJoinPool().getUtilization()
                    : estimates.getOrDefault(statistic, 0.0);
        }

        @Override
        public double estimateRowCount() {
            return rowCount;
        }

        @Override
        public long getDeadlineNanos() {
            return 300 * MILLISECOND;
        }

        @Override
        public long getMaxBatchNanos() {
            return CONFIG.maxBatchNanos;
        }

        @Override
        public boolean usesCache() {
            return usesCache;
        }

        @Override
        public boolean allowsScoringAtReplica() {
            return isSweep;
        }

        @Override
        public DeltaFilterModel findDeltaFilter() {
            return filter;
        }
    }

    @ParameterizedTest
    @CsvSource({"0, JOIN_POOL", "0.7, JOIN_POOL", "0.9, INTAKE_POOL"})
    void scoresOnIntakeNodesOnlyWhileJoinWorkersAreBusy(double joinUtilization, Site expectedSite) {
        fillPool(model.getJoinPool(), 6, 1, joinUtilization);
        query.rowCount = 1;

        assertThat(optimize(null).shape().scoreSite()).isEqualTo(expectedSite);
    }

    @ParameterizedTest
    @CsvSource({
        "0.2, 0.5, 0, INTAKE_POOL",
        "0.6, 0.5, 0, JOIN_POOL",
        "0.6, 0.8, 0, INTAKE_POOL",
        "0.6, 0.5, 1000, INTAKE_POOL"
    })
    void scoresOnNoIntakeNodeWhileFullMachinesLimitTheJoinWorkers(
            float contention, float joinCpuShare, long ageMillis, Site expectedSite) {
        fillPool(model.getJoinPool(), 6, 1, 0.95);
        for (NodeModel node : model.getIntakePool().getNodes()) {
            node.recordLoad(node.getLoad().toBuilder().setContention(contention).build(), 0, 0);
        }
        for (NodeModel node : model.getJoinPool().getNodes()) {
            node.recordLoad(node.getLoad().toBuilder().setCpuShare(joinCpuShare).build(), 0, 0);
        }
        model.refresh(ageMillis * MILLISECOND);

        assertThat(optimize(null).shape().scoreSite()).isEqualTo(expectedSite);
        assertThat(model.avoidsIntakeNodes(42, ScorerSet.of(0), 0)).isEqualTo(expectedSite == Site.JOIN_POOL);
        addImageScorer(5 * MILLISECOND, 1);
        assertThat(model.avoidsIntakeNodes(42, ScorerSet.of(2), 0)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"0, 0.5, true", "0.9, 0.1, false"})
    void scoresAtTheReplicaUnlessItsCpuIsScarcer(double intakeUtilization, double joinUtilization, boolean expected) {
        fillPool(model.getIntakePool(), 4, 1, intakeUtilization);
        fillPool(model.getJoinPool(), 4, 1, joinUtilization);
        query.isSweep = true;

        assertThat(optimize(null).shape().scoresAtReplica()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "0.5, false", "1, false"})
    void scoresAtTheReplicaOnlyIfFewRowsAreCached(double hitShare, boolean expected) {
        fillPool(model.getJoinPool(), 4, 1, 0.8);
        query.isSweep = true;
        query.usesCache = true;
        query.estimates.put(Statistic.CACHE_HIT_SHARE, hitShare);

        assertThat(optimize(null).shape().scoresAtReplica()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "5000000, 0.001, false",
        "5000000, 0.8, false",
        "5000000, 1, true",
        "20000, 0.001, false",
        "20000, 0.2, true"
    })
    void scoresFirstOnceThatCostsLessThanASecondJoin(long imageNanos, double neededShare, boolean scoresFirst) {
        addImageScorer(imageNanos, neededShare);

        assertThat(optimize(null).shape().scorersBeforeJoin().contains(2)).isEqualTo(scoresFirst);
    }

    @Test
    void fusesCheapScorersWithOneThatOutlastsABatch() {
        addImageScorer(20 * MILLISECOND, 1);
        var scoreFirst = new Optimizer(model, (onDemandScorers, _) -> onDemandScorers);

        assertThat(scoreFirst
                        .optimize(plan, query, null, 0)
                        .getFirstFragment(ScorerSet.ofFirst(3))
                        .scorers())
                .isEqualTo(ScorerSet.ofFirst(3));
    }

    @Test
    void countsTheConcurrencyOfAScorerThatWaits() {
        addImageScorer(1_000, 0.5);
        model.getScorer(2).setWaitNanos(10 * MILLISECOND, 0);
        assertThat(optimize(null).shape().scorersBeforeJoin().contains(2)).isTrue();

        model.getScorer(2).setWaitNanos(10 * MILLISECOND, 10 * MILLISECOND / 4);

        assertThat(optimize(null).shape().scorersBeforeJoin().contains(2)).isFalse();
    }

    @Test
    void staysExactlyWhileTheSelectivityIsInItsValidityRange() {
        addImageScorer(5_000_000, 1);
        PhysicalPlan scoreFirst = optimize(null);
        Choice.ValidityRange range = scoreFirst.choices().getFirst().validity();
        assertThat(range.max()).isOne();

        query.estimates.put(NEEDED_SHARE, range.min() + 0.01);
        assertThat(optimize(scoreFirst).shape().scorersBeforeJoin().contains(2)).isTrue();
        assertThat(optimize(null).shape().scorersBeforeJoin().contains(2)).isFalse();

        query.estimates.put(NEEDED_SHARE, range.min() - 0.001);
        assertThat(optimize(scoreFirst).shape().scorersBeforeJoin().contains(2)).isFalse();
    }

    @Test
    void doesNotScoreFirstSoonAfterAnUnneededFailure() {
        addImageScorer(5_000_000, 1);
        model.getScorer(2).recordUnneededFailure(0);

        Choice order = optimize(null).choices().getFirst();

        assertThat(order.chosen().name()).isEqualTo("join_first");
        assertThat(order.rejected().cost().isFeasible()).isFalse();
    }

    @Test
    void describesEachFragmentAndCountsItsCpuAndBytes() {
        addImageScorer(5_000_000, 0.01);
        fillPool(model.getIntakePool(), 4, 1, 0.9);

        PhysicalPlan physicalPlan = optimize(null);

        assertThat(physicalPlan.describeFragments())
                .containsExactly(
                        "Score(risk) -> Score(fraud) -> RuleJoin(version=7) on join_pool",
                        "Score(image) -> RuleJoin(version=7) on join_pool, for the 1.0% of rows that need it");
        assertThat(physicalPlan.rowCost().cpuNanos()).isBetween(800_000 + 54_000.0, 900_000.0);
        assertThat(physicalPlan.rowCost().bytes()).isEqualTo(202);
    }

    @ParameterizedTest
    @CsvSource({
        "1000, 0, 0.01, REPLICA",
        "1000, 0, 1, COORDINATOR",
        "2000000, 0, 0.01, COORDINATOR",
        "1000, 1000000000, 0.01, COORDINATOR"
    })
    void filtersAtTheReplicaWhileThatSavesMoreBytesThanTheDeltaTakes(
            int deltaBytes, long compiledBytes, double selectivity, Site expectedSite) {
        query.filter = new DeltaFilterModel(deltaBytes, compiledBytes, /* isForJob= */ false);
        query.estimates.put(Statistic.FILTER_SELECTIVITY, selectivity);

        assertThat(optimize(null).shape().filterSite()).isEqualTo(expectedSite);
    }

    @ParameterizedTest
    @CsvSource({"0, REPLICA", "1000000000, COORDINATOR"})
    void jobFiltersAtTheReplicaIfALargeDeltaFitsThere(long compiledBytes, Site expectedSite) {
        query.filter = new DeltaFilterModel(2_000_000, compiledBytes, /* isForJob= */ true);
        query.estimates.put(Statistic.FILTER_SELECTIVITY, 0.01);

        assertThat(optimize(null).shape().filterSite()).isEqualTo(expectedSite);
    }

    @Test
    void movesASmallFilterOnceEveryRowPasses() {
        query.filter = new DeltaFilterModel(100, 0, /* isForJob= */ false);
        PhysicalPlan atReplica = optimize(null);

        query.estimates.put(Statistic.FILTER_SELECTIVITY, 1.0);

        assertThat(atReplica.choices().getLast().validity().contains(1)).isFalse();
        assertThat(optimize(atReplica).shape().filterSite()).isEqualTo(Site.COORDINATOR);
    }

    private void addImageScorer(long cpuNanos, double neededShare) {
        plan = Planner.planScreen(ON_DEMAND_SNAPSHOT);
        for (int sample = 0; sample < 1_000; sample++) {
            model.getScorer(2).getCosts().record(0, cpuNanos);
        }
        query.estimates.put(NEEDED_SHARE, neededShare);
    }

    private PhysicalPlan optimize(PhysicalPlan current) {
        return optimizer.optimize(plan, query, current == null ? null : current.shape(), 0);
    }
}
