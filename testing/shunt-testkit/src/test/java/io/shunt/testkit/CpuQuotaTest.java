package io.shunt.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CpuQuotaTest {
    private static final long MILLISECOND = 1_000_000;
    private static final long START_NANOS = 1_000 * MILLISECOND;

    private final CpuQuota quota = new CpuQuota(0);

    @Test
    void runsTwoQuotasAtFullSpeedAndThenStallsUntilTheNextPeriod() {
        quota.setCores(0.25);
        assertThat(quota.consume(START_NANOS, 4 * MILLISECOND)).isEqualTo(START_NANOS + 4 * MILLISECOND);
        assertThat(quota.consume(START_NANOS + 4 * MILLISECOND, 2 * MILLISECOND))
                .isEqualTo(START_NANOS + 11 * MILLISECOND);
    }

    @Test
    void suppliesTheLimitToASaturatedProcess() {
        quota.setCores(0.025);
        long timeNanos = START_NANOS;
        for (int index = 0; index < 1_000; index++) {
            timeNanos = quota.consume(timeNanos, MILLISECOND / 10);
        }
        // The period is 40 ms, and the first two quotas are available at the start.
        assertThat(timeNanos - START_NANOS).isBetween(3_920 * MILLISECOND, 3_960 * MILLISECOND);
    }

    @Test
    void sharesTheLimitBetweenThreads() {
        quota.setCores(0.5);
        quota.consume(START_NANOS, 9 * MILLISECOND);
        assertThat(quota.consume(START_NANOS, 2 * MILLISECOND)).isEqualTo(START_NANOS + 11 * MILLISECOND);
    }
}
