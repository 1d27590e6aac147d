package io.shunt.client;

import static io.shunt.client.Timing.MAX_JITTER_NANOS;
import static io.shunt.client.Timing.MAX_SILENCE_NANOS;

import io.shunt.protocol.CoordinatorRouting;
import io.shunt.protocol.CoordinatorRouting.Penalty;
import io.shunt.protocol.runtime.LoopIds;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.CoordinatorStatus;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.Member;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The client's view of one coordinator: its running attempts, its own last report, and whether it has fallen silent. */
final class CoordinatorLink {
    /** A slow worker makes a few screens of any coordinator lose to their hedges. */
    private static final int MAX_LOST_RACE_COUNT = 4;

    /** A full loop sheds queries long before its delay reaches this. */
    private static final long FULL_SILENCE_NANOS = 2 * Timing.MIN_SILENCE_NANOS;

    enum Connection {
        /** No call has needed it yet. */
        UNOPENED,
        /** It has not answered yet. */
        CONNECTING,
        CONNECTED,
        DISCONNECTED
    }

    private final Peer peer;
    private final PeerLoad peerLoad;
    private final Set<Attempt> attempts = new LinkedHashSet<>();
    private @Nullable Member member;
    private Connection connection = Connection.UNOPENED;
    private CoordinatorStatus status = CoordinatorStatus.getDefaultInstance();
    private @Nullable Failure refusal;
    private @Nullable Attempt hedgedAttempt;
    private boolean silent;
    private int lostRaceCount;
    private long avoidanceNanos;
    private long avoidedUntilNanos;
    private long statusNanos;
    private long heardAtNanos;
    private long pingedAtNanos;
    private long openedAtNanos;

    /** The newest {@code CoordinatorStatus.peer_load} on any link of a client. It is 0 if unknown. */
    static final class PeerLoad {
        private double load;
        private long reportedAtNanos;

        double getLoad(long nowNanos) {
            return nowNanos - reportedAtNanos < MAX_SILENCE_NANOS ? load : 0;
        }
    }

    CoordinatorLink(Peer peer, PeerLoad peerLoad) {
        this.peer = peer;
        this.peerLoad = peerLoad;
    }

    Peer getPeer() {
        return peer;
    }

    String getId() {
        return member == null ? peer.getId() : member.getId();
    }

    /** Returns the id that the event loops of one coordinator share. */
    String getNodeId() {
        return LoopIds.getNodeId(getId());
    }

    /** Returns null for a seed address that no discovered coordinator has. */
    @Nullable
    Member getMember() {
        return member;
    }

    void setMember(@Nullable Member newMember) {
        member = newMember;
    }

    boolean sharesRackWith(CoordinatorLink other) {
        return member != null && other.member != null && member.getRack() == other.member.getRack();
    }

    Connection getConnection() {
        return connection;
    }

    /** Connects, unless it has done so before. */
    void open(long nowNanos) {
        if (connection == Connection.UNOPENED) {
            connection = Connection.CONNECTING;
            openedAtNanos = nowNanos;
            sendPing(nowNanos);
        }
    }

    /** Returns whether the coordinator cannot be expected to take calls soon. */
    boolean hasFailed(long nowNanos) {
        return switch (connection) {
            case UNOPENED -> false;
            case CONNECTING -> nowNanos - openedAtNanos > Timing.MIN_BACKOFF_NANOS;
            case CONNECTED, DISCONNECTED -> Penalty.STALLING.isMilderThan(getPenalty());
        };
    }

    /** Returns why the last handshake failed, or null. */
    @Nullable
    Failure getRefusal() {
        return refusal;
    }

    void recordRefusal(Failure failure) {
        refusal = failure;
    }

    void recordStatus(CoordinatorStatus newStatus, long delayNanos, long nowNanos) {
        connection = Connection.CONNECTED;
        status = newStatus;
        statusNanos = nowNanos;
        if (newStatus.getPeerLoad() > 0) {
            peerLoad.load = newStatus.getPeerLoad();
            peerLoad.reportedAtNanos = nowNanos;
        }
        refusal = null;
        if (delayNanos <= MAX_JITTER_NANOS) {
            silent &= nowNanos < avoidedUntilNanos;
            heardAtNanos = nowNanos;
        }
    }

    void recordDisconnect() {
        connection = Connection.DISCONNECTED;
        for (Attempt attempt : List.copyOf(attempts)) {
            if (attempt.isRunning()) {
                attempt.getCall().onDisconnect(attempt);
            }
        }
    }

    long getHeardAtNanos() {
        return heardAtNanos;
    }

    /**
     * Returns whether {@code attempt}, of a small screen that is late here, may be hedged now. If this coordinator is responsive, the cause is
     * probably as present elsewhere, where copies would add to it. So one screen at a time tries, until a copy wins.
     */
    boolean tryAcquireHedge(Attempt attempt) {
        if (getPenalty() == Penalty.NONE
                && lostRaceCount == 0
                && hedgedAttempt != null
                && hedgedAttempt.getCall().countRunningAttempts() > 1) {
            return false;
        }
        hedgedAttempt = attempt;
        return true;
    }

    /**
     * Returns whether this coordinator may get the hedge of a small screen now. One that has not been heard lately may be as
     * slow as the first, so it gets a ping and one hedge, and the other hedges wait for its status.
     */
    boolean tryAdmitHedge(long nowNanos) {
        if (nowNanos - heardAtNanos < 2 * Timing.MIN_SILENCE_NANOS) {
            return true;
        }
        refreshStatus(Timing.MIN_SILENCE_NANOS, nowNanos);
        return attempts.stream().noneMatch(Attempt::isRunning);
    }

    void recordAnswer() {
        lostRaceCount = 0;
    }

