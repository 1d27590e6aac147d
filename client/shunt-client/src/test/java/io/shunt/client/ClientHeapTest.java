package io.shunt.client;

import static io.shunt.client.TestCluster.getErrorCode;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.ErrorCode;
import io.shunt.client.ScriptedCoordinator.Exchange;
import org.junit.jupiter.api.Test;

/** A client with a heap of 4 MiB buffers at most 1 MiB of results, and as much of unconfirmed scans. */
class ClientHeapTest {
    private static final int PAGE_BYTES = 100_000;

    private final TestCluster cluster = new TestCluster(2, 4 << 20);

    @Test
    void refusesAResultThatCannotFitAndReceivesLaterOnes() {
        cluster.setHandler(exchange -> exchange.answerInPages(50, PAGE_BYTES, 1));
        var refused = cluster.sweep();
        cluster.runFor(100);

        assertThat(getErrorCode(refused)).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
        assertThat(cluster.exchanges).singleElement().matches(Exchange::isCancelled);
        cluster.setHandler(exchange -> exchange.answerInPages(9, PAGE_BYTES, 1));
        for (int count = 0; count < 3; count++) {
            var answered = cluster.sweep();
            cluster.waitFor(answered);
            assertThat(answered.resultNow().rows()).hasSize(9);
        }
    }

    @Test
    void refusesOneOfTwoResultsThatFitOnlyAlone() {
        cluster.setHandler(exchange -> exchange.answerInPages(9, PAGE_BYTES, 1));
        var first = cluster.sweep();
        var second = cluster.sweep();
        cluster.runFor(100);

        assertThat(getErrorCode(first)).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(second.resultNow().rows()).hasSize(9);
    }

    @Test
    void discardsThePagesOfAPausedCoordinatorForThoseOfItsHedge() {
        cluster.setHandler(exchange -> exchange.answerInPages(9, PAGE_BYTES, 1));
        var future = cluster.sweep();
        cluster.runFor(5);
        cluster.exchanges.getFirst().getCoordinator().node.getLoop().pause();

        cluster.waitFor(future);

        assertThat(future.resultNow().rows()).hasSize(9);
    }

    @Test
    void refusedScansNeitherDelayVerdictsNorDisplaceValidScans() {
        cluster.get(1).node.crash();
        cluster.runFor(2_000);
        cluster.setHandler(ResendRefusalTest::refuseWrite);
        assertThat(cluster.waitFor(cluster.screen(0))).isZero();
        cluster.runScreens(1_000, _ -> 0);
        cluster.setHandler(Exchange::answerUnstored);

        var valid = cluster.screen(0);
        cluster.waitFor(valid);

        assertThat(valid.resultNow().storeOutcome()).isNotDone();
    }

    @Test
    void keepsAnsweringOnceUnconfirmedScansFillTheirBuffer() {
        cluster.setHandler(Exchange::answerUnstored);

        var futures = cluster.runScreens(1_000, _ -> 0);

        assertThat(futures.getFirst().resultNow().storeOutcome()).isNotDone();
        assertThat(futures.getLast().resultNow().storeOutcome().exceptionNow()).hasMessageContaining("is full");
    }

    @Test
    void doesNotRefuseAScreenWhoseResultCannotFitBecauseItsScansMayBeStored() {
        cluster.setHandler(exchange -> exchange.answerInPages(50, PAGE_BYTES, 1));
        var screen = cluster.screen(0);
        cluster.runFor(100);

        assertThat(getErrorCode(screen)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(screen.exceptionNow()).hasMessageContaining("a quarter of the client's heap");
    }
}
