package io.shunt.catalog;

import static io.shunt.catalog.TestCluster.createMember;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.NodeRole;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class GroupAdoptionTest {
    private final TestCluster cluster = new TestCluster(3, 1);

    @Test
    void startsAGroupOnceAReadQuorumIsReady() {
        addStation();
        cluster.readyGroupIdsByNodeId.put("intake-0", Set.of(0));
        cluster.readyGroupIdsByNodeId.put("intake-1", Set.of(0, 1));

        assertThat(pinTopology().getStartedGroupIdsList()).containsExactly(0);
        assertThat(pinTopology().getEmptyGroupIdsList()).containsExactly(1);

        cluster.readyGroupIdsByNodeId.put("intake-2", Set.of(1));

        assertThat(pinTopology().getStartedGroupIdsList()).containsExactly(0, 1);
        assertThat(pinTopology().getEmptyGroupIdsList()).isEmpty();
    }

    /** The witnesses' record may predate the group's start. */
    @Test
    void takesNoGroupAsEmptyAfterARecovery() {
        cluster.upsert("first");
        addStation();
        assertThat(pinTopology().getEmptyGroupIdsList()).containsExactly(1);

        cluster.nodeById.values().forEach(node -> node.crash());
        cluster.log.commands.clear();
        List.copyOf(cluster.nodeById.keySet()).forEach(cluster::start);

        assertThat(pinTopology().getGroupsList()).hasSize(2);
        assertThat(pinTopology().getEmptyGroupIdsList()).isEmpty();
    }

    private void addStation() {
        cluster.callSuccessfully(CatalogRequest.newBuilder()
                .setAddMember(createMember("intake-4", NodeRole.INTAKE, 0))
                .build());
    }

    private ClusterState pinTopology() {
        cluster.scheduler.runFor(Duration.ofSeconds(2));
        return cluster.pin("coordinator-0").topology().getState();
    }
}
