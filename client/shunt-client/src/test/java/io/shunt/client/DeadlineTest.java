package io.shunt.client;

import static io.shunt.client.TestCluster.createScan;
import static io.shunt.client.TestCluster.getErrorCode;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.shunt.api.ErrorCode;
import io.shunt.api.ScreenRequest;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.ResultPage;
import io.shunt.testkit.SimulatedEventLoop;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DeadlineTest {
    private static final Duration TIMEOUT = Duration.ofMillis(150);
    private static final long ITERATION_MILLIS = 40;

    private final TestCluster cluster = new TestCluster(3);
    private final SimulatedEventLoop loop = cluster.clientNode.getLoop();

    @Test
    void expiresCallThatWaitsBehindABacklog() {
        submitBacklog();
        var future = cluster.screen(0);
        saturateLoopUntilDone(future);

        assertThat(cluster.waitFor(future)).isLessThanOrEqualTo(TIMEOUT.toMillis() + ITERATION_MILLIS);
        assertThat(getErrorCode(future)).isEqualTo(ErrorCode.DEADLINE_EXCEEDED);
    }

    @Test
    void failsBacklogWhenClosed() {
        List<CompletableFuture<ScreenResult>> futures = submitBacklog();
        loop.execute(cluster.client::close);
        cluster.runFor(1);

        assertThat(futures).allMatch(CompletableFuture::isCompletedExceptionally);
    }

    @Test
    void leavesTheLoopIdleWhenClosedBeforeABacklogStarts() {
        submitBacklog();
        cluster.client.close();
        loop.setAfterEachEvent(() -> loop.consumeCpu(1_000));
        cluster.runFor(100);

        assertThat(loop.getBusyNanos()).isLessThan(MILLISECONDS.toNanos(1));
    }

    @Test
    void withholdsSweepWhoseAssemblyOutlastsTheDeadline() {
        cluster.waitFor(cluster.sweep());
        cluster.exchanges.clear();
        cluster.setHandler(_ -> {});
        var future = cluster.sweep();
        cluster.runFor(5);
        var exchange = cluster.exchanges.getFirst();
        exchange.respond(
                Response.newBuilder().setResult(exchange.createSummary().setPageCount(1)));
        cluster.runFor(5);
        exchange.send(ClientMessage.newBuilder()
                .setResultPage(ResultPage.newBuilder()
                        .setRequestId(exchange.request.getId())
                        .addAllRows(Collections.nCopies(1_000_000, ByteString.EMPTY))));
        chargeTimeForAllocations(/* nanosPerByte= */ 200);

        cluster.waitFor(future);
        assertThat(getErrorCode(future)).isEqualTo(ErrorCode.DEADLINE_EXCEEDED);
    }

    @Test
    void withholdsResultWhenTheCallbackOfAnotherOutlastsTheDeadline() {
        var first = cluster.screen(0).thenRun(() -> loop.consumeCpu(TIMEOUT.toNanos()));
        var second = cluster.screen(0);

        cluster.waitFor(second);
        assertThat(first).isCompleted();
        assertThat(getErrorCode(second)).isEqualTo(ErrorCode.DEADLINE_EXCEEDED);
    }

    @Test
    void expiresCallOnTimeWhileTheClientsThreadIsBusy() {
        cluster.setHandler(_ -> {});
        var future = cluster.screen(0);
        cluster.runFor(100);
        loop.execute(() -> loop.consumeCpu(MILLISECONDS.toNanos(200)));
        cluster.runFor(100);

        assertThat(future).as("the future 50 ms after its deadline").isDone();
        assertThat(future.exceptionNow()).hasMessageStartingWith("cause=client: the client's thread was busy");
    }

    @Test
    void expiresEachQueryThatABusyThreadHasNotStartedAtItsOwnDeadline() {
        loop.pause();
        var sweep = cluster.sweep();
        var screen = cluster.screen(0);

        assertThat(cluster.waitFor(screen)).isEqualTo(150 + 20);
        assertThat(cluster.waitFor(sweep)).isEqualTo(300 - 150);
        loop.resume();
        cluster.runFor(100);
        assertThat(cluster.exchanges).isEmpty();
    }

    @Test
    void namesTheCauseOfATimeoutAfterAPauseOfTheProcess() {
        cluster.setHandler(_ -> {});
        var future = cluster.screen(0);
        cluster.runFor(100);
        loop.pause();
        cluster.watchdogNode.getLoop().pause();
        cluster.runFor(500);
        cluster.watchdogNode.getLoop().resume();
        cluster.runFor(10);
        loop.resume();

        cluster.waitFor(future);
        assertThat(future.exceptionNow()).hasMessageStartingWith("cause=silence");
    }

    @Test
    void resendsUnconfirmedScansAlthoughEveryTimerIsLate() {
        cluster.setHandler(ScriptedCoordinator.Exchange::answerUnstored);
        var screen = cluster.screen(0);
        cluster.waitFor(screen);
        var storeOutcome = screen.resultNow().storeOutcome();
        loop.execute(() -> loop.consumeCpu(MILLISECONDS.toNanos(2_000)));
        loop.setAfterEachEvent(() -> loop.consumeCpu(MILLISECONDS.toNanos(ITERATION_MILLIS)));

        cluster.setHandler(ScriptedCoordinator.Exchange::answer);
        cluster.runFor(10_000);

        assertThat(storeOutcome).isCompleted();
    }

    @Test
    void withholdsLateReadsButReportsLateConfirmationOfAWrite() {
        var discovery = cluster.client.discover(TIMEOUT);
        var history = cluster.client.getRuleHistory(0, 1, TIMEOUT);
        var store = cluster.client.store(List.of(createScan(0)), TIMEOUT);
        loop.execute(() -> cluster.clockOffsetNanos = TIMEOUT::toNanos);

        Stream.of(discovery, history, store).forEach(cluster::waitFor);
        assertThat(getErrorCode(discovery)).isEqualTo(ErrorCode.DEADLINE_EXCEEDED);
        assertThat(getErrorCode(history)).isEqualTo(ErrorCode.DEADLINE_EXCEEDED);
        assertThat(store).isCompleted();
    }

    @Test
    void withholdsRulesThatAreDecodedAfterTheDeadline() {
        Thread loopThread = Thread.currentThread();
        cluster.clockOffsetNanos = () -> Thread.currentThread().equals(loopThread) ? 0 : TIMEOUT.toNanos();
        var future = cluster.client.getRules(TIMEOUT);
        cluster.runFor(20);

        assertThatThrownBy(future::join).isInstanceOf(CompletionException.class);
        assertThat(getErrorCode(future)).isEqualTo(ErrorCode.DEADLINE_EXCEEDED);
    }

    @Test
    void withholdsDecisionsThatAreDecodedAfterTheDeadline() {
        Thread loopThread = Thread.currentThread();
        cluster.clockOffsetNanos = () -> Thread.currentThread().equals(loopThread) ? 0 : TIMEOUT.toNanos();
        var future = cluster.client.findDecisions("parcel", null, TIMEOUT);
        cluster.runFor(20);

        assertThatThrownBy(future::join).isInstanceOf(CompletionException.class);
        assertThat(getErrorCode(future)).isEqualTo(ErrorCode.DEADLINE_EXCEEDED);
    }

    private List<CompletableFuture<ScreenResult>> submitBacklog() {
        var request = new ScreenRequest(List.of(createScan(0)), Duration.ofSeconds(10));
        return Stream.generate(() -> cluster.client.screen(request))
                .limit(5_000)
                .toList();
    }

    private void saturateLoopUntilDone(CompletableFuture<?> future) {
        loop.execute(() -> {
            if (!future.isDone()) {
                loop.consumeCpu(MILLISECONDS.toNanos(ITERATION_MILLIS));
                saturateLoopUntilDone(future);
            }
        });
    }

    /** Allocated bytes measure the client's work independently of the speed of the host. */
    private void chargeTimeForAllocations(long nanosPerByte) {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        cluster.clockOffsetNanos = () -> (threads.getCurrentThreadAllocatedBytes() - startBytes) * nanosPerByte;
    }
}
