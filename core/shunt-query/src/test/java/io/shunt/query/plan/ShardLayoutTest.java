package io.shunt.query.plan;

import static io.shunt.query.Fixtures.createTopology;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ShardLayoutTest {
    private static final int SHARDS_PER_WORKER = 3;

    @ParameterizedTest
    @CsvSource({"1, 4, 1, 1", "8, 24, 5, 1", "17, 4, 5, 3", "8, 96, 5, 4", "2, 96, 5, 2", "80, 4, 5, 5", "0, 0, 0, 1"})
    void addsShardsForGroupsOrWorkersWhileEachHasAGroupAndACoordinator(
            int groupCount, int workerCount, int coordinatorCount, int expectedCount) {
        assertThat(createLayout(groupCount, workerCount, coordinatorCount).getShardCount())
                .isEqualTo(expectedCount);
    }

    @Test
    void givesEachShardCoordinatorsOfItsOwnAndAllOthersAsFallbacks() {
        ShardLayout layout = createLayout(32, 4, 9);
        List<List<Member>> orders =
                IntStream.range(0, 4).mapToObj(layout::listCoordinators).toList();

        assertThat(orders)
                .allSatisfy(order -> assertThat(order)
                        .containsExactlyInAnyOrderElementsOf(
                                layout.getTopology().getMembers(NodeRole.COORDINATOR)));
        assertThat(orders).flatMap(order -> order.subList(0, 2)).doesNotHaveDuplicates();
    }

    @Test
    void keepsTheShardsOffTheLeadingCoordinators() {
        ShardLayout layout = createLayout(100, 350, 50);
        List<Member> coordinators = layout.getTopology().getMembers(NodeRole.COORDINATOR);

        assertThat(IntStream.range(0, layout.getShardCount()))
                .map(shardIndex -> layout.listCoordinators(shardIndex).getFirst())
                .doesNotContainAnyElementsOf(coordinators.subList(0, coordinators.size() / 2));
    }

    @ParameterizedTest
    @ValueSource(ints = {90, 350})
    void givesEveryWorkerTheSameNumberOfShardsAndEveryShardAnEvenShare(int workerCount) {
        ShardLayout layout = createLayout(80, workerCount, 50);
        Map<Member, Integer> shardCountByWorker = new HashMap<>();

        for (int shardIndex = 0; shardIndex < layout.getShardCount(); shardIndex++) {
            List<Member> workers = selectWorkers(layout, shardIndex, 1);
            workers.forEach(worker -> shardCountByWorker.merge(worker, 1, Integer::sum));
            assertThat(workers.size())
                    .isCloseTo(SHARDS_PER_WORKER * workerCount / layout.getShardCount(), within(SHARDS_PER_WORKER));
            assertThat(workers).map(Member::getRack).containsOnly(0, 1, 2, 3);
        }

        assertThat(shardCountByWorker.values()).hasSize(workerCount).containsOnly(SHARDS_PER_WORKER);
    }

    @Test
    void givesAShardOfASmallFleetItsMinimumOfWorkers() {
        assertThat(selectWorkers(createLayout(80, 40, 10), 0, 24)).hasSize(24);
        assertThat(selectWorkers(createLayout(80, 12, 10), 0, 24)).hasSize(12);
    }

    private static List<Member> selectWorkers(ShardLayout layout, int shardIndex, int minCount) {
        return layout.selectWorkers(
                layout.getTopology().getMembers(NodeRole.RULE),
                layout.listCoordinators(shardIndex).getFirst().getId(),
                minCount);
    }

    private static ShardLayout createLayout(int groupCount, int workerCount, int coordinatorCount) {
        return new ShardLayout(createTopology(groupCount, workerCount, coordinatorCount), 8, 24, SHARDS_PER_WORKER);
    }
}
