package io.shunt.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.Topology;
import io.shunt.testkit.SimulatedNode;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class FirstStartTest {
    /** {@code cluster init} writes the groups only once. */
    @Test
    void placesAStationThatTheGroupsOfTheClusterFileLack() {
        TestCluster cluster = new TestCluster(3, 1);
        cluster.addStation("intake-4");
        Topology grown = cluster.pin("coordinator-0").topology();
        cluster.nodeById.values().forEach(SimulatedNode::crash);
        cluster.log.commands.clear();
        cluster.witnessStoreById.clear();

        cluster.clusterFile.getMembersList().forEach(member -> cluster.start(member.getId()));
        cluster.scheduler.runFor(Duration.ofSeconds(2));

        Topology restarted = cluster.pin("coordinator-0").topology();
        assertThat(restarted.findGroup("intake-4")).isNotNull();
        assertThat(restarted.getState().getGroupsList())
                .isEqualTo(grown.getState().getGroupsList());
    }
}
