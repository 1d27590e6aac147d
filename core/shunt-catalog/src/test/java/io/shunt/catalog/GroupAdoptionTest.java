package io.shunt.catalog;

import static io.shunt.catalog.TestCluster.createMember;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.GetBackupPage;
import io.shunt.protocol.wire.GroupConfiguration;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ReconfigureGroup;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.RestoreOptions;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GroupAdoptionTest {
    private TestCluster cluster = new TestCluster(3, 1);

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

    /** The witnesses' record may predate the group's start, unless that is planned first. */
    @ParameterizedTest
    @CsvSource({"true, false, true", "true, true, false", "false, false, false"})
    void keepsAGroupEmptyAfterARecoveryOnlyIfNoStartCanBeLost(boolean isFinalized, boolean isForced, boolean isEmpty) {
        if (!isFinalized) {
            cluster = TestCluster.createUnfinalized(3, 1);
        }
        cluster.upsert("first");
        addStation();
        assertThat(pinTopology().getEmptyGroupIdsList()).containsExactly(1);

        cluster.nodeById.values().forEach(node -> node.crash());
        cluster.log.commands.clear();
        List.copyOf(cluster.nodeById.keySet()).forEach(cluster::start);
        if (isForced) {
            pinTopology();
            cluster.forceRecovery(TestCluster.ADMIN);
        }

        assertThat(pinTopology().getGroupsList()).hasSize(2);
        assertThat(pinTopology().getEmptyGroupIdsList().contains(1)).isEqualTo(isEmpty);
    }

    @Test
    void confirmsNoWriteToAGroupUntilMostWitnessesHaveRecordedItsStart() {
        addStation();
        pinTopology();
        Cancellable hold = cluster.network.hold((_, _, envelope) -> envelope.hasWitness());
        List.of("intake-1", "intake-2").forEach(id -> cluster.readyGroupIdsByNodeId.put(id, Set.of(1)));

        assertThat(pinTopology().getStartedGroupIdsList()).contains(1);
        assertThat(pinTopology().getEmptyGroupIdsList()).containsExactly(1);

        cluster.nodeById.values().forEach(node -> node.crash());
        hold.cancel();
        cluster.readyGroupIdsByNodeId.clear();
        cluster.restartOnLog(List.of(), List.of());

        assertThat(pinTopology().getStartedGroupIdsList()).contains(1);
        assertThat(pinTopology().getEmptyGroupIdsList()).isEmpty();
    }

    @Test
    void growsAGroupOneReplicaAtATimeWhileAllOfItsReplicasAreReady() {
        cluster.restartWithOneStation();
        for (int index = 1; index < 4; index++) {
            cluster.addStation("intake-" + index);
            cluster.readyGroupIdsByNodeId.put("intake-" + index, Set.of(3));
        }
        assertThat(pinTopology().getGroups(0).getReplicasList()).containsExactly("intake-0");

        cluster.readyGroupIdsByNodeId.put("intake-0", Set.of(0));
        List<String> replicas = pinTopology().getGroups(0).getReplicasList();
        assertThat(replicas).hasSize(2).startsWith("intake-0");

        cluster.nodeById.get("intake-0").crash();
        pinTopology();
        List.of(1, 2, 3).forEach(index -> cluster.readyGroupIdsByNodeId.put("intake-" + index, Set.of(0, 1, 2, 3)));
        assertThat(pinTopology().getGroups(0).getReplicasList()).isEqualTo(replicas);

        cluster.readyGroupIdsByNodeId.put("intake-0", Set.of(0, 1, 2, 3));
        cluster.start("intake-0");
        pinTopology();
        assertThat(pinTopology().getGroupsList()).allMatch(group -> group.getReplicasCount() == 4);
    }

    /** Three empty replicas at once could not recover from the one that has started. */
    @Test
    void restoreIntoANewClusterKeepsTheStationsAndTheSizeOfTheFirstGroup() {
        cluster.restartWithOneStation();
        cluster.upsert("first");
        for (int index = 0; index < 3; index++) {
            cluster.readyGroupIdsByNodeId.put("intake-" + index, Set.of(0, 1, 2));
        }
        cluster.addStation("intake-1");
        cluster.addStation("intake-2");
        assertThat(pinTopology().getGroupsList()).allMatch(group -> group.getReplicasCount() == 3);
        ByteString backup = cluster.callSuccessfully(CatalogRequest.newBuilder()
                        .setGetBackupPage(GetBackupPage.getDefaultInstance())
                        .build())
                .getPayload();
        cluster.restartWithOneStation();

        cluster.callSuccessfully(CatalogRequest.newBuilder()
                .setRestoreBackupPage(
                        RestoreOptions.newBuilder().setVersionFloor(10).setNewToken(TestCluster.ADMIN))
                .setPayload(backup)
                .build());

        assertThat(pinTopology().getGroupsList())
                .extracting(ReplicaGroup::getReplicasCount)
                .containsExactly(1, 3, 3);
    }

    @Test
    void completesChangesThatEndCloseTogetherInOneEpoch() {
        ClusterState changing = startChangesOfTwentyGroups();

        for (ReplicaGroup group : changing.getGroupsList()) {
            finishCopies(group, 4);
            cluster.scheduler.runFor(Duration.ofMillis(30));
        }

        ClusterState completed = pinTopology();
        assertThat(completed.getGroupsList()).noneMatch(ReplicaGroup::hasChange);
        assertThat(completed.getEpoch()).isEqualTo(changing.getEpoch() + 1);
    }

    @Test
    void completesAChangeAlthoughTheOthersStall() {
        ReplicaGroup group = startChangesOfTwentyGroups().getGroups(0);

        finishCopies(group, 4);

        assertThat(pinTopology().getGroupsList())
                .filteredOn(candidate -> !candidate.hasChange())
                .extracting(ReplicaGroup::getId)
                .containsExactly(group.getId());
    }

    @Test
    void membersReportLessOftenWhileManyGroupsChange() {
        startChangesOfTwentyGroups().getGroupsList().forEach(group -> finishCopies(group, 1));
        var reportCount = new AtomicInteger();
        cluster.network.drop((_, receiver, envelope) -> {
            if (receiver.equals("catalog-0") && envelope.getCatalog().hasGroupReport()) {
                reportCount.incrementAndGet();
            }
            return false;
        });

        cluster.scheduler.runFor(Duration.ofSeconds(3));

        // 20 nodes report every 300 ms.
        assertThat(reportCount.get()).isBetween(180, 220);
    }

    /** Returns a topology whose changes wait for {@link #finishCopies}. */
    private ClusterState startChangesOfTwentyGroups() {
        cluster.restartWithStations(80);
        List<ReplicaGroup> groups = pinTopology().getGroupsList();
        groups.forEach(group -> finishCopies(group, 4));
        assertThat(pinTopology().getStartedGroupIdsList()).hasSize(20);
        cluster.readyGroupIdsByNodeId.clear();
        for (ReplicaGroup group : groups) {
            cluster.callSuccessfully(CatalogRequest.newBuilder()
                    .setReconfigureGroup(ReconfigureGroup.newBuilder()
                            .setGroupId(group.getId())
                            .setConfiguration(GroupConfiguration.newBuilder()
                                    .addAllReplicas(group.getReplicasList())
                                    .setWriteQuorum(3)
                                    .setReadQuorum(3)))
                    .build());
        }
        ClusterState changing = pinTopology();
        assertThat(changing.getGroupsList()).allMatch(ReplicaGroup::hasChange);
        return changing;
    }

    /** Makes the first {@code memberCount} members ready, with which they also report a complete copy. */
    private void finishCopies(ReplicaGroup group, int memberCount) {
        group.getReplicasList().stream()
                .limit(memberCount)
                .forEach(nodeId -> cluster.readyGroupIdsByNodeId.put(nodeId, Set.of(group.getId())));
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
