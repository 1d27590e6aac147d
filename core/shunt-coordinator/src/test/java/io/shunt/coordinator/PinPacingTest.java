package io.shunt.coordinator;

import static io.shunt.coordinator.TestCluster.assertExactResult;
import static io.shunt.coordinator.TestCluster.createScans;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PinPacingTest {
    private final TestCluster cluster = TestCluster.createWarm("adaptive", Map.of());

    @ParameterizedTest
    @ValueSource(ints = {2, 20})
    void startsOneRoundInEachIntervalOfALargeFleet(int screenIntervalMillis) {
        setCoordinatorCount(500);

        List<Long> requestIds = new ArrayList<>();
        for (int elapsedMillis = 0; elapsedMillis < 1_000; elapsedMillis += screenIntervalMillis) {
            requestIds.add(cluster.screen(createScans(1), 300));
            cluster.scheduler.runFor(Duration.ofMillis(screenIntervalMillis));
        }

        assertThat(cluster.pinRoundCount).isEqualTo(10);
        requestIds.forEach(requestId -> assertExactResult(cluster.await(requestId), createScans(1), 1));
    }

    @Test
    void startsARoundForASweepWithinTheInterval() {
        setCoordinatorCount(500);
        cluster.await(cluster.screen(createScans(1), 300));

        cluster.sweep(300);
        cluster.scheduler.runFor(Duration.ofMillis(10));

        assertThat(cluster.pinRoundCount).isEqualTo(2);
    }

    @Test
    void delaysNoRoundOfAnIdleCoordinatorInASmallFleet() {
        setCoordinatorCount(80);
        cluster.await(cluster.screen(createScans(1), 300));

        cluster.screen(createScans(1), 300);
        cluster.scheduler.runFor(Duration.ofMillis(2));

        assertThat(cluster.pinRoundCount).isEqualTo(2);
    }

    private void setCoordinatorCount(int count) {
        ClusterState.Builder state = cluster.topology.getState().toBuilder().setEpoch(1);
        for (int index = 1; index < count; index++) {
            state.addMembers(Member.newBuilder().setId("coordinator-" + index).setRole(NodeRole.COORDINATOR));
        }
        cluster.topology = new Topology(state.build());
        cluster.await(cluster.screen(createScans(1), 300));
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        cluster.pinRoundCount = 0;
    }
}
