package io.shunt.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.protocol.Pin;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.CatalogCommand;
import io.shunt.protocol.wire.CatalogGeneration;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.NodeRole;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Additions and removals of catalog replicas. */
class SealTest {
    private final TestCluster cluster = new TestCluster(3, 1);

    @Test
    void growsAndShrinksWithConsecutiveVersionsAndWithoutDelayingPins() {
        long version = cluster.upsert("ivory");
        List<CatalogRequest> changes = List.of(
                createAddition("catalog-3"),
                createAddition("catalog-4"),
                createRemoval("catalog-1"),
                createRemoval("catalog-2"));
        for (CatalogRequest change : changes) {
            CompletableFuture<CatalogResponse> seal = cluster.startCall(change);
            CompletableFuture<CatalogResponse> upsert = cluster.startCall(TestCluster.createUpsert("rule" + version));
            while (!seal.isDone() || !upsert.isDone()) {
                assertThat(cluster.measure(() -> cluster.pin("coordinator-1"))).isLessThan(Duration.ofMillis(20));
                cluster.scheduler.runFor(Duration.ofMillis(2));
            }
            assertThat(seal.join().getFailure().getMessage()).isEmpty();
            assertThat(upsert.join().getVersion()).isEqualTo(++version);
            if (change.hasAddMember()) {
                cluster.clusterFile.addMembers(change.getAddMember());
                cluster.start(change.getAddMember().getId());
                cluster.runUntil(() ->
                        cluster.replicaById.get(change.getAddMember().getId()).getUnreadyReason() == null);
            }
        }

        Pin pin = cluster.pin("coordinator-1");
        assertThat(pin.ruleVersion()).isEqualTo(5);
        assertThat(CatalogMessages.getReplicaIds(pin.topology()))
                .containsExactly("catalog-0", "catalog-3", "catalog-4");
        assertThat(pin.topology().getState().getTokensList()).containsExactly(TestCluster.ADMIN);
        assertThat(cluster.replicaById.get("catalog-1").getUnreadyReason()).contains("not a replica");
    }

    @Test
    void commandAfterTheSealHasNoEffect() {
        ByteString lateCommand = cluster.proposeWithoutCommit(TestCluster.createUpsert("late"));
        cluster.callSuccessfully(createRemoval("catalog-2"));
        CatalogState sealed = CatalogState.createEmpty().applyToCopy(cluster.log.commands);

        CatalogCommand rebased = CatalogCodec.parse(CatalogCommand.parser(), lateCommand).toBuilder()
                .setBaseEpoch(sealed.topology().getEpoch())
                .setBaseState(sealed.getId())
                .build();

        assertThat(sealed.apply(rebased).headVersion()).isZero();
    }

    @Test
    void replicasThatStoreTheSealWithoutKnowingOfItsCommitOutlastTheRemovedLeader() {
        cluster.upsert("ivory");
        cluster.getLog(1).holdApply();
        cluster.getLog(2).holdApply();
        var _ = cluster.startCall(createRemoval("catalog-0"));
        cluster.runUntil(() -> cluster.log.generationByNodeId.size() == 2);

        cluster.nodeById.get("catalog-0").crash();
        cluster.log.setLeader("catalog-1");
        cluster.getLog(1).releaseApply();
        cluster.getLog(2).releaseApply();

        assertThat(cluster.upsert("coral")).isEqualTo(2);
    }

    @Test
    void refusesToRemoveTheLastReplica() {
        cluster.callSuccessfully(createRemoval("catalog-1"));
        cluster.callSuccessfully(createRemoval("catalog-2"));

        cluster.assertRefused(createRemoval("catalog-0"), ErrorCode.INVALID_ARGUMENT, "last catalog replica");
    }

    @Test
    void refusesASealThatLeavesNoRunningMajority() {
        cluster.nodeById.get("catalog-2").crash();
        cluster.scheduler.runFor(Duration.ofSeconds(5));

        cluster.assertRefused(createRemoval("catalog-1"), ErrorCode.INVALID_ARGUMENT, "[catalog-2]");
        cluster.assertRefused(createAddition("catalog-3"), ErrorCode.INVALID_ARGUMENT, "[catalog-2, catalog-3]");

        cluster.clusterFile.addMembers(createAddition("catalog-3").getAddMember());
        cluster.start("catalog-3");
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        cluster.callSuccessfully(createAddition("catalog-3"));
    }

    @Test
    void refusesASealWhoseMajorityNeedsAReplicaThatCannotWrite() {
        cluster.getLog(2).writableBytes = 1 << 20;
        cluster.scheduler.runFor(Duration.ofSeconds(2));

        cluster.assertRefused(createRemoval("catalog-1"), ErrorCode.INVALID_ARGUMENT, "[catalog-2] need a working log");

        cluster.callSuccessfully(createRemoval("catalog-2"));
    }

