package io.shunt.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.CoordinatorRouting;
import io.shunt.protocol.Peer;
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
    /** A message that took this much longer than usual does not show that the coordinator answers now. */
    static final long MAX_PROMPT_DELAY_NANOS = MILLISECONDS.toNanos(15);

    static final long PING_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
    /** A slow worker makes a few screens of any coordinator lose to their hedges. */
    private static final int MAX_LOST_RACE_COUNT = 4;

    private static final long MAX_AVOIDANCE_NANOS = SECONDS.toNanos(4);
    private static final long STATUS_LIFETIME_NANOS = SECONDS.toNanos(1);

    enum Connection {
        /** It has not answered yet. */
        CONNECTING,
        CONNECTED,
        DISCONNECTED
    }

    private final Peer peer;
    private final Set<Attempt> attempts = new LinkedHashSet<>();
    private @Nullable Member member;
    private Connection connection = Connection.CONNECTING;
    private CoordinatorStatus status = CoordinatorStatus.getDefaultInstance();
    private @Nullable Failure refusal;
    private boolean silent;
    private int lostRaceCount;
    private long avoidanceNanos;
    private long avoidedUntilNanos;
    private long statusNanos;
    private long heardAtNanos;
    private long nextPingNanos;

    CoordinatorLink(Peer peer) {
        this.peer = peer;
    }

    Peer getPeer() {
        return peer;
    }

    String getId() {
        return member == null ? peer.getId() : member.getId();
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
        refusal = null;
        if (delayNanos <= MAX_PROMPT_DELAY_NANOS) {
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

    void recordAnswer() {
        lostRaceCount = 0;
        avoidanceNanos /= 2;
    }

    /** Notes that a hedge answered first. A coordinator that keeps losing is avoided, for longer each time. */
    void recordLostRace(long nowNanos) {
        if (++lostRaceCount >= MAX_LOST_RACE_COUNT && nowNanos >= avoidedUntilNanos) {
            silent = true;
            avoidanceNanos = Math.clamp(2 * avoidanceNanos, PING_INTERVAL_NANOS, MAX_AVOIDANCE_NANOS);
            avoidedUntilNanos = nowNanos + avoidanceNanos;
        }
    }

    /** Avoids the coordinator until its next prompt message, unless it has sent one since {@code sinceNanos}. */
    void markSilentIfUnheardSince(long sinceNanos) {
        silent |= heardAtNanos < sinceNanos;
    }

    /** Returns the load on the scale of {@link CoordinatorRouting}, which is infinite without a connection. */
    double getLoad() {
        if (connection != Connection.CONNECTED) {
            return Double.POSITIVE_INFINITY;
        }
        boolean isDraining = status.getDraining() || (member != null && member.getDraining());
        return (peer.isWritable() ? status.getLoad() : CoordinatorRouting.STALLING_LOAD)
                + (isDraining ? CoordinatorRouting.DRAINING_LOAD : 0)
                + (silent ? CoordinatorRouting.SILENT_LOAD : 0);
    }

    /** Returns whether the coordinator has lately reported that it has no spare capacity. */
    boolean isFull(long nowNanos) {
        return status.getLoad() >= CoordinatorRouting.FULL_LOAD && nowNanos - statusNanos < STATUS_LIFETIME_NANOS;
    }

    /** Asks for the coordinator's status, unless it was asked lately. */
    void refreshStatus(long nowNanos) {
        if (nowNanos >= Math.max(nextPingNanos, heardAtNanos + PING_INTERVAL_NANOS)) {
            sendPing(nowNanos);
        }
    }

    void sendPing(long nowNanos) {
        nextPingNanos = nowNanos + PING_INTERVAL_NANOS;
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
    }
}
