package io.shunt.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.protocol.ClusterIdentities;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.GetBackupPage;
import io.shunt.protocol.wire.GroupConfiguration;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.ReconfigureGroup;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.RestoreOptions;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.TokenRole;
import io.shunt.protocol.wire.WitnessRecord;
import io.shunt.testkit.KnownIssue;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All clusters of this class have the same node ids and addresses, and the copies are restored from one backup. */
class ClusterIdentityTest {
    private static final String NODE_ID = "intake-0";
    private static final TokenGrant NEW_GRANT = TestCluster.createGrant("new", TokenRole.ANALYST, TokenRole.OPERATOR);

    private final TestCluster cluster = new TestCluster(3, 1);
    private ByteString backup;

    @BeforeEach
    void createBackup() {
        cluster.upsert("ivory");
        backup = readBackup();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeOfARestoredClusterRefusesTheDiskOfItsOriginalOrSibling(boolean isSibling) {
        TestCluster source = isSibling ? restoreCopy(2) : cluster;
        TestCluster copy = restoreCopy(3);
        raiseEpoch(copy);

        moveDisk(source, copy);

        assertRefusesDisk(copy);
    }

    @Test
    void catalogContinuesBesideTheDiskOfARestoredCopy() {
        moveDisk(restoreCopy(2), cluster);

        assertThat(cluster.upsert("coral")).isEqualTo(2);
        cluster.scheduler.runFor(Duration.ofSeconds(5));
        assertThat(cluster.getLog(0).haltReason).isNull();
        assertRefusesDisk(cluster);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeRefusesAForeignDiskBeforeTheLossIsAccepted(boolean hasRecords) {
        if (!hasRecords) {
            loseRecordsWhileNodeIsDown();
        }
        cluster.forceRecovery(NEW_GRANT);

        moveDisk(new TestCluster(1, 1, 2), cluster);

        assertThat(pinTopology(cluster).getLineage().getStationsLostAtMillis()).isPositive();
        assertRefusesDisk(cluster);
    }

    @Test
    void silentNodeJoinsOnceARestoreHasNamedItsCluster() {
        loseRecordsWhileNodeIsDown();
        cluster.forceRecovery(NEW_GRANT);
        cluster.start(NODE_ID);
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        assertThat(cluster.witnessById.get(NODE_ID).getUnreadyReason()).contains("restore a backup");

        restoreBackup(cluster, RestoreOptions.newBuilder());

        assertAcceptsDisk();
    }

    @Test
    void nodeKeepsItsDiskWhenAForcedRecoveryIsRepeatedFromOneBackup() {
        recoverWithoutRecordsAndRestore();
        assertAcceptsDisk();

        recoverWithoutRecordsAndRestore();

        String reason = cluster.witnessById.get(NODE_ID).getUnreadyReason();
        assertThat(reason).isNull();
        assertAcceptsDisk();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeRefusesTheDiskOfACopyThatAForcedRecoveryHasMadeFromTheSameBackup(boolean hasOtherAddresses) {
        recoverWithoutRecordsAndRestore();
        if (hasOtherAddresses) {
            changeAddresses(cluster);
        } else {
            cluster.directory = "/other";
        }

        recoverWithoutRecordsAndRestore();

        assertRefusesDisk(cluster);
    }

    @Test
    void forcedRecoveryWithRecordsAdmitsNoDiskOfTheBackupsCluster() {
        TestCluster copy = restoreCopy(2);
        copy.directory = cluster.directory;
        copy.forceRecovery(NEW_GRANT);

        moveDisk(cluster, copy);

        assertRefusesDisk(copy);
    }

    @Test
    void nodeThatMissedARestoreBeforeTheFinalizationJoinsAfterIt() {
        TestCluster unfinalized = TestCluster.createUnfinalized(3, 1);
        unfinalized.upsert("ivory");
        backup = readBackup(unfinalized);
        unfinalized.witnessStoreById.keySet().retainAll(List.of(NODE_ID));
        unfinalized.restartOnLog(List.of(), List.of(NODE_ID));
        unfinalized.forceRecovery(NEW_GRANT);
        restoreBackup(unfinalized, RestoreOptions.newBuilder());
        unfinalized.finalizeUpgrade();

        unfinalized.start(NODE_ID);

        ClusterState topology = pinTopology(unfinalized);
        assertThat(unfinalized.witnessById.get(NODE_ID).getUnreadyReason()).isNull();
        assertThat(unfinalized.topologyById.get(NODE_ID).getState()).isEqualTo(topology);
    }

    @Test
    void copyFromDisksAtOtherAddressesKeepsItsDisksAndRefusesThoseOfItsOriginal() throws IOException {
        TestCluster copy = new TestCluster(3, 1, 2);
        copyRecords(copy);
        changeAddresses(copy);
        copy.restartOnLog(List.copyOf(cluster.log.commands), List.of());
        assertThat(copy.await(copy.startRecovery("catalog-0", null)).hasFailure())
                .isFalse();
        copy.scheduler.runFor(Duration.ofSeconds(15));
        assertThat(copy.witnessById.values())
                .allSatisfy(witness -> assertThat(witness.getUnreadyReason()).isNull());

        moveDisk(cluster, copy);

        assertRefusesDisk(copy);
        copy.restart(NODE_ID);
        assertRefusesDisk(copy);
    }

    @Test
    void nodesKeepTheNewAddressOfAMovedSoleReplicaUntilItsRecovery() {
        TestCluster small = new TestCluster(1, 1);
        small.upsert("ivory");
        small.clusterFile.getMembersBuilder(0).setAddress("new:7000");

        small.restartOnLog(List.copyOf(small.log.commands), List.of());

        KnownIssue.expectFailure(
                "new:7000",
                () -> assertThat(small.topologyById.values())
                        .extracting(topology -> CatalogMessages.getAddress(topology, "catalog-0"))
                        .containsOnly("new:7000"));
    }

    @Test
    void nodeRefusesTheDiskOfAClusterThatWasCopiedFromTheSameDisks() throws IOException {
        TestCluster copy = new TestCluster(3, 1, 2);
        copyRecords(copy);
        copy.restartOnLog(List.copyOf(cluster.log.commands), List.of());
        assertThat(pinTopology(copy).getCatalogId())
                .isEqualTo(pinTopology(cluster).getCatalogId());

        moveDisk(copy, cluster);

        cluster.scheduler.runFor(Duration.ofSeconds(3));
        String reason = cluster.witnessById.get(NODE_ID).getUnreadyReason();
        KnownIssue.expectFailure(
                "unready reason", () -> assertThat(reason).as("unready reason").isNotNull());
    }

    @Test
    void silentNodeJoinsAfterRecoveriesAndTheLossIsAccepted() {
        cluster.restartOnLog(List.of(), List.of(NODE_ID));
        cluster.scheduler.runFor(Duration.ofSeconds(15));
        cluster.restartOnLog(List.of(), List.of(NODE_ID));
        cluster.forceRecovery(NEW_GRANT);
        cluster.callSuccessfully(CatalogRequest.newBuilder().setAcceptLoss(true).build());

        cluster.start(NODE_ID);

        assertAcceptsDisk();
    }

    @Test
    void forcedRecoveryIgnoresTheNewerRecordOfAnotherClusterAmongEmptyDisks() {
        ClusterState topology = pinTopology(cluster);
        cluster.witnessStoreById.keySet().retainAll(List.of("intake-1"));
        cluster.witnessStoreById.put(NODE_ID, restoreCopy(2).witnessStoreById.get(NODE_ID));
        cluster.restartOnLog(List.copyOf(cluster.log.commands), List.of());

        cluster.forceRecovery(NEW_GRANT);

        assertThat(pinTopology(cluster).getCatalogId()).isEqualTo(topology.getCatalogId());
        assertRefusesDisk(cluster);
    }

    @Test
    void forcedRecoveryRefusesToChooseBetweenTwoRecords() {
        cluster.witnessStoreById.keySet().retainAll(List.of("intake-1"));
        cluster.witnessStoreById.put(NODE_ID, restoreCopy(2).witnessStoreById.get(NODE_ID));
        cluster.restartOnLog(List.of(), List.of());

        assertThat(readForcedRefusal()).contains("records of different clusters");
    }

    @Test
    void forcedRecoveryRefusesTheLogOfAnotherCluster() {
        cluster.restartOnLog(List.copyOf(restoreCopy(2).log.commands), List.of());

        assertThat(readForcedRefusal()).contains("log is of another cluster");
    }

    @Test
    void replicaKeepsItsLogWhenARestoredCopyAnnouncesALaterGeneration() {
        TestCluster copy = restoreCopy(2);
        copy.callSuccessfully(SealTest.createRemoval("catalog-2"));
        CatalogMessage.Builder message = CatalogMessage.newBuilder();
        message.getLaterGenerationBuilder().setTopology(pinTopology(copy));

        cluster.getLoop("catalog-2")
                .execute(() ->
                        CatalogMessages.send(cluster.nodeById.get("catalog-2").getPeer("catalog-1"), message));
        cluster.scheduler.runFor(Duration.ofSeconds(3));

        assertThat(cluster.getLog(1).getGeneration(0).getNumber()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void restoreAfterForcedRecoveriesFromOlderRecordsTakesTheLaterReplicasOfAStartedGroup(int recoveryCount)
            throws IOException {
        ReplicaGroup group = pinTopology(cluster).getGroups(0);
        group.getReplicasList().forEach(id -> cluster.readyGroupIdsByNodeId.put(id, Set.of(group.getId())));
        assertThat(pinTopology(cluster).getStartedGroupIdsList()).containsExactly(group.getId());
        Map<String, WitnessRecord> recordById = new HashMap<>();
        for (String nodeId : cluster.witnessStoreById.keySet()) {
            recordById.put(nodeId, cluster.witnessStoreById.get(nodeId).readRecord());
        }
        cluster.callSuccessfully(CatalogRequest.newBuilder()
                .setReconfigureGroup(ReconfigureGroup.newBuilder()
                        .setGroupId(group.getId())
                        .setConfiguration(GroupConfiguration.newBuilder()
                                .addAllReplicas(group.getReplicasList().subList(0, 3))
                                .setWriteQuorum(2)
                                .setReadQuorum(2)))
                .build());
        List<ReplicaGroup> laterGroups = pinTopology(cluster).getGroupsList();
        backup = readBackup();
        cluster.readyGroupIdsByNodeId.clear();
        for (String nodeId : recordById.keySet()) {
            cluster.witnessStoreById.get(nodeId).writeRecord(recordById.get(nodeId));
        }
        cluster.restartOnLog(List.of(), List.of());
        for (int count = 0; count < recoveryCount; count++) {
            cluster.forceRecovery(NEW_GRANT);
        }
        ClusterState recovered = pinTopology(cluster);
        assertThat(recovered.getGroupsList()).containsExactly(group);

        restoreBackup(cluster, RestoreOptions.newBuilder());

        assertThat(pinTopology(cluster).getGroupsList()).isEqualTo(laterGroups);
        assertThat(pinTopology(cluster).getLineage().getStationsLostAtMillis())
                .isGreaterThan(recovered.getLineage().getStationsLostAtMillis());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreAssumesALossOfScansOnlyIfTheRecordsPrecedeTheBackup(boolean areRecordsOld) throws IOException {
        ReplicaGroup group = pinTopology(cluster).getGroups(0);
        group.getReplicasList().forEach(id -> cluster.readyGroupIdsByNodeId.put(id, Set.of(group.getId())));
        assertThat(pinTopology(cluster).getStartedGroupIdsList()).containsExactly(group.getId());
        Map<String, WitnessRecord> recordById = new HashMap<>();
        for (String nodeId : cluster.witnessStoreById.keySet()) {
            recordById.put(nodeId, cluster.witnessStoreById.get(nodeId).readRecord());
        }
        cluster.upsert("coral");
        backup = readBackup();
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        if (areRecordsOld) {
            for (String nodeId : recordById.keySet()) {
                cluster.witnessStoreById.get(nodeId).writeRecord(recordById.get(nodeId));
            }
        }
        cluster.restartOnLog(List.of(), List.of());

        restoreBackup(cluster, RestoreOptions.newBuilder().setVersionFloor(2).setNewToken(NEW_GRANT));

        cluster.setDefaultGrant(NEW_GRANT);
        assertThat(pinTopology(cluster).getLineage().getStationsLostAtMillis() > 0)
                .isEqualTo(areRecordsOld);
    }

    @Test
    void nodeThatMissedARecoveryJoinsBeforeTheUpgradeIsFinalized() {
        TestCluster unfinalized = TestCluster.createUnfinalized(3, 1);
        unfinalized.restartOnLog(List.of(), List.of(NODE_ID));
        unfinalized.start(NODE_ID);
        assertThat(ClusterIdentities.getIdentity(pinTopology(unfinalized)).getIsApproximate())
                .isTrue();
        assertThat(unfinalized.witnessById.get(NODE_ID).getUnreadyReason()).isNull();

        unfinalized.finalizeUpgrade();

        assertThat(ClusterIdentities.getIdentity(pinTopology(unfinalized)).getIsApproximate())
                .isFalse();
        assertThat(unfinalized.witnessById.get(NODE_ID).getUnreadyReason()).isNull();
    }

    private void copyRecords(TestCluster copy) throws IOException {
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        for (String nodeId : cluster.witnessStoreById.keySet()) {
            copy.witnessStoreById
                    .get(nodeId)
                    .writeRecord(cluster.witnessStoreById.get(nodeId).readRecord());
        }
    }

    private static void changeAddresses(TestCluster target) {
        for (Member.Builder member : target.clusterFile.getMembersBuilderList()) {
            // The simulated network would otherwise reach the node at its former address too.
            target.network.addNode("former-" + member.getId()).startAt(member.getAddress());
            member.setAddress("new-" + member.getAddress());
        }
    }

    private String readForcedRefusal() {
        return cluster.await(cluster.startRecovery("catalog-0", NEW_GRANT))
                .getFailure()
                .getMessage();
    }

    private void loseRecordsWhileNodeIsDown() {
        cluster.witnessStoreById.keySet().retainAll(List.of(NODE_ID));
        cluster.restartOnLog(List.of(), List.of(NODE_ID));
    }

    private void recoverWithoutRecordsAndRestore() {
        loseRecordsWhileNodeIsDown();
        cluster.forceRecovery(NEW_GRANT);
        cluster.start(NODE_ID);
        restoreBackup(cluster, RestoreOptions.newBuilder());
    }

    private TestCluster restoreCopy(long seed) {
        TestCluster copy = new TestCluster(3, 1, seed);
        restoreBackup(copy, RestoreOptions.newBuilder().setVersionFloor(2).setNewToken(TestCluster.ADMIN));
        return copy;
    }

    private void restoreBackup(TestCluster target, RestoreOptions.Builder options) {
        target.callSuccessfully(CatalogRequest.newBuilder()
                .setRestoreBackupPage(options)
                .setPayload(backup)
                .build());
        target.scheduler.runFor(Duration.ofSeconds(3));
    }

    private ByteString readBackup() {
        return readBackup(cluster);
    }

    private static ByteString readBackup(TestCluster source) {
        return source.callSuccessfully(CatalogRequest.newBuilder()
                        .setGetBackupPage(GetBackupPage.getDefaultInstance())
                        .build())
                .getPayload();
    }

    private static void raiseEpoch(TestCluster target) {
        target.callSuccessfully(
                CatalogRequest.newBuilder().setCreateToken(NEW_GRANT).build());
    }

    private static void moveDisk(TestCluster source, TestCluster target) {
        source.scheduler.runFor(Duration.ofSeconds(3));
        target.witnessStoreById.put(NODE_ID, source.witnessStoreById.get(NODE_ID));
        target.restart(NODE_ID);
    }

    private static void assertRefusesDisk(TestCluster target) {
        target.scheduler.runFor(Duration.ofSeconds(3));
        assertThat(target.witnessById.get(NODE_ID).getUnreadyReason()).contains("unrelated catalog history");
    }

    private void assertAcceptsDisk() {
        ClusterState topology = pinTopology(cluster);
        assertThat(cluster.topologyById.get(NODE_ID).getState()).isEqualTo(topology);
        assertThat(cluster.witnessById.get(NODE_ID).getUnreadyReason()).isNull();
    }

    private static ClusterState pinTopology(TestCluster target) {
        target.scheduler.runFor(Duration.ofSeconds(3));
        return target.pin("coordinator-1").topology().getState();
    }
}
