package io.shunt.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.Pin;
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
import org.junit.jupiter.params.provider.ValueSource;

/** Coordinator 64 pins through coordinator 8, and that one through coordinator 0. */
class PinRelayTest {
    private static final String LEAF_ID = "coordinator-64";

    private final TestCluster cluster = new TestCluster(5, 0, 70, 1);

    @ParameterizedTest
    @ValueSource(strings = {"coordinator-0", "coordinator-8", LEAF_ID})
    void pinDoesNotShareARoundThatReadTheReplicasBeforeItArrived(String delayedId) {
        cluster.upsert("first");
        pinRepeatedly();
        Cancellable delay = cluster.network.hold((_, receiver, envelope) ->
                receiver.equals(delayedId) && envelope.getCatalog().hasPinReply());
        cluster.network.partition(
                List.of(LEAF_ID, "coordinator-8"),
                cluster.nodeById.keySet().stream()
                        .filter(id -> !id.matches("coordinator-(0|8|64)"))
                        .toList());
        CompletableFuture<Pin> earlierPin = cluster.startPin(LEAF_ID);
        cluster.scheduler.runFor(Duration.ofMillis(10));
        cluster.await(cluster.startCall("coordinator-1", TestCluster.createUpsert("ban"), TestCluster.ADMIN));

        CompletableFuture<Pin> laterPin = cluster.startPin(LEAF_ID);
        cluster.scheduler.runFor(Duration.ofMillis(1));
        assertThat(earlierPin).isNotDone();
        delay.cancel();

        assertThat(cluster.await(laterPin).ruleVersion()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"coordinator-8", "coordinator-0", "catalog-0", "catalog-1", "catalog-2"})
    void pausedNodeCostsOneHedge(String pausedId) {
        pinRepeatedly();

        cluster.getLoop(pausedId).pause();

        assertThat(pinRepeatedly()).isLessThan(Duration.ofMillis(12));
    }

    @Test
    void firstLevelDoesNotWaitForRootsThatAreAllThrottled() {
        TestCluster fleet = new TestCluster(5, 0, 50, 1);
        fleet.network.setDelay(Duration.ofNanos(800_000), Duration.ofNanos(1_200_000));
        fleet.network.setCosts(new NetworkCosts(60_000, 40_000, 25_000, 16));
        int rootCount = 8;
        List<Long> waitNanos = new ArrayList<>();

        for (int millis = 0; millis < 3_000; millis++) {
            long startNanos = fleet.scheduler.nanoTime();
            for (int index = 0; index < 50; index++) {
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
    void returnsToItsParentAfterAPause() {
        cluster.getLoop("coordinator-8").pause();
        pinRepeatedly();
        cluster.getLoop("coordinator-8").resume();
        pinRepeatedly();
        Set<String> askedIds = new HashSet<>();
        cluster.network.observe((sender, receiver, _) -> {
            if (sender.equals(LEAF_ID)) {
                askedIds.add(receiver);
            }
        });

        pinRepeatedly();

        assertThat(askedIds).containsExactly("coordinator-8");
    }

    @Test
    void staysWithALateParentWhoseSubstitutesAreDown() {
        pinRepeatedly();
        cluster.clientById.keySet().stream()
                .filter(id -> !id.matches("coordinator-(0|8|64)"))
                .forEach(id -> cluster.nodeById.get(id).powerOff());

        for (int index = 0; index < 5; index++) {
            cluster.getLoop("coordinator-8").pause();
            cluster.scheduler.schedule(MILLISECONDS.toNanos(13), cluster.getLoop("coordinator-8")::resume);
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
                CatalogRequest.newBuilder().setRemoveMember("coordinator-8").build());

        assertThat(cluster.pin(LEAF_ID).topology().findMember("coordinator-8")).isNull();
        assertThat(cluster.topologyById.get(LEAF_ID).getEpoch()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 50, 336})
    void replicaLoadAndWaitAreBoundedInABusyFleetWithPauses(int coordinatorCount) {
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
        assertThat(requestCount.get() * 1_000 / durationMillis).isLessThan(7_000);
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
        List<Duration> waits = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
            waits.add(cluster.measure(() -> cluster.pin(LEAF_ID)));
            cluster.scheduler.runFor(Duration.ofMillis(5));
        }
        return Collections.max(waits);
    }
}
