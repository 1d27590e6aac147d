package io.shunt.worker.scoring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Finds the concurrency beyond which calls only queue inside a scorer, as for a pool of connections. Such a queue delays every call
 * that starts beside many others, and none that starts beside few. A service that has become slower delays both, and sets no limit.
 * See journal/decisions/scorer-batches.md.
 */
final class ConcurrencyLimit {
    static final int UNLIMITED = Integer.MAX_VALUE;

    private static final int WINDOW_CALL_COUNT = 128;
    private static final int MIN_SAMPLE_COUNT = 4;
    private static final double MIN_LATENCY_RATIO = 1.4;

    /** A shorter delay can be a wait for a core. */
    private static final long MIN_QUEUE_NANOS = MILLISECONDS.toNanos(5);

    /** The limit rises by {@link #PROBE_FACTOR} at this interval, and returns if calls queue again. */
    private static final long PROBE_INTERVAL_NANOS = SECONDS.toNanos(5);

    private static final int PROBE_FACTOR = 3;

    private final int maxConcurrency;
    private final int[] concurrencies = new int[WINDOW_CALL_COUNT];
    private final long[] latencyNanos = new long[WINDOW_CALL_COUNT];
    private long callCount;
    private int limit = UNLIMITED;

    /** The limit before the last probe. */
    private int previousLimit = UNLIMITED;

    private long probeNanos;

    ConcurrencyLimit(int maxConcurrency) {
        this.maxConcurrency = maxConcurrency;
    }

    int getLimit() {
        return limit;
    }

    /** Records a call at whose start {@code concurrency} calls were running, itself included. */
    void recordCall(int concurrency, long wallNanos, long nowNanos) {
        int index = (int) (callCount++ % WINDOW_CALL_COUNT);
        concurrencies[index] = concurrency;
        latencyNanos[index] = wallNanos;
        for (int fewCount = 1; wallNanos > MIN_QUEUE_NANOS && 2 * fewCount < concurrency; fewCount *= 2) {
            if (hasQueueBeyond(fewCount)) {
                limit = Math.min(2 * fewCount, Math.min(limit, previousLimit));
                probeNanos = nowNanos + PROBE_INTERVAL_NANOS;
                return;
            }
        }
        if (limit != UNLIMITED && nowNanos >= probeNanos) {
            previousLimit = limit >= maxConcurrency ? UNLIMITED : limit;
            limit = limit >= maxConcurrency ? UNLIMITED : PROBE_FACTOR * limit;
            probeNanos = nowNanos + PROBE_INTERVAL_NANOS;
        }
    }

    /** Returns whether even the fastest call among over twice {@code fewCount} took longer than the slowest among that many. */
    private boolean hasQueueBeyond(int fewCount) {
        int fewSampleCount = 0;
        int manySampleCount = 0;
        long maxFewNanos = 0;
        long minManyNanos = Long.MAX_VALUE;
        for (int index = 0; index < Math.min(callCount, WINDOW_CALL_COUNT); index++) {
            if (concurrencies[index] <= fewCount) {
                fewSampleCount++;
                maxFewNanos = Math.max(maxFewNanos, latencyNanos[index]);
            } else if (concurrencies[index] > 2 * fewCount) {
                manySampleCount++;
                minManyNanos = Math.min(minManyNanos, latencyNanos[index]);
            }
        }
        return Math.min(fewSampleCount, manySampleCount) >= MIN_SAMPLE_COUNT
                && minManyNanos > MIN_LATENCY_RATIO * maxFewNanos
                && minManyNanos - maxFewNanos > MIN_QUEUE_NANOS;
    }
}
