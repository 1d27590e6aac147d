package io.shunt.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.ClusterState;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every client repeats its discovery when a coordinator reports a later epoch. */
class RoutesEpochTest {
    private static final long FIRST_EPOCH = 1;

    private final TestCluster cluster = TestCluster.createWarm("adaptive", Map.of());

    @BeforeEach
    void adoptFirstEpoch() {
        assertThat(readReportedEpoch(cluster.topology.getState().toBuilder().setEpoch(FIRST_EPOCH)))
                .isEqualTo(FIRST_EPOCH);
    }

    @Test
    void hidesAnEpochThatChangesNoRoute() {
        ClusterState.Builder state = cluster.topology.getState().toBuilder().setEpoch(FIRST_EPOCH + 1);
        state.getGroupsBuilder(0).setEpoch(FIRST_EPOCH + 1);

        assertThat(readReportedEpoch(state)).isEqualTo(FIRST_EPOCH);
    }

    @Test
    void reportsAChangeOfAMember() {
        ClusterState.Builder state = cluster.topology.getState().toBuilder().setEpoch(FIRST_EPOCH + 1);
        state.getMembersBuilder(0).setDraining(true);

        assertThat(readReportedEpoch(state)).isEqualTo(FIRST_EPOCH + 1);
    }

    @Test
    void reportsAnEpochThatFollowsASkippedOne() {
        assertThat(readReportedEpoch(cluster.topology.getState().toBuilder().setEpoch(FIRST_EPOCH + 2)))
                .isEqualTo(FIRST_EPOCH + 2);
    }

    private long readReportedEpoch(ClusterState.Builder state) {
        cluster.topology = new Topology(state.build());
        cluster.await(cluster.screen(TestCluster.createScans(1), 300));
        cluster.scheduler.runFor(Duration.ofMillis(10));
        cluster.send(ClientMessage.newBuilder().setPing(1));
        cluster.scheduler.runFor(Duration.ofMillis(10));
        return cluster.clientMessages.getLast().getStatus().getTopologyEpoch();
    }
}
