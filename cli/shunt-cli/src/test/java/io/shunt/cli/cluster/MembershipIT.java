package io.shunt.cli.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.QueryResult;
import io.shunt.api.SweepRequest;
import io.shunt.cli.TestCluster;
import io.shunt.cli.TestCluster.CommandResult;
import io.shunt.client.WireClient;
import io.shunt.launcher.ClusterDirectory;
import io.shunt.node.config.ClusterSpec;
import io.shunt.node.config.MemberConfig;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ReplicaGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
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
    void sweepsAnAddedStationBeforeItsNodeStartsAndThenStoresItsScans() throws Exception {
        MemberConfig member = CLUSTER.getDirectory().allocateMember("intake-3", NodeRole.INTAKE, /* rack= */ 3, null);
        WireClient.of(CLUSTER.getClient())
                .callCatalog(
                        CatalogRequest.newBuilder()
                                .setAddMember(member.toMember(/* tls= */ false))
                                .build(),
                        TestCluster.TIMEOUT)
                .join();

        // The first sweep must answer without the 2 s for which a recovery waits for a silent peer. It may skip the new
        // group,
        // but only if that has not started.
        ClusterState topology = readTopology();
        Instant now = Instant.now();
        QueryResult result = CLUSTER.getClient()
                .sweep(new SweepRequest(now, now, null, null, true, Duration.ofMillis(1_500), /* explain= */ true))
                .join();
        assertThat(countCompletedReads(result)).isGreaterThanOrEqualTo(sumReadQuorums(topology));
        // Its other replicas start it without its node.
        TestCluster.waitUntilAsserted(
                () -> assertThat(readTopology().getEmptyGroupIdsList()).isEmpty());
        topology = readTopology();
        result = CLUSTER.getClient()
                .sweep(new SweepRequest(now, now, null, null, true, Duration.ofMillis(1_500), /* explain= */ true))
                .join();
        assertThat(countCompletedReads(result)).isGreaterThanOrEqualTo(sumReadQuorums(topology));
        traffic.setStations(List.of("intake-0", "intake-3"));
        traffic.awaitRound();

        CLUSTER.getDirectory().putMember(member);
        CLUSTER.start("intake-3");

        assertThat(readTopology().getGroupsList().getLast().getStationsList()).containsExactly("intake-3");
        TestCluster.waitUntilAsserted(
                () -> assertThat(readTopology().getGroups(0).getReplicasList()).contains("intake-3"));
        traffic.awaitRound();
        CLUSTER.getProcesses().awaitReady(List.of("intake-3"), TestCluster.TIMEOUT);
    }

    private static long countCompletedReads(QueryResult result) {
        return result.explanation().attempts().stream()
                .filter(attempt -> attempt.operator().startsWith("read")
                        && attempt.outcome().equals("completed"))
                .count();
    }

    private static long sumReadQuorums(ClusterState topology) {
        return topology.getGroupsList().stream()
                .filter(group -> !topology.getEmptyGroupIdsList().contains(group.getId()))
                .mapToInt(ReplicaGroup::getReadQuorum)
                .sum();
    }

    @ParameterizedTest
    @CsvSource({"intake-1, intake-0", "catalog-1, catalog-0"})
    void reliesOnReplacementOfDeadNode(String deadId, String peerId) throws Exception {
        String previousAddress =
                requireNonNull(new Topology(readTopology()).findMember(deadId)).getAddress();
        CLUSTER.getProcesses().kill(List.of(deadId));

        run("node", "replace", deadId);

        String address = new Topology(readTopology()).findMember(deadId).getAddress();
        assertThat(address).isNotEqualTo(previousAddress);
        // A command that is killed after the start of the process leaves this file.
        Files.writeString(CLUSTER.getDirectory().getReplacementFile(deadId), address);
        assertThat(CLUSTER.run("node", "replace", deadId).output()).contains(deadId + " is ready");
        assertThat(CLUSTER.run("node", "replace", deadId).errors()).contains(deadId + " is running");
        // Without this peer, every quorum needs the replacement.
        CLUSTER.getProcesses().kill(List.of(peerId));
        traffic.awaitRound();
        assertThat(CheckedTraffic.publishRule(CLUSTER.getClient())).isPositive();
        CLUSTER.start(peerId);
    }

    @Test
    void completesAnAdditionAndARemovalThatOnlyTheCatalogHas() throws Exception {
        Member member = CLUSTER.getDirectory()
                .allocateMember("coordinator-2", NodeRole.COORDINATOR, /* rack= */ 2, null)
                .toMember(/* hasTls= */ false);
        WireClient.of(CLUSTER.getClient())
                .callCatalog(CatalogRequest.newBuilder().setAddMember(member).build(), TestCluster.TIMEOUT)
                .join();

        run("node", "add", "coordinator-2");

        Path root = CLUSTER.getDirectory().getRoot();
        assertThat(ClusterDirectory.open(root)
                        .getConfig()
                        .getMember("coordinator-2")
                        .toMember(/* hasTls= */ false))
                .isEqualTo(member);
        run("node", "drain", "coordinator-2");
        run("node", "add", "coordinator-2");
        assertThat(new Topology(readTopology()).findMember("coordinator-2").getDraining())
                .isTrue();
        WireClient.of(CLUSTER.getClient())
                .callCatalog(
                        CatalogRequest.newBuilder()
                                .setRemoveMember("coordinator-2")
                                .build(),
                        TestCluster.TIMEOUT)
                .join();

        run("node", "remove", "coordinator-2");

        assertThat(ClusterDirectory.open(root).getNodeIds()).doesNotContain("coordinator-2");
        assertThat(CLUSTER.getDirectory().getProcessFile()).content().doesNotContain("coordinator-2");
    }

    @Test
    void restartsTheProcessOfAnInterruptedRemovalWhenItIsAddedAgain() throws Exception {
        run("node", "add", "rule-5");
        long removedPid = CLUSTER.getProcesses().requireProcess("rule-5").pid();
        WireClient.of(CLUSTER.getClient())
                .callCatalog(
                        CatalogRequest.newBuilder().setRemoveMember("rule-5").build(), TestCluster.TIMEOUT)
                .join();

        run("node", "add", "rule-5");

        assertThat(CLUSTER.getProcesses().requireProcess("rule-5").pid()).isNotEqualTo(removedPid);
        run("node", "remove", "rule-5");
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
        return WireClient.of(CLUSTER.getClient())
                .callCatalog(CatalogRequest.newBuilder().setGetTopology(true).build(), TestCluster.TIMEOUT)
                .join()
                .getTopology();
    }
}
