package io.shunt.worker.scoring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ScorerWaitMeterTest {
    private static final long WAIT_NANOS = MILLISECONDS.toNanos(30);
    private static final long CPU_NANOS = MILLISECONDS.toNanos(1);
    private static final long OVERDUE_NANOS = MILLISECONDS.toNanos(200);

    private final ScorerWaitMeter meter = new ScorerWaitMeter();
    private long nowNanos;

    @Test
    void ignoresTheWaitForOtherRuns() {
        recordRuns(10, WAIT_NANOS, /* startedAlone= */ true);
        recordRuns(100, 4 * WAIT_NANOS, /* startedAlone= */ false);
        // This run started beside overdue calls, of which one has just ended.
        meter.recordRun(4 * WAIT_NANOS, 4 * WAIT_NANOS, OVERDUE_NANOS, /* startedAlone= */ true, nowNanos + WAIT_NANOS);

        assertThat(meter.getWaitNanos()).isEqualTo(WAIT_NANOS);
        assertThat(meter.isProbing(nowNanos + WAIT_NANOS)).isFalse();
    }

    @Test
    void probesWhenTheScorersOfABusyWorkerBeginToBlock() {
        recordRuns(100, 0, /* startedAlone= */ true);
        recordRuns(2, WAIT_NANOS, /* startedAlone= */ false);
        assertThat(meter.getWaitNanos()).isZero();
        assertThat(meter.isProbing(nowNanos)).isTrue();
        assertThat(meter.isProbing(nowNanos + 4 * WAIT_NANOS)).isFalse();

        recordRuns(1, WAIT_NANOS, /* startedAlone= */ true);

        assertThat(meter.getWaitNanos()).isBetween(WAIT_NANOS / 2, WAIT_NANOS);
        assertThat(meter.isProbing(nowNanos)).isFalse();
    }

    @Test
    void lowersTheEstimateWithoutAnUncontendedRun() {
        recordRuns(10, WAIT_NANOS, /* startedAlone= */ true);
        recordRuns(200, 0, /* startedAlone= */ false);

        assertThat(meter.getWaitNanos()).isLessThan(WAIT_NANOS / 10);
    }

    private void recordRuns(int runCount, long blockedNanos, boolean startedAlone) {
        for (int index = 0; index < runCount; index++) {
            nowNanos += CPU_NANOS + blockedNanos;
            meter.recordRun(CPU_NANOS + blockedNanos, blockedNanos, OVERDUE_NANOS, startedAlone, nowNanos);
        }
    }
}
