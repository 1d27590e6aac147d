package io.shunt.catalog;

import static io.shunt.catalog.SealTest.createAddition;
import static io.shunt.catalog.SealTest.createRemoval;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.GetRules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A change of the replicas ends despite faults. The majority of witnesses needs a coordinator. See models/seal-progress.pml. */
class SealProgressTest {
    private TestCluster cluster = new TestCluster(3, 1, 5, 1);

    @Test
    void majorityThatRestartsBetweenASealAndAnActivationAnswersPins() {
        cluster.upsert("ivory");
        Cancellable witnessOutage = cluster.network.drop((_, _, envelope) -> envelope.hasWitness());
        var _ = cluster.startCall(TestCluster.createUpsert("coral"));
        cluster.scheduler.runFor(Duration.ofMillis(100));
        Cancellable pinOutage = dropPinsOfLaterEpochs();
        var _ = cluster.startCall(createRemoval("catalog-2"));
        cluster.runUntil(() -> cluster.log.generationByNodeId.size() == 2);

        cluster.restart("catalog-0");
        cluster.restart("catalog-1");
        cluster.nodeById.get("catalog-2").crash();
        witnessOutage.cancel();
        pinOutage.cancel();

        assertThat(cluster.pin("coordinator-1").ruleVersion()).isEqualTo(2);
    }

    @Test
    void coordinatorFollowsTheExchangeOfAllReplicasAfterItsPartition() {
        cluster.log.refreshesWitnesses = true;
        cluster.upsert("ivory");
        Cancellable partition = cluster.network.isolate("coordinator-1");
        for (int index = 0; index < 3; index++) {
            String addedId = "catalog-" + (index + 3);
            cluster.callSuccessfully(startReplica(addedId));
            cluster.runUntil(() -> cluster.replicaById.get(addedId).getUnreadyReason() == null);
            cluster.log.setLeader("catalog-3");
            cluster.scheduler.runFor(Duration.ofSeconds(2));
            cluster.callSuccessfully(createRemoval("catalog-" + index));
            cluster.nodeById.get("catalog-" + index).crash();
        }
        cluster.scheduler.runFor(Duration.ofSeconds(5));

        partition.cancel();

        assertThat(cluster.measure(() -> cluster.pin("coordinator-1"))).isLessThan(Duration.ofSeconds(2));
        assertThat(CatalogMessages.getReplicaIds(cluster.pin("coordinator-1").topology()))
                .containsExactly("catalog-3", "catalog-4", "catalog-5");
    }

    @Test
    void witnessesTellThatAStoredSealIsCommittedAfterTheLeaderHasDied() {
        cluster.upsert("ivory");
        Cancellable loss =
                cluster.network.drop((_, _, envelope) -> envelope.getCatalog().hasLaterGeneration());
        cluster.getLog(1).holdApply();
        cluster.getLog(2).holdApply();
        var _ = cluster.startCall(createAddition("catalog-3"));
        cluster.scheduler.runFor(Duration.ofSeconds(2));
        assertThat(cluster.log.generationByNodeId).containsOnlyKeys("catalog-0");
        cluster.nodeById.get("catalog-0").crash();

        cluster.log.refreshesWitnesses = true;
        cluster.restart("catalog-1");
        cluster.getLog(1).setApplyLimit(cluster.log.commands.size() - 1);
        loss.cancel();
        cluster.scheduler.runFor(Duration.ofSeconds(2));

        assertThat(cluster.log.generationByNodeId).containsOnlyKeys("catalog-0", "catalog-1", "catalog-2");
    }

    @Test
    void removedReplicaSuppliesTheSeedThatNoOtherHas() {
        for (int index = 0; index < 3; index++) {
            cluster.change(TestCluster.createRules(index + "x".repeat(50), 10_000), List.of());
        }
        removeLeaderBeforeTheOthersApplyTheSeal();
        cluster.getLog(1).lacksUnappliedCommands = true;
        cluster.getLog(2).lacksUnappliedCommands = true;

        cluster.scheduler.runFor(Duration.ofSeconds(5));

        electRemainingReplica();
        assertThat(cluster.getRules(GetRules.newBuilder()).rules()).hasSize(30_000);
    }

