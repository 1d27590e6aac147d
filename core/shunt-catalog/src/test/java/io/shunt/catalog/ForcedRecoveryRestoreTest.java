package io.shunt.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.catalog.recovery.Lineages;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.GetBackupPage;
import io.shunt.protocol.wire.GroupConfiguration;
import io.shunt.protocol.wire.ReconfigureGroup;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.RestoreOptions;
import io.shunt.protocol.wire.SetStationClosed;
import io.shunt.protocol.wire.TokenRole;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The backup has a changed group and a closed station, of which the forced recovery finds no record. */
class ForcedRecoveryRestoreTest {
    private final TestCluster cluster = new TestCluster(3, 1);
    private ByteString backup;
    private ClusterState lostTopology;

    @BeforeEach
    void loseEveryRecord() {
        cluster.upsert("ivory");
        ReplicaGroup group = pinTopology().getGroups(0);
        call(CatalogRequest.newBuilder()
                .setReconfigureGroup(ReconfigureGroup.newBuilder()
                        .setGroupId(group.getId())
                        .setBaseGroupEpoch(group.getEpoch())
                        .setConfiguration(GroupConfiguration.newBuilder()
                                .addAllReplicas(group.getReplicasList().subList(0, 3))
                                .setWriteQuorum(2)
                                .setReadQuorum(2))));
        call(CatalogRequest.newBuilder()
                .setSetStationClosed(
                        SetStationClosed.newBuilder().setStation("intake-1").setClosed(true)));
        backup = call(CatalogRequest.newBuilder().setGetBackupPage(GetBackupPage.getDefaultInstance()));
        lostTopology = pinTopology();
        cluster.witnessStoreById.clear();
        cluster.restartOnLog(List.of(), List.of());
        cluster.forceRecovery(TestCluster.createGrant("new", TokenRole.ANALYST, TokenRole.OPERATOR));
    }

    @Test
    void takesTheGroupsClosedStationsAndLineageOfTheBackup() {
        ClusterState recovered = pinTopology();

        restoreBackup();

        ClusterState restored = pinTopology();
        assertThat(restored.getGroupsList())
                .isEqualTo(lostTopology.getGroupsList())
                .isNotEqualTo(recovered.getGroupsList());
        assertThat(restored.getClosedStationsList()).containsExactly("intake-1");
        assertThat(restored.getTokensList()).isEqualTo(recovered.getTokensList());
        assertThat(restored.getLineage().getStationsLostAtMillis()).isPositive();
        assertThat(Lineages.descendsFrom(restored, lostTopology)).isTrue();

        cluster.restartOnLog(List.of(), List.of());
        restoreBackup();
        assertThat(pinTopology().getGroupsList()).isEqualTo(lostTopology.getGroupsList());
    }

    @Test
    void keepsAGroupThatNewDisksHaveStarted() {
        ReplicaGroup group = pinTopology().getGroups(0);
        group.getReplicasList().forEach(id -> cluster.readyGroupIdsByNodeId.put(id, Set.of(group.getId())));
        cluster.scheduler.runFor(Duration.ofSeconds(2));

        restoreBackup();

        assertThat(pinTopology().getGroupsList()).containsExactly(group);
    }

    private void restoreBackup() {
        call(CatalogRequest.newBuilder()
                .setRestoreBackupPage(RestoreOptions.getDefaultInstance())
                .setPayload(backup));
    }

    private ClusterState pinTopology() {
        return cluster.pin("coordinator-1").topology().getState();
    }

    private ByteString call(CatalogRequest.Builder request) {
        return cluster.callSuccessfully(request.build()).getPayload();
    }
}
