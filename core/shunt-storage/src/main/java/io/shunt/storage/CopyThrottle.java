package io.shunt.storage;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.GroupChanges;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.NodeRole;

/**
 * Slows the copies of joining members while many run in the cluster. Starting fewer at a time would take more epochs, and
 * load some nodes fully, which delays every sweep of their groups. See journal/decisions/epoch-cost.md.
 */
public final class CopyThrottle {
    private static final int MIN_FULL_SPEED_COUNT = 8;
    private static final int NODES_PER_FULL_SPEED_COPY = 16;

    /** Bounds the effect of stalled changes, which count although they copy nothing. */
    private static final double MAX_SLOWDOWN = 8;

    /** A step that waited for a paused peer did no more work than another. */
    private static final long MAX_PAUSE_NANOS = SECONDS.toNanos(1);

    private double slowdown = 1;

    void setTopology(Topology topology) {
        long joiningCount = topology.getState().getGroupsList().stream()
                .mapToLong(group -> group.getReplicasCount()
                        - GroupChanges.listCompleteMembers(group).size())
                .sum();
        int fullSpeedCount = Math.max(
                MIN_FULL_SPEED_COUNT, topology.getMembers(NodeRole.INTAKE).size() / NODES_PER_FULL_SPEED_COPY);
        slowdown = Math.clamp((double) joiningCount / fullSpeedCount, 1, MAX_SLOWDOWN);
    }

    /** Returns how long a copy pauses after a step that took {@code stepNanos}. */
    long computePauseNanos(long stepNanos) {
        return Math.min((long) (stepNanos * (slowdown - 1)), MAX_PAUSE_NANOS);
    }
}
