package io.shunt.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.protocol.wire.ClockSample;
import org.jspecify.annotations.Nullable;

/**
 * Estimates how much longer a frame took than the fastest recent one on its connection. The receive time minus the
 * send time is the transit time plus an unknown clock offset, which cancels against the minimum of that difference.
 *
 * <p>A slew or stop of either clock changes the offset, which one direction alone cannot tell from a backlog. The two
 * ends therefore exchange {@link ClockSample}s, and no frame counts as later than the round trip that it completes.
 */
final class DelayEstimator {
    /** The minimum rises by 244 ppm of the elapsed time, which follows clock drift and lasting route changes. */
    private static final int RISE_DIVISOR = 4_096;

    /** Linux slews a clock by at most 10%. */
    private static final int SLEW_DIVISOR = 10;

    private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

    /** A shorter delay leaves a request time for a reply, which carries the sample. */
    private static final long URGENT_SAMPLE_NANOS = MILLISECONDS.toNanos(50);

    private long minOffsetNanos;
    private long minReceivedNanos = -1;
    private long lastSentNanos;
    private long lastReceivedNanos = -1;
    private long sampledAtNanos = -1;
    private @Nullable ClockSample peerSample;

    long estimateDelayNanos(long sentNanos, long receivedNanos) {
        lastSentNanos = sentNanos;
        lastReceivedNanos = receivedNanos;
        long delayNanos = computeExcessNanos(receivedNanos - sentNanos, receivedNanos);
        if (minReceivedNanos < 0 || delayNanos <= 0) {
            setMinimum(receivedNanos - sentNanos, receivedNanos);
            return 0;
        }
        // An underestimate only wastes work, because callers enforce their deadlines. An overestimate fails a query.
        long sampleAgeNanos = peerSample == null ? 0 : Math.max(0, sentNanos - peerSample.getReceivedNanos());
        return Math.max(0, delayNanos - sampleAgeNanos / SLEW_DIVISOR);
    }

    /** Records the sample in a frame of the peer, before that frame's delay is estimated. */
    void recordSample(ClockSample sample, long nowNanos) {
        peerSample = sample;
        // The sampled frame did not arrive before it was sent, so the clock offset is at least this.
        long lowestOffsetNanos = sample.getSentNanos() - sample.getReceivedNanos();
        if (computeExcessNanos(lowestOffsetNanos, nowNanos) > 0) {
            setMinimum(lowestOffsetNanos, nowNanos);
        }
    }

    /** Returns the sample for a frame that is sent now, or null if the peer has a recent one. */
    @Nullable
    ClockSample takeSample(long nowNanos) {
        if (lastReceivedNanos <= sampledAtNanos || nowNanos - sampledAtNanos < SAMPLE_INTERVAL_NANOS) {
            return null;
        }
        sampledAtNanos = nowNanos;
        return ClockSample.newBuilder()
                .setSentNanos(lastSentNanos)
                .setReceivedNanos(lastReceivedNanos)
                .build();
    }

    /** Returns whether the last frame seems so late that it may get no reply, so that no round trip would check it. */
    boolean isSampleUrgent() {
        return lastReceivedNanos - sampledAtNanos >= URGENT_SAMPLE_NANOS
                && computeExcessNanos(lastReceivedNanos - lastSentNanos, lastReceivedNanos) >= URGENT_SAMPLE_NANOS;
    }

    private long computeExcessNanos(long offsetNanos, long nowNanos) {
        return offsetNanos - minOffsetNanos - (nowNanos - minReceivedNanos) / RISE_DIVISOR;
    }

    private void setMinimum(long offsetNanos, long nowNanos) {
        minOffsetNanos = offsetNanos;
        minReceivedNanos = nowNanos;
    }
}
