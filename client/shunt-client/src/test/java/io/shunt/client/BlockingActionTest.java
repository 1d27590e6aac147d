package io.shunt.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.ErrorCode;
import io.shunt.api.ScreenRequest;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.testkit.KnownIssue;
import io.shunt.transport.NettyEventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The client's loop has a virtual clock, and its actions run on real threads. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BlockingActionTest {
    private final NettyEventLoop monitorLoop = new NettyEventLoop("test-monitor", new Metrics());
    private final ActionThreads actionThreads = new ActionThreads(monitorLoop);
    private final TestCluster cluster = new TestCluster(3, 1 << 30, actionThreads);
    private final CompletableFuture<Boolean> release = new CompletableFuture<>();

    @AfterEach
    void closeThreads() {
        release.complete(true);
        actionThreads.close();
        monitorLoop.close();
    }

    @Test
    void deliversAnswersAndTimeoutsWhileAnActionWaits() {
        checkLaterOutcomes(release::join);
    }

    @Test
    void deliversAnswersAndTimeoutsWhileAnActionComputes() {
        checkLaterOutcomes(() -> {
            while (!release.isDone()) {
                Thread.onSpinWait();
            }
        });
    }

    @Test
    void deliversAnswersAndTimeoutsWhileAnActionIsInASystemCall() throws IOException {
        Pipe pipe = Pipe.open();
        try (var _ = pipe.sink()) {
            checkLaterOutcomes(() -> {
                try (var source = pipe.source()) {
                    source.read(ByteBuffer.allocate(1));
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        }
    }

    @Test
    void startsEveryActionOfALowerVersionBeforeThoseOfAHigherOne() throws InterruptedException {
        List<Long> versions = new CopyOnWriteArrayList<>();
        CountDownLatch started = new CountDownLatch(9);
        for (long version = 1; version <= 3; version++) {
            cluster.ruleVersion = version;
            var screen = submitLongScreen();
            for (int index = 0; index < 3; index++) {
                var _ = screen.thenAccept(screened -> {
                    versions.add(screened.result().ruleVersion());
                    started.countDown();
                    release.join();
                });
            }
            cluster.runFor(20);
        }

        started.await();
        assertThat(versions).containsExactly(1L, 1L, 1L, 2L, 2L, 2L, 3L, 3L, 3L);
    }

    @Test
    void neverOverlapsActionsThatDoNotBlock() {
        AtomicInteger runningCount = new AtomicInteger();
        var overlaps = IntStream.range(0, 200)
                .mapToObj(_ -> submitLongScreen().thenApply(_ -> {
                    boolean isOverlapping = runningCount.incrementAndGet() > 1;
                    monitorLoop.consumeCpu(500_000);
                    return runningCount.decrementAndGet() > 0 || isOverlapping;
                }))
                .toList();
        cluster.runFor(20);

        assertThat(overlaps).noneMatch(CompletableFuture::join);
    }

    /** The machine may stretch a wait beyond 20 ms, after which an overlap is allowed. */
    @Test
    void neverOverlapsActionsThatWaitBrieflyEvenAfterOneHasBlocked() {
        var _ = submitLongScreen().thenRun(release::join);
        AtomicInteger startedCount = new AtomicInteger();
        var overlaps = IntStream.range(0, 200)
                .mapToObj(_ -> submitLongScreen().thenApply(_ -> {
                    long startNanos = System.nanoTime();
                    int index = startedCount.incrementAndGet();
                    LockSupport.parkNanos(1_000_000);
                    return startedCount.get() > index && System.nanoTime() - startNanos < 20_000_000;
                }))
                .toList();
        cluster.runFor(20);

        assertThat(overlaps).noneMatch(CompletableFuture::join);
    }

    /** Known issue: each such action holds the later ones for 20 ms, because a shorter wait must not cause an overlap. */
    @Test
    void startsManyBlockingActionsWithoutAWaitForEach() {
        long startNanos = System.nanoTime();
        IntStream.range(0, 20).forEach(_ -> {
            var _ = submitLongScreen().thenRun(release::join);
        });
        var last = submitLongScreen();
        cluster.runFor(20);
        last.join();

        KnownIssue.expectFailure(
                "delay of the last outcome",
                () -> assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                        .as("delay of the last outcome")
                        .isLessThan(Duration.ofMillis(300)));
    }

    private void checkLaterOutcomes(Runnable blockingAction) {
        var blocked = submitLongScreen().thenRun(blockingAction);
        cluster.runFor(20);
        var answer = submitLongScreen().thenApply(ScreenResult::stored);
        cluster.runFor(20);
        cluster.setHandler(_ -> {});
        var timeout = cluster.screen(0);
        var failure = timeout.handle((_, exception) -> exception);
        cluster.runFor(150);

        assertThat(answer.join()).isTrue();
        assertThat(failure.join()).isNotNull();
        assertThat(TestCluster.getErrorCode(timeout)).isEqualTo(ErrorCode.DEADLINE_EXCEEDED);
        assertThat(blocked).isNotDone();
    }

    private CompletableFuture<ScreenResult> submitLongScreen() {
        return cluster.client.screen(new ScreenRequest(List.of(TestCluster.createScan(0)), Duration.ofSeconds(10)));
    }
}
