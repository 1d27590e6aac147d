package io.shunt.client;

import static io.shunt.client.TestCluster.getErrorCode;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.ErrorCode;
import io.shunt.api.RuleChange;
import io.shunt.api.ScreenRequest;
import io.shunt.client.ScriptedCoordinator.Exchange;
import io.shunt.protocol.wire.ClusterState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverTest {
    private final TestCluster cluster = new TestCluster(6);

    @Test
    void sendsOneAttemptAndNoPingToPromptCoordinator() {
        cluster.setHandler(exchange -> exchange.answerAfter(5));
        int pingCount = cluster.get(0).pingCount;

        assertThat(cluster.waitFor(cluster.screen(0))).isEqualTo(5);
        assertThat(cluster.exchanges).hasSize(1);
        assertThat(cluster.get(0).pingCount).isEqualTo(pingCount);
    }

    @Test
    void failsOverFromPausedCoordinatorToAnotherRackAndCancels() {
        cluster.get(0).node.getLoop().pause();
        var future = cluster.screen(0);

        assertThat(cluster.waitFor(future)).isBetween(30L, 40L);
        assertThat(future).isCompleted();
        assertThat(cluster.get(1).exchanges).isEmpty();
        cluster.get(0).node.getLoop().resume();
        cluster.runFor(1);
        assertThat(cluster.get(0).exchanges.getFirst().isCancelled()).isTrue();
    }

    @Test
    void clientWithOnlyLargeScreensLeavesAPausedCoordinatorWithAllOfThem() {
        var request = new ScreenRequest(Collections.nCopies(17, TestCluster.createScan(0)), Duration.ofMillis(300));
        cluster.waitFor(cluster.client.screen(request));
        cluster.get(0).node.getLoop().pause();

        var futures =
                Stream.generate(() -> cluster.client.screen(request)).limit(150).toList();
        futures.forEach(cluster::waitFor);

        assertThat(futures).noneMatch(CompletableFuture::isCompletedExceptionally);
    }

    @Test
    void failsOverRepeatedly() {
        cluster.setHandler(exchange -> {
            if (cluster.exchanges.size() <= 3) {
                exchange.getCoordinator().node.getLoop().pause();
            }
            exchange.answer();
        });
        var future = cluster.screen(0);

        cluster.waitFor(future);
        assertThat(future).isCompleted();
        assertThat(cluster.countAttempts("hedge")).isEqualTo(3);
    }

    @Test
    void keepsLongQueryOnCoordinatorThatReportsProgress() {
        cluster.setHandler(exchange -> exchange.answerAfter(120));

        assertThat(cluster.waitFor(cluster.sweep())).isEqualTo(120);
        assertThat(cluster.exchanges).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 9, 13, 17})
    void doesNotMistakeItsOwnPauseForSilence(int pauseAtMillis) {
        var future = cluster.screen(0);
        cluster.get(0).node.getLoop().pause();
        cluster.runFor(pauseAtMillis);
        cluster.clientNode.getLoop().pause();
        cluster.runFor(80);
        cluster.clientNode.getLoop().resume();
        cluster.runFor(1);
        cluster.get(0).node.getLoop().resume();

        cluster.waitFor(future);
        assertThat(future).isCompleted();
        assertThat(cluster.countAttempts("hedge")).isZero();
    }

    @Test
    void avoidsSilentCoordinatorUntilItAnswers() {
        cluster.get(0).node.getLoop().pause();
        cluster.waitFor(cluster.screen(0));
        cluster.runScreens(300, index -> index % 6);
        assertThat(cluster.countAttempts("hedge")).isEqualTo(1);

        cluster.get(0).node.getLoop().resume();

        cluster.runFor(500);
        cluster.get(0).exchanges.clear();
        cluster.runScreens(90, index -> index % 6);
        assertThat(cluster.get(0).exchanges.size()).isGreaterThanOrEqualTo(15);
    }

    @Test
    void adaptsToLongRoundTrip() {
        cluster.network.setDelay(Duration.ofMillis(20), Duration.ofMillis(22));
        cluster.runScreens(1_000, index -> index % 24);
        long failoverCount = cluster.countAttempts("hedge");

        assertThat(cluster.runScreens(2_000, index -> index % 24))
                .allMatch(future -> !future.isCompletedExceptionally());
        assertThat(cluster.countAttempts("hedge")).isEqualTo(failoverCount);
    }

    @Test
    void leavesCoordinatorWhoseRepliesAreDelayed() {
        cluster.runAfter(
                100,
                () -> cluster.network.setLinkModel(
                        (sender, _, _) -> sender.equals(cluster.get(0).node) ? MILLISECONDS.toNanos(200) : 100_000));

        assertThat(cluster.runScreens(2_000, index -> index % 6))
                .allMatch(future -> !future.isCompletedExceptionally());
        assertThat(cluster.get(0).exchanges.size()).isLessThan(30);
    }

    @Test
    void leavesCoordinatorWhoseCpuIsSaturated() {
        cluster.get(0).messageCpuNanos = MILLISECONDS.toNanos(10);

        assertThat(cluster.runScreens(5_000, index -> index % 6))
                .allMatch(future -> !future.isCompletedExceptionally());
        assertThat(cluster.exchanges.size()).isLessThan(5_100);
    }

    @Test
    void leavesCoordinatorThatAnswersOnlyPings() {
        cluster.get(0).handler = _ -> {};

        assertThat(cluster.runScreens(10_000, index -> index % 6))
                .allMatch(future -> !future.isCompletedExceptionally());
        assertThat(cluster.get(0).exchanges.size()).isLessThan(200);
    }

    @Test
    void missesNothingWhenOneCoordinatorIsTenTimesSlowerAtHighRate() {
        cluster.get(0).handler = exchange -> exchange.answerAfter(200);
        List<CompletableFuture<ScreenResult>> futures = new ArrayList<>();

        for (int index = 0; index < 20_000; index++) {
            futures.add(cluster.screen(index % 24));
            cluster.scheduler.runFor(Duration.ofNanos(50_000));
        }
        cluster.runFor(150);

        assertThat(futures.stream().filter(CompletableFuture::isCompletedExceptionally))
                .isEmpty();
    }

    @Test
    void hedgesFewScreensWhileAllCoordinatorsAreResponsiveAndEquallyLate() {
        cluster.runScreens(600, index -> index % 6);
        cluster.setHandler(exchange -> exchange.answerAfter(110));

        var futures = cluster.runScreens(100, _ -> 0);

        assertThat(futures).noneMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(cluster.countAttempts("hedge")).isBetween(1L, 10L);
    }

    @Test
    void sendsOneHedgeToEachCoordinatorThatTurnsOutToBeFull() {
        IntStream.range(1, 6).forEach(index -> cluster.get(index).baseLoad = 1.1f);

        screenAtOnceOnPausedCoordinator();

        assertThat(cluster.countAttempts("hedge")).isBetween(1L, 5L);
    }

    @Test
    void hedgesAllScreensOnceTheSubstituteHasReportedSpareCapacity() {
        var futures = screenAtOnceOnPausedCoordinator();

        assertThat(futures).allMatch(future -> future.isDone() && !future.isCompletedExceptionally());
    }

    /** Sends 20 screens to a paused home while no other coordinator has been heard lately, and runs for 50 ms. */
    private List<CompletableFuture<ScreenResult>> screenAtOnceOnPausedCoordinator() {
        cluster.runFor(2_000);
        cluster.waitFor(cluster.screen(0));
        cluster.get(0).node.getLoop().pause();
        var futures = IntStream.range(0, 20).mapToObj(_ -> cluster.screen(0)).toList();
        cluster.runFor(50);
        return futures;
    }

    @Test
    void leavesDrainingCoordinatorThatIsNeverSilent() {
        cluster.setHandler(exchange -> exchange.answerAfter(6));
        cluster.get(0).acceptingQueries = false;

        cluster.runScreens(600, index -> index % 2);

        assertThat(cluster.get(0).exchanges.size()).isLessThan(40);
    }

    @Test
    void leavesCoordinatorThatStopsAcceptingQueries() {
        cluster.get(0).handler = _ -> {};
        cluster.get(0).acceptingQueries = false;

        assertThat(cluster.waitFor(cluster.screen(0))).isLessThan(60);
        cluster.runScreens(100, _ -> 0);
        assertThat(cluster.get(0).exchanges).hasSize(1);
    }

    @ParameterizedTest
    @EnumSource(names = {"CATALOG_UNAVAILABLE", "INPUT_UNAVAILABLE", "OVERLOADED"})
    void retriesRefusedScreenElsewhere(ErrorCode code) {
        cluster.get(0).handler = exchange -> exchange.fail(code);
        var future = cluster.screen(0);

        assertThat(cluster.waitFor(future)).isEqualTo(8);
        assertThat(future).isCompleted();
    }

    @Test
    void reportsRefusalOfEveryCoordinator() {
        cluster.setHandler(exchange -> exchange.fail(ErrorCode.CATALOG_UNAVAILABLE));
        var future = cluster.screen(0);

        cluster.waitFor(future);
        assertThat(getErrorCode(future)).isEqualTo(ErrorCode.CATALOG_UNAVAILABLE);
        assertThat(cluster.exchanges).hasSize(3);
    }

    @Test
    void reportsUnavailableInputAlthoughTheRetryTimesOut() {
        cluster.setHandler(exchange -> exchange.fail(
                cluster.exchanges.size() == 1 ? ErrorCode.INPUT_UNAVAILABLE : ErrorCode.DEADLINE_EXCEEDED));
        var future = cluster.sweep();

        cluster.waitFor(future);
        assertThat(getErrorCode(future)).isEqualTo(ErrorCode.INPUT_UNAVAILABLE);
        assertThat(cluster.exchanges).hasSizeGreaterThan(1);
    }

    @Test
    void doesNotRetryOverloadedSweep() {
        cluster.setHandler(exchange -> exchange.fail(ErrorCode.OVERLOADED));
        var future = cluster.sweep();

        cluster.waitFor(future);
        assertThat(getErrorCode(future)).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(cluster.exchanges).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void limitsRetriesInOverload(boolean refuses) {
        cluster.setHandler(refuses ? exchange -> exchange.fail(ErrorCode.OVERLOADED) : _ -> {});

        cluster.runScreens(10_000, index -> index % 24);

        assertThat(cluster.exchanges.size()).isBetween(10_000, 10_200);
    }

    @Test
    void leavesPausedCoordinatorAfterHedgesThatGainedNothing() {
        cluster.runScreens(16, _ -> 0);
        cluster.setHandler(exchange -> exchange.answerAfter(70));
        for (int index = 0; index < 6; index++) {
            cluster.waitFor(cluster.screen(0));
        }
        assertThat(cluster.client.getMetrics().takeSnapshot().get("client_retries_denied_total"))
                .isPositive();
        cluster.setHandler(Exchange::answer);
        cluster.get(0).node.getLoop().pause();

        var future = cluster.screen(0);
        cluster.waitFor(future);

        assertThat(future).isCompleted();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void hedgesFromAPausedCoordinatorPastAFullSubstitute(int fullIndex) {
        cluster.get(fullIndex).baseLoad = 1.1f;
        cluster.runScreens(60, index -> index % 6);
        cluster.get(0).node.getLoop().pause();

        var future = cluster.screen(0);
        cluster.waitFor(future);

        assertThat(future).isCompleted();
        assertThat(cluster.countAttempts("hedge")).isEqualTo(1);
    }

    @Test
    void hedgesAgainAfterAQuietTimeThatFollowsAnOutage() {
        cluster.setHandler(_ -> {});
        cluster.runScreens(100, _ -> 0);
        cluster.setHandler(Exchange::answer);
        cluster.runFor(60_000);
        cluster.get(0).node.getLoop().pause();

        var future = cluster.screen(0);
        cluster.waitFor(future);

        assertThat(future).isCompleted();
    }

    @Test
    void hedgesToAnotherCoordinatorRatherThanToAnotherLoopOfThePausedOne() {
        ClusterState.Builder topology = cluster.topology.toBuilder().setEpoch(cluster.topology.getEpoch() + 1);
        for (int index = 0; index < 6; index++) {
            topology.getMembersBuilder(index).setRack(0).setLoopCount(index == 0 ? 32 : 1);
        }
        cluster.topology = topology.build();
        cluster.runFor(10_000);
        cluster.get(0).node.getLoop().pause();

        assertThat(cluster.runScreens(24, index -> index)).allMatch(future -> !future.isCompletedExceptionally());
        assertThat(cluster.countAttempts("hedge")).isBetween(1L, 24L);
    }

    @Test
    void hedgesLostRequest() {
        cluster.get(0).handler = _ -> {};
        var future = cluster.screen(0);

        assertThat(cluster.waitFor(future)).isEqualTo(30 + 8);
        assertThat(future).isCompleted();
    }

    @Test
    void failsOverAtOnceWhenCoordinatorCrashes() {
        var future = cluster.screen(0);
        cluster.runFor(2);
        cluster.get(0).node.crash();

        assertThat(cluster.waitFor(future)).isEqualTo(8);
        assertThat(future).isCompleted();
    }

    @Test
    void failsOverWhenMostCoordinatorsCrashOneAfterAnother() {
        cluster.setHandler(exchange -> {
            if (cluster.exchanges.size() <= 5) {
                cluster.runAfter(1, exchange.getCoordinator().node::crash);
            }
            exchange.answer();
        });

        var future = cluster.screen(0);
        cluster.waitFor(future);

        assertThat(future).isCompleted();
    }

    @ParameterizedTest
    @CsvSource({"true, cause=silence", "false, cause=queue"})
    void namesTheCauseOfItsOwnTimeout(boolean isPaused, String expectedCause) {
        cluster.setHandler(exchange -> exchange.answerAfter(1_000));
        if (isPaused) {
            cluster.coordinators.forEach(
                    coordinator -> coordinator.node.getLoop().pause());
        }

        var future = cluster.sweep();
        cluster.waitFor(future);

        assertThat(future.exceptionNow()).hasMessageStartingWith(expectedCause);
    }

    @Test
    void reportsUnreachableClusterBeforeLongTimeout() {
        cluster.coordinators.forEach(coordinator -> coordinator.node.crash());
        cluster.runFor(1);
        var future = cluster.client.changeRules(RuleChange.of(List.of(), List.of()), Duration.ofSeconds(30));

        assertThat(cluster.waitFor(future)).isEqualTo(2_000);
        assertThat(future.exceptionNow()).hasMessageContaining("cannot connect to any of coordinators=[host-0:1");
        assertThat(getErrorCode(future)).isEqualTo(ErrorCode.CATALOG_UNAVAILABLE);
    }

    @Test
    void missesNothingWhileEachCoordinatorIsPausedTwoPercentOfTheTime() {
        SplittableRandom random = new SplittableRandom(1);
        cluster.setHandler(exchange -> exchange.answerAfter(random.nextInt(5, 21)));
        for (ScriptedCoordinator coordinator : cluster.coordinators) {
            for (int index = 0; index < 6; index++) {
                int atMillis = random.nextInt(100_000);
                cluster.runAfter(atMillis, coordinator.node.getLoop()::pause);
                cluster.runAfter(atMillis + random.nextInt(100, 600), coordinator.node.getLoop()::resume);
            }
        }

        var futures = cluster.runScreens(100_000, _ -> random.nextInt(24));

        assertThat(futures.stream().filter(CompletableFuture::isCompletedExceptionally))
                .isEmpty();
        assertThat(cluster.exchanges.stream().filter(Exchange::isCancelled).count())
                .isBetween(100L, 1_000L);
    }
}
