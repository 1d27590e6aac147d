package io.shunt.decisionlog;

import java.util.Arrays;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.ReplicaGroup;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Estimates the feed time of each replica group from its members' replies. So the order of the feed depends on no coordinator's
 * wall clock, which only stands in until the first reply.
 */
public final class FeedClock implements Component {
    /** A member whose last reply is so much older than another's may be down. */
    private static final long MAX_AGE_DIFFERENCE_NANOS = SECONDS.toNanos(1);
    /** An estimate stays behind by up to this, so that it does not keep a clock ahead which is slowing down. */
    private static final long MAX_LAG_NANOS = MILLISECONDS.toNanos(50);

    private record Sample(long feedNanos, long receivedNanos) {}

    private final EventLoop loop;
    private final Map<String, Sample> sampleByNodeId = new HashMap<>();

    public FeedClock(EventLoop loop) {
        this.loop = loop;
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        long feedNanos = envelope.getStorage().getWriteReply().getFeedClockNanos();
        if (feedNanos != 0) {
            sampleByNodeId.put(sender.getId(), new Sample(feedNanos, loop.nanoTime() - delayNanos));
        }
    }

    /** Returns the earliest time that no member of some write quorum is ahead of. */
    public long getFeedNanos(ReplicaGroup group) {
        long latestNanos = 0;
        for (String nodeId : group.getReplicasList()) {
            Sample sample = sampleByNodeId.get(nodeId);
            latestNanos = sample == null ? latestNanos : Math.max(latestNanos, sample.receivedNanos());
        }
        long[] estimates = new long[group.getReplicasCount()];
        int count = 0;
        for (String nodeId : group.getReplicasList()) {
            Sample sample = sampleByNodeId.get(nodeId);
            if (sample != null && latestNanos - sample.receivedNanos() < MAX_AGE_DIFFERENCE_NANOS) {
                long ageNanos = loop.nanoTime() - sample.receivedNanos();
                estimates[count++] = sample.feedNanos() + ageNanos - Math.min(ageNanos / 10, MAX_LAG_NANOS);
            }
        }
        Arrays.sort(estimates, 0, count);
        return count == 0 ? MILLISECONDS.toNanos(loop.wallTimeMillis()) : estimates[Math.min(count, group.getWriteQuorum()) - 1];
    }
}
