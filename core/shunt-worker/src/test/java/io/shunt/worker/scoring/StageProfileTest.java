package io.shunt.worker.scoring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.ScoreStage;
import java.util.List;
import org.junit.jupiter.api.Test;

class StageProfileTest {
    private static final long CPU_NANOS = 100_000;
    private static final long WAIT_NANOS = MILLISECONDS.toNanos(10);

    private final StageProfile profile = new StageProfile(new ScoreStage(0, 0, 1), List.of(_ -> 0));

    @Test
    void scorerThatBlocksOnSomeRowsUsesASmallShareOfACore() {
        recordRuns(/* isBlocked= */ true);

        assertThat(profile.getCpuShare()).isBetween(0.03, 0.07);
    }

    @Test
    void waitingForACoreDoesNotLowerTheShare() {
        recordRuns(/* isBlocked= */ false);

        assertThat(profile.getCpuShare()).isEqualTo(1);
    }

    @Test
    void oneLongCallAddsAtMostOneThread() {
        long runNanos = MILLISECONDS.toNanos(3);
        for (int count = 0; count < 20; count++) {
            profile.recordRun(1, runNanos, runNanos, 0);
        }
        profile.recordRun(1, runNanos, SECONDS.toNanos(5), SECONDS.toNanos(5) - runNanos);

        assertThat(profile.getCpuShare()).isGreaterThan(0.5);
    }

    private void recordRuns(boolean isBlocked) {
        for (int index = 0; index < 100; index++) {
            long waitNanos = index % 5 == 0 ? WAIT_NANOS : 0;
            profile.recordRun(1, CPU_NANOS, CPU_NANOS + waitNanos, isBlocked ? waitNanos : 0);
        }
    }
}
