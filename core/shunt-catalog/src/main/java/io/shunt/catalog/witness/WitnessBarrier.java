package io.shunt.catalog.witness;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.catalog.CatalogState;
import io.shunt.catalog.CatalogStateMachine;
import io.shunt.catalog.ReplicatedLog;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * Stores the leader's state on most witnesses, where it outlasts the catalog's disks. Every activation and every response to a
 * write waits for that. So does the next change of the topology, so a recovery can miss only the last one.
 */
public final class WitnessBarrier {
    /** After this long without a majority, the leader steps down, because a follower may reach one. */
    private static final long STEP_DOWN_TIMEOUT_NANOS = SECONDS.toNanos(3);

    private final EventLoop loop;
    private final ReplicatedLog log;
    private final CatalogStateMachine stateMachine;
    private final WitnessQuorum witnesses;
    private final Runnable onRecorded;
    private long recordedVersion;
    private long recordedEpoch;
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
            round = witnesses.storeState(epoch == additionEpoch ? addedNodeId : "", () -> {
                cancelRound();
                recordedVersion = state.getPublishedVersion();
                recordedEpoch = epoch;
                onRecorded.run();
            });
        }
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
