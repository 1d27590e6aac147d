package io.shunt.query.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;

/** Measures the share of their timeouts that one loop's screens take, which shows a shortage of CPU time on any node that they pass. */
public final class ScreenDelayMeter {
    private static final int BUCKET_COUNT = 50;

    /** The result ignores this share of the screens, and at least one, because a single slow node delays some. */
    private static final double TAIL_SHARE = 0.05;

    /** Fewer samples are kept for the next measurement. */
    private static final int MIN_SAMPLE_COUNT = 10;

    /** A shorter timeout is mostly what a stalling client has left, and says nothing about this cluster. */
    private static final long MIN_TIMEOUT_NANOS = MILLISECONDS.toNanos(100);

    private final int[] countByBucket = new int[BUCKET_COUNT + 1];
    private int sampleCount;

    /** Records a screen that took {@code elapsedNanos}. One that was shed counts with its whole timeout. */
    public void recordScreen(long elapsedNanos, long timeoutNanos) {
        double share = (double) elapsedNanos / Math.max(timeoutNanos, MIN_TIMEOUT_NANOS);
        countByBucket[Math.clamp(Math.round(BUCKET_COUNT * share), 0, BUCKET_COUNT)]++;
        sampleCount++;
    }

    /** Returns the 95th percentile of the recorded shares, from 0 to 1, and discards them. It returns 0 if there are too few. */
    public double takeDelayShare() {
        if (sampleCount < MIN_SAMPLE_COUNT) {
            return 0;
        }
        int bucket = BUCKET_COUNT;
        for (int tailCount = countByBucket[bucket]; tailCount <= Math.max(1, TAIL_SHARE * sampleCount); ) {
            tailCount += countByBucket[--bucket];
        }
        Arrays.fill(countByBucket, 0);
        sampleCount = 0;
        return (double) bucket / BUCKET_COUNT;
    }
}
