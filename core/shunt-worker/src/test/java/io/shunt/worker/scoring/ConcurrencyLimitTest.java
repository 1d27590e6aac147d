package io.shunt.worker.scoring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class ConcurrencyLimitTest {
    private static final int MAX_CONCURRENCY = 64;

    private final ConcurrencyLimit limit = new ConcurrencyLimit(MAX_CONCURRENCY);
    private final SplittableRandom random = new SplittableRandom(1);
    private long nowNanos;

    @Test
    void staysNearThePoolAndEndsWhenThePoolIsGone() {
        for (int round = 0; round < 30; round++) {
            runCalls(100, concurrency -> 30 * Math.ceilDiv(concurrency, 4));
            assertThat(limit.getLimit()).isBetween(4, 24);
        }

        runCalls(3_000, _ -> 30);

        assertThat(limit.getLimit()).isEqualTo(ConcurrencyLimit.UNLIMITED);
    }

    @Test
    void ignoresAServiceThatBecomesSlowerAndLatenciesThatVary() {
        for (int count = 0; count < 200; count++) {
            limit.recordCall(4, MILLISECONDS.toNanos(30), 0);
        }
        // The calls that start after the change accumulate.
        for (int count = 0; count < 200; count++) {
            limit.recordCall(Math.min(4 + count, 16), MILLISECONDS.toNanos(120), 0);
            assertThat(limit.getLimit()).isEqualTo(ConcurrencyLimit.UNLIMITED);
        }
        for (int round = 0; round < 100; round++) {
            runCalls(100, _ -> random.nextInt(5) == 0 ? 100 : random.nextInt(10, 30));
            assertThat(limit.getLimit()).isEqualTo(ConcurrencyLimit.UNLIMITED);
        }
    }

    /** Records a call every 10 ms, at random concurrencies of up to 16 that respect the limit. */
    private void runCalls(int callCount, IntUnaryOperator computeLatencyMillis) {
        for (int count = 0; count < callCount; count++) {
            int concurrency = Math.min(random.nextInt(1, 17), limit.getLimit());
            nowNanos += MILLISECONDS.toNanos(10);
            limit.recordCall(concurrency, MILLISECONDS.toNanos(computeLatencyMillis.applyAsInt(concurrency)), nowNanos);
        }
    }
}
