package io.shunt.catalog;

import static io.shunt.catalog.TestCluster.createMember;
import static io.shunt.catalog.TestCluster.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.protocol.Pin;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.CatalogPosition;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.PinRequest;
import io.shunt.testkit.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PinTest {
    private final TestCluster cluster = new TestCluster(3, 0);

    @Test
    void pinsVersionZeroBeforeFirstChange() {
        assertThat(cluster.pin("coordinator-0").ruleVersion()).isZero();
    }

    @Test
    void asksOnlyMajorityWhileItAnswers() {
        List<String> askedIds = new ArrayList<>();
        cluster.network.observe((sender, receiver, envelope) -> {
            if (sender.equals("coordinator-0") && envelope.getCatalog().hasPinRequest()) {
                askedIds.add(receiver);
            }
        });

        cluster.pin("coordinator-0");
        cluster.scheduler.runFor(Duration.ofMillis(20));

        assertThat(askedIds).hasSize(2).doesNotHaveDuplicates();
    }

    @Test
    void repeatsNoRequestToReplicasThatAreOnlySlow() {
        List<String> askedIds = new ArrayList<>();
        cluster.network.observe((sender, receiver, envelope) -> {
            if (sender.equals("coordinator-0") && envelope.getCatalog().hasPinRequest()) {
                askedIds.add(receiver);
            }
        });
        List.of("catalog-0", "catalog-1", "catalog-2")
                .forEach(id -> cluster.getLoop(id).pause());

        var _ = cluster.startPin("coordinator-0");
        cluster.scheduler.runFor(Duration.ofMillis(90));

        assertThat(askedIds).containsExactlyInAnyOrder("catalog-0", "catalog-1", "catalog-2");
    }

    @Test
    void concurrentRoundsShareTheirRetries() {
        AtomicLong requestCount = new AtomicLong();
        cluster.network.drop((sender, _, envelope) -> sender.equals("coordinator-0")
                && envelope.getCatalog().hasPinRequest()
                && requestCount.incrementAndGet() > 0);
        for (int index = 0; index < 8; index++) {
            var _ = cluster.startPin("coordinator-0");
            cluster.scheduler.runFor(Duration.ofMillis(12));
        }
        cluster.scheduler.runFor(Duration.ofSeconds(2));
        requestCount.set(0);

        cluster.scheduler.runFor(Duration.ofSeconds(1));

        // Each of the 3 replicas is asked at most once in the longest backoff, 100 ms.
        assertThat(requestCount.get()).isBetween(15L, 33L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"catalog-0", "catalog-1", "catalog-2"})
    void pausedReplicaDelaysAtMostOneRound(String pausedId) {
        cluster.getLoop(pausedId).pause();

        assertThat(cluster.measure(() -> cluster.pin("coordinator-0"))).isLessThan(Duration.ofMillis(9));
        assertThat(cluster.measure(() -> cluster.pin("coordinator-0"))).isLessThan(Duration.ofMillis(1));
    }

    @Test
    void neverReturnsOlderVersionAfterLeaderAnswersAndFreezes() {
        activateOnLeaderOnly();
        Cancellable partition = cluster.network.partition(List.of("coordinator-1"), List.of("catalog-2"));
        assertThat(cluster.pin("coordinator-1").ruleVersion()).isEqualTo(2);
        partition.cancel();

        cluster.getLoop("catalog-0").pause();
        cluster.restart("coordinator-0");

        assertThat(cluster.pin("coordinator-0").ruleVersion()).isEqualTo(2);
    }

    @Test
    void needsNoElectionWhenRemainingReplicasDisagree() {
        activateOnLeaderOnly();
        cluster.getLog(1).releaseApply();
        cluster.runUntil(() -> cluster.readMetric("catalog-1", "rule_version") == 2);
        cluster.getLoop("catalog-0").pause();

        assertThat(cluster.measure(() ->
                        assertThat(cluster.pin("coordinator-1").ruleVersion()).isEqualTo(2)))
                .isLessThan(Duration.ofMillis(10));
    }

    @Test
    void restartedReplicaAnswersOnlyAfterApplyingEarlierCommits() {
        cluster.upsert("first");
        cluster.getLog(2).holdApply();
        Cancellable isolation = cluster.network.isolate("catalog-2");
        int commandCount = cluster.log.commands.size();
        assertThat(cluster.upsert("second")).isEqualTo(2);
        cluster.nodeById.get("catalog-0").crash();
        cluster.restart("catalog-1");
        cluster.getLog(1).setApplyLimit(commandCount);
        cluster.restart("coordinator-0");
        cluster.nodeById.get("coordinator-1").crash();
        isolation.cancel();

        CompletableFuture<Pin> pin = cluster.startPin("coordinator-0");
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        assertThat(pin).isNotDone();

        cluster.getLog(1).releaseApply();
        assertThat(cluster.await(pin).ruleVersion()).isEqualTo(2);
    }

    @Test
    void staleCoordinatorDoesNotCountReplacedMachine() {
        cluster.upsert("first");
        Member replacement = createMember("catalog-2", NodeRole.CATALOG, 0).toBuilder()
                .setAddress("new:7000")
                .build();
        cluster.getLog(2).holdApply();
        Cancellable isolation = cluster.network.isolate("catalog-2");
        cluster.callSuccessfully(
                CatalogRequest.newBuilder().setReplaceMember(replacement).build());
        isolation.cancel();
        cluster.getLoop("catalog-0").pause();
        cluster.restart("coordinator-1");

        CompletableFuture<Pin> pin = cluster.startPin("coordinator-1");
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        assertThat(pin).isNotDone();

        cluster.clusterFile.setMembers(2, replacement);
        cluster.restart("catalog-2");
        assertThat(cluster.await(pin).topology().findMember("catalog-2")).isEqualTo(replacement);
    }

    @Test
    void learnsNewAddressesFromASurvivorThatHasAnsweredEveryRound() {
        List.of("catalog-1", "catalog-2").forEach(id -> cluster.nodeById.get(id).crash());
        CompletableFuture<Pin> pin = cluster.startPin("coordinator-0");
        cluster.scheduler.runFor(Duration.ofSeconds(4));
        cluster.clusterFile.getMembersBuilder(1).setAddress("new-1:7000");
        cluster.clusterFile.getMembersBuilder(2).setAddress("new-2:7000");
        // The simulated network routes by node id, whereas no request to a former address would arrive.
        Set<String> informedIds = new HashSet<>();
        cluster.network.drop((sender, receiver, envelope) -> {
            if (envelope.getCatalog().getTopologyTransfer().hasDelta()) {
                informedIds.add(receiver);
            }
            return envelope.getCatalog().hasPinRequest()
                    && !receiver.equals("catalog-0")
                    && !informedIds.contains(sender);
        });

        List.of("catalog-0", "catalog-1", "catalog-2").forEach(cluster::restart);
        var _ = cluster.startRecovery("catalog-0", null);

        assertThat(cluster.await(pin).topology().findMember("catalog-1").getAddress())
                .isEqualTo("new-1:7000");
    }

    @Test
    void stationSeenByOneCoordinatorIsInEveryLaterPin() {
        cluster.getLog(1).holdApply();
        cluster.getLog(2).holdApply();
        Cancellable partition = cluster.network.partition(List.of("coordinator-0"), List.of("catalog-2"));
        cluster.callSuccessfully(CatalogRequest.newBuilder()
                .setAddMember(createMember("intake-9", NodeRole.INTAKE, 0))
                .build());
        partition.cancel();
        cluster.getLoop("catalog-0").pause();

        assertThat(cluster.pin("coordinator-1").topology().findGroup("intake-9"))
                .isNotNull();
    }

    @Test
    void refusesWithoutMajorityAndRecoversWithIt() {
        cluster.upsert("first");
        cluster.getLoop("catalog-1").pause();
        cluster.getLoop("catalog-2").pause();

        CompletableFuture<Pin> pin = cluster.startPin("coordinator-0");
        cluster.assertRefused(createUpsert("second"), ErrorCode.CATALOG_UNAVAILABLE, "no majority");
        assertThat(pin).isNotDone();
        assertThat(cluster.clientById.get("coordinator-0").getUnreadyReason()).contains("majority");

        cluster.getLoop("catalog-2").resume();
        assertThat(cluster.measure(() -> cluster.await(pin))).isLessThan(Duration.ofMillis(101));
        assertThat(cluster.clientById.get("coordinator-0").getUnreadyReason()).isNull();
    }

    @Test
    void cancelledRoundNeverCallsBack() {
        List<Pin> pins = new ArrayList<>();
        cluster.getLoop("coordinator-0")
                .execute(() -> cluster.clientById
                        .get("coordinator-0")
                        .requestPin(pins::add)
                        .cancel());

        cluster.pin("coordinator-0");

        assertThat(pins).isEmpty();
    }

    @Test
    void coordinatorOfLostCatalogNeitherPinsNorAffectsNewOne() {
        cluster.upsert("first");
        List<String> replicaIds = List.copyOf(cluster.log.logById.keySet());
        replicaIds.forEach(id -> cluster.nodeById.get(id).crash());
        cluster.log.commands.clear();
        replicaIds.forEach(cluster::start);

        CompletableFuture<Pin> pin = cluster.startPin("coordinator-0");
        cluster.scheduler.runFor(Duration.ofSeconds(2));
        cluster.restart("coordinator-1");

        assertThat(pin).isNotDone();
        assertThat(cluster.clientById.get("coordinator-0").getUnreadyReason()).contains("restart the node");
        assertThat(cluster.pin("coordinator-1").ruleVersion()).isZero();
    }

    @Test
    void replicaIgnoresClients() {
        SimulatedNode client = cluster.network.addClient("client", TestCluster.ADMIN.getTokenHash());
        client.start();
        CatalogPosition.Builder position =
                CatalogPosition.newBuilder().setActiveVersion(9).setContentHash(ByteString.copyFromUtf8("hash"));
        for (String replicaId : cluster.log.logById.keySet()) {
            client.getLoop()
                    .execute(() -> CatalogMessages.send(
                            client.getPeer(replicaId),
                            CatalogMessage.newBuilder()
                                    .setPinRequest(PinRequest.newBuilder().setPosition(position))));
        }
        cluster.scheduler.runFor(Duration.ofMillis(10));

        assertThat(cluster.pin("coordinator-0").ruleVersion()).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16})
    void keepsVersionOrderUnderRandomFaults(long seed) {
        TestCluster faulty = new TestCluster(5, 3, seed);

        faulty.network.setLossProbability(0.05);
        faulty.network.setDuplicationProbability(0.05);
        faulty.network.setReordering(0.1, Duration.ofMillis(30));
        SplittableRandom random = faulty.scheduler.splitRandom();
        AtomicLong highestReturned = new AtomicLong();
        List<CompletableFuture<?>> pinChecks = new ArrayList<>();
        List<CompletableFuture<CatalogResponse>> changes = new ArrayList<>();
        for (int step = 0; step < 1_500; step++) {
            long required = highestReturned.get();
            String coordinatorId = "coordinator-" + random.nextInt(2);
            pinChecks.add(faulty.startPin(coordinatorId).thenAccept(pin -> {
                assertThat(pin.ruleVersion()).isGreaterThanOrEqualTo(required);
                highestReturned.accumulateAndGet(pin.ruleVersion(), Math::max);
            }));
            int replicaIndex = random.nextInt(5);
            switch (random.nextInt(60)) {
                case 0, 1 ->
                    changes.add(faulty.startCall(coordinatorId, createUpsert("rule" + step), TestCluster.ADMIN)
                            .whenComplete((response, _) ->
                                    highestReturned.accumulateAndGet(response.getVersion(), Math::max)));
                case 2 -> faulty.restart("catalog-" + replicaIndex);
                case 3 -> faulty.log.setLeader("catalog-" + replicaIndex);
                case 4 -> faulty.getLog(replicaIndex).holdApply();
                case 5, 6, 7, 8 -> faulty.getLog(replicaIndex).releaseApply();
                default -> {}
            }
            faulty.scheduler.runFor(Duration.ofMillis(5));
        }
        faulty.log.logById.values().forEach(ScriptedLog::releaseApply);

        pinChecks.forEach(faulty::await);
        assertThat(changes.stream().map(change -> faulty.await(change).getVersion()))
                .containsExactlyInAnyOrderElementsOf(
                        LongStream.rangeClosed(1, changes.size()).boxed().toList());
    }

    /** Leaves version 2 active on the leader, with both followers at version 1 and no coordinator aware of it. */
    private void activateOnLeaderOnly() {
        cluster.upsert("first");
        cluster.scheduler.runFor(Duration.ofMillis(10));
        cluster.getLog(1).holdApply();
        cluster.getLog(2).holdApply();
        var _ = cluster.startCall(createUpsert("second"));
        cluster.runUntil(() -> cluster.readMetric("catalog-0", "catalog_head_version") == 2);
        assertThat(cluster.readMetric("catalog-0", "catalog_versions")).isEqualTo(2);
        cluster.nodeById.get("coordinator-0").crash();
        cluster.runUntil(() -> cluster.readMetric("catalog-0", "rule_version") == 2);
    }
}