    @Test
    void replicaKeepsTheSealOfALogThatIsBrieflyUnreadable() {
        cluster.upsert("ivory");
        cluster.network.drop((_, _, envelope) -> envelope.getCatalog().hasSeedPage());
        cluster.getLog(1).isUnreadable = true;
        cluster.getLog(2).lacksUnappliedCommands = true;
        removeLeaderBeforeTheOthersApplyTheSeal();
        cluster.scheduler.runFor(Duration.ofSeconds(4));

        cluster.getLog(1).isUnreadable = false;

        electRemainingReplica();
        assertThat(cluster.upsert("coral")).isEqualTo(2);
    }

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, 20);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void servesEveryAcknowledgedVersionAfterRandomSealsAndRestarts(long seed) {
        cluster = new TestCluster(3, 1, 5, seed);
        cluster.log.refreshesWitnesses = true;
        Random random = new Random(seed);
        long acknowledgedVersion = cluster.upsert("ivory");
        for (int round = 0; round < 4; round++) {
            List<String> replicaIds =
                    CatalogMessages.getReplicaIds(cluster.pin("coordinator-0").topology());
            CatalogRequest change = replicaIds.size() > 2 && random.nextBoolean()
                    ? createRemoval(replicaIds.get(random.nextInt(1, replicaIds.size())))
                    : startReplica("catalog-" + (round + 3));
            List<Cancellable> faults = new ArrayList<>();
            if (random.nextBoolean()) {
                faults.add(dropPinsOfLaterEpochs());
            }
            if (random.nextBoolean()) {
                faults.add(cluster.network.drop((_, _, envelope) -> envelope.hasWitness()));
            }
            CompletableFuture<CatalogResponse> upsert = cluster.startCall(TestCluster.createUpsert("rule" + round));
            CompletableFuture<CatalogResponse> seal = cluster.startCall(change);
            for (String replicaId : replicaIds) {
                cluster.scheduler.runFor(Duration.ofMillis(random.nextInt(400)));
                if (random.nextBoolean()) {
                    cluster.restart(replicaId);
                }
            }
            faults.forEach(Cancellable::cancel);

            acknowledgedVersion =
                    Math.max(acknowledgedVersion, cluster.await(upsert).getVersion());
            var _ = cluster.await(seal);
            assertThat(cluster.pin("coordinator-1").ruleVersion()).isGreaterThanOrEqualTo(acknowledgedVersion);
        }
        assertThat(cluster.upsert("last")).isGreaterThan(acknowledgedVersion);
    }

    private Cancellable dropPinsOfLaterEpochs() {
        long epoch = cluster.topologyById.get("catalog-0").getEpoch();
        return cluster.network.drop((_, _, envelope) ->
                envelope.getCatalog().getPinReply().getPosition().getEpoch() > epoch);
    }

    private void removeLeaderBeforeTheOthersApplyTheSeal() {
        cluster.getLog(1).holdApply();
        cluster.getLog(2).holdApply();
        var _ = cluster.startCall(createRemoval("catalog-0"));
        cluster.runUntil(
                () -> String.valueOf(cluster.replicaById.get("catalog-0").getUnreadyReason())
                        .contains("not a replica"));
        cluster.log.setLeader(null);
    }

    private void electRemainingReplica() {
        cluster.runUntil(() -> cluster.log.generationByNodeId.size() == 2);
        cluster.log.setLeader("catalog-1");
        cluster.getLog(1).releaseApply();
        cluster.getLog(2).releaseApply();
    }

    /** Returns the request that adds it. */
    private CatalogRequest startReplica(String nodeId) {
        cluster.clusterFile.addMembers(createAddition(nodeId).getAddMember());
        cluster.start(nodeId);
        cluster.scheduler.runFor(Duration.ofSeconds(2));
        return createAddition(nodeId);
    }
}
