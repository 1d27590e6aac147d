package io.shunt.catalog;

import static io.shunt.catalog.TestCluster.createRules;
import static io.shunt.catalog.TestCluster.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.Limits;
import io.shunt.api.RuleChange;
import io.shunt.api.Scan;
import io.shunt.catalog.distribution.HeldVersions;
import io.shunt.catalog.distribution.RuleSubscription;
import io.shunt.protocol.Pin;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.CatalogCommand;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.CompiledDelta;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.SetDraining;
import io.shunt.protocol.wire.VersionId;
import io.shunt.protocol.wire.WorkerLoad;
import io.shunt.rules.RuleIndex;
import io.shunt.testkit.MessageFilter;
import io.shunt.testkit.NetworkCosts;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RuleDistributionTest {
    private TestCluster cluster = new TestCluster(3, 10);

    @Test
    void everyWorkerHoldsVersionWhenItIsAcknowledged() {
        cluster.upsert("ivory");
        Pin first = cluster.pin("coordinator-0");
        assertThat(cluster.measure(() -> cluster.change(createRules("rule", 1), List.of("ivory"))))
                .isLessThan(Duration.ofMillis(10));
        Pin second = cluster.pin("coordinator-0");

        assertThat(cluster.workerById.values()).allSatisfy(worker -> {
            assertThat(worker.getVersionMask()).isEqualTo(0b11);
            assertThat(match(worker, first, "ivory word0")).containsExactly("ivory");
            assertThat(match(worker, second, "ivory word0")).containsExactly("rule0");
            assertThat(worker.findMatcher(2, first.contentHash())).isNull();
        });
    }

    @Test
    void commitsAtMost16VersionsAheadOfTheActiveOne() {
        cluster.upsert("first");
        setWorkerLoads(/* utilization= */ 1, /* stragglerCount= */ 0, /* stragglerCores= */ 1);
        Cancellable partition = cluster.network.drop(withholdFrom(10));
        List<CompletableFuture<CatalogResponse>> responses = IntStream.range(0, 30)
                .mapToObj(index -> cluster.startCall(TestCluster.createUpsert("rule-" + index)))
                .toList();
        cluster.scheduler.runFor(Duration.ofMillis(1_500));

        assertThat(cluster.readMetric(cluster.log.leaderId, "rule_version")).isEqualTo(1);
        assertThat(cluster.readMetric(cluster.log.leaderId, "catalog_head_version"))
                .isEqualTo(17);
        partition.cancel();
        assertThat(responses).extracting(cluster::await).noneMatch(CatalogResponse::hasFailure);
    }

    @ParameterizedTest
    @CsvSource({
        "0, 7, 1, true",
        "0, 8, 1, false",
        "0, 10, 1, false",
        "0.3, 5, 1, true",
        "0.3, 6, 1, false",
        "0.3, 8, 0.05, true",
        "0.3, 1, 20, false",
        "0.7, 2, 1, true",
        "0.7, 3, 1, false",
        "1, 1, 0.2, true",
        "1, 1, 1, false"
    })
    void activatesAtOnceIfTheHoldersOfOneCoreEachCanCarryTheLoad(
            float utilization, int stragglerCount, float stragglerCores, boolean canCarryLoad) {
        setWorkerLoads(utilization, stragglerCount, stragglerCores);
        cluster.network.drop(withholdFrom(stragglerCount));

        long expectedMillis = canCarryLoad ? 0 : 10_000;
        assertThat(cluster.measure(() -> cluster.upsert("first")).toMillis())
                .isBetween(expectedMillis, expectedMillis + (canCarryLoad ? 9 : 100));
    }

    @Test
    void workerThatStillInstallsTheActiveVersionDoesNotDelayTheNext() {
        cluster.network.drop((_, receiver, envelope) ->
                receiver.equals("rule-0") && envelope.getCatalog().hasChunk());
        cluster.change(createRules("rule", 1_000), List.of());
        setWorkerLoads(0.9f, 1, 1);

        assertThat(cluster.measure(() -> cluster.upsert("ivory"))).isLessThan(Duration.ofMillis(10));
    }

    @Test
    void activatesAsSoonAsEnoughCapacityIsReady() {
        setWorkerLoads(0.9f, 1, 1);
        Cancellable fault = cluster.network.hold(withholdFrom(1));
        CompletableFuture<CatalogResponse> response = cluster.startCall(createUpsert("first"));
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        assertThat(response).isNotDone();

        fault.cancel();

        assertThat(cluster.measure(() -> cluster.await(response))).isLessThan(Duration.ofMillis(10));
    }

    @ParameterizedTest
    @CsvSource({"true, 0, 10", "false, 150, 220"})
    void waitsBrieflyForFurtherHoldersAfterASlowDistribution(boolean doOthersFollow, long minMillis, long maxMillis) {
        setWorkerLoads(0.35f, 0, 1);
        Cancellable stragglerFault = cluster.network.hold(withholdFrom(4));
        Cancellable spareWorkerFault = cluster.network.hold(withholdFrom(6));
        Cancellable necessaryWorkerFault = cluster.network.hold(withholdFrom(8));
        CompletableFuture<CatalogResponse> response = cluster.startCall(createUpsert("first"));
        cluster.scheduler.runFor(Duration.ofSeconds(2));
        necessaryWorkerFault.cancel();
        cluster.scheduler.runFor(Duration.ofMillis(90));
        spareWorkerFault.cancel();
        cluster.scheduler.runFor(Duration.ofMillis(10));
        assertThat(response).isNotDone();

        if (doOthersFollow) {
            stragglerFault.cancel();
        }

        assertThat(cluster.measure(() -> cluster.await(response)).toMillis()).isBetween(minMillis, maxMillis);
    }

    @Test
    void activatesWhenTheLoadOfTheReadyWorkersFalls() {
        setWorkerLoads(0.9f, 1, 1);
        cluster.network.drop(withholdFrom(1));
        CompletableFuture<CatalogResponse> response = cluster.startCall(createUpsert("first"));
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        assertThat(response).isNotDone();

        setWorkerLoads(0.3f, 1, 1);

        assertThat(cluster.measure(() -> cluster.await(response))).isLessThan(Duration.ofMillis(350));
    }

    /** Of 10 workers at a utilization of 0.4, 7 can carry the load, but not twice that. */
    @ParameterizedTest
    @CsvSource({"100, 0, 400", "101, 950, 1400"})
    void largeChangeWaitsOneSecondForTheCapacityOfItsRejoins(int ruleCount, long minMillis, long maxMillis) {
        cluster.upsert("first");
        setWorkerLoads(0.4f, 0, 1);
        cluster.network.drop(withholdFrom(3));

        assertThat(cluster.measure(() -> cluster.change(createRules("rule", ruleCount), List.of()))
                        .toMillis())
                .isBetween(minMillis, maxMillis);
    }

    @Test
    void slowdownByTheBuildItselfDoesNotDelayActivation() {
        cluster.workerById.forEach((_, worker) -> worker.setLoadSource(() -> WorkerLoad.newBuilder()
                .setSpeed(worker.getNewestVersion() == 0 ? 1 : 0.5f)
                .setParallelism(1)
                .setUtilization(worker.getNewestVersion() == 0 ? 0.4f : 0.8f)
                .build()));
        cluster.network.drop(withholdFrom(2));

        assertThat(cluster.measure(() -> cluster.upsert("first"))).isLessThan(Duration.ofMillis(50));
    }

    @Test
    void newLeaderContactsEveryWorkerBeforeItsFirstChange() {
        cluster.upsert("first");
        Set<String> receiverIds = new HashSet<>();
        cluster.network.observe((sender, receiver, _) -> {
            if (sender.equals("catalog-1")) {
                receiverIds.add(receiver);
            }
        });

        cluster.log.setLeader("catalog-1");
        cluster.scheduler.runFor(Duration.ofMillis(10));

        assertThat(receiverIds).containsAll(cluster.workerById.keySet());
    }

    @Test
    void silentWorkersDelayOnlyFirstChange() {
        List.of("rule-0", "rule-1", "rule-2", "rule-3")
                .forEach(id -> cluster.nodeById.get(id).powerOff());

        assertThat(cluster.measure(() -> cluster.upsert("first"))).isLessThan(Duration.ofMillis(200));
        assertThat(cluster.measure(() -> cluster.upsert("second"))).isLessThan(Duration.ofMillis(10));
    }

    @ParameterizedTest
    @CsvSource({"10, false", "9, false", "9, true", "6, false"})
    void workersThatAreCutOffFromTheLeaderHoldEachVersionAtItsActivation(
            int partitionedCount, boolean isLastWorkerDrained) {
        cluster = createClusterWithSpareWitnesses();
        cluster.upsert("first");
        if (isLastWorkerDrained) {
            cluster.callSuccessfully(CatalogRequest.newBuilder()
                    .setSetDraining(SetDraining.newBuilder().setNodeId("rule-9").setDraining(true))
                    .build());
        }
        partitionFromLeader(partitionedCount);

        for (int index = 0; index < 5; index++) {
            CompletableFuture<CatalogResponse> response = cluster.startCall(createUpsert("rule" + index));

            assertThat(cluster.measure(() -> cluster.await(response))).isLessThan(Duration.ofSeconds(4));
            assertThat(cluster.workerById.values())
                    .map(RuleSubscription::getNewestVersion)
                    .containsOnly(response.join().getVersion());
        }
    }

    @Test
    void leaderThatReachesHalfOfTheWorkersWaitsForTheCapacityThatTheLoadNeeds() {
        cluster.upsert("first");
        setWorkerLoads(/* utilization= */ 0.7f, /* stragglerCount= */ 0, /* stragglerCores= */ 1);
        partitionFromLeader(5);
        cluster.upsert("second");

        long version = cluster.upsert("third");

        long holderCount = cluster.workerById.values().stream()
                .filter(worker -> worker.getNewestVersion() == version)
                .count();
        assertThat(holderCount).isGreaterThanOrEqualTo(7);
    }

    @Test
    void changeIsAcknowledgedWithin4SecondsIfMostWorkersAreDown() {
        cluster = createClusterWithSpareWitnesses();
        IntStream.range(0, 9)
                .forEach(index -> cluster.nodeById.get("rule-" + index).powerOff());

        for (String ruleId : List.of("first", "second")) {
            assertThat(cluster.measure(() -> cluster.upsert(ruleId))).isLessThan(Duration.ofSeconds(4));
        }
    }

    @Test
    void largeChangeIsAcknowledgedWithin4SecondsIfMostWorkersAreDown() {
        cluster = createClusterWithSpareWitnesses();
        IntStream.range(0, 9)
                .forEach(index -> cluster.nodeById.get("rule-" + index).powerOff());
        var rules = createRules("rule", 20_000);
        CatalogRequest change = CatalogCodec.encodeChange(RuleChange.of(rules, List.of()));

        assertThat(cluster.measure(() -> cluster.callSuccessfully(change))).isLessThan(Duration.ofSeconds(4));
    }

    @Test
    void leaderThatReachesOnlyADrainedWorkerWaitsForTheOthersToIndexALargeChange() {
        cluster = createClusterWithSpareWitnesses();
        cluster.upsert("first");
        cluster.callSuccessfully(CatalogRequest.newBuilder()
                .setSetDraining(SetDraining.newBuilder().setNodeId("rule-9").setDraining(true))
                .build());
        partitionFromLeader(9);
        CatalogRequest change = CatalogCodec.encodeChange(RuleChange.of(createRules("rule", 20_000), List.of()));

        Cancellable delay = cluster.network.drop(withholdFrom(9));

        CompletableFuture<CatalogResponse> response = cluster.startCall(change);
        cluster.scheduler.runFor(Duration.ofSeconds(8));
        assertThat(response).isNotDone();

        delay.cancel();
        long version = cluster.await(response).getVersion();
        assertThat(cluster.workerById.values())
                .map(RuleSubscription::getNewestVersion)
                .containsOnly(version);
    }

    @Test
    void largeChangeIsAcknowledgedWithin4SecondsIfEveryUndrainedWorkerIsDown() {
        cluster = createClusterWithSpareWitnesses();
        cluster.callSuccessfully(CatalogRequest.newBuilder()
                .setSetDraining(SetDraining.newBuilder().setNodeId("rule-9").setDraining(true))
                .build());
        IntStream.range(0, 9)
                .forEach(index -> cluster.nodeById.get("rule-" + index).powerOff());
        CatalogRequest change = CatalogCodec.encodeChange(RuleChange.of(createRules("rule", 20_000), List.of()));

        Duration latency = cluster.measure(() -> cluster.callSuccessfully(change));

        assertThat(latency).isLessThan(Duration.ofSeconds(4));
    }

    @Test
    void acknowledgesABurstOfChangesIfMostWorkersAreDown() {
        cluster = createClusterWithSpareWitnesses();
        IntStream.range(0, 9)
                .forEach(index -> cluster.nodeById.get("rule-" + index).powerOff());
        var responses = IntStream.range(0, 80)
                .mapToObj(index -> cluster.startCall(createUpsert("rule" + index)))
                .toList();

        cluster.scheduler.runFor(Duration.ofSeconds(10));

        long acknowledgedCount = responses.stream()
                .filter(response -> response.isDone() && !response.resultNow().hasFailure())
                .count();
        assertThat(acknowledgedCount).isEqualTo(80);
    }

    @Test
    void pauseOfLeaderDoesNotActivateVersionThatFewWorkersHold() {
        cluster.network.drop(withholdFrom(9));
        CompletableFuture<CatalogResponse> response = cluster.startCall(createUpsert("first"));
        cluster.runUntil(() -> cluster.workerById.get("rule-9").getNewestVersion() == 1);
        cluster.getLoop("catalog-0").pause();
        cluster.scheduler.runFor(Duration.ofMillis(600));
        cluster.getLoop("catalog-0").resume();
        cluster.scheduler.runFor(Duration.ofSeconds(3));

        assertThat(response).isNotDone();
    }

    @ParameterizedTest
    @CsvSource({"true, 5", "false, 255"})
    void withheldVersionsArriveSoonAfterRelease(boolean isHeld, long maxMillis) {
        Cancellable fault = isHeld ? cluster.network.hold(withholdFrom(1)) : cluster.network.drop(withholdFrom(1));
        cluster.upsert("first");
        cluster.upsert("second");
        cluster.scheduler.runFor(Duration.ofSeconds(7));
        RuleSubscription worker = cluster.workerById.get("rule-0");
        assertThat(worker.getNewestVersion()).isZero();

        fault.cancel();

        assertThat(cluster.measure(() -> cluster.runUntil(() -> worker.getNewestVersion() == 2)))
                .isLessThan(Duration.ofMillis(maxMillis));
    }

    @Test
    void laggingWorkerCatchesUpWithOneFetch() {
        cluster.upsert("first");
        Cancellable delay = cluster.network.hold(withholdFrom(1));
        cluster.upsert("ivory");
        cluster.change(createRules("rule", 1_000), List.of("ivory"));
        cluster.upsert("horn");
        cluster.scheduler.runFor(Duration.ofMillis(300));
        cluster.network.drop((_, _, envelope) -> envelope.getCatalog().hasFetchVersion());

        delay.cancel();
        cluster.scheduler.runFor(Duration.ofMillis(10));

        assertThat(match(cluster.workerById.get("rule-0"), cluster.pin("coordinator-0"), "ivory horn word7"))
                .containsExactly("horn", "rule7");
    }

    @Test
    void workerThatMissedAnnouncementIsNotifiedAgainAfterActivation() {
        Cancellable isolation = cluster.network.isolate("rule-0");
        cluster.upsert("first");
        isolation.cancel();

        assertThat(cluster.measure(() ->
                        cluster.runUntil(() -> cluster.workerById.get("rule-0").getNewestVersion() == 1)))
                .isLessThan(Duration.ofMillis(200));
    }

    @Test
    void restartedWorkerIsReadyOnlyWithActiveVersion() {
        cluster.change(createRules("rule", 10_000), List.of());
        cluster.upsert("ivory");
        cluster.change(List.of(), List.of("rule1"));
        cluster.restart("rule-0");
        RuleSubscription worker = cluster.workerById.get("rule-0");

        cluster.runUntil(() -> worker.getUnreadyReason() == null);

        assertThat(worker.getVersionMask()).isEqualTo(1);
        assertThat(match(worker, cluster.pin("coordinator-0"), "ivory word1 word2"))
                .containsExactly("ivory", "rule2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectsTruncatedTransferAndFetchesAgain(boolean isFull) {
        cluster.upsert("ivory");
        List<Envelope> transfers = new ArrayList<>();
        Cancellable fault = cluster.network.drop((sender, receiver, envelope) ->
                withholdFrom(1).matches(sender, receiver, envelope) && transfers.add(envelope));
        cluster.upsert("horn");
        if (isFull) {
            cluster.restart("rule-0");
        }
        transfers.clear();
        cluster.runUntil(() -> !transfers.isEmpty());
        Envelope.Builder truncated = transfers.getFirst().toBuilder();
        truncated
                .getCatalogBuilder()
                .getVersionTransferBuilder()
                .getDeltaBuilder()
                .clearInlineContent()
                .clearSize();
        RuleSubscription worker = cluster.workerById.get("rule-0");

        cluster.getLoop("rule-0")
                .execute(() ->
                        worker.onMessage(cluster.nodeById.get("rule-0").getPeer("catalog-0"), truncated.build(), 0));
        cluster.scheduler.runFor(Duration.ofMillis(10));
        assertThat(worker.getNewestVersion()).isLessThan(2);

        fault.cancel();
        cluster.runUntil(() -> worker.getNewestVersion() == 2);
        assertThat(match(worker, cluster.pin("coordinator-0"), "ivory horn")).containsExactly("horn", "ivory");
    }

    @Test
    void workersApplyLargeChangeInCompiledForm() {
        assertThat(distributeLargeChange(_ -> {})).containsExactly(true);
    }

    @Test
    void workersCompileLargeChangeWhoseCompiledFormHasAnotherFormat() {
        assertThat(distributeLargeChange(compiled -> compiled.setFormat("0"))).containsExactly(false);
    }

    @Test
    void workersCompileLargeChangeWhoseCompiledFormIsDamaged() {
        assertThat(distributeLargeChange(compiled -> {
                    byte[] content = compiled.getContent().toByteArray();
                    content[content.length / 2] ^= 1;
                    compiled.setContent(ByteString.copyFrom(content));
                }))
                .containsExactly(true, false);
    }

    /** Returns whether each transfer to the first worker was compiled, after {@code edit} on every replica. */
    private List<Boolean> distributeLargeChange(Consumer<CompiledDelta.Builder> edit) {
        cluster.change(
                List.of(TestCluster.createRule("rule1", "horn"), TestCluster.createRule("ivory", "ivory")), List.of());
        Cancellable loss =
                cluster.network.drop((_, _, envelope) -> envelope.getCatalog().hasFetchVersion());
        CompletableFuture<CatalogResponse> response = cluster.startCall(
                CatalogCodec.encodeChange(RuleChange.of(createRules("rule", 1_000), List.of("ivory"))));
        cluster.scheduler.runFor(Duration.ofMillis(100));
        CatalogCommand.Builder command =
                CatalogCodec.parse(CatalogCommand.parser(), cluster.log.commands.getLast()).toBuilder();
        edit.accept(command.getCompiledDeltaBuilder());
        // A repeated command has no effect on the state, but replaces the compiled delta.
        cluster.log
                .logById
                .values()
                .forEach(log -> log.getStateMachine().apply(command.build().toByteString()));
        List<Boolean> isCompiledByTransfer = new ArrayList<>();
        cluster.network.observe((_, receiver, envelope) -> {
            if (receiver.equals("rule-0") && RuleSubscription.getCarriedVersion(envelope) > 0) {
                isCompiledByTransfer.add(
                        envelope.getCatalog().getVersionTransfer().hasCompiledChecksum());
            }
        });

        loss.cancel();
        cluster.await(response);

        Pin pin = cluster.pin("coordinator-0");
        assertThat(cluster.workerById.values())
                .allSatisfy(worker -> assertThat(match(worker, pin, "ivory horn word7 word999"))
                        .containsExactly("rule7", "rule999"));
        return isCompiledByTransfer;
    }

    @Test
    void supersededVersionOutlivesLongestDeadlineAndIsThenDropped() {
        cluster.upsert("first");
        cluster.upsert("second");
        RuleSubscription worker = cluster.workerById.get("rule-0");

        cluster.scheduler.runFor(Limits.MAX_DEADLINE.plusSeconds(1));
        assertThat(worker.getVersionMask()).isEqualTo(0b11);
        cluster.scheduler.runFor(Duration.ofSeconds(10));
        assertThat(worker.getVersionMask()).isEqualTo(0b1);
    }

    @Test
    void holdsAtMostSixtyFourVersions() {
        Pin first = null;
        for (int index = 0; index < 65; index++) {
            cluster.upsert("rule" + index);
            first = first == null ? cluster.pin("coordinator-0") : first;
        }
        RuleSubscription worker = cluster.workerById.get("rule-0");

        assertThat(worker.getVersionMask()).isEqualTo(-1);
        assertThat(worker.findMatcher(1, first.contentHash())).isNull();
    }

    @Test
    void largeChangesEvictAllButPredecessorOfActiveVersionAfterTheMinimumRetention() {
        HeldVersions held = new HeldVersions();
        RuleIndex index = RuleIndex.build(List.of(), List.of());
        for (long version = 1; version <= 4; version++) {
            held.add(
                    new HeldVersions.Entry(
                            VersionId.newBuilder().setVersion(version).build(), index, 20 << 20),
                    version - 1,
                    0);
        }

        assertThat(held.getMask()).isEqualTo(0b1111);

        held.evict(3, HeldVersions.MIN_RETENTION_NANOS - 1);
        assertThat(held.getMask()).isEqualTo(0b1111);

        held.evict(3, HeldVersions.MIN_RETENTION_NANOS + 1);
        assertThat(held.getMask()).isEqualTo(0b111);
    }

    /** With room for 3 indexes, the heap limit evicts. With room for 100, the size of the changes does. */
    @ParameterizedTest
    @ValueSource(ints = {3, 100})
    void keepsTheVersionOfALongQueryThroughLargeImports(int fittingIndexCount) {
        HeldVersions held = new HeldVersions();
        long secondNanos = Duration.ofSeconds(1).toNanos();
        long version = 0;
        for (long nowNanos = 0; nowNanos < 50 * secondNanos; nowNanos += secondNanos / 2) {
            RuleIndex index = RuleIndex.build(createRules("rule", 100), List.of());
            if (nowNanos % (2 * secondNanos) == 0
                    && held.tryReleaseHeap(fittingIndexCount * index.getHeapBytes(), version, nowNanos)) {
                version++;
                held.add(
                        new HeldVersions.Entry(
                                VersionId.newBuilder().setVersion(version).build(), index, 20 << 20),
                        version,
                        nowNanos);
            }
            assertThat(held.find(1))
                    .as("the query's version at version=%d", version)
                    .isNotNull();
            held.recordUse(1, nowNanos);
        }
        assertThat(version).isGreaterThan(10);
        assertThat(Long.bitCount(held.getMask())).isLessThanOrEqualTo(4);

        held.evict(version, 54 * secondNanos);
        assertThat(held.find(1)).isNull();
    }

    @Test
    void largeFleetCostsFewMessagesPerWorker() {
        TestCluster fleet = new TestCluster(5, 350);
        fleet.upsert("first");
        AtomicInteger messageCount = new AtomicInteger();
        AtomicInteger witnessMessageCount = new AtomicInteger();
        fleet.network.observe(
                (_, _, envelope) -> (envelope.hasWitness() ? witnessMessageCount : messageCount).incrementAndGet());

        fleet.upsert("second");
        assertThat(messageCount.getAndSet(0)).isLessThan(6 * 350);
        assertThat(witnessMessageCount.getAndSet(0)).isLessThan(450);

        List.copyOf(fleet.log.logById.keySet()).forEach(fleet::restart);
        fleet.scheduler.runFor(Duration.ofSeconds(2));
        assertThat(messageCount.get()).isLessThan(3 * 350);
        assertThat(witnessMessageCount.get()).isLessThan(5 * 500);
    }

    @Test
    void leaderVisitsTheWorkersFarLessOftenThanTheyReport() {
        TestCluster fleet = new TestCluster(5, 600);
        fleet.upsert("first");
        double checkCount = fleet.readMetric("catalog-0", "catalog_activation_checks_total");

        fleet.upsert("second");

        assertThat(fleet.readMetric("catalog-0", "catalog_activation_checks_total") - checkCount)
                .isLessThan(30);
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 200, 2_000, 20_000})
    void largeFleetDownloadsVersionAboutOnceWithoutStallingPins(int ruleCount) {
        TestCluster fleet = new TestCluster(5, 600);
        fleet.upsert("first");
        fleet.network.setCosts(new NetworkCosts(60_000, 40_000, 25_000, 16));
        AtomicLong chunkBytes = new AtomicLong();
        AtomicInteger deltaBytes = new AtomicInteger();
        fleet.network.observe((_, _, envelope) -> {
            CatalogMessage message = envelope.getCatalog();
            deltaBytes.accumulateAndGet(message.getVersionTransfer().getDelta().getSize(), Math::max);
            chunkBytes.addAndGet(message.getChunk().getData().size());
        });

        CompletableFuture<CatalogResponse> response =
                fleet.startCall(CatalogCodec.encodeChange(RuleChange.of(createRules("rule", ruleCount), List.of())));
        while (!response.isDone()) {
            assertThat(fleet.measure(() -> fleet.pin("coordinator-1"))).isLessThan(Duration.ofMillis(30));
            fleet.scheduler.runFor(Duration.ofMillis(10));
        }
        fleet.runUntil(() -> fleet.workerById.values().stream().allMatch(worker -> worker.getNewestVersion() == 2));

        assertThat(response.join().getVersion()).isEqualTo(2);
        // A repeated request that crosses its chunk is served twice.
        assertThat((double) chunkBytes.get() / 600 / deltaBytes.get()).isLessThan(1.1);
    }

    private void partitionFromLeader(int workerCount) {
        String leaderId = cluster.log.leaderId;
        List<String> workerIds = IntStream.range(0, workerCount)
                .mapToObj(index -> "rule-" + index)
                .toList();
        cluster.network.drop((sender, receiver, _) -> (sender.equals(leaderId) && workerIds.contains(receiver))
                || (receiver.equals(leaderId) && workerIds.contains(sender)));
        // The subscribers of the leader move to a follower.
        cluster.scheduler.runFor(Duration.ofSeconds(4));
    }

    private void setWorkerLoads(float utilization, int stragglerCount, float stragglerCores) {
        cluster.workerById.forEach((id, worker) -> worker.setLoadSource(() -> WorkerLoad.newBuilder()
                .setSpeed(getWorkerIndex(id) < stragglerCount ? stragglerCores : 1)
                .setParallelism(1)
                .setUtilization(utilization)
                .build()));
    }

    private static MessageFilter withholdFrom(int workerCount) {
        return (_, receiver, envelope) ->
                RuleSubscription.getCarriedVersion(envelope) > 0 && getWorkerIndex(receiver) < workerCount;
    }

    private static int getWorkerIndex(String workerId) {
        return Integer.parseInt(workerId.substring("rule-".length()));
    }

    private static List<String> match(RuleSubscription worker, Pin pin, String description) {
        Scan scan = Scan.builder("intake-0", "1", Instant.EPOCH, "P1")
                .description(description)
                .build();
        return worker.findMatcher(pin.ruleVersion(), pin.contentHash())
                .match(scan, new int[] {0})
                .ruleIds();
    }

    /** A change needs most nodes outside the catalog, and here they remain without the ten workers. */
    private static TestCluster createClusterWithSpareWitnesses() {
        return new TestCluster(3, 10, /* coordinatorCount= */ 7, /* seed= */ 1);
    }
}
