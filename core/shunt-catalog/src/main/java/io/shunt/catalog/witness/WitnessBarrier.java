package io.shunt.catalog.witness;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.catalog.CatalogState;
import io.shunt.catalog.CatalogStateMachine;
import io.shunt.catalog.ReplicatedLog;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.ClusterState;
import org.jspecify.annotations.Nullable;

/**
 * Stores the leader's state on most witnesses, where it outlasts the catalog's disks. Every activation and every response to a
 * write waits for that. So does the next change of the topology, so a recovery can miss only the last one.
 */
public final class WitnessBarrier {
    /** After this long without a majority, the leader steps down, because a follower may reach one. */
    private static final long STEP_DOWN_TIMEOUT_NANOS = SECONDS.toNanos(3);

    /** How long a new topology takes to reach most witnesses, for each member above {@link #MAX_UNDELAYED_MEMBER_COUNT}. */
    private static final long DISTRIBUTION_NANOS_PER_MEMBER = MICROSECONDS.toNanos(400);

    private static final int MAX_UNDELAYED_MEMBER_COUNT = 100;
    private static final long MAX_DISTRIBUTION_NANOS = MILLISECONDS.toNanos(500);

    private final EventLoop loop;
    private final ReplicatedLog log;
    private final CatalogStateMachine stateMachine;
    private final WitnessQuorum witnesses;
    private final Runnable onRecorded;
    private long recordedVersion;
    private long recordedEpoch;

    /** The running round, or the timer that starts it. */
    private @Nullable Cancellable round;

    private Cancellable stepDownTimer = () -> {};

    /** A member that the epoch {@link #additionEpoch} added, and that may start only after the response. */
    private String addedNodeId = "";

    private long additionEpoch;

    public WitnessBarrier(
            NodeContext context, ReplicatedLog log, CatalogStateMachine stateMachine, Runnable onRecorded) {
        this.stateMachine = stateMachine;
        this.onRecorded = onRecorded;
        this.log = log;
        loop = context.loop();
        witnesses = new WitnessQuorum(context, log, stateMachine);
    }

    public WitnessQuorum getWitnesses() {
        return witnesses;
    }

    public boolean hasRecordedVersion(long version) {
        return version <= recordedVersion;
    }

    public boolean hasRecordedEpoch(long epoch) {
        return epoch <= recordedEpoch;
    }

    /** Lets a majority of the earlier members record {@code epoch}, which added {@code nodeId}. */
    public void excludeAddedNode(String nodeId, long epoch) {
        addedNodeId = nodeId;
        additionEpoch = epoch;
        cancelRound();
    }

    /** Called after each change of the state or of the leader. */
    public void recordState(boolean isLeader) {
        CatalogState state = stateMachine.getState();
        long epoch = state.topology().getEpoch();
        if (!isLeader) {
            cancelRound();
        } else if (round == null && !(hasRecordedEpoch(epoch) && hasRecordedVersion(state.getPublishedVersion()))) {
            scheduleStepDown();
            long delayNanos =
                    hasRecordedVersion(state.getPublishedVersion()) ? estimateDistributionNanos(state.topology()) : 0;
            if (delayNanos > 0) {
                round = loop.schedule(delayNanos, this::startRound);
            } else {
                startRound();
            }
        }
    }

    /**
     * A witness refuses an epoch that it lacks, and then fetches the topology from the leader. An earlier round would
     * therefore cost the leader four exchanges with each witness instead of one.
     */
    private static long estimateDistributionNanos(ClusterState topology) {
        return Math.clamp(
                (topology.getMembersCount() - MAX_UNDELAYED_MEMBER_COUNT) * DISTRIBUTION_NANOS_PER_MEMBER,
                0,
                MAX_DISTRIBUTION_NANOS);
    }

    private void startRound() {
        CatalogState state = stateMachine.getState();
        long epoch = state.topology().getEpoch();
        round = witnesses.storeState(epoch == additionEpoch ? addedNodeId : "", () -> {
            cancelRound();
            recordedVersion = state.getPublishedVersion();
            recordedEpoch = epoch;
            onRecorded.run();
        });
    }

    private void scheduleStepDown() {
        stepDownTimer = loop.schedule(STEP_DOWN_TIMEOUT_NANOS, () -> {
            scheduleStepDown();
            log.transferLeadership(() -> {});
        });
    }

    private void cancelRound() {
        stepDownTimer.cancel();
        if (round != null) {
            round.cancel();
            round = null;
        }
    }
}
