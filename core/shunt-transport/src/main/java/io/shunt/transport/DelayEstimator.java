package io.shunt.transport;

/**
 * Estimates how much longer a frame took than the fastest recent one on its connection. The receive time minus the
 * send time is the transit time plus an unknown clock offset, which cancels against the minimum of that difference.
 */
final class DelayEstimator {
    /** The minimum rises by 244 ppm of the elapsed time, which follows clock drift and lasting route changes. */
    private static final int RISE_DIVISOR = 4_096;

    private long minOffsetNanos;
    private long minReceivedNanos = -1;

    long estimateDelayNanos(long sentNanos, long receivedNanos) {
        long offsetNanos = receivedNanos - sentNanos;
        long delayNanos = offsetNanos - minOffsetNanos - (receivedNanos - minReceivedNanos) / RISE_DIVISOR;
        if (minReceivedNanos >= 0 && delayNanos > 0) {
            return delayNanos;
        }
        minOffsetNanos = offsetNanos;
        minReceivedNanos = receivedNanos;
        return 0;
    }
}
