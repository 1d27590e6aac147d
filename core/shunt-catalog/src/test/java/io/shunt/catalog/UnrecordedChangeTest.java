package io.shunt.catalog;

import static io.shunt.catalog.TestCluster.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.protocol.Pin;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.TokenRole;
import io.shunt.protocol.wire.WitnessMessage;
import io.shunt.protocol.wire.WitnessRecord;
import io.shunt.protocol.wire.WitnessRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes that the catalog's disks may lose. Seven nodes are outside the catalog, and four of them are intake nodes. */
class UnrecordedChangeTest {
    private static final List<String> INTAKE_IDS = List.of("intake-0", "intake-1", "intake-2", "intake-3");
    private static final CatalogRequest CREATE_TOKEN = CatalogRequest.newBuilder()
            .setCreateToken(TestCluster.createGrant("belt", TokenRole.CONTROLLER))
            .build();

    private TestCluster cluster;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void activatesAVersionOnlyAfterMostNodesHaveRecordedIt(int replicaCount) throws IOException {
        startCluster(replicaCount);
        crashNodes(INTAKE_IDS);

        CompletableFuture<CatalogResponse> response = startPendingCall(createUpsert("coral"));
        assertThat(cluster.pin("coordinator-1").ruleVersion()).isEqualTo(1);
        cluster.start("intake-0");

        assertThat(cluster.await(response).getVersion()).isEqualTo(2);
        assertThat(readRecord("intake-0").getHighestVersion()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void revocationAppliesAtOnceButIsAcknowledgedOnlyAfterMostNodesHaveRecordedIt(int replicaCount) throws IOException {
        startCluster(replicaCount);
        cluster.callSuccessfully(CREATE_TOKEN);
        crashNodes(INTAKE_IDS);

        CompletableFuture<CatalogResponse> response = startPendingCall(
                CatalogRequest.newBuilder().setRevokeToken("belt").build());
        assertThat(pinTopology().getTokensList()).containsExactly(TestCluster.ADMIN);
        cluster.start("intake-0");

        assertThat(cluster.await(response).hasFailure()).isFalse();
        assertThat(readRecord("intake-0").getTopology().getTokensList()).containsExactly(TestCluster.ADMIN);
    }

    @Test
    void unrecordedRevocationReportsThatItIsInEffect() {
        startCluster(3);
        cluster.callSuccessfully(CREATE_TOKEN);
        crashNodes(INTAKE_IDS);

        CatalogResponse response =
                cluster.call(CatalogRequest.newBuilder().setRevokeToken("belt").build());

        assertThat(response.getFailure().getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN.name());
        assertThat(response.getFailure().getMessage()).contains("the token is revoked");
    }

    @Test
    void singleReplicaDoesNotWaitForTheNodeThatItAdds() {
        startCluster(1);
        crashNodes(INTAKE_IDS.subList(0, 3));

        cluster.callSuccessfully(CatalogRequest.newBuilder()
                .setAddMember(TestCluster.createMember("rule-1", NodeRole.RULE, 0))
                .build());

        var _ = startPendingCall(CREATE_TOKEN);
    }

    @Test
    void topologyChangeWaitsUntilMostNodesHaveRecordedThePreviousOne() {
        startCluster(3);
        crashNodes(INTAKE_IDS);
        var _ = startPendingCall(CREATE_TOKEN);
        long epoch = pinTopology().getEpoch();

        CompletableFuture<CatalogResponse> response = startPendingCall(CatalogRequest.newBuilder()
                .setAddMember(TestCluster.createMember("rule-1", NodeRole.RULE, 0))
                .build());
        assertThat(pinTopology().getEpoch()).isEqualTo(epoch);

        cluster.start("intake-0");
        assertThat(cluster.await(response).getEpoch()).isEqualTo(epoch + 1);
    }

    @Test
    void singleReplicaThatLostAnActivationServesNoEarlierVersion() {
        startCluster(1);
        cluster.upsert("coral");
        crashNodes(List.of("catalog-0"));
        cluster.log.commands.removeLast();
        // The activation waits for the worker.
        crashNodes(List.of("rule-0"));

        cluster.start("catalog-0");
        cluster.restart("coordinator-1");

        assertThat(cluster.pin("coordinator-1").ruleVersion()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void restartNeedsMostNodes(int replicaCount) {
        startCluster(replicaCount);
        cluster.restartOnLog(List.copyOf(cluster.log.commands), INTAKE_IDS);
        CompletableFuture<Pin> pin = cluster.startPin("coordinator-0");
        cluster.scheduler.runFor(Duration.ofMinutes(1));
        assertThat(pin).isNotDone();

        cluster.start("intake-0");
        assertThat(cluster.await(pin).ruleVersion()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartWaitsForLateNodesBehindEmptyDisks(boolean hasLateNode) {
        startCluster(1);
        List<ByteString> disk = List.copyOf(cluster.log.commands);
        cluster.upsert("coral");
        crashNodes(List.copyOf(cluster.nodeById.keySet()));
        cluster.log.commands.retainAll(disk);
        cluster.witnessStoreById.keySet().retainAll(List.of("intake-0"));
        cluster.nodeById.keySet().stream().filter(id -> !id.equals("intake-0")).forEach(cluster::start);
        CompletableFuture<Pin> pin = cluster.startPin("coordinator-0");

        cluster.scheduler.runFor(Duration.ofSeconds(9));
        if (hasLateNode) {
            cluster.start("intake-0");
        }
        cluster.scheduler.runFor(Duration.ofSeconds(30));

        assertThat(pin.isDone()).isNotEqualTo(hasLateNode);
    }

    @ParameterizedTest
    @ValueSource(strings = {"version", "reused version", "epoch"})
    void lateNodeWithAChangeThatEveryDiskLacksStopsEveryReplica(String lostChange) {
        startCluster(3);
        List<ByteString> disk = List.copyOf(cluster.log.commands);
        cluster.callSuccessfully(lostChange.equals("epoch") ? CREATE_TOKEN : createUpsert("coral"));
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        crashNodes(List.copyOf(cluster.nodeById.keySet()));
        cluster.witnessStoreById.keySet().retainAll(List.of("intake-0"));
        cluster.restartOnLog(disk, List.of("intake-0"));
        if (lostChange.equals("reused version")) {
            cluster.upsert("jade");
        }

        cluster.start("intake-0");
        requestPosition("catalog-0", "intake-0");

        assertThat(cluster.replicaById.values())
                .map(CatalogReplica::getUnreadyReason)
                .allMatch(reason -> reason != null && reason.contains("which intake-0 has seen"));
        CompletableFuture<Pin> pin = cluster.startPin("coordinator-0");
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        assertThat(pin).isNotDone();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void lateNodeWithARevocationStopsOldDisksThatHaveReachedItsEpoch(int changeCount) {
        startCluster(3);
        cluster.callSuccessfully(CREATE_TOKEN);
        List<ByteString> disk = List.copyOf(cluster.log.commands);
        cluster.callSuccessfully(
                CatalogRequest.newBuilder().setRevokeToken("belt").build());
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        crashNodes(List.copyOf(cluster.nodeById.keySet()));
        cluster.witnessStoreById.keySet().retainAll(List.of("intake-0"));
        cluster.restartOnLog(disk, List.of("intake-0"));
        for (int index = 0; index < changeCount; index++) {
            cluster.callSuccessfully(CatalogRequest.newBuilder()
                    .setCreateToken(TestCluster.createGrant("other" + index, TokenRole.MONITOR))
                    .build());
        }

        cluster.start("intake-0");
        requestPosition("catalog-0", "intake-0");

        assertThat(cluster.replicaById.values())
                .map(CatalogReplica::getUnreadyReason)
                .allMatch(reason -> reason != null && reason.contains("which intake-0 has seen"));
    }

    /** The leader's first request has its newer head, which replaces the node's. */
    @Test
    void lateNodeStopsOldDisksThatHavePassedItsVersionUntilAForcedRecovery() {
        startCluster(3);
        serveFromOldDisks(() -> cluster.upsert("coral"));
        List.of("jade", "amber").forEach(cluster::upsert);

        startLateNode();

        assertThat(cluster.replicaById.values())
                .map(CatalogReplica::getUnreadyReason)
                .allMatch(reason -> reason != null && reason.contains("which intake-0 has seen"));
        assertThat(cluster.forceRecovery(TestCluster.ADMIN)).isLessThan(cluster.upsert("next"));
    }

    @Test
    void lateNodeStopsOldDisksThatRepeatedOnlyItsNewestRevocation() {
        startCluster(3);
        List<String> names = List.of("jade", "coral");
        names.forEach(name -> cluster.callSuccessfully(CatalogRequest.newBuilder()
                .setCreateToken(TestCluster.createGrant(name, TokenRole.MONITOR))
                .build()));
        serveFromOldDisks(() -> names.forEach(this::revokeToken));
        cluster.callSuccessfully(CREATE_TOKEN);
        revokeToken("coral");

        startLateNode();

        assertThat(cluster.replicaById.values())
                .map(CatalogReplica::getUnreadyReason)
                .allMatch(reason -> reason != null && reason.contains("which intake-0 has seen"));
    }

    @Test
    void lateNodeOfALostGenerationStopsAForcedCatalogUntilItsRecordIsDiscarded() {
        startCluster(3);
        cluster.getLoop("catalog-0").stepWallClock(Duration.ofHours(1).toMillis());
        serveFromOldDisks(() -> cluster.forceRecovery(TestCluster.ADMIN));
        long version = cluster.forceRecovery(TestCluster.ADMIN);

        startLateNode();
        assertThat(cluster.replicaById.values())
                .map(CatalogReplica::getUnreadyReason)
                .allMatch(reason -> reason != null && reason.contains("which intake-0 has seen"));

        cluster.witnessStoreById.remove("intake-0");
        List.of("intake-0", "catalog-0", "catalog-1", "catalog-2").forEach(cluster::restart);
        assertThat(cluster.upsert("next")).isEqualTo(version + 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leaderThatIsOnlyBehindKeepsServing(boolean isDeposed) {
        startCluster(3);
        cluster.getLog(0).holdApply();
        cluster.log.setLeader("catalog-1");
        cluster.upsert("coral");
        cluster.getLog(0).staleLeaderId = "catalog-0";
        if (!isDeposed) {
            cluster.log.setLeader("catalog-0");
        }

        requestPosition("catalog-0", "rule-0");
        cluster.getLog(0).releaseApply();
        cluster.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(cluster.replicaById.values()).allMatch(replica -> replica.getUnreadyReason() == null);
    }

    @Test
    void leaderThatReachesFewWitnessesStepsDown() {
        startCluster(3);
        var _ = cluster.network.partition(List.of("catalog-0"), INTAKE_IDS);
        CompletableFuture<CatalogResponse> response = cluster.startCall(createUpsert("coral"));

        cluster.runUntil(() -> cluster.getLog(0).stepDownCount > 0);
        cluster.log.setLeader("catalog-1");

        assertThat(cluster.await(response).getVersion()).isEqualTo(2);
    }

    private void startCluster(int replicaCount) {
        cluster = new TestCluster(replicaCount, 1);
        cluster.upsert("ivory");
    }

    /** Only intake-0, which stays down, keeps its record of {@code changes}. */
    private void serveFromOldDisks(Runnable changes) {
        List<ByteString> disk = List.copyOf(cluster.log.commands);
        changes.run();
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        crashNodes(List.copyOf(cluster.nodeById.keySet()));
        cluster.witnessStoreById.keySet().retainAll(List.of("intake-0"));
        cluster.log.refreshesWitnesses = true;
        cluster.restartOnLog(disk, List.of("intake-0"));
    }

    private void startLateNode() {
        cluster.start("intake-0");
        cluster.scheduler.runFor(Duration.ofSeconds(5));
    }

    private void revokeToken(String name) {
        cluster.callSuccessfully(
                CatalogRequest.newBuilder().setRevokeToken(name).build());
    }

    /** As the log does on each new connection. */
    private void requestPosition(String replicaId, String witnessId) {
        Envelope request = Envelope.newBuilder()
                .setWitness(WitnessMessage.newBuilder()
                        .setRequest(
                                WitnessRequest.newBuilder().setGeneration(Generations.getGeneration(pinTopology()))))
                .build();
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        cluster.getLoop(replicaId)
                .execute(
                        () -> cluster.nodeById.get(replicaId).getPeer(witnessId).send(request));
        cluster.scheduler.runFor(Duration.ofSeconds(1));
    }

    private CompletableFuture<CatalogResponse> startPendingCall(CatalogRequest request) {
        CompletableFuture<CatalogResponse> response = cluster.startCall(request);
        cluster.scheduler.runFor(Duration.ofSeconds(15));
        assertThat(response).isNotDone();
        return response;
    }

    private void crashNodes(List<String> nodeIds) {
        nodeIds.forEach(id -> cluster.nodeById.get(id).crash());
    }

    private ClusterState pinTopology() {
        return cluster.pin("coordinator-1").topology().getState();
    }

    private WitnessRecord readRecord(String nodeId) throws IOException {
        return cluster.witnessStoreById.get(nodeId).readRecord();
    }
}