    @Test
    void refusesASealWhoseMajorityNeedsAReplicaThatOnlySendsOrHasAnotherAddress() {
        Cancellable closedPort = cluster.network.drop((_, receiverId, _) -> receiverId.equals("catalog-3"));
        startReplacementOfDeadReplica();
        cluster.assertRefused(createAddition("catalog-3"), ErrorCode.INVALID_ARGUMENT, "[catalog-2, catalog-3]");

        closedPort.cancel();
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        CatalogRequest.Builder misaddressed = createAddition("catalog-3").toBuilder();
        misaddressed.getAddMemberBuilder().setAddress("catalog-3:7001");

        cluster.assertRefused(misaddressed.build(), ErrorCode.INVALID_ARGUMENT, "[catalog-2, catalog-3]");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesASealWhoseMajorityNeedsAReplicaWithAnotherClustersLog(boolean hasEarlierSeal) {
        if (hasEarlierSeal) {
            cluster.callSuccessfully(createAddition("catalog-4"));
            cluster.callSuccessfully(createRemoval("catalog-4"));
        }
        cluster.nodeById.get("catalog-2").crash();
        cluster.clusterFile.addMembers(createAddition("catalog-3").getAddMember());
        cluster.start("catalog-3");
        cluster.getLog(3).setForeignLog(new TestCluster(1, 1, 2).log.commands);
        cluster.scheduler.runFor(Duration.ofSeconds(5));

        cluster.assertRefused(
                createAddition("catalog-3"),
                ErrorCode.INVALID_ARGUMENT,
                "[catalog-3] need a working log, no data of another cluster");

        cluster.restart("catalog-3");
        cluster.getLog(3).excludeFromFirstGeneration();
        cluster.scheduler.runFor(Duration.ofSeconds(2));
        cluster.callSuccessfully(createAddition("catalog-3"));
    }

    @Test
    void addedReplicaAnswersPinsBeforeItHasTheLog() {
        cluster.upsert("ivory");
        startReplacementOfDeadReplica();

        CompletableFuture<CatalogResponse> seal = cluster.startCall(createAddition("catalog-3"));

        while (!seal.isDone()) {
            assertThat(cluster.measure(
                            () -> assertThat(cluster.pin("coordinator-1").ruleVersion())
                                    .isEqualTo(1)))
                    .isLessThan(Duration.ofMillis(50));
            cluster.scheduler.runFor(Duration.ofMillis(2));
        }
        assertThat(seal.join().getFailure().getMessage()).isEmpty();
    }

    @Test
    void additionIsConfirmedAfterACopyOfTheHistoryThatOutlastsTheProgressTimeout() {
        startReplacementOfDeadReplica();
        CompletableFuture<CatalogResponse> seal = cluster.startCall(createAddition("catalog-3"));
        cluster.runUntil(() -> cluster.getLog(0).haltReason != null);

        cluster.log.setLeader(null);
        cluster.scheduler.runFor(Duration.ofSeconds(6));
        assertThat(seal).isNotDone();
        cluster.log.setLeader("catalog-0");

        assertThat(cluster.await(seal).getFailure().getMessage()).isEmpty();
    }

    @Test
    void addedReplicaAnswersNoPinBeforeItHasTheLogIfItHasRestartedSinceTheSeal() {
        cluster.upsert("ivory");
        startReplacementOfDeadReplica();
        cluster.callSuccessfully(createAddition("catalog-3"));
        cluster.upsert("coral");

        cluster.log.generationByNodeId.remove("catalog-3");
        cluster.restart("catalog-3");
        cluster.getLog(3).holdApply();
        CompletableFuture<Pin> pin = cluster.startPin("coordinator-1");
        cluster.scheduler.runFor(Duration.ofSeconds(3));

        assertThat(pin).isNotDone();
        cluster.getLog(3).releaseApply();
        assertThat(cluster.await(pin).ruleVersion()).isEqualTo(2);
    }

    /** A stored seal with the id of a started generation counts as committed, whatever precedes it. */
    @Test
    void eachProposalOfOneSealNamesAnotherGeneration() {
        List<CatalogGeneration> generations = new ArrayList<>();
        cluster.log.onUncommitted = command -> generations.add(CatalogCodec.parse(CatalogCommand.parser(), command)
                .getTopology()
                .getGeneration());

        var _ = cluster.startCall(createRemoval("catalog-2"));
        cluster.runUntil(() -> generations.size() >= 3);

        assertThat(generations).doesNotHaveDuplicates().allMatch(generation -> generation.getNumber() == 1);
    }

    private void startReplacementOfDeadReplica() {
        cluster.nodeById.get("catalog-2").crash();
        cluster.clusterFile.addMembers(createAddition("catalog-3").getAddMember());
        cluster.start("catalog-3");
        cluster.getLog(3).excludeFromFirstGeneration();
        cluster.scheduler.runFor(Duration.ofSeconds(5));
    }

    static CatalogRequest createAddition(String nodeId) {
        return CatalogRequest.newBuilder()
                .setAddMember(TestCluster.createMember(nodeId, NodeRole.CATALOG, 0))
                .build();
    }

    static CatalogRequest createRemoval(String nodeId) {
        return CatalogRequest.newBuilder().setRemoveMember(nodeId).build();
    }
}
