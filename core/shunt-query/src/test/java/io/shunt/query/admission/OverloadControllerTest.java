package io.shunt.query.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.ScreenQuery;
import io.shunt.protocol.wire.SweepQuery;
import io.shunt.testkit.SimulatedEventLoop;
import io.shunt.testkit.VirtualScheduler;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class OverloadControllerTest {
    private static final Request SCREEN =
            Request.newBuilder().setScreen(ScreenQuery.getDefaultInstance()).build();

    private final VirtualScheduler scheduler = new VirtualScheduler(1);
    private final SimulatedEventLoop loop = new SimulatedEventLoop(scheduler);
    private final OverloadController controller = new OverloadController(loop);

    @Test
    void shedsEverySweepBeforeAnyScreenAndNothingOnceTheDelayIsGone() {
        runTicks(100, 15, 1);
        assertThat(listRefusedSweepIds(400)).hasSize(100);
        assertThat(countRefusedScreens()).isZero();

        runTicks(10, 40, 1);
        assertThat(countRefusedScreens()).isBetween(25L, 75L);
        assertThat(listRefusedSweepIds(30_000)).isEmpty();

        runTicks(250, 2, 0.5);
        assertThat(listRefusedSweepIds(400)).isEmpty();
        assertThat(countRefusedScreens()).isZero();
    }

    @Test
    void admitsQueriesWhoseTimeoutsAreFarAboveTheDelay() {
        runTicks(1_000, 25, 1);

        assertThat(countRefusedScreens()).isEqualTo(100);
        assertThat(isRefused(SCREEN, 500)).isFalse();
        assertThat(listRefusedSweepIds(1_800)).isEmpty();
    }

    @Test
    void refusesTheSameSweepsEachTime() {
        runTicks(22, 15, 1);

        assertThat(listRefusedSweepIds(400)).hasSizeBetween(10, 90).isEqualTo(listRefusedSweepIds(400));
    }

    @Test
    void shedsNothingAfterOnePauseOrForADelayThatItsWorkDoesNotCause() {
        runTicks(1, 600, 1);
        runTicks(2, 30, 1);
        assertThat(listRefusedSweepIds(400)).isEmpty();

        runTicks(100, 30, 0.3);
        assertThat(listRefusedSweepIds(400)).isEmpty();
    }

    @Test
    void shedsNothingAfterAnIdleTime() {
        runTicks(100, 40, 1);

        scheduler.runFor(Duration.ofSeconds(1));
        assertThat(countRefusedScreens()).isZero();
        runTicks(1, 2, 1);
        assertThat(listRefusedSweepIds(400)).isEmpty();
    }

    private void runTicks(int count, long delayMillis, double busyShare) {
        for (int index = 0; index < count; index++) {
            loop.consumeCpu((long) (busyShare * MILLISECONDS.toNanos(delayMillis)));
            scheduler.runFor(Duration.ofMillis(delayMillis));
            controller.recordTick(MILLISECONDS.toNanos(delayMillis), loop.nanoTime());
        }
    }

    private long countRefusedScreens() {
        return LongStream.range(0, 100).filter(_ -> isRefused(SCREEN, 150)).count();
    }

    private List<Long> listRefusedSweepIds(long timeoutMillis) {
        return LongStream.rangeClosed(1, 100)
                .filter(queryId -> isRefused(
                        Request.newBuilder()
                                .setSweep(SweepQuery.newBuilder().setQueryId(queryId))
                                .build(),
                        timeoutMillis))
                .boxed()
                .toList();
    }

    private boolean isRefused(Request request, long timeoutMillis) {
        try {
            controller.admitRequest(request, MILLISECONDS.toNanos(timeoutMillis), loop.nanoTime());
            return false;
        } catch (ShuntException e) {
            assertThat(e.getCode()).isEqualTo(ErrorCode.OVERLOADED);
            assertThat(e).hasMessageStartingWith("cause=coordinator");
            return true;
        }
    }
}
