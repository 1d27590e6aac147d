package io.shunt.query.assignment;

import static io.shunt.query.Fixtures.createTopology;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.shunt.protocol.Assignment;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardLayoutTest {
    private static final int SHARDS_PER_WORKER = 3;

    @ParameterizedTest
    @ValueSource(ints = {90, 350})
    void givesEveryWorkerTheSameNumberOfShardsAndEveryShardAnEvenShare(int workerCount) {
        Topology topology = createTopology(80, workerCount, 15);
        Map<Member, Integer> shardCountByWorker = new HashMap<>();

        for (int shardIndex = 0; shardIndex < 15; shardIndex++) {
            List<Member> workers = selectWorkers(topology, shardIndex, 1);
            workers.forEach(worker -> shardCountByWorker.merge(worker, 1, Integer::sum));
            assertThat(workers.size()).isCloseTo(SHARDS_PER_WORKER * workerCount / 15, within(SHARDS_PER_WORKER));
            assertThat(workers).map(Member::getRack).containsOnly(0, 1, 2, 3);
        }

        assertThat(shardCountByWorker.values()).hasSize(workerCount).containsOnly(SHARDS_PER_WORKER);
    }

    @Test
    void givesAShardOfASmallFleetItsMinimumOfWorkers() {
        assertThat(selectWorkers(createTopology(80, 40, 10), 0, 24)).hasSize(24);
        assertThat(selectWorkers(createTopology(80, 12, 10), 0, 24)).hasSize(12);
    }

    @Test
    void givesASpareLoopTheWorkersOfAShard() {
        Topology topology = createTopology(10, 100, 12);

        assertThat(selectWorkers(topology, 11, 1)).hasSize(30).isEqualTo(selectWorkers(topology, 1, 1));
    }

    private static List<Member> selectWorkers(Topology topology, int loopIndex, int minCount) {
        var assignment = new Assignment(topology.getState());
        return new ShardLayout(assignment, assignment.getLoops().get(loopIndex).getId(), minCount, SHARDS_PER_WORKER)
                .selectWorkers(topology.getMembers(NodeRole.RULE));
    }
}
