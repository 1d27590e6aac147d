package io.shunt.cli.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.cli.TestCluster;
import io.shunt.cli.TestCluster.CommandResult;
import io.shunt.node.config.ClusterSpec;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Member;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Changes the members with the operators' commands, while every query must be answered correctly. */
class MembershipIT {
    @RegisterExtension
    static final TestCluster CLUSTER =
            new TestCluster(new ClusterSpec().setNodeCounts(3, 1, 0, 1, 3), TestCluster.WITHOUT_FAULTS);

    private CheckedTraffic traffic;

    @BeforeEach
    void startTraffic() throws Exception {
        CheckedTraffic.publishRule(CLUSTER.getClient());
        traffic = new CheckedTraffic(CLUSTER.getClient(), List.of("intake-0", "intake-1", "intake-2"));
        traffic.awaitRound();
    }

    @AfterEach
    void stopTraffic() throws Exception {
        traffic.close();
    }

    @ParameterizedTest
    @CsvSource({"mixed-0, rule-0", "coordinator-1, coordinator-0"})
    void movesAllWorkToAddedNode(String addedId, String removedId) throws Exception {
        run("node", "add", addedId, "--rack", "1");
        run("node", "drain", removedId);
        run("node", "remove", removedId);

        assertThat(CLUSTER.getProcesses().findProcess(removedId)).isEmpty();
        assertThat(CLUSTER.getDirectory().getProcessFile())
                .content()
                .contains(addedId)
                .doesNotContain(removedId);
        assertThat(readTopology().getMembersList())
                .extracting(Member::getId)
                .contains(addedId)
                .doesNotContain(removedId);
    }

    @Test
    void storesScansOfAddedStation() throws Exception {
        run("node", "add", "intake-3", "--rack", "3");
        traffic.setStations(List.of("intake-0", "intake-3"));

        assertThat(readTopology().getGroupsList().getLast().getStationsList()).containsExactly("intake-3");
    }

    @ParameterizedTest
    @CsvSource({"intake-1, intake-0", "catalog-1, catalog-0"})
    void reliesOnReplacementOfDeadNode(String deadId, String peerId) throws Exception {
        String previousAddress =
                requireNonNull(new Topology(readTopology()).findMember(deadId)).getAddress();
        CLUSTER.getProcesses().kill(List.of(deadId));

        run("node", "replace", deadId);

        assertThat(new Topology(readTopology()).findMember(deadId).getAddress()).isNotEqualTo(previousAddress);
        // Without this peer, every quorum needs the replacement.
        CLUSTER.getProcesses().kill(List.of(peerId));
        traffic.awaitRound();
        assertThat(CheckedTraffic.publishRule(CLUSTER.getClient())).isPositive();
        CLUSTER.start(peerId);
    }

    @Test
    void refusesToReplaceRunningNodeOrRemoveIntakeNode() throws IOException {
        assertThat(CLUSTER.run("node", "replace", "intake-2").errors()).contains("intake-2 is running");
        assertThat(CLUSTER.run("node", "remove", "intake-2").errors()).contains("INVALID_ARGUMENT");
        assertThat(CLUSTER.getProcesses().findProcess("intake-2")).isPresent();
    }

    private void run(String... arguments) throws Exception {
        CommandResult result = CLUSTER.run(arguments);
        assertThat(result.exitCode()).as(result.errors()).isZero();
        traffic.awaitRound();
    }

    private static ClusterState readTopology() {
        return CLUSTER.getClient()
                .callCatalog(CatalogRequest.newBuilder().setGetTopology(true).build(), TestCluster.TIMEOUT)
                .join()
                .getTopology();
    }
}
