package io.shunt.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SweepShedderTest {
    private long nowNanos;
    private final SweepShedder shedder = new SweepShedder(() -> nowNanos, MILLISECONDS.toNanos(50));

    @Test
    void shedsWhileMostWorkersReportALongWait() {
        recordWaits(20, 100);
        assertThat(shedder.isShedding()).isTrue();
        recordWaits(20, 10);
        assertThat(shedder.isShedding()).isFalse();
    }

    @Test
    void ignoresOneVeryLongWait() {
        recordWaits(1, 10_000);
        assertThat(shedder.isShedding()).isFalse();
    }

    @Test
    void admitsAgainWithoutResponses() {
        recordWaits(20, 10_000);
        nowNanos += MILLISECONDS.toNanos(1_000);
        assertThat(shedder.isShedding()).isFalse();
    }

    private void recordWaits(int count, long waitMillis) {
        for (int index = 0; index < count; index++) {
            shedder.recordWait(MILLISECONDS.toNanos(waitMillis));
        }
    }
}
