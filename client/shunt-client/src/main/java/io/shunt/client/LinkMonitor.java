package io.shunt.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.client.CoordinatorLink.Health;
import io.shunt.protocol.Cancellable;
import io.shunt.protocol.EventLoop;
import io.shunt.protocol.Metrics;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.Pong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Decides the health of one link by pings. A busy link is pinged when it is silent, and now and then regardless, which
 * finds a coordinator that replies but lags. An unhealthy link is probed until a pong comes back in time.
 *
 * <p>Silence is the sum of the steps that {@link #check} is given, so a pause of the client does not count.
 */
final class LinkMonitor {
    /** A busy link is pinged at least once in this many silence tolerances, which also reveals a drain. */
    private static final int BUSY_PING_FACTOR = 5;

    /** An attempt waits this many times longer on a link that lags than on one that is silent. */
    private static final int LAG_FACTOR = 2;

    private static final long MIN_PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(20);
    private static final long MAX_PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

    /** The least time beyond the usual round trip that a probe's pong may take. */
    private static final long MIN_PROBE_TIMEOUT_NANOS = MILLISECONDS.toNanos(15);

    private final CoordinatorLink link;
    private final EventLoop loop;
    private final RoundTripEstimator roundTrip;
    private final LongAdder pingCount;
    private final LongAdder exclusionCount;
    private @Nullable Cancellable probeTimer;
    private @Nullable Failure refusal;
    private long silentNanos;
    private long sincePingNanos;
    private long notAcceptingNanos;

    /** How long the link has owed a timely pong, or -1. */
    private long unansweredNanos = -1;

    LinkMonitor(CoordinatorLink link, EventLoop loop, RoundTripEstimator roundTrip, Metrics metrics) {
        this.link = link;
        this.loop = loop;
        this.roundTrip = roundTrip;
        pingCount = metrics.getCounter("client_pings_total");
        exclusionCount = metrics.getCounter("client_coordinator_exclusions_total");
    }

    CoordinatorLink getLink() {
        return link;
    }

    /** Returns why the last handshake failed, or null. */
    @Nullable
    Failure getRefusal() {
        return refusal;
    }

    /** Probes the link until it is healthy, at intervals that grow with the duration of its failure. */
    void startProbing() {
        if (probeTimer == null) {
            probe(loop.nanoTime());
        }
    }

    void stopProbing() {
        if (probeTimer != null) {
            probeTimer.cancel();
            probeTimer = null;
        }
    }

    void sendPing() {
        sincePingNanos = 0;
        pingCount.increment();
        link.send(ClientMessage.newBuilder().setPing(loop.nanoTime()));
    }

    void onMessage(long delayNanos) {
        silentNanos = 0;
        if (delayNanos > MIN_PROBE_TIMEOUT_NANOS) {
            link.requestPing();
        }
    }

    void onRefusal(Failure failure) {
        refusal = failure;
    }

    void onPong(Pong pong) {
        refusal = null;
        link.setLoad(pong.getLoad(), loop.nanoTime());
        boolean inTime = loop.nanoTime() - pong.getPing() <= MIN_PROBE_TIMEOUT_NANOS + roundTrip.getBoundNanos();
        if (link.getHealth() == Health.UNRESPONSIVE && !inTime) {
            return;
        }
        unansweredNanos = -1;
        setHealth(pong.getAcceptingQueries() ? Health.HEALTHY : Health.NOT_ACCEPTING);
    }

    void onDisconnect() {
        silentNanos = 0;
        unansweredNanos = -1;
        setHealth(Health.DISCONNECTED);
        link.forEachAttempt(attempt -> attempt.getCall().onDisconnect(attempt));
    }

    /** Advances the link's timers by {@code stepNanos}, and returns whether it needs further checks. */
    boolean check(long stepNanos) {
        if (link.getAttemptCount() == 0) {
            silentNanos = 0;
            if (link.takePingRequest()) {
                sendPing();
            }
            return false;
        }
        long toleranceNanos = link.getSilenceToleranceNanos();
        silentNanos += stepNanos;
        sincePingNanos += stepNanos;
        if (unansweredNanos >= 0) {
            unansweredNanos += stepNanos;
            checkUnansweredPing(toleranceNanos);
        } else if (link.takePingRequest()
                || silentNanos >= toleranceNanos
                || sincePingNanos >= BUSY_PING_FACTOR * toleranceNanos) {
            unansweredNanos = 0;
            sendPing();
        }
        if (link.getHealth() == Health.NOT_ACCEPTING) {
            // A draining coordinator finishes its work in this time; one that is cut off from the catalog does not.
            notAcceptingNanos += stepNanos;
            failOverAttempts(notAcceptingNanos / LAG_FACTOR);
        }
        return true;
    }

    private void checkUnansweredPing(long toleranceNanos) {
        if (unansweredNanos < computePongTimeoutNanos(toleranceNanos)) {
            // The ping itself may have been lost.
            if (sincePingNanos >= toleranceNanos + roundTrip.getBoundNanos()) {
                sendPing();
            }
            return;
        }
        setHealth(Health.UNRESPONSIVE);
        failOverAttempts(Math.max(Math.min(silentNanos, unansweredNanos), unansweredNanos / LAG_FACTOR));
    }

    /** Moves the attempts whose own pong timeout is at most {@code overdueNanos}; a long call waits longer. */
    private void failOverAttempts(long overdueNanos) {
        link.forEachAttempt(attempt -> {
            if (overdueNanos >= computePongTimeoutNanos(attempt.getCall().getSilenceToleranceNanos())) {
                attempt.getCall().onUnresponsive(attempt);
            }
        });
    }

    private long computePongTimeoutNanos(long toleranceNanos) {
        return toleranceNanos * 3 / 2 + roundTrip.getBoundNanos();
    }

    private void setHealth(Health health) {
        if (link.isHealthy() && health != Health.HEALTHY) {
            exclusionCount.increment();
        }
        link.setHealth(health, loop.nanoTime());
        if (health == Health.HEALTHY) {
            notAcceptingNanos = 0;
            stopProbing();
        } else if (probeTimer == null) {
            scheduleProbe(loop.nanoTime());
        }
    }

    private void probe(long failureStartNanos) {
        scheduleProbe(failureStartNanos);
        sendPing();
    }

    private void scheduleProbe(long failureStartNanos) {
        long intervalNanos = Math.clamp(
                (loop.nanoTime() - failureStartNanos) / 8, MIN_PROBE_INTERVAL_NANOS, MAX_PROBE_INTERVAL_NANOS);
        probeTimer = loop.schedule(intervalNanos, () -> probe(failureStartNanos));
    }
}