    /** Notes that a hedge answered first. A coordinator that keeps losing is avoided, for longer each time. */
    void recordLostRace(long nowNanos) {
        if (++lostRaceCount >= MAX_LOST_RACE_COUNT && nowNanos >= avoidedUntilNanos) {
            silent = true;
            boolean hadRecovered = nowNanos - avoidedUntilNanos > MAX_SILENCE_NANOS;
            avoidanceNanos = Timing.increaseBackoff(hadRecovered ? 0 : avoidanceNanos);
            avoidedUntilNanos = nowNanos + avoidanceNanos;
        }
    }

    /**
     * Avoids the coordinator until its next prompt message, unless it has sent one since {@code sinceNanos}. A full one
     * gets longer, because its delay explains a short silence, and diverted screens would overload its substitute too.
     */
    void markSilentIfUnheardSince(long sinceNanos, long nowNanos) {
        silent |= heardAtNanos < sinceNanos
                && (hasSpareCapacity(nowNanos) || nowNanos - statusNanos > FULL_SILENCE_NANOS);
    }

    Penalty getPenalty() {
        if (connection != Connection.CONNECTED) {
            return Penalty.EXCLUDED;
        }
        if (silent) {
            return Penalty.SILENT;
        }
        if (status.getDraining() || (member != null && member.getDraining())) {
            return Penalty.DRAINING;
        }
        return !peer.isWritable() || status.getLoad() > CoordinatorRouting.STALLING_LOAD
                ? Penalty.STALLING
                : Penalty.NONE;
    }

    /** Returns the penalty for a call of {@code station}. */
    Penalty getPenalty(String station) {
        return getPenalty()
                .combine(
                        CoordinatorRouting.isDeferred(station, status.getDeferredShare())
                                ? Penalty.STARTING
                                : Penalty.NONE);
    }

    /** Returns whether the coordinator has restarted, and may leave calls to its substitutes. */
    boolean isStarting() {
        return status.getDeferredShare() > 0;
    }

    boolean isWritable() {
        return connection == Connection.CONNECTED && peer.isWritable();
    }

    boolean isSilent() {
        return silent;
    }

    /** Returns the present load. Without a recent report, a coordinator is assumed to be as busy as most. */
    double estimateLoad(long nowNanos) {
        if (nowNanos - statusNanos >= MAX_SILENCE_NANOS) {
            return peerLoad.getLoad(nowNanos);
        }
        return status.hasOwnLoad() ? status.getOwnLoad() : status.getLoad();
    }

    /** Returns whether the coordinator has had spare capacity for seconds, which the first attempts of a group need. */
    boolean canTakeGroup(long nowNanos) {
        return hasSpareCapacity(nowNanos)
                && (nowNanos - statusNanos >= MAX_SILENCE_NANOS
                        || CoordinatorRouting.hasSpareCapacity(status.getLoad()));
    }

    /** Returns whether a ping has waited for longer than a healthy coordinator needs. */
    boolean isPingOverdue(long nowNanos) {
        return heardAtNanos < pingedAtNanos && nowNanos - pingedAtNanos > MAX_JITTER_NANOS;
    }

    boolean hasSpareCapacity(long nowNanos) {
        return CoordinatorRouting.hasSpareCapacity(estimateLoad(nowNanos));
    }

    /** Returns whether this coordinator is full while most are not busy. */
    boolean isOverloadLocal(long nowNanos) {
        return !hasSpareCapacity(nowNanos) && peerLoad.getLoad(nowNanos) < CoordinatorRouting.BUSY_LOAD;
    }

    /** Returns whether most coordinators are known not to be busy. That report lags by up to a second. */
    boolean hasCalmPeers(long nowNanos) {
        double load = peerLoad.getLoad(nowNanos);
        return load > 0 && load < CoordinatorRouting.BUSY_LOAD;
    }

    /** Returns whether this coordinator should get a copy of a call that {@code other} is late with, or has refused. */
    boolean canRelieve(CoordinatorLink other, long nowNanos) {
        double otherLoad = other.estimateLoad(nowNanos);
        boolean isOtherBusy = !other.silent
                && otherLoad > CoordinatorRouting.BUSY_LOAD
                && otherLoad <= CoordinatorRouting.STALLING_LOAD;
        // Copies from a busy coordinator are many, and each brings its group's writes.
        return isOtherBusy ? estimateLoad(nowNanos) < CoordinatorRouting.CALM_LOAD : hasSpareCapacity(nowNanos);
    }

    /** A coordinator that has lost all its requests sends no reports, so only a ping reveals its recovery. */
    void onSkipped(long nowNanos) {
        if (connection != Connection.UNOPENED && (getPenalty() != Penalty.NONE || isStarting())) {
            refreshStatus(Timing.MIN_BACKOFF_NANOS, nowNanos);
        }
    }

    /** Asks for the coordinator's status, unless it was heard or asked within {@code maxAgeNanos}. */
    void refreshStatus(long maxAgeNanos, long nowNanos) {
        if (nowNanos - Math.max(pingedAtNanos, heardAtNanos) >= maxAgeNanos) {
            sendPing(nowNanos);
        }
    }

    void sendPing(long nowNanos) {
        pingedAtNanos = nowNanos;
        send(ClientMessage.newBuilder().setPing(nowNanos));
    }

    void send(ClientMessage.Builder message) {
        peer.send(Envelope.newBuilder().setClient(message).build());
    }

    void addAttempt(Attempt attempt) {
        attempts.add(attempt);
    }

    void removeAttempt(Attempt attempt) {
        attempts.remove(attempt);
        if (attempt.equals(hedgedAttempt)) {
            hedgedAttempt = null;
        }
    }
}
