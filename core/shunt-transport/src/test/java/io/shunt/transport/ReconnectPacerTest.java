package io.shunt.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReconnectPacerTest {
    private final ReconnectPacer pacer = new ReconnectPacer(/* isClient= */ false);

    @Test
    void delaysNoAttemptWhileARackIsDown() {
        for (int index = 0; index < 1_000; index++) {
            assertThat(pacer.reserveAttempt(MILLISECONDS.toNanos(8L * index))).isZero();
        }
    }

    @Test
    void spreadsTheAttemptsAfterTheLossOfAZone() {
        List<Long> delayNanos = reserveAttempts(267, 0);

        assertThat(delayNanos)
                .filteredOn(nanos -> nanos < MILLISECONDS.toNanos(100))
                .hasSizeLessThan(35);
        assertThat(Set.copyOf(delayNanos)).hasSize(41);
        assertThat(delayNanos.getLast()).isEqualTo(SECONDS.toNanos(2));
    }

    @Test
    void boundsTheDelayAndTheBacklog() {
        assertThat(reserveAttempts(3_000, 0)).allMatch(nanos -> nanos <= SECONDS.toNanos(2));
        assertThat(reserveAttempts(10, SECONDS.toNanos(3))).containsOnly(0L);
    }

    private List<Long> reserveAttempts(int attemptCount, long nowNanos) {
        return Stream.generate(() -> pacer.reserveAttempt(nowNanos))
                .limit(attemptCount)
                .toList();
    }
}
