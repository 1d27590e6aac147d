package io.shunt.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The conditions under which a client that has seen prompt answers sends a copy of a late query. */
class HedgeAdmissionTest {
    private final TestCluster cluster = new TestCluster(6);

    @Test
    void hedgesToASubstituteWhosePeakLoadHasPassed() {
        cluster.coordinators.forEach(coordinator -> coordinator.peakLoad = 1.2f);
        runPromptScreens();
        pauseHome();

        assertThat(cluster.waitFor(cluster.screen(0))).isEqualTo(30 + 8);
    }

    @Test
    void leavesAFullHomeThatFallsSilent() {
        cluster.get(0).baseLoad = 1.1f;
        cluster.coordinators.subList(1, 6).forEach(coordinator -> coordinator.baseLoad = 0.7f);
        runPromptScreens();
        pauseHome();

        assertThat(cluster.waitFor(cluster.screen(0))).isBetween(60L, 90L);
    }

    @Test
    void hedgesSoonAfterTheSubstitutesHaveRegainedCapacity() {
        cluster.coordinators.subList(1, 6).forEach(coordinator -> coordinator.baseLoad = 1.1f);
        runPromptScreens();
        pauseHome();
        var future = cluster.screen(0);
        cluster.runFor(50);
        assertThat(cluster.countAttempts("hedge")).isZero();

        cluster.coordinators.forEach(coordinator -> coordinator.baseLoad = 0);

        assertThat(50 + cluster.waitFor(future)).isEqualTo(75 + 8);
    }

    @Test
    void passesOverASubstituteThatDoesNotAnswerItsPing() {
        runPromptScreens();
        pauseHome();
        cluster.waitFor(cluster.screen(0));
        ScriptedCoordinator substitute = cluster.exchanges.getLast().getCoordinator();
        cluster.get(0).node.getLoop().resume();
        cluster.runScreens(500, _ -> 0);
        pauseHome();
        substitute.node.getLoop().pause();

        var futures = submitScreens(10);
        cluster.runFor(70);

        assertThat(futures).allMatch(CompletableFuture::isDone);
    }

    @ParameterizedTest
    @CsvSource({"0.3, 20, 20", "0.7, 5, 12"})
    void leavesASilentHomeWithoutBudgetOnlyAmongCalmPeers(float peerLoad, long minHedgeCount, long maxHedgeCount) {
        cluster.peerLoad = peerLoad;
        cluster.get(0).handler = exchange -> exchange.answerAfter(1);
        for (int index = 0; index < 20; index++) {
            cluster.runScreens(3, _ -> 0);
            pauseHome();
            // The home answers before the copy does.
            cluster.runAfter(33, cluster.get(0).node.getLoop()::resume);
            cluster.waitFor(cluster.screen(0));
        }

        assertThat(cluster.countAttempts("hedge")).isBetween(minHedgeCount, maxHedgeCount);
    }

    @ParameterizedTest
    @CsvSource({"0.3, 5", "0.7, 1"})
    void hedgesAllScreensOfAResponsiveHomeAtHalfTheirTimeoutOnlyAmongCalmPeers(float peerLoad, int expectedCount) {
        cluster.peerLoad = peerLoad;
        runPromptScreens();
        cluster.setHandler(exchange -> exchange.answerAfter(60));
        cluster.get(0).handler = exchange -> exchange.answerAfter(1_000);

        submitScreens(5);
        cluster.runFor(85);

        assertThat(cluster.exchanges.stream()
                        .filter(exchange -> !exchange.getCoordinator().equals(cluster.get(0)))
                        .map(exchange -> exchange.request.getScreen().getQueryId())
                        .distinct())
                .hasSize(expectedCount);
    }

    @Test
    void hedgesSixScreensBeforeItsFirstAnswer() {
        cluster.setHandler(_ -> {});

        submitScreens(50);
        cluster.runFor(140);

        assertThat(cluster.countAttempts("hedge")).isEqualTo(6);
    }

    @Test
    void takesTheLatencyOfItsFirstAnswerAsUsual() {
        cluster.setHandler(exchange -> exchange.runAfter(24, () -> exchange.answerAfter(0)));
        cluster.waitFor(cluster.screen(0));
        cluster.setHandler(exchange -> exchange.runAfter(40, () -> exchange.answerAfter(0)));

        cluster.waitFor(cluster.screen(0));

        assertThat(cluster.countAttempts("hedge")).isZero();
    }

    /** The last screen goes to coordinator 0. */
    private void runPromptScreens() {
        cluster.runScreens(61, index -> index % 6);
        cluster.exchanges.clear();
    }

    private void pauseHome() {
        cluster.get(0).node.getLoop().pause();
    }

    private List<CompletableFuture<ScreenResult>> submitScreens(int count) {
        return IntStream.range(0, count).mapToObj(_ -> cluster.screen(0)).toList();
    }
}
