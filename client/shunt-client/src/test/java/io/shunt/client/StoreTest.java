package io.shunt.client;

import static io.shunt.client.TestCluster.getErrorCode;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.ErrorCode;
import io.shunt.api.ScreenRequest;
import io.shunt.client.ScriptedCoordinator.Exchange;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.wire.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoreTest {
    private final TestCluster cluster = new TestCluster(4);

    @Test
    void holdsUnstoredResultUntilItsOutcome() {
        cluster.setHandler(exchange -> {
            exchange.answerUnstored();
            exchange.runAfter(70, exchange::confirmStore);
        });
        var future = cluster.screen(0);

        assertThat(cluster.waitFor(future)).isEqualTo(70);
        assertThat(future.resultNow().stored()).isTrue();
        assertThat(cluster.exchanges).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"screen, UNAUTHENTICATED", "store, UNAUTHENTICATED", "store, OUTSIDE_RETENTION"})
    void reportsARefusalOnlyIfNoEarlierAttemptMayHaveStoredTheScans(String kind, ErrorCode refusal) {
        Supplier<CompletableFuture<?>> call = () -> kind.equals("screen")
                ? cluster.screen(0)
                : cluster.client.store(List.of(TestCluster.createScan(0)), Duration.ofSeconds(5));
        cluster.setHandler(
                exchange -> exchange.fail(cluster.exchanges.size() == 1 ? ErrorCode.OUTCOME_UNKNOWN : refusal));

        CompletableFuture<?> retried = call.get();
        cluster.waitFor(retried);
        CompletableFuture<?> refusedAtOnce = call.get();
        cluster.waitFor(refusedAtOnce);

        // Three coordinators must refuse a time.
        assertThat(cluster.exchanges).hasSize(refusal == ErrorCode.OUTSIDE_RETENTION ? 7 : 3);
        assertThat(TestCluster.getErrorCode(retried)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(TestCluster.getErrorCode(refusedAtOnce)).isEqualTo(refusal);
    }

    /** A link that the screens fill to a third has room for two resends of each. */
    @Test
    void resendsLittleDuringAStorageOutageAndEverythingAfterIt() {
        cluster.setHandler(exchange -> {
            if (exchange.request.hasScreen()) {
                exchange.answerUnstored();
            } else {
                exchange.fail(ErrorCode.OUTCOME_UNKNOWN);
            }
        });
        List<CompletableFuture<ScreenResult>> futures = new ArrayList<>();
        for (int index = 0; index < 300; index++) {
            futures.add(cluster.screen(0));
            cluster.runFor(100);
        }

        long resendCount = cluster.exchanges.stream()
                .filter(exchange -> exchange.request.hasStore())
                .count();
        assertThat(resendCount).isBetween(30L, 150L);

        cluster.setHandler(Exchange::answer);
        cluster.runFor(10_000);
        assertThat(futures)
                .allSatisfy(
                        future -> assertThat(future.resultNow().storeOutcome()).isCompleted());
    }

    @Test
    void acceptsOutcomeThatOvertakesItsResult() {
        cluster.setHandler(exchange -> {
            exchange.confirmStore();
            exchange.answerUnstored();
        });
        var future = cluster.screen(0);

        assertThat(cluster.waitFor(future)).isEqualTo(8);
        assertThat(future.resultNow().stored()).isTrue();
    }

    @Test
    void backlogOfResendsCostsTheLoopFewEventsAndIsSentAfterTheOutage() {
        cluster.setHandler(exchange -> {
            if (exchange.request.hasScreen()) {
                exchange.answerUnstored();
            } else {
                exchange.fail(ErrorCode.OUTCOME_UNKNOWN);
            }
        });
        var futures = cluster.runScreens(2_000, index -> index % 2);
        cluster.runFor(5_000);
        var eventCount = new AtomicInteger();
        cluster.clientNode.getLoop().setAfterEachEvent(eventCount::incrementAndGet);

        cluster.runFor(10_000);
        assertThat(eventCount.get()).isLessThan(2_000);

        cluster.setHandler(Exchange::answer);
        cluster.runFor(8_000);
        assertThat(futures).allMatch(future -> future.resultNow().storeOutcome().state() == Future.State.SUCCESS);
    }

    @Test
    void deliversUnstoredResultBeforeTheDeadlineAndResendsUntilConfirmed() {
        cluster.setHandler(exchange -> {
            if (exchange.request.hasScreen()) {
                exchange.answerUnstored();
            } else if (cluster.exchanges.size() < 5) {
                exchange.fail(ErrorCode.OUTCOME_UNKNOWN);
            } else {
                exchange.answer();
            }
        });
        var future = cluster.screen(0);

        assertThat(cluster.waitFor(future)).isEqualTo(120);
        assertThat(future.resultNow().stored()).isFalse();
        cluster.waitFor(future.resultNow().storeOutcome());
        assertThat(future.resultNow().storeOutcome()).isCompleted();
        assertThat(cluster.exchanges.getLast().request.getStore().getScansList())
                .isEqualTo(cluster.exchanges.getFirst().request.getScreen().getScansList());
    }

    @Test
    void deliversUnstoredVerdictsAlthoughTheClientPausesShortlyBeforeADistantDeadline() {
        cluster.setHandler(Exchange::answerUnstored);
        var future =
                cluster.client.screen(new ScreenRequest(List.of(TestCluster.createScan(0)), Duration.ofSeconds(5)));
        cluster.runAfter(4_900, cluster.clientNode.getLoop()::pause);
        cluster.runAfter(5_010, cluster.clientNode.getLoop()::resume);

        cluster.waitFor(future);

        assertThat(future.resultNow().stored()).isFalse();
    }

    @Test
    void confirmsWriteElsewhereWhenCoordinatorPausesAfterItsVerdicts() {
        cluster.get(0).handler = Exchange::answerUnstored;
        cluster.runAfter(10, cluster.get(0).node.getLoop()::pause);
        var future = cluster.screen(0);

        assertThat(cluster.waitFor(future)).isLessThan(50);
        assertThat(future.resultNow().stored()).isTrue();
    }

    @Test
    void exposesRefusedWriteWithTheVerdicts() {
        cluster.setHandler(exchange -> exchange.fail(ErrorCode.OUTSIDE_RETENTION));
        cluster.get(0).handler = exchange -> exchange.respond(Response.newBuilder()
                .setResult(
                        exchange.createSummary().setStoreFailure(Failures.create(ErrorCode.OUTSIDE_RETENTION, "old"))));
        var future = cluster.screen(0);

        assertThat(cluster.waitFor(future)).isZero();
        assertThat(future.resultNow().stored()).isFalse();
        assertThat(getErrorCode(future.resultNow().storeOutcome())).isEqualTo(ErrorCode.OUTSIDE_RETENTION);
    }

    @Test
    void keepsResendingThroughALongOutage() {
        cluster.setHandler(exchange -> {
            if (exchange.request.hasScreen()) {
                exchange.answerUnstored();
            } else {
                exchange.fail(ErrorCode.OVERLOADED);
            }
        });
        var future = cluster.screen(0);
        cluster.waitFor(future);

        cluster.runFor(600_000);
        assertThat(cluster.exchanges.size()).isBetween(75, 160);
        cluster.runFor(2_400_000);
        assertThat(future.resultNow().storeOutcome()).isNotDone();

        cluster.setHandler(Exchange::answer);

        assertThat(cluster.waitFor(future.resultNow().storeOutcome())).isLessThan(10_000);
        assertThat(future.resultNow().storeOutcome()).isCompleted();
    }

    @Test
    void resendsLostStore() {
        cluster.get(0).handler = _ -> {};
        var future = cluster.client.store(List.of(TestCluster.createScan(0)), Duration.ofSeconds(5));

        assertThat(cluster.waitFor(future)).isLessThan(520);
        assertThat(future).isCompleted();
    }

    @Test
    void keepsUnconfirmedScansBesideManyPendingQueries() {
        var request = new ScreenRequest(List.of(TestCluster.createScan(0)), Duration.ofSeconds(60));
        cluster.setHandler(_ -> {});
        var pending = Stream.generate(() -> cluster.client.screen(request))
                .limit(ClientEngine.MAX_PENDING_CALL_COUNT / 2)
                .toList();
        while (cluster.exchanges.size() < pending.size()) {
            cluster.runFor(10);
        }
        cluster.setHandler(exchange -> {
            if (exchange.request.getTimeoutMicros() < 1_000_000) {
                exchange.answerUnstored();
                exchange.runAfter(500, exchange::confirmStore);
            }
        });
        cluster.runFor(100);

        var future = cluster.screen(0);
        cluster.runFor(700);

        assertThat(pending).noneMatch(CompletableFuture::isDone);
        assertThat(future.resultNow().storeOutcome()).isCompleted();
    }

    @Test
    void closeFailsABacklogWhoseFailuresSubmitFurtherCalls() {
        var futures = Stream.generate(() -> cluster.screen(0).exceptionallyCompose(_ -> cluster.screen(0)))
                .limit(50_000)
                .toList();

        cluster.client.close();

        assertThat(futures.stream()
                        .map(future -> future.isDone() ? future.exceptionNow().toString() : "pending")
                        .distinct())
                .singleElement()
                .asString()
                .endsWith("the client was closed");
    }

    @Test
    void closeRunsDependentActionsUnderTheLockThatKeepsThemApart() {
        var holdsLock = cluster.screen(0).handle((_, _) -> cluster.engine.isInApplicationCode());

        cluster.client.close();

        assertThat(holdsLock).isCompletedWithValue(true);
    }

    @Test
    void closeFailsPendingCallsAndUnconfirmedWrites() {
        cluster.setHandler(Exchange::answerUnstored);
        var answered = cluster.screen(0);
        cluster.waitFor(answered);
        var running = cluster.sweep();
        cluster.runFor(2);

        cluster.client.close();
        cluster.runFor(1);

        assertThat(getErrorCode(answered.resultNow().storeOutcome())).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(running.exceptionNow()).hasMessage("cause=client: the client was closed");
        assertThat(cluster.sweep().exceptionNow()).hasMessage("cause=client: the client was closed");
    }
}
