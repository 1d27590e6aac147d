package io.shunt.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.wire.ClusterState;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a leader step down when its event loop stalls repeatedly. Such a leader still sends enough heartbeats to prevent
 * an election, but takes over a second for each change. See journal/decisions/rule-distribution.md.
 */
final class SlowLeaderDetector {
    private static final Logger LOG = LoggerFactory.getLogger(SlowLeaderDetector.class);
    private static final long TICK_NANOS = MILLISECONDS.toNanos(20);

    /** A tick that is this late counts as a stall. A CPU quota with a period of 10 ms delays it by less. */
    private static final long MIN_STALL_NANOS = MILLISECONDS.toNanos(14);

    /** The length of a series of stalls that ends the leadership. One pause or collection does not. */
    private static final int MAX_STALL_COUNT = 4;

    /** A series ends after this long without a stall. */
    private static final long SERIES_TIMEOUT_NANOS = MILLISECONDS.toNanos(400);

    /** How long a replica leads before it may step down. Each step-down doubles it, in case every replica is slow. */
    private static final long MIN_BACKOFF_NANOS = SECONDS.toNanos(10);

    private static final long MAX_BACKOFF_NANOS = SECONDS.toNanos(600);

    /** A new epoch would stall any leader, for a time that grows with the cluster, and an election adds to that load. */
    private static final long EPOCH_GRACE_NANOS_PER_MEMBER = MILLISECONDS.toNanos(1);

    private final ReplicaContext replica;
    private final BooleanSupplier hasLargeRequest;
    private long backoffNanos = MIN_BACKOFF_NANOS;
    private boolean isTicking;
    private long leaderSinceNanos;
    private long lastStallEndNanos;
    private int stallCount;
    private long epoch;
    private long epochNanos;

    /** A large request causes stalls of its own, and an election would restart it, so they do not count. */
    SlowLeaderDetector(ReplicaContext replica, BooleanSupplier hasLargeRequest) {
        this.replica = replica;
        this.hasLargeRequest = hasLargeRequest;
    }

    /** Called after each change of the leader. */
    void update() {
        if (!isTicking && replica.isLeader()) {
            isTicking = true;
            leaderSinceNanos = replica.getLoop().nanoTime();
            scheduleTick();
        }
    }

    private void scheduleTick() {
        long dueNanos = replica.getLoop().nanoTime() + TICK_NANOS;
        replica.getLoop().schedule(TICK_NANOS, () -> onTick(dueNanos));
    }

    private void onTick(long dueNanos) {
        isTicking = replica.isLeader();
        if (!isTicking) {
            return;
        }
        long now = replica.getLoop().nanoTime();
        ClusterState topology = replica.getState().topology();
        if (topology.getEpoch() != epoch) {
            epoch = topology.getEpoch();
            epochNanos = now;
        }
        boolean followsEpoch = now - epochNanos < topology.getMembersCount() * EPOCH_GRACE_NANOS_PER_MEMBER;
        if (now - dueNanos >= MIN_STALL_NANOS && !followsEpoch && !hasLargeRequest.getAsBoolean()) {
            stallCount = dueNanos - lastStallEndNanos < SERIES_TIMEOUT_NANOS ? stallCount + 1 : 1;
            lastStallEndNanos = now;
            if (stallCount >= MAX_STALL_COUNT && now - leaderSinceNanos >= backoffNanos) {
                leaderSinceNanos = now;
                backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
                LOG.warn("stepping down as catalog leader, because this replica is slow");
                replica.log().transferLeadership(() -> {});
            }
        }
        scheduleTick();
    }
}
