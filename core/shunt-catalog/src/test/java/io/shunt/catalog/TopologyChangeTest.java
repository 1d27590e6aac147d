package io.shunt.catalog;

import static io.shunt.catalog.TestCluster.createGrant;
import static io.shunt.catalog.TestCluster.createMember;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.ErrorCode;
import io.shunt.api.RuleChange;
import io.shunt.catalog.distribution.RuleSubscription;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.LoopIds;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.ForwardedRequest;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.SetDraining;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.TokenRole;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TopologyChangeTest {
    private TestCluster cluster = new TestCluster(3, 1);

    @Test
    void everyNodeLearnsOfNewStationAndExistingGroupsStay() {
        ReplicaGroup existingGroup = cluster.clusterFile.getGroups(0);

        long epoch = change(CatalogRequest.newBuilder().setAddMember(createMember("intake-4", NodeRole.INTAKE, 0)));
        cluster.scheduler.runFor(Duration.ofMillis(600));

        assertThat(epoch).isEqualTo(2);
        assertThat(cluster.topologyById.values()).allSatisfy(topology -> {
            assertThat(topology.findGroup("intake-0")).isEqualTo(existingGroup);
            assertThat(topology.findGroup("intake-4").getReplicasList())
                    .containsExactly("intake-4", "intake-1", "intake-2", "intake-3");
        });
    }

    @Test
    void rackIsInOneZone() {
        Member.Builder first = createMember("rule-8", NodeRole.RULE, 8).toBuilder();
        Member second = createMember("rule-9", NodeRole.RULE, 8);
        change(CatalogRequest.newBuilder().setAddMember(first.setZone(1)));

        cluster.assertRefused(
                CatalogRequest.newBuilder()
                        .setAddMember(second.toBuilder().setZone(2))
                        .build(),
                ErrorCode.INVALID_ARGUMENT,
                "rack=8 is in zone=1");
        change(CatalogRequest.newBuilder().setAddMember(second));
        assertThat(cluster.pin("coordinator-0").topology().findMember("rule-9").getZone())
                .isOne();

        change(CatalogRequest.newBuilder().setAddMember(first.setZone(2)));
        assertThat(cluster.pin("coordinator-0").topology().findMember("rule-9").getZone())
                .isEqualTo(2);
    }

    @Test
    void addingACoordinatorAgainChangesItsLoopCount() {
        Member coordinator = createMember("coordinator-9", NodeRole.COORDINATOR, 0).toBuilder()
                .setClientAddress("localhost:9")
                .build();
        ClusterState state = TopologyChanges.apply(
                ClusterState.getDefaultInstance(),
                CatalogRequest.newBuilder().setAddMember(coordinator).build());

        state = TopologyChanges.apply(
                state,
                CatalogRequest.newBuilder()
                        .setAddMember(coordinator.toBuilder().setLoopCount(2))
                        .build());

        assertThat(LoopIds.listLoops(state.getMembersList()))
                .extracting(Member::getId)
                .containsExactly("coordinator-9", "coordinator-9/1");
    }

    @Test
    void addingADrainedCoordinatorAgainChangesItsLoopCountAndKeepsTheDrain() {
        Member.Builder coordinator = createMember("coordinator-9", NodeRole.COORDINATOR, 0).toBuilder()
                .setClientAddress("localhost:9");
        change(CatalogRequest.newBuilder().setAddMember(coordinator));
        change(createDrain("coordinator-9"));

        change(CatalogRequest.newBuilder().setAddMember(coordinator.setLoopCount(2)));

        assertThat(cluster.pin("coordinator-0").topology().getState().getMembersList())
                .contains(coordinator.setDraining(true).build());
    }

    @Test
    void activationWaitsForADrainedWorkerWhileNoOtherAnswers() {
        cluster = new TestCluster(3, 2);
        cluster.upsert("ivory");
        change(createDrain("rule-0"));
        cluster.nodeById.get("rule-1").crash();
        Cancellable delay = cluster.network.hold((_, _, envelope) -> RuleSubscription.getCarriedVersion(envelope) > 0);
        CompletableFuture<CatalogResponse> response = cluster.startCall(
                CatalogCodec.encodeChange(RuleChange.of(TestCluster.createRules("rule", 2_000), List.of())));

        cluster.scheduler.runFor(Duration.ofSeconds(4));
        assertThat(response).isNotDone();
        delay.cancel();

        assertThat(cluster.await(response).getVersion()).isEqualTo(2);
    }

    @Test
    void replicasOfNewGroupLearnItWithoutJitter() {
        change(CatalogRequest.newBuilder().setAddMember(createMember("intake-4", NodeRole.INTAKE, 0)));
        cluster.scheduler.runFor(Duration.ofMillis(10));

        assertThat(List.of("intake-1", "intake-2", "intake-3"))
                .allMatch(id -> cluster.topologyById.get(id).findGroup("intake-4") != null);
    }

    @Test
    void subscriptionMovesToLiveReplica() {
        cluster = new TestCluster(3, 2);
        cluster.nodeById.get("catalog-1").powerOff();
        change(createDrain("rule-0"));

        cluster.scheduler.runFor(Duration.ofSeconds(4));

        cluster.topologyById.remove("catalog-1");
        assertThat(cluster.topologyById.values())
                .allMatch(topology -> topology.findMember("rule-0").getDraining());
    }

    @Test
    void addedWorkerGetsRulesAndReplacesRemovedOne() {
        cluster.upsert("first");
        Member worker = createMember("rule-1", NodeRole.RULE, 1);
        change(CatalogRequest.newBuilder().setAddMember(worker));
        cluster.clusterFile.addMembers(worker);
        cluster.start("rule-1");
        change(CatalogRequest.newBuilder().setRemoveMember("rule-0"));

        cluster.upsert("second");

        assertThat(cluster.workerById.get("rule-1").getNewestVersion()).isEqualTo(2);
        assertThat(cluster.pin("coordinator-1").topology().getMembers(NodeRole.RULE))
                .containsExactly(worker);
    }

    @Test
    void recordsTheRemovalOfACoordinator() {
        change(CatalogRequest.newBuilder().setRemoveMember("coordinator-1"));

        assertThat(cluster.pin("coordinator-0").topology().getState().getRemovedCoordinatorsList())
                .singleElement()
                .matches(removal -> removal.getId().equals("coordinator-1") && removal.getRemovedAtMillis() > 0);
    }

    @Test
    void replacementKeepsRoleAndGroup() {
        change(CatalogRequest.newBuilder()
                .setReplaceMember(Member.newBuilder().setId("intake-2").setAddress("new:7000")));

        Topology topology = cluster.pin("coordinator-1").topology();
        assertThat(topology.findMember("intake-2"))
                .isEqualTo(createMember("intake-2", NodeRole.INTAKE, 0).toBuilder()
                        .setAddress("new:7000")
                        .build());
        assertThat(topology.getState().getGroupsList()).isEqualTo(cluster.clusterFile.getGroupsList());
    }

    @Test
    void repeatedRemovalIsAcknowledgedWhenResponseWasLost() {
        Cancellable loss = cluster.network.drop(
                (_, _, envelope) -> envelope.getCatalog().getForwardedReply().hasResponse());
        CompletableFuture<CatalogResponse> response = cluster.startCall(
                CatalogRequest.newBuilder().setRemoveMember("coordinator-1").build());
        cluster.runUntil(() -> cluster.topologyById.get("catalog-1").getEpoch() == 2);
        cluster.nodeById.get("catalog-0").crash();
        cluster.log.setLeader("catalog-1");
        loss.cancel();

        assertThat(cluster.await(response).getEpoch()).isEqualTo(2);
    }

    @Test
    void delayedRemovalCannotUndoLaterAddition() {
        List<ForwardedRequest> delayedRequests = new ArrayList<>();
        CatalogRequest.Builder removal = CatalogRequest.newBuilder().setRemoveMember("coordinator-1");
        Cancellable loss =
                cluster.network.drop((_, _, envelope) -> envelope.getCatalog().hasForwardedRequest()
                        && delayedRequests.add(envelope.getCatalog().getForwardedRequest()));
        assertThat(cluster.call(removal.build()).getFailure().getCode()).isEqualTo("OUTCOME_UNKNOWN");
        loss.cancel();
        Member member = createMember("coordinator-1", NodeRole.COORDINATOR, 1).toBuilder()
                .setClientAddress("a:1")
                .build();
        change(removal);
        long epoch = change(CatalogRequest.newBuilder().setAddMember(member));

        cluster.getLoop("coordinator-0")
                .execute(() -> CatalogMessages.send(
                        cluster.nodeById.get("coordinator-0").getPeer("catalog-0"),
                        CatalogMessage.newBuilder().setForwardedRequest(delayedRequests.getFirst())));
        cluster.scheduler.runFor(Duration.ofSeconds(1));

        Topology topology = cluster.pin("coordinator-0").topology();
        assertThat(topology.findMember("coordinator-1")).isEqualTo(member);
        assertThat(topology.getEpoch()).isEqualTo(epoch);
    }

    @Test
    void baseEpochConflictsOnlyWithLaterChangeOfSameSubject() {
        cluster = new TestCluster(3, 2);
        change(createDrain("rule-0").setBaseEpoch(1));
        change(createDrain("intake-0").setBaseEpoch(1));
        change(CatalogRequest.newBuilder()
                .setCreateToken(createGrant("rule-0", TokenRole.ANALYST))
                .setBaseEpoch(1));

        cluster.assertRefused(
                createDrain("rule-0").setBaseEpoch(1).build(),
                ErrorCode.VERSION_CONFLICT,
                "base_epoch=1, but member rule-0 changed in epoch 2");
        cluster.assertRefused(
                CatalogRequest.newBuilder()
                        .setRevokeToken("rule-0")
                        .setBaseEpoch(3)
                        .build(),
                ErrorCode.VERSION_CONFLICT,
                "token rule-0 changed in epoch 4");
        assertInvalid(createDrain("rule-0").setBaseEpoch(5), "base_epoch=5, expected at most 4");
        assertThat(change(createDrain("rule-0").setBaseEpoch(2))).isEqualTo(5);
    }

    @Test
    void checkedReplacementConflictsWithTheLaterReplacementOfAPeer() {
        change(createReplacement("rule-0"));
        change(createReplacement("intake-0").setCopiesCheckedEpoch(1));

        cluster.assertRefused(
                createReplacement("intake-1").setCopiesCheckedEpoch(2).build(),
                ErrorCode.VERSION_CONFLICT,
                "member intake-0 changed in epoch 3");
        assertThat(change(createReplacement("intake-1").setBaseEpoch(1).setCopiesCheckedEpoch(3)))
                .isEqualTo(4);
        assertThat(change(createReplacement("intake-2").setBaseEpoch(1)))
                .as("without a check")
                .isEqualTo(5);
    }

    private static CatalogRequest.Builder createReplacement(String nodeId) {
        return CatalogRequest.newBuilder()
                .setReplaceMember(Member.newBuilder().setId(nodeId).setAddress("new-" + nodeId + ":7000"));
    }

    @Test
    void refusesBaseEpochThatPrecedesTheRecordedChanges() {
        cluster = new TestCluster(3, 2);
        for (int count = 0; count <= RecentTopologyChanges.MAX_RECORD_COUNT; count++) {
            change(createDrain("rule-0"));
        }

        cluster.assertRefused(
                createDrain("intake-0").setBaseEpoch(1).build(), ErrorCode.VERSION_CONFLICT, "expected at least 2");
        assertThat(change(createDrain("intake-0").setBaseEpoch(2)))
                .isEqualTo(RecentTopologyChanges.MAX_RECORD_COUNT + 3);
    }

    @Test
    void drainsSeveralNodesInOneEpoch() {
        CatalogRequest.Builder request = createDrain("intake-0");
        request.getSetDrainingBuilder().addAdditionalNodeIds("intake-1");

        assertThat(change(request)).isEqualTo(2);

        assertThat(cluster.pin("coordinator-1").topology().getState().getMembersList())
                .filteredOn(Member::getDraining)
                .map(Member::getId)
                .containsExactly("intake-0", "intake-1");
        cluster.assertRefused(createDrain("intake-1").setBaseEpoch(1).build(), ErrorCode.VERSION_CONFLICT, "intake-1");
    }

    @Test
    void createsListsAndRevokesTokens() {
        TokenGrant grant = createGrant("belt", TokenRole.CONTROLLER);
        change(CatalogRequest.newBuilder().setCreateToken(grant));
        assertThat(cluster.pin("coordinator-1").topology().findGrant(grant.getTokenHash()))
                .isEqualTo(grant);
        assertThat(cluster.callSuccessfully(
                                CatalogRequest.newBuilder().setGetTopology(true).build())
                        .getTopology()
                        .getTokensList())
                .allMatch(listed -> listed.getTokenHash().isEmpty())
                .extracting(TokenGrant::getName)
                .containsExactly("admin", "belt");

        change(CatalogRequest.newBuilder().setRevokeToken("belt"));

        assertThat(cluster.pin("coordinator-1").topology().findGrant(grant.getTokenHash()))
                .isNull();
    }

    @Test
    void keepsOneJoinWorkerUndrained() {
        cluster = new TestCluster(3, 2);
        CatalogRequest.Builder drainOfBoth = createDrain("rule-0");
        drainOfBoth.getSetDrainingBuilder().addAdditionalNodeIds("rule-1");
        assertInvalid(drainOfBoth, "is not drained");

        change(createDrain("rule-0"));

        assertInvalid(createDrain("rule-1"), "is not drained");
        assertInvalid(CatalogRequest.newBuilder().setRemoveMember("rule-1"), "is not drained");
        change(CatalogRequest.newBuilder().setRemoveMember("rule-0"));
    }

    @Test
    void refusesInvalidChanges() {
        Member worker = createMember("rule-1", NodeRole.RULE, 1);
        assertInvalid(
                CatalogRequest.newBuilder()
                        .setAddMember(worker.toBuilder().setId("rule-0").setAddress("a:1")),
                "exists");
        assertInvalid(
                CatalogRequest.newBuilder().setAddMember(worker.toBuilder().setId("a b")), "id='a b'");
        assertInvalid(
                CatalogRequest.newBuilder().setAddMember(worker.toBuilder().setId("a@b")), "id='a@b'");
        assertInvalid(
                CatalogRequest.newBuilder().setAddMember(worker.toBuilder().setAddress("host:70000")), "host:port");
        assertInvalid(
                CatalogRequest.newBuilder().setAddMember(worker.toBuilder().setAddress("rule-0:7000")), "belongs to");
        assertInvalid(
                CatalogRequest.newBuilder().setAddMember(worker.toBuilder().setRole(NodeRole.NODE_ROLE_UNSPECIFIED)),
                "cannot be added");
        assertInvalid(CatalogRequest.newBuilder().setRemoveMember("intake-0"), "can only be replaced");
        assertInvalid(CatalogRequest.newBuilder().setRemoveMember("rule-0"), "is the last");
        assertInvalid(CatalogRequest.newBuilder().setRemoveMember("typo"), "no member has id='typo'");
        assertInvalid(CatalogRequest.newBuilder().setCreateToken(createGrant("admin", TokenRole.ANALYST)), "same name");
        assertInvalid(CatalogRequest.newBuilder().setCreateToken(createGrant("empty")), "roles=[]");
        assertInvalid(CatalogRequest.newBuilder().setRevokeToken("admin"), "last operator token");
        assertInvalid(CatalogRequest.newBuilder().setRevokeToken("typo"), "no token has name='typo'");
    }

    private static CatalogRequest.Builder createDrain(String nodeId) {
        return CatalogRequest.newBuilder()
                .setSetDraining(SetDraining.newBuilder().setNodeId(nodeId).setDraining(true));
    }

    private long change(CatalogRequest.Builder request) {
        return cluster.callSuccessfully(request.build()).getEpoch();
    }

    private void assertInvalid(CatalogRequest.Builder request, String messagePart) {
        cluster.assertRefused(request.build(), ErrorCode.INVALID_ARGUMENT, messagePart);
    }
}
