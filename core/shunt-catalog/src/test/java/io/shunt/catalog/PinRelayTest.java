package io.shunt.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.Pin;
import io.shunt.protocol.PinListener;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.testkit.NetworkCosts;
import io.shunt.testkit.SimulatedEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Coordinator 48 pins through coordinator 0, one of 24 roots. Its second event loop pins through both. */
class PinRelayTest {
    private static final String ROOT_ID = "coordinator-0";
    private static final String LEAF_ID = "coordinator-48";

    private static final String LOOP_ID = LEAF_ID + "/1";

    private final TestCluster cluster = new TestCluster(5, 0, 70, 1);

    @ParameterizedTest
    @ValueSource(strings = {ROOT_ID, LEAF_ID})
    void pinDoesNotShareARoundThatReadTheReplicasBeforeItArrived(String delayedId) {
        cluster.upsert("first");
        pinRepeatedly();
        Cancellable delay = cluster.network.hold((_, receiver, envelope) ->
                receiver.equals(delayedId) && envelope.getCatalog().hasPinReply());
        cluster.network.partition(
                List.of(LEAF_ID),
                cluster.nodeById.keySet().stream()
                        .filter(id -> !id.matches("coordinator-(0|48)"))
                        .toList());
        CompletableFuture<Pin> earlierPin = cluster.startPin(LEAF_ID);
        cluster.scheduler.runFor(Duration.ofMillis(10));
        cluster.await(cluster.startCall("coordinator-1", TestCluster.createUpsert("ban"), TestCluster.ADMIN));

        CompletableFuture<Pin> laterPin = cluster.startPin(LEAF_ID);
        cluster.scheduler.runFor(Duration.ofMillis(100));
        assertThat(earlierPin).isNotDone();
        delay.cancel();

        assertThat(cluster.await(laterPin).ruleVersion()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {ROOT_ID, LEAF_ID, LOOP_ID})
    void pinThroughTwoRelaysDoesNotShareARoundThatReadTheReplicasBeforeItArrived(String delayedId) {
        cluster.start(LOOP_ID);
        cluster.upsert("first");
        pinRepeatedly(LOOP_ID);
        Cancellable delay = cluster.network.hold((_, receiver, envelope) ->
                receiver.equals(delayedId) && envelope.getCatalog().hasPinReply());
        cluster.network.drop(
                (sender, receiver, envelope) -> envelope.getCatalog().hasPinRequest()
                        && ((sender.equals(LOOP_ID) && !receiver.equals(LEAF_ID))
                                || (sender.equals(LEAF_ID) && !receiver.equals(ROOT_ID))));
        CompletableFuture<Pin> earlierPin = cluster.startPin(LOOP_ID);
        cluster.scheduler.runFor(Duration.ofMillis(15));
        cluster.await(cluster.startCall("coordinator-1", TestCluster.createUpsert("ban"), TestCluster.ADMIN));

        CompletableFuture<Pin> laterPin = cluster.startPin(LOOP_ID);
        cluster.scheduler.runFor(Duration.ofMillis(100));
        assertThat(earlierPin).isNotDone();
        delay.cancel();

        assertThat(cluster.await(laterPin).ruleVersion()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {ROOT_ID, LEAF_ID, "catalog-0"})
    void pausedNodeCostsOneHedgeThroughTwoRelays(String pausedId) {
        cluster.start(LOOP_ID);
        pinRepeatedly(LOOP_ID);

        cluster.getLoop(pausedId).pause();

        // The second relay starts a round every 4 ms.
        assertThat(pinRepeatedly(LOOP_ID)).isLessThan(Duration.ofMillis(12 + 4));
    }

    /** The reply of a substitute brings the topology under which that is no relay of the leaf. */
    @Test
    void keepsPinningAfterAFailoverThatChangesItsRelays() {
        pinRepeatedly();
        cluster.getLoop(ROOT_ID).pause();
        Cancellable loss =
                cluster.network.drop((sender, receiver, _) -> receiver.equals(LEAF_ID) && sender.startsWith("catalog"));
        cluster.getLoop(LEAF_ID).pause();
        cluster.await(cluster.startCall(
                "coordinator-1",
                CatalogRequest.newBuilder().setRemoveMember("coordinator-47").build(),
                TestCluster.ADMIN));
        cluster.getLoop(LEAF_ID).resume();

        assertThat(cluster.pin(LEAF_ID).topology().findMember("coordinator-47")).isNull();
        loss.cancel();
        assertThat(pinRepeatedly()).isLessThan(Duration.ofMillis(12));
    }

    @ParameterizedTest
    @ValueSource(strings = {ROOT_ID, "catalog-0", "catalog-1", "catalog-2"})
    void pausedNodeCostsOneHedge(String pausedId) {
        pinRepeatedly();

        cluster.getLoop(pausedId).pause();

        assertThat(pinRepeatedly()).isLessThan(Duration.ofMillis(12));
    }

    @Test
    void doesNotWaitForRootsThatAreAllThrottled() {
        TestCluster fleet = new TestCluster(5, 0, 66, 1);
        fleet.network.setDelay(Duration.ofNanos(800_000), Duration.ofNanos(1_200_000));
        fleet.network.setCosts(new NetworkCosts(60_000, 40_000, 25_000, 16));
        int rootCount = 24;
        List<Long> waitNanos = new ArrayList<>();

        for (int millis = 0; millis < 3_000; millis++) {
            long startNanos = fleet.scheduler.nanoTime();
            for (int index = 0; index < 66; index++) {
                String id = "coordinator-" + index;
                SimulatedEventLoop loop = fleet.getLoop(id);
                if (index < rootCount && millis >= 500 && (millis + 12 * index) % 100 == 0) {
                    loop.pause();
                    fleet.scheduler.schedule(MILLISECONDS.toNanos(70), loop::resume);
                } else if (index >= rootCount && (millis + index) % 12 == 0) {
                    var _ = fleet.startPin(id).thenRun(() -> waitNanos.add(loop.nanoTime() - startNanos));
                }
            }
            fleet.scheduler.runFor(Duration.ofMillis(1));
        }

        Collections.sort(waitNanos);
        assertThat(waitNanos).hasSizeGreaterThan(10_000);
        assertThat(Duration.ofNanos(waitNanos.getLast())).isLessThan(Duration.ofMillis(40));
    }

    @Test
    void pacedCallerDoesNotShareARoundThatStartedBeforeIt() {
        cluster.upsert("first");
        Cancellable delay = cluster.network.hold((_, receiver, envelope) ->
                receiver.equals(ROOT_ID) && envelope.getCatalog().hasPinReply());
        CompletableFuture<Pin> earlierPin = cluster.startPin(ROOT_ID);
        cluster.scheduler.runFor(Duration.ofMillis(1));
        CompletableFuture<Pin> laterPin = cluster.startPin(ROOT_ID);
        cluster.scheduler.runFor(Duration.ofMillis(1));
        List.of("catalog-0", "catalog-1", "catalog-2")
                .forEach(id -> cluster.getLoop(id).pause());

        delay.cancel();
        cluster.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(earlierPin).isDone();
        assertThat(laterPin).isNotDone();
    }

    @Test
    void asksNoOtherCoordinatorInAClusterOfFifty() {
        TestCluster fleet = new TestCluster(5, 0, 50, 1);
        fleet.network.setDelay(Duration.ofMillis(1), Duration.ofMillis(1));
        fleet.scheduler.runFor(Duration.ofMillis(100));

        assertThat(fleet.measure(() -> fleet.pin("coordinator-49"))).isLessThan(Duration.ofMillis(3));
    }

    @ParameterizedTest
    @ValueSource(strings = {ROOT_ID, "catalog-0", "catalog-1", "catalog-2"})
    void closedConnectionCostsNoHedgeDelay(String killedId) {
        pinRepeatedly();
        cluster.scheduler.runFor(Duration.ofMillis(10));
        cluster.getLoop(killedId).pause();
        CompletableFuture<Pin> pin = cluster.startPin(LEAF_ID);
        cluster.scheduler.runFor(Duration.ofMillis(1));

        cluster.nodeById.get(killedId).crash();

        assertThat(cluster.measure(() -> cluster.await(pin))).isLessThan(Duration.ofMillis(1));
    }

    @Test
    void frequentStallsDoNotLengthenTheHedgeDelay() {
        SplittableRandom random = cluster.scheduler.splitRandom();
        List<Duration> waits = new ArrayList<>();
        for (int index = 0; index < 300; index++) {
            SimulatedEventLoop loop = cluster.getLoop("catalog-" + random.nextInt(5));
            loop.pause();
            waits.add(cluster.measure(() -> cluster.pin(ROOT_ID)));
            loop.resume();
            cluster.scheduler.runFor(Duration.ofMillis(10));
            cluster.pin(ROOT_ID);
            cluster.scheduler.runFor(Duration.ofMillis(10));
        }

        assertThat(Collections.max(waits)).isLessThan(Duration.ofMillis(10));
    }

    @Test
    void rootsBuildNoQueueAtThreeSlowReplicas() {
        TestCluster fleet = new TestCluster(5, 0, 50, 1);
        fleet.network.setDelay(Duration.ofMillis(1), Duration.ofMillis(2));
        fleet.network.setCosts(new NetworkCosts(120_000, 80_000, 50_000, 16));
        List.of("catalog-3", "catalog-4").forEach(id -> fleet.nodeById.get(id).powerOff());
        List<Long> waitNanos = new ArrayList<>();

        for (int millis = 0; millis < 2_000; millis++) {
            long startNanos = fleet.scheduler.nanoTime();
            for (int index = millis % 4; index < 50; index += 4) {
                CompletableFuture<Pin> pin = fleet.startPin("coordinator-" + index);
                if (millis >= 1_000) {
                    var _ = pin.thenRun(() -> waitNanos.add(fleet.scheduler.nanoTime() - startNanos));
                }
            }
            fleet.scheduler.runFor(Duration.ofMillis(1));
        }

        assertThat(waitNanos.size()).isGreaterThan(11_000);
        assertThat(Duration.ofNanos(Collections.max(waitNanos))).isLessThan(Duration.ofMillis(70));
    }

    @Test
    void roundRequestedAtADelayedStartSharesIt() {
        cluster.pin(ROOT_ID);
        CatalogClient client = cluster.clientById.get(ROOT_ID);
        List<Long> pinnedNanos = new ArrayList<>();

        cluster.getLoop(ROOT_ID)
                .execute(() -> client.requestPin(new PinListener() {
                    @Override
                    public void onDelayedStart() {
                        client.requestPin(_ -> pinnedNanos.add(cluster.scheduler.nanoTime()));
                    }

                    @Override
                    public void onPinned(Pin pin) {
                        pinnedNanos.add(cluster.scheduler.nanoTime());
                    }
                }));
        cluster.scheduler.runFor(Duration.ofMillis(50));

        assertThat(pinnedNanos).hasSize(2).containsOnly(pinnedNanos.getFirst());
    }

    @Test
    void loadOfEachReplicaStaysBoundedWhileTwoAreDownAndSpreadsWhenTheyReturn() {
        TestCluster fleet = new TestCluster(5, 0, 50, 1);
        List<String> killedIds = List.of("catalog-3", "catalog-4");

        killedIds.forEach(id -> fleet.nodeById.get(id).crash());
        countRequestsInABusySecond(fleet);
        assertThat(countRequestsInABusySecond(fleet).values()).allMatch(count -> count < 5_200);

        killedIds.forEach(fleet::start);
        countRequestsInABusySecond(fleet);
        countRequestsInABusySecond(fleet);
        assertThat(countRequestsInABusySecond(fleet).values()).hasSize(5).allMatch(count -> count > 3_200);
    }

    private static Map<String, Integer> countRequestsInABusySecond(TestCluster fleet) {
        Map<String, Integer> countByReplicaId = new HashMap<>();
        fleet.network.observe((_, receiver, envelope) -> {
            if (envelope.getCatalog().hasPinRequest()) {
                countByReplicaId.merge(receiver, 1, Integer::sum);
            }
        });
        for (int step = 0; step < 500; step++) {
            for (String id : fleet.clientById.keySet()) {
                var _ = fleet.startPin(id);
            }
            fleet.scheduler.runFor(Duration.ofMillis(2));
        }
        return Map.copyOf(countByReplicaId);
    }

    @Test
    void returnsToItsParentAfterAPause() {
        cluster.getLoop(ROOT_ID).pause();
        pinRepeatedly();
        cluster.getLoop(ROOT_ID).resume();
        pinRepeatedly();
        Set<String> askedIds = new HashSet<>();
        cluster.network.observe((sender, receiver, _) -> {
            if (sender.equals(LEAF_ID)) {
                askedIds.add(receiver);
            }
        });

        pinRepeatedly();

        assertThat(askedIds).containsExactly(ROOT_ID);
    }

    @Test
    void staysWithALateParentWhoseSubstitutesAreDown() {
        pinRepeatedly();
        cluster.clientById.keySet().stream()
                .filter(id -> !id.matches("coordinator-(0|48)"))
                .forEach(id -> cluster.nodeById.get(id).powerOff());

        for (int index = 0; index < 5; index++) {
            cluster.getLoop(ROOT_ID).pause();
            cluster.scheduler.schedule(MILLISECONDS.toNanos(13), cluster.getLoop(ROOT_ID)::resume);
            cluster.pin(LEAF_ID);

            assertThat(cluster.measure(() -> cluster.pin(LEAF_ID))).isLessThan(Duration.ofMillis(10));
        }
    }

    @Test
    void pinsWithoutAnyOtherCoordinator() {
        cluster.upsert("first");
        cluster.clientById.keySet().stream()
                .filter(id -> !id.equals(LEAF_ID))
                .forEach(id -> cluster.nodeById.get(id).powerOff());

        assertThat(cluster.pin(LEAF_ID).ruleVersion()).isEqualTo(1);
        assertThat(pinRepeatedly()).isLessThan(Duration.ofMillis(1));
    }

    @Test
    void relaysAnswerNothingWithoutACatalogMajority() {
        List<String> pausedIds = List.of("catalog-0", "catalog-1", "catalog-2");
        pausedIds.forEach(id -> cluster.getLoop(id).pause());
        CompletableFuture<Pin> pin = cluster.startPin(LEAF_ID);
        cluster.scheduler.runFor(Duration.ofSeconds(20));
        assertThat(pin).isNotDone();
        assertThat(cluster.clientById.get(LEAF_ID).getUnreadyReason()).contains("majority");

        cluster.getLoop("catalog-0").resume();

        assertThat(cluster.measure(() -> cluster.await(pin))).isLessThan(Duration.ofMillis(101));
    }

    @Test
    void relayedPinHasTheNewestTopology() {
        cluster.callSuccessfully(
                CatalogRequest.newBuilder().setRemoveMember(ROOT_ID).build());

        assertThat(cluster.pin(LEAF_ID).topology().findMember(ROOT_ID)).isNull();
        assertThat(cluster.topologyById.get(LEAF_ID).getEpoch()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"8, 3800", "50, 23000", "336, 16000"})
    void replicaLoadAndWaitAreBoundedInABusyFleetWithPauses(int coordinatorCount, long maxRequestsPerSecond) {
        TestCluster fleet = new TestCluster(5, 0, coordinatorCount, 1);
        fleet.network.setDelay(Duration.ofNanos(400_000), Duration.ofNanos(600_000));
        fleet.network.setCosts(new NetworkCosts(60_000, 40_000, 25_000, 16));
        SplittableRandom random = fleet.scheduler.splitRandom();
        AtomicLong requestCount = new AtomicLong();
        fleet.network.observe((_, receiver, envelope) -> requestCount.addAndGet(
                receiver.startsWith("catalog") && envelope.getCatalog().hasPinRequest() ? 1 : 0));
        List<Long> waitNanos = new ArrayList<>();
        Map<String, Long> resumedNanosById = new HashMap<>();
        int durationMillis = 3_000;

        for (int millis = 0; millis < durationMillis; millis++) {
            long now = fleet.scheduler.nanoTime();
            int index = 0;
            for (String id : fleet.nodeById.keySet()) {
                SimulatedEventLoop loop = fleet.getLoop(id);
                if (random.nextInt(35_000) == 0) {
                    long pauseNanos = MILLISECONDS.toNanos(random.nextInt(100, 600));
                    loop.pause();
                    fleet.scheduler.schedule(pauseNanos, loop::resume);
                    resumedNanosById.put(id, now + pauseNanos);
                }
                if (index++ % 7 == millis % 7 && id.startsWith("coordinator") && !loop.isPaused()) {
                    var _ = fleet.startPin(id).thenRun(() -> {
                        if (resumedNanosById.getOrDefault(id, 0L) <= now) {
                            waitNanos.add(loop.nanoTime() - now);
                        }
                    });
                }
            }
            fleet.scheduler.runFor(Duration.ofMillis(1));
        }

        Collections.sort(waitNanos);
        assertThat(requestCount.get() * 1_000 / durationMillis).isLessThan(maxRequestsPerSecond);
        assertThat(waitNanos).hasSizeGreaterThan(coordinatorCount * durationMillis / 8);
        assertThat(Duration.ofNanos(waitNanos.getLast())).isLessThan(Duration.ofMillis(40));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void keepsVersionOrderUnderMessageFaults(long seed) {
        TestCluster faulty = new TestCluster(5, 0, 70, seed);
        faulty.network.setLossProbability(0.05);
        faulty.network.setDuplicationProbability(0.05);
        faulty.network.setReordering(0.2, Duration.ofMillis(30));
        SplittableRandom random = faulty.scheduler.splitRandom();
        AtomicLong highestReturned = new AtomicLong();
        List<CompletableFuture<?>> pinChecks = new ArrayList<>();
        for (int step = 0; step < 10_000; step++) {
            long requiredVersion = highestReturned.get();
            pinChecks.add(faulty.startPin("coordinator-" + random.nextInt(70)).thenAccept(pin -> {
                assertThat(pin.ruleVersion()).isGreaterThanOrEqualTo(requiredVersion);
                highestReturned.accumulateAndGet(pin.ruleVersion(), Math::max);
            }));
            if (step % 100 == 0) {
                var _ = faulty.startCall(TestCluster.createUpsert("rule" + step));
            }
            faulty.scheduler.runFor(Duration.ofNanos(200_000));
        }

        pinChecks.forEach(faulty::await);
        assertThat(highestReturned.get()).isGreaterThan(50);
    }

    /** Pins at the leaf for half a second, and returns the longest wait. */
    private Duration pinRepeatedly() {
        return pinRepeatedly(LEAF_ID);
    }

    private Duration pinRepeatedly(String loopId) {
        List<Duration> waits = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
            waits.add(cluster.measure(() -> cluster.pin(loopId)));
            cluster.scheduler.runFor(Duration.ofMillis(5));
        }
        return Collections.max(waits);
    }
}
