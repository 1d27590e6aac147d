package io.shunt.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.ErrorCode;
import io.shunt.api.QueryResult;
import io.shunt.api.RecallRequest;
import io.shunt.api.ScreenRequest;
import io.shunt.api.SweepRequest;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.ResultPage;
import io.shunt.protocol.wire.SweepQuery;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VersionOrderTest {
    private final TestCluster cluster = new TestCluster(4);
    private final List<Long> deliveredVersions = new ArrayList<>();
    private int missCount;

    @BeforeEach
    void deliverFirstVersion() {
        cluster.waitFor(cluster.screen(0));
    }

    @Test
    void holdsNewerResultUntilOlderSweepEnds() {
        cluster.setHandler(exchange -> exchange.answerAfter(exchange.request.hasSweep() ? 60 : 8));
        var _ = recordDelivery(cluster.sweep());
        cluster.runFor(2);
        cluster.ruleVersion = 2;

        assertThat(cluster.waitFor(recordDelivery(screen()))).isEqualTo(58);
        assertThat(deliveredVersions).containsExactly(1L, 2L);
        assertThat(cluster.countAttempts("version")).isZero();
    }

    @Test
    void rerunsOlderSweepWhenNewerResultCannotWait() {
        cluster.setHandler(exchange -> exchange.answerAfter(exchange.request.hasSweep() ? 140 : 8));
        var sweep = recordDelivery(cluster.sweep());
        cluster.runFor(2);
        cluster.ruleVersion = 2;

        assertThat(cluster.waitFor(recordDelivery(screen()))).isEqualTo(8 + 100);
        cluster.waitFor(sweep);
        assertThat(deliveredVersions).containsExactly(2L, 2L);
        assertThat(cluster.countAttempts("version")).isEqualTo(1);
        List<SweepQuery> attempts = cluster.exchanges.stream()
                .filter(exchange -> exchange.request.hasSweep())
                .map(exchange -> exchange.request.getSweep())
                .toList();
        assertThat(attempts.getLast().getQueryId())
                .isNotZero()
                .isEqualTo(attempts.getFirst().getQueryId());
        assertThat(attempts.getLast().getPartCoordinatorsList()).containsExactly("coordinator-0");
    }

    @Test
    void namesNewerVersionsAsTheCauseOfARecallsTimeout() {
        cluster.setHandler(exchange -> exchange.answerAfter(exchange.request.hasSweep() ? 5_000 : 8));
        var recall = cluster.client.recall(new RecallRequest(1, Duration.ofMillis(500)));
        cluster.runFor(2);
        cluster.ruleVersion = 2;
        cluster.waitFor(screen());

        cluster.waitFor(recall);

        assertThat(recall.exceptionNow()).hasMessageContainingAll("cause=version", "rerun_count=1");
    }

    @Test
    void tellsCallsWithOneChosenQueryIdApartButNotTheAttemptsOfOne() {
        cluster.exchanges.clear();
        cluster.setHandler(exchange -> {
            if (cluster.exchanges.size() == 1) {
                exchange.fail(ErrorCode.INPUT_UNAVAILABLE);
            } else {
                exchange.answer();
            }
        });
        var request = new SweepRequest(Instant.EPOCH, Instant.EPOCH, null, null, true, Duration.ofMillis(300), false);
        for (int count = 0; count < 2; count++) {
            cluster.waitFor(cluster.client.sweep(request, cluster.scheduler.nanoTime(), /* queryId= */ 7));
        }

        List<Long> callIds = cluster.exchanges.stream()
                .map(exchange -> exchange.request.getSweep().getCallId())
                .toList();
        assertThat(callIds).hasSize(3);
        assertThat(callIds.get(0)).isEqualTo(callIds.get(1)).isNotEqualTo(callIds.get(2));
    }

    @Test
    void rebasesLongSweepAtOnceInsteadOfHoldingAScreen() {
        cluster.setHandler(exchange -> exchange.answerAfter(exchange.request.hasSweep() ? 2_000 : 8));
        var sweep = recordDelivery(startLongSweep());
        cluster.runFor(2);
        cluster.ruleVersion = 2;

        assertThat(cluster.waitFor(recordDelivery(screen()))).isEqualTo(8);
        cluster.waitFor(sweep);
        assertThat(deliveredVersions).containsExactly(2L, 2L);
    }

    @Test
    void holdsAScreenForALongSweepThatIsSendingItsResult() {
        cluster.setHandler(exchange -> {
            if (exchange.request.hasSweep()) {
                exchange.send(ClientMessage.newBuilder()
                        .setResultPage(ResultPage.newBuilder().setRequestId(exchange.request.getId())));
                exchange.runAfter(
                        60,
                        () -> exchange.respond(Response.newBuilder()
                                .setResult(exchange.createSummary().setPageCount(1))));
            } else {
                exchange.answer();
            }
        });
        var _ = recordDelivery(startLongSweep());
        cluster.runFor(2);
        cluster.ruleVersion = 2;

        cluster.waitFor(recordDelivery(screen()));

        assertThat(deliveredVersions).containsExactly(1L, 2L);
    }

    @Test
    void movesLongSweepFromPausedCoordinatorWhileVersionsKeepChanging() {
        cluster.setHandler(exchange -> exchange.answerAfter(exchange.request.hasSweep() ? 50 : 8));
        var sweep = recordDelivery(startLongSweep());
        cluster.runFor(2);
        cluster.get(0).node.getLoop().pause();

        while (!sweep.isDone()) {
            cluster.ruleVersion++;
            var _ = recordDelivery(cluster.screen(0).thenApply(ScreenResult::result));
            cluster.runFor(200);
        }

        assertThat(missCount).isZero();
        assertThat(deliveredVersions).isSorted();
    }

    @Test
    void cancelsSweepThatPinnedAVersionOlderThanTheDeliveredOne() {
        cluster.setHandler(exchange -> {
            exchange.answerAfter(exchange.request.hasSweep() ? 140 : 8);
        });
        var sweep = recordDelivery(cluster.sweep());
        cluster.runFor(2);
        cluster.ruleVersion = 2;

        cluster.waitFor(recordDelivery(screen()));
        cluster.runFor(2);

        assertThat(cluster.coordinators.stream().flatMap(coordinator -> coordinator.cancelledIds.stream()))
                .hasSize(1);
        cluster.waitFor(sweep);
        assertThat(deliveredVersions).containsExactly(2L, 2L);
    }

    @Test
    void answersSweepWhoseRerunIsRefusedWhileItsFirstAttemptRuns() {
        var isRefused = new AtomicBoolean();
        cluster.setHandler(exchange -> {
            if (exchange.request.hasSweep() && exchange.ruleVersion == 2 && !isRefused.getAndSet(true)) {
                exchange.fail(ErrorCode.OVERLOADED);
            } else {
                exchange.answerAfter(exchange.ruleVersion == 2 ? 8 : 270);
            }
        });
        var sweep = recordDelivery(cluster.sweep());
        cluster.runFor(100);
        cluster.ruleVersion = 2;

        cluster.waitFor(recordDelivery(screen()));
        cluster.waitFor(sweep);
        assertThat(deliveredVersions).containsExactly(2L, 2L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsOrderWhenSweepFailsOverDuringARuleChange(boolean closesConnection) {
        cluster.setHandler(exchange -> exchange.answerAfter(exchange.request.hasSweep() ? 60 : 8));
        var sweep = recordDelivery(cluster.sweep());
        cluster.runFor(2);
        int exchangeCount = cluster.exchanges.size();
        var node = cluster.exchanges.getLast().getCoordinator().node;
        if (closesConnection) {
            node.crash();
        } else {
            node.powerOff();
        }
        cluster.scheduler.runUntil(() -> cluster.exchanges.size() > exchangeCount, Duration.ofSeconds(1));
        cluster.ruleVersion = 2;

        cluster.waitFor(recordDelivery(screen()));
        cluster.waitFor(sweep);
        assertThat(deliveredVersions).hasSize(2).isSorted();
    }

    @Test
    void deliversOlderUnstoredResultBeforeNewerOneThatCannotWait() {
        cluster.get(0).handler = ScriptedCoordinator.Exchange::answerUnstored;
        var older = cluster.client.screen(new ScreenRequest(List.of(TestCluster.createScan(0)), Duration.ofSeconds(1)));
        var _ = recordDelivery(older.thenApply(ScreenResult::result));
        cluster.runFor(10);
        cluster.ruleVersion = 2;

        cluster.waitFor(recordDelivery(cluster.screen(1).thenApply(ScreenResult::result)));

        assertThat(deliveredVersions).containsExactly(1L, 2L);
        assertThat(older.resultNow().stored()).isFalse();
    }

    @Test
    void failsRatherThanDeliverLowerVersionFromRolledBackCluster() {
        cluster.ruleVersion = 5;
        cluster.waitFor(screen());
        cluster.ruleVersion = 4;
        var future = screen();

        cluster.waitFor(future);
        assertThat(future.exceptionNow()).hasMessageContaining("rule_version=4, expected at least");
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 200, 2_000})
    void neverDeliversLowerVersionAndMissesNothingUnderRuleChanges(int changeIntervalMillis) {
        SplittableRandom random = new SplittableRandom(changeIntervalMillis);
        cluster.setHandler(exchange ->
                exchange.answerAfter(exchange.request.hasSweep() ? random.nextInt(40, 130) : random.nextInt(5, 21)));

        for (int millis = 0; millis < 20_000; millis++) {
            cluster.ruleVersion = 1L + millis / changeIntervalMillis;
            var _ = recordDelivery(millis % 30 == 0 ? cluster.sweep() : screen());
            cluster.runFor(1);
        }
        cluster.runFor(300);

        assertThat(missCount).isZero();
        assertThat(deliveredVersions).hasSize(20_000).isSorted();
        assertThat(cluster.countAttempts("version")).isLessThanOrEqualTo(20_000 / changeIntervalMillis);
    }

    @Test
    void neverDeliversLowerVersionUnderLossDuplicationAndReordering() {
        SplittableRandom random = new SplittableRandom(1);
        cluster.network.setLossProbability(0.02);
        cluster.network.setDuplicationProbability(0.05);
        cluster.network.setReordering(0.05, Duration.ofMillis(120));
        cluster.setHandler(exchange -> {
            if (exchange.request.hasScreen() && random.nextInt(20) == 0) {
                exchange.answerUnstored();
            } else {
                exchange.answerAfter(random.nextInt(1, 60));
            }
        });

        for (int millis = 0; millis < 20_000; millis++) {
            cluster.ruleVersion = 1L + millis / 70;
            var _ = recordDelivery(millis % 10 == 0 ? cluster.sweep() : screen());
            cluster.runFor(1);
        }
        cluster.runFor(300);

        assertThat(deliveredVersions)
                .hasSize(20_000 - missCount)
                .hasSizeGreaterThan(19_000)
                .isSorted();
    }

    private CompletableFuture<QueryResult> startLongSweep() {
        return cluster.client.sweep(
                new SweepRequest(Instant.EPOCH, Instant.EPOCH, null, null, true, Duration.ofSeconds(10), false));
    }

    private CompletableFuture<QueryResult> screen() {
        return cluster.screen(deliveredVersions.size() % TestCluster.STATION_COUNT)
                .thenApply(ScreenResult::result);
    }

    private CompletableFuture<QueryResult> recordDelivery(CompletableFuture<QueryResult> future) {
        return future.whenComplete((result, error) -> {
            if (error == null) {
                deliveredVersions.add(result.ruleVersion());
            } else {
                missCount++;
            }
        });
    }
}
