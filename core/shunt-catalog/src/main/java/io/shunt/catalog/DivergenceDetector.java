package io.shunt.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.StateComparisonReply;
import io.shunt.protocol.wire.StateComparisonRequest;
import io.shunt.protocol.wire.StateRelation;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares this replica's state with its peers' by content, as a second defense against faults of the log. A replica
 * serves only after a majority has confirmed its state: at its start, and after it has rejected a command. A leader also
 * needs that before its first proposal. A replica that a majority contradicts stops. See journal/bugs/catalog-divergence.md.
 */
final class DivergenceDetector {
    static final String DIVERGED_REASON =
            "this replica's state differs from that of a majority of catalog replicas; start it on an empty data directory";

    private static final Logger LOG = LoggerFactory.getLogger(DivergenceDetector.class);
    private static final long MIN_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(5);
    private static final long MAX_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(50);
    private static final long COMPARISON_INTERVAL_NANOS = SECONDS.toNanos(1);

    /** A leader that has applied an uncommitted entry is only ahead of its peers, until another leader writes. */
    private static final long LEADER_TIMEOUT_NANOS = SECONDS.toNanos(3);

    private final NodeContext context;
    private final ReplicatedLog log;
    private final CatalogStateMachine stateMachine;
    private final Runnable onChanged;
    private final Set<String> confirmingIds = new HashSet<>();
    private final Set<String> contradictingIds = new TreeSet<>();

    private List<String> replicaIds = List.of();
    private RoundKey roundKey = new RoundKey(false, false, 0);
    private long roundId;
    private long roundStartNanos;
    private Cancellable timer = () -> {};
    private long verifiedRejectedCommandCount = -1;
    private boolean hasDiverged;

    /** A change of any component starts a new round of confirmations. */
    private record RoundKey(boolean isLogReady, boolean isLeader, long rejectedCommandCount) {}

    DivergenceDetector(NodeContext context, ReplicatedLog log, CatalogStateMachine stateMachine, Runnable onChanged) {
        this.context = context;
        this.log = log;
        this.stateMachine = stateMachine;
        this.onChanged = onChanged;
    }

    void setReplicaIds(List<String> allReplicaIds) {
        replicaIds = allReplicaIds;
    }

    boolean hasDiverged() {
        return hasDiverged;
    }

    boolean isVerified() {
        return !hasDiverged
                && verifiedRejectedCommandCount == stateMachine.getState().rejectedCommandCount();
    }

    boolean isVerifiedAsLeader() {
        return roundKey.isLeader() && isRoundConfirmed();
    }

    /** Called after each change of the state or of the leader. */
    void update() {
        RoundKey key = new RoundKey(
                log.getUnreadyReason() == null,
                context.nodeId().equals(log.getLeaderId()),
                stateMachine.getState().rejectedCommandCount());
        if (hasDiverged || key.equals(roundKey)) {
            return;
        }
        if (key.rejectedCommandCount() > roundKey.rejectedCommandCount()) {
            LOG.warn(
                    "the log has {} commands that extend a state that this replica never had",
                    key.rejectedCommandCount());
        }
        roundKey = key;
        roundId = context.loop().random().nextLong();
        roundStartNanos = context.loop().nanoTime();
        confirmingIds.clear();
        contradictingIds.clear();
        timer.cancel();
        if (key.isLogReady()) {
            countConfirmation(context.nodeId());
            sendRequests();
        } else {
            verifiedRejectedCommandCount = -1;
        }
    }

    void onRequest(Peer sender, StateComparisonRequest request) {
        if (log.getUnreadyReason() == null) {
            CatalogState state = stateMachine.getState();
            StateComparisonReply.Builder reply = StateComparisonReply.newBuilder()
                    .setRoundId(request.getRoundId())
                    .setRelation(state.compareState(request.getState()))
                    .setState(state.getId());
            CatalogMessages.send(sender, CatalogMessage.newBuilder().setStateComparisonReply(reply));
        }
    }

    void onReply(String peerId, StateComparisonReply reply) {
        if (reply.getRoundId() != roundId) {
            return;
        }
        StateRelation relation = reply.getRelation();
        if (relation == StateRelation.STATE_RELATION_DIVERGED) {
            countContradiction(peerId);
            return;
        }
        contradictingIds.remove(peerId);
        boolean isRelated = relation == StateRelation.STATE_RELATION_ANCESTOR
                || stateMachine.getState().compareState(reply.getState()) == StateRelation.STATE_RELATION_ANCESTOR;
        // A leader that is behind a peer has skipped an entry, and one that stays ahead has applied an uncommitted one.
        boolean isConfirmation = relation == StateRelation.STATE_RELATION_EQUAL || (isRelated && !roundKey.isLeader());
        if (isConfirmation && !isRoundConfirmed()) {
            countConfirmation(peerId);
            onChanged.run();
        }
    }

    private void countConfirmation(String replicaId) {
        confirmingIds.add(replicaId);
        if (isRoundConfirmed()) {
            verifiedRejectedCommandCount = roundKey.rejectedCommandCount();
        }
    }

    private void countContradiction(String peerId) {
        contradictingIds.add(peerId);
        if (isMajority(contradictingIds)) {
            CatalogState state = stateMachine.getState();
            LOG.error(
                    "{} contradict version={} or epoch={}: {}",
                    contradictingIds,
                    state.headVersion(),
                    state.topology().getEpoch(),
                    DIVERGED_REASON);
            hasDiverged = true;
            timer.cancel();
            log.halt(DIVERGED_REASON);
            onChanged.run();
        }
    }

    private boolean isRoundConfirmed() {
        return isMajority(confirmingIds);
    }

    private boolean isMajority(Set<String> ids) {
        return 2 * ids.size() > replicaIds.size();
    }

    private void sendRequests() {
        long elapsedNanos = context.loop().nanoTime() - roundStartNanos;
        timer = context.loop()
                .schedule(
                        isRoundConfirmed()
                                ? COMPARISON_INTERVAL_NANOS
                                : Math.clamp(elapsedNanos, MIN_RETRY_DELAY_NANOS, MAX_RETRY_DELAY_NANOS),
                        this::sendRequests);
        CatalogMessage.Builder request = CatalogMessage.newBuilder()
                .setStateComparisonRequest(StateComparisonRequest.newBuilder()
                        .setRoundId(roundId)
                        .setState(stateMachine.getState().getId()));
        for (String replicaId : replicaIds) {
            if (!replicaId.equals(context.nodeId())) {
                CatalogMessages.send(context.network().getPeer(replicaId), request);
            }
        }
        if (roundKey.isLeader() && !isRoundConfirmed() && elapsedNanos >= LEADER_TIMEOUT_NANOS) {
            roundStartNanos += elapsedNanos;
            LOG.warn("stepping down as catalog leader, because no majority has confirmed this replica's state");
            log.transferLeadership(() -> {});
        }
    }
}
