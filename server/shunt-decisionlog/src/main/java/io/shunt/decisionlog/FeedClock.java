package io.shunt.decisionlog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.Topology;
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
import java.util.function.ToLongFunction;

/**
 * Chooses the feed times of one event loop. They follow its wall clock, within the bounds that a group's members have reported. The
 * replicas' wall clocks advance them only if a write quorum is ahead by half of the retention, because a row would then soon expire.
 */
public final class FeedClock implements Component {
    /** A member whose last reply is so much older than another's may be down. */
    private static final long MAX_AGE_DIFFERENCE_NANOS = SECONDS.toNanos(1);

    private record Sample(long feedClockNanos, long wallTimeNanos, long earliestWallTimeNanos, long receivedNanos) {}

    private interface AgedClock {
        long getNanos(Sample sample, long ageNanos);
    }

    private final EventLoop loop;
    private final RetentionWindow window;
    private final Map<String, Sample> sampleByNodeId = new HashMap<>();

    public FeedClock(EventLoop loop) {
        this.loop = loop;
        this.window = new RetentionWindow(loop);
    }

    @Override
    public void onTopology(Topology topology) {
        if (topology.getEpoch() > 0) {
            window.update(topology);
        }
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
                    new Sample(
                            reply.getFeedClockNanos(),
                            reply.getWallTimeNanos(),
                            reply.getEarliestWallTimeNanos(),
                            loop.nanoTime() - delayNanos));
        }
    }

    /** Returns a time that a write quorum of the group should accept. */
    public long getFeedNanos(ReplicaGroup group) {
        return getFeedNanos(group, 0);
    }

    /** Like {@link #getFeedNanos(ReplicaGroup)}, but the own clock counts as no earlier than {@code minMillis}. */
    long getFeedNanos(ReplicaGroup group, long minMillis) {
        long ownNanos =
                MILLISECONDS.toNanos(Math.max(minMillis, Math.max(loop.wallTimeMillis(), window.getSteadyMillis())));
        List<Sample> samples = listRecentSamples(group);
        if (samples.isEmpty()) {
            return ownNanos;
        }
        int quorum = Math.min(samples.size(), group.getWriteQuorum());
        long[] feedClocks =
                sortClocks(samples, (sample, ageNanos) -> sample.feedClockNanos() + ageNanos - ageNanos / 10);
        long groupNanos = findQuorumNanos(samples, quorum, Sample::wallTimeNanos);
        long earliestGroupNanos = findQuorumNanos(samples, quorum, Sample::earliestWallTimeNanos);
        long presentNanos = ownNanos > groupNanos + FeedHorizon.MAX_LEAD_NANOS / 2 ? groupNanos : ownNanos;
        if (window.isFromCatalog()
                && ownNanos < earliestGroupNanos - MILLISECONDS.toNanos(window.getRetentionMillis()) / 2) {
            presentNanos = earliestGroupNanos;
        }
        // A feed clock that is far ahead of all wall clocks is left from a time when those were wrong.
        // The steady clock is excluded, because it keeps an error from this process's start until the next one.
        long latestWallNanos = Math.max(MILLISECONDS.toNanos(loop.wallTimeMillis()), groupNanos);
        boolean isValid = feedClocks[quorum - 1] <= latestWallNanos + FeedHorizon.MAX_CLOCK_LEAD_NANOS;
        if (isValid) {
            return Math.max(presentNanos, feedClocks[quorum - 1]);
        }
        // Only a time near a replica's wall clock resets its feed clock, and steady clocks can put presentNanos beyond
        // that.
        long wallNanos =
                Math.max(earliestGroupNanos, Math.min(MILLISECONDS.toNanos(loop.wallTimeMillis()), groupNanos));
        return presentNanos > wallNanos + FeedHorizon.MAX_LEAD_NANOS ? wallNanos : presentNanos;
    }

    /** Returns the earlier of the own wall time and that which a write quorum of the group has reached. */
    public long getEarliestNanos(ReplicaGroup group) {
        long ownNanos = MILLISECONDS.toNanos(loop.wallTimeMillis());
        List<Sample> samples = listRecentSamples(group);
        return samples.isEmpty()
                ? ownNanos
                : Math.min(
                        ownNanos,
                        findQuorumNanos(
                                samples, Math.min(samples.size(), group.getWriteQuorum()), Sample::wallTimeNanos));
    }

    /** Returns the latest time that {@code quorum} of the samples' clocks have reached by now. */
    private long findQuorumNanos(List<Sample> samples, int quorum, ToLongFunction<Sample> clock) {
        return sortClocks(samples, (sample, ageNanos) -> clock.applyAsLong(sample) + ageNanos)[samples.size() - quorum];
    }

    private long[] sortClocks(List<Sample> samples, AgedClock clock) {
        long[] clocks = new long[samples.size()];
        Arrays.setAll(
                clocks,
                index -> clock.getNanos(
                        samples.get(index), loop.nanoTime() - samples.get(index).receivedNanos()));
        Arrays.sort(clocks);
        return clocks;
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
