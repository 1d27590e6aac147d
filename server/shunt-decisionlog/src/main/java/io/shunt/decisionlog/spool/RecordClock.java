package io.shunt.decisionlog.spool;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.FeatureGate;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.ClusterState;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Dates a coordinator's records by its wall clock, unless the clocks of most witnesses of its run disagree with that. Any event loop
 * may read it, and only the first adds samples. See journal/bugs/lookup-from-uses-coordinator-clock.md.
 */
public final class RecordClock {
    private static final long TOLERANCE_MILLIS = 100;

    /** The witness of an older sample has missed a poll, and its clock may have stepped since. */
    private static final long MAX_SAMPLE_AGE_NANOS = SECONDS.toNanos(8);

    /** {@code ownMillis} is the coordinator's wall time. It differs from {@code atMillis} only if the witnesses have overruled it. */
    public record Time(long atMillis, long ownMillis) {
        public long getEarliestMillis() {
            return Math.min(atMillis, ownMillis);
        }

        public long getLatestMillis() {
            return Math.max(atMillis, ownMillis);
        }
    }

    /** The range of a witness's wall time minus this process's monotonic time. */
    private record OffsetRange(long minMillis, long maxMillis) {}

    private record Sample(OffsetRange offset, long receivedNanos) {}

    /** Most witnesses are no earlier than {@code lower}, and most are no later than {@code upper}. */
    private record Median(OffsetRange lower, OffsetRange upper) {}

    private final Map<String, Sample> sampleByWitnessId = new HashMap<>();
    private volatile @Nullable Median median;
    private volatile boolean allowsOverruling;

    /** Nodes of 0.5.0 send no sample and read no overruled time, so beside them one wrong witness could hide a record. */
    public void setClusterState(ClusterState state) {
        allowsOverruling = FeatureGate.V0_6.isOpen(state);
    }

    /** A witness's clock showed {@code wallTimeMillis} between the monotonic times {@code sentNanos} and {@code receivedNanos}. */
    public void addSample(String witnessId, long wallTimeMillis, long sentNanos, long receivedNanos) {
        var offset = new OffsetRange(
                wallTimeMillis - NANOSECONDS.toMillis(receivedNanos),
                wallTimeMillis - NANOSECONDS.toMillis(Math.min(sentNanos, receivedNanos)) + 2);
        sampleByWitnessId.put(witnessId, new Sample(offset, receivedNanos));
        sampleByWitnessId.values().removeIf(sample -> receivedNanos - sample.receivedNanos() > MAX_SAMPLE_AGE_NANOS);
        long[] minOffsets = sampleByWitnessId.values().stream()
                .mapToLong(sample -> sample.offset().minMillis())
                .sorted()
                .toArray();
        long[] maxOffsets = sampleByWitnessId.values().stream()
                .mapToLong(sample -> sample.offset().maxMillis())
                .sorted()
                .toArray();
        int lowerIndex = (minOffsets.length - 1) / 2;
        int upperIndex = minOffsets.length / 2;
        median = new Median(
                new OffsetRange(minOffsets[lowerIndex], maxOffsets[lowerIndex]),
                new OffsetRange(minOffsets[upperIndex], maxOffsets[upperIndex]));
    }

    /** An overruled time is the latest that the samples allow, so that a lookup from just before the verdict finds its record. */
    public Time getTime(EventLoop loop) {
        long ownMillis = loop.wallTimeMillis();
        long monotonicMillis = NANOSECONDS.toMillis(loop.nanoTime());
        long ownOffsetMillis = ownMillis - monotonicMillis;
        Median offsets = allowsOverruling ? median : null;
        if (offsets != null && ownOffsetMillis < offsets.lower().minMillis() - TOLERANCE_MILLIS) {
            return new Time(monotonicMillis + offsets.lower().maxMillis(), ownMillis);
        }
        if (offsets != null && ownOffsetMillis > offsets.upper().maxMillis() + TOLERANCE_MILLIS) {
            return new Time(monotonicMillis + offsets.upper().maxMillis(), ownMillis);
        }
        return new Time(ownMillis, ownMillis);
    }
}
