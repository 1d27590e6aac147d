package io.shunt.decisionlog.history;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.RowKey;
import io.shunt.decisionlog.FeedClock;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.storage.row.DecisionRows;
import io.shunt.storage.write.QuorumWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Closes a group's feed up to a time, with a fence that a write quorum acknowledges. The replicas then confirm no row with an
 * earlier feed time, whichever of them restart or are replaced. Only the event loop calls it.
 */
final class FeedFences {
    /** A row that takes longer from its coordinator to the replicas is written again. */
    private static final long LAG_NANOS = MILLISECONDS.toNanos(300);
    /** The readers of one event loop share a fence for this long. */
    static final long INTERVAL_NANOS = MILLISECONDS.toNanos(200);

    private static final long TIMEOUT_NANOS = SECONDS.toNanos(1);
    private static final long RETRY_NANOS = MILLISECONDS.toNanos(20);

    /** An older fence may precede a correction of the clocks. */
    private static final long MAX_PREVIOUS_AGE_NANOS = SECONDS.toNanos(5);

    enum State {
        RUNNING,
        CONFIRMED,
        FAILED
    }

    static final class Fence {
        /** On the event loop's clock, as is {@link #sentNanos}. */
        final long startNanos;

        /** The feed time of the group's previous fence if that was recent and confirmed, else 0. */
        final long previousClosedNanos;

        final boolean followsFailure;
        final List<Runnable> waiters = new ArrayList<>();
        State state = State.RUNNING;

        /** When the last attempt began. */
        long sentNanos;

        /** The feed time of the last attempt. */
        long closedNanos;

        /** The earlier of this coordinator's and the group's wall time at the end. */
        long presentNanos;

        private Fence(long startNanos, @Nullable Fence previous) {
            this.startNanos = startNanos;
            Fence recent =
                    previous != null && startNanos - previous.startNanos < MAX_PREVIOUS_AGE_NANOS ? previous : null;
            previousClosedNanos = recent != null && recent.state == State.CONFIRMED ? recent.closedNanos : 0;
            followsFailure = recent != null && recent.state == State.FAILED;
        }
    }

    private final EventLoop loop;
    private final QuorumWriter writer;
    private final FeedClock clock;
    private final Map<Integer, Fence> fenceByGroupId = new HashMap<>();

    FeedFences(EventLoop loop, QuorumWriter writer, FeedClock clock) {
        this.clock = clock;
        this.loop = loop;
        this.writer = writer;
    }

    /** Returns the group's running or recent fence, or else starts one. */
    Fence getFence(ReplicaGroup group) {
        Fence fence = fenceByGroupId.get(group.getId());
        if (fence == null || (fence.state != State.RUNNING && loop.nanoTime() - fence.startNanos >= INTERVAL_NANOS)) {
            fence = new Fence(loop.nanoTime(), fence);
            fenceByGroupId.put(group.getId(), fence);
            writeFence(group, fence);
        }
        return fence;
    }

    /** A replica refuses a fence until it has saved a lease for it. */
    private void writeFence(ReplicaGroup group, Fence fence) {
        long feedNanos = clock.getFeedNanos(group) - LAG_NANOS;
        var row = new EncodedScan(
                group.getStations(0), Instant.EPOCH.plusNanos(feedNanos), new RowKey(0, 0), DecisionRows.FENCE_PAYLOAD);
        long endNanos = fence.startNanos + TIMEOUT_NANOS;
        fence.sentNanos = loop.nanoTime();
        fence.closedNanos = feedNanos;
        writer.writeDecisionRow(
                row,
                endNanos - loop.nanoTime(),
                failure -> loop.execute(() -> {
                    // The replies may have corrected the estimate of the group's clock.
                    boolean isOutdated =
                            clock.getFeedNanos(group) - feedNanos > 2 * LAG_NANOS + loop.nanoTime() - fence.startNanos;
                    if ((failure != null || isOutdated) && loop.nanoTime() + RETRY_NANOS < endNanos) {
                        loop.schedule(RETRY_NANOS, () -> writeFence(group, fence));
                        return;
                    }
                    fence.state = failure == null ? State.CONFIRMED : State.FAILED;
                    fence.presentNanos = clock.getEarliestNanos(group);
                    fence.waiters.forEach(Runnable::run);
                    fence.waiters.clear();
                }));
        loop.execute(writer::flushEarly);
    }
}
