package io.shunt.decisionlog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.WriteReply;
import io.shunt.storage.retention.RetentionWindow;
import io.shunt.storage.store.FeedHorizon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses the feed times of one event loop. They follow its wall clock, within the bounds that a group's members have reported. No
 * replica's wall clock can advance them, so only a coordinator and a write quorum that are wrong together can put a row in the future.
 */
public final class FeedClock implements Component {
    /** A member whose last reply is so much older than another's may be down. */
    private static final long MAX_AGE_DIFFERENCE_NANOS = SECONDS.toNanos(1);

    private record Sample(long feedClockNanos, long wallTimeNanos, long receivedNanos) {}

    private final EventLoop loop;
    private final RetentionWindow window;
    private final Map<String, Sample> sampleByNodeId = new HashMap<>();

    public FeedClock(EventLoop loop) {
        this.loop = loop;
        this.window = new RetentionWindow(loop);
    }

    @Override
    public boolean receivesKind(Envelope.KindCase kind) {
        return kind == Envelope.KindCase.STORAGE;
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        if (envelope.getStorage().hasWriteReply()) {
            WriteReply reply = envelope.getStorage().getWriteReply();
            sampleByNodeId.put(
                    sender.getId(),
                    new Sample(reply.getFeedClockNanos(), reply.getWallTimeNanos(), loop.nanoTime() - delayNanos));
        }
    }

    /** Returns a time that a write quorum of the group should accept. */
    public long getFeedNanos(ReplicaGroup group) {
        long ownNanos = MILLISECONDS.toNanos(Math.max(loop.wallTimeMillis(), window.getSteadyMillis()));
        List<Sample> samples = listRecentSamples(group);
        if (samples.isEmpty()) {
            return ownNanos;
        }
        long[] feedClocks = new long[samples.size()];
        long[] wallClocks = new long[samples.size()];
        for (int index = 0; index < samples.size(); index++) {
            Sample sample = samples.get(index);
            long ageNanos = loop.nanoTime() - sample.receivedNanos();
            feedClocks[index] = sample.feedClockNanos() + ageNanos - ageNanos / 10;
            wallClocks[index] = sample.wallTimeNanos() + ageNanos;
        }
        Arrays.sort(feedClocks);
        Arrays.sort(wallClocks);
        int quorum = Math.min(samples.size(), group.getWriteQuorum());
        long groupNanos = wallClocks[samples.size() - quorum];
        long presentNanos = ownNanos > groupNanos + FeedHorizon.MAX_LEAD_NANOS / 2 ? groupNanos : ownNanos;
        // A feed clock that is far ahead of all wall clocks is left from a time when those were wrong.
        // The steady clock is excluded, because it keeps an error from this process's start until the next one.
        long latestWallNanos = Math.max(MILLISECONDS.toNanos(loop.wallTimeMillis()), groupNanos);
        boolean isValid = feedClocks[quorum - 1] <= latestWallNanos + FeedHorizon.MAX_CLOCK_LEAD_NANOS;
        return isValid ? Math.max(presentNanos, feedClocks[quorum - 1]) : presentNanos;
    }

    /** Returns the latest time that any replica's clocks showed at {@code pastNanos}, a value of the loop's clock. */
    long findLatestMillis(long pastNanos) {
        return NANOSECONDS.toMillis(sampleByNodeId.values().stream()
                .mapToLong(sample ->
                        Math.max(sample.feedClockNanos(), sample.wallTimeNanos()) + pastNanos - sample.receivedNanos())
                .max()
                .orElse(0));
    }

    private List<Sample> listRecentSamples(ReplicaGroup group) {
        List<Sample> samples = new ArrayList<>(group.getReplicasCount());
        long latestNanos = 0;
        for (String nodeId : group.getReplicasList()) {
            Sample sample = sampleByNodeId.get(nodeId);
            if (sample != null) {
                samples.add(sample);
                latestNanos = Math.max(latestNanos, sample.receivedNanos());
            }
        }
        long minNanos = latestNanos - MAX_AGE_DIFFERENCE_NANOS;
        samples.removeIf(sample -> sample.receivedNanos() < minNanos);
        return samples;
    }
}
