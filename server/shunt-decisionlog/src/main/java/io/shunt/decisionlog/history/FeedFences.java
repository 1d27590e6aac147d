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
import java.util.OptionalLong;
import java.util.function.Consumer;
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

    private static final class Fence {

        final long startNanos;
        final List<Consumer<OptionalLong>> waiters = new ArrayList<>();

        @Nullable
        OptionalLong outcome;

        Fence(long startNanos) {
            this.startNanos = startNanos;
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

    /** Passes a recent time before which the group is closed to {@code onOutcome}, or none after a timeout. */
    void closeGroup(ReplicaGroup group, Consumer<OptionalLong> onOutcome) {
        Fence fence = fenceByGroupId.get(group.getId());
        if (fence == null || (fence.outcome != null && loop.nanoTime() - fence.startNanos >= INTERVAL_NANOS)) {
            fence = new Fence(loop.nanoTime());
            fenceByGroupId.put(group.getId(), fence);
            writeFence(group, fence);
        }
        if (fence.outcome == null) {
            fence.waiters.add(onOutcome);
        } else {
            onOutcome.accept(fence.outcome);
        }
    }

    /** A replica refuses a fence until it has saved a lease for it. */
    private void writeFence(ReplicaGroup group, Fence fence) {
        long feedNanos = clock.getFeedNanos(group) - LAG_NANOS;
        var row = new EncodedScan(
                group.getStations(0), Instant.EPOCH.plusNanos(feedNanos), new RowKey(0, 0), DecisionRows.FENCE_PAYLOAD);
        long endNanos = fence.startNanos + TIMEOUT_NANOS;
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
                    OptionalLong outcome = failure == null ? OptionalLong.of(feedNanos) : OptionalLong.empty();
                    fence.outcome = outcome;
                    fence.waiters.forEach(waiter -> waiter.accept(outcome));
                    fence.waiters.clear();
                }));
        loop.execute(writer::flushEarly);
    }
}
