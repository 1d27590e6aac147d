package io.shunt.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.Peer;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Member;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The client's view of one coordinator: its running attempts, its health and its share of the load. */
final class CoordinatorLink {
    private static final long MIN_RAMP_NANOS = MILLISECONDS.toNanos(250);
    private static final long MAX_RAMP_NANOS = SECONDS.toNanos(4);
    private static final double MIN_WEIGHT = 0.01;
    private static final double MAX_LOAD = 2;
    private static final double MIN_KEPT_SHARE = 0.02;
    private static final double KEPT_SHARE_RESPONSE_NANOS = MILLISECONDS.toNanos(300);
    private static final double LOAD_MEMORY_NANOS = MILLISECONDS.toNanos(500);

    private static final double EXCLUSION_MEMORY_NANOS = SECONDS.toNanos(10);

    /** In order of preference. */
    enum Health {
        HEALTHY,
        /** It answers pings, but is starting, draining or cut off from the catalog. */
        NOT_ACCEPTING,
        /** It is connected, but its pongs are late or missing. */
        UNRESPONSIVE,
        /** It has not answered yet. */
        CONNECTING,
        DISCONNECTED
    }

    private final Peer peer;
    private final Set<Attempt> attempts = new LinkedHashSet<>();
    private @Nullable Member member;
    private Health health = Health.CONNECTING;
    private long silenceToleranceNanos;
    private boolean pingRequested;
    private long rampNanos = MIN_RAMP_NANOS;
    private long rampStartNanos = -2 * MAX_RAMP_NANOS;
    private double load;
    private double keptShare = 1;
    private long loadReportedAtNanos;
    private double exclusionCount;
    private long excludedAtNanos;

    CoordinatorLink(Peer peer) {
        this.peer = peer;
    }

    String getId() {
        return member == null ? peer.getId() : member.getId();
    }

    Peer getPeer() {
        return peer;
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

    Health getHealth() {
        return health == Health.HEALTHY && member != null && member.getDraining() ? Health.NOT_ACCEPTING : health;
    }

    boolean isHealthy() {
        return getHealth() == Health.HEALTHY;
    }

    void setHealth(Health newHealth, long nowNanos) {
        if (newHealth == Health.HEALTHY && health != Health.HEALTHY && health != Health.CONNECTING) {
            restartSlowStart(nowNanos);
        } else if (newHealth == Health.UNRESPONSIVE && health == Health.HEALTHY) {
            exclusionCount = getRecentExclusionCount(nowNanos) + 1;
            excludedAtNanos = nowNanos;
        }
        health = newHealth;
    }

    /** Returns how often the link has become unresponsive, with older events counting less. */
    double getRecentExclusionCount(long nowNanos) {
        return exclusionCount * Math.max(0, 1 - (nowNanos - excludedAtNanos) / EXCLUSION_MEMORY_NANOS);
    }

    /** Drops the link's share of new calls to almost none, from where it rises. A relapse makes the rise slower. */
    void restartSlowStart(long nowNanos) {
        long elapsedNanos = nowNanos - rampStartNanos;
        if (elapsedNanos > 2 * rampNanos) {
            rampNanos = MIN_RAMP_NANOS;
        } else if (elapsedNanos > rampNanos / 2) {
            // Otherwise the brief stalls of a busy coordinator would keep it on the longest ramp.
            rampNanos = Math.max(MIN_RAMP_NANOS, rampNanos / 2);
        } else if (elapsedNanos > rampNanos / 8) {
            rampNanos = Math.min(MAX_RAMP_NANOS, 2 * rampNanos);
        }
        rampStartNanos = nowNanos;
    }

    /** Returns the share of its usual load that the link should get, from 0 to 1. */
    double getWeight(long nowNanos) {
        return Math.clamp((double) (nowNanos - rampStartNanos) / rampNanos, MIN_WEIGHT, 1);
    }

    /** Returns the reported load. It fades, because a link that gets no calls gets few pings. */
    double getLoad(long nowNanos) {
        return load * LOAD_MEMORY_NANOS / (LOAD_MEMORY_NANOS + (double) (nowNanos - loadReportedAtNanos));
    }

    /** Returns the share of the calls that prefer this link which it can take without exceeding its target load. */
    double getKeptShare() {
        return keptShare;
    }

    void adjustKeptShare(double targetLoad, long elapsedNanos, long nowNanos) {
        double excess = Math.min(1, getLoad(nowNanos) / targetLoad - 1);
        keptShare =
                Math.clamp(keptShare * Math.exp(-excess * elapsedNanos / KEPT_SHARE_RESPONSE_NANOS), MIN_KEPT_SHARE, 1);
    }

    void setLoad(double reportedLoad, long nowNanos) {
        load = Math.min(MAX_LOAD, reportedLoad);
        loadReportedAtNanos = nowNanos;
    }

    /** Asks for a ping at the next health check. */
    void requestPing() {
        pingRequested = true;
    }

    boolean takePingRequest() {
        boolean requested = pingRequested;
        pingRequested = false;
        return requested;
    }

    void send(ClientMessage.Builder message) {
        peer.send(Envelope.newBuilder().setClient(message).build());
    }

    void addAttempt(Attempt attempt) {
        long toleranceNanos = attempt.getCall().getSilenceToleranceNanos();
        silenceToleranceNanos = attempts.isEmpty() ? toleranceNanos : Math.min(silenceToleranceNanos, toleranceNanos);
        attempts.add(attempt);
    }

    void removeAttempt(Attempt attempt) {
        attempts.remove(attempt);
    }

    int getAttemptCount() {
        return attempts.size();
    }

    /** Calls {@code action} for each attempt that is still running when its turn comes. */
    void forEachAttempt(Consumer<Attempt> action) {
        for (Attempt attempt : List.copyOf(attempts)) {
            if (attempt.isRunning()) {
                action.accept(attempt);
            }
        }
    }

    /** Returns the lowest silence tolerance of the calls since the link was last idle. */
    long getSilenceToleranceNanos() {
        return silenceToleranceNanos;
    }
}
