package io.shunt.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.lang.reflect.Field;
import java.util.HashMap;
import java.util.Map;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.TimeDuration;
import org.jspecify.annotations.Nullable;

/**
 * What Ratis's elections lack: a record of the term that this replica won, a way to abandon a candidacy, and a backoff. A
 * vote takes five fsyncs in series, so the maximum timeout doubles with each election that follows a failed one. The
 * winner keeps it, because its commits wait for the same disks. A long round trip to the nearest majority is added to the
 * timeouts, because a follower gets only one heartbeat in that time. Thread-safe.
 */
final class Elections {
    static final long MIN_TIMEOUT_MILLIS = 200;
    static final long INITIAL_TIMEOUT_MILLIS = 400;
    static final long MAX_TIMEOUT_MILLIS = 16 * INITIAL_TIMEOUT_MILLIS;

    private static final long NO_TERM = 0;

    /** The initial timeouts cover a shorter round trip. */
    private static final long MIN_LONG_ROUND_TRIP_MILLIS = 150;

    /** An older round trip may be that of a replica that is now down. */
    private static final long MAX_ROUND_TRIP_AGE_NANOS = SECONDS.toNanos(3);

    private final int peerCount;
    private final Map<String, Long> voteTermByPeer = new HashMap<>();
    private final Map<Thread, Long> termByRequestThread = new HashMap<>();
    private RaftServer.@Nullable Division division;
    private long timeoutMillis = INITIAL_TIMEOUT_MILLIS;
    private long undecidedTerm = NO_TERM;
    private long requestCount;
    private final Map<String, RoundTrip> roundTripByPeer = new HashMap<>();
    private long roundTripMillis;
    private long leaderRequestNanos = System.nanoTime();
    private boolean isLeading;

    private record RoundTrip(long durationNanos, long endNanos) {}

    Elections(int peerCount) {
        this.peerCount = peerCount;
    }

    synchronized void attach(RaftServer.Division runningDivision) {
        division = runningDivision;
        setTimeout(timeoutMillis);
    }

    synchronized long getTimeoutNanos() {
        return MILLISECONDS.toNanos(timeoutMillis + getRoundTripAllowanceMillis());
    }

    private long getRoundTripAllowanceMillis() {
        return roundTripMillis < MIN_LONG_ROUND_TRIP_MILLIS ? 0 : 2 * roundTripMillis;
    }

    /** Called for each answer to a pre-vote, in time or not. */
    synchronized void onRoundTrip(String peerId, long durationNanos) {
        long nowNanos = System.nanoTime();
        roundTripByPeer.put(peerId, new RoundTrip(durationNanos, nowNanos));
        roundTripByPeer.values().stream()
                .filter(roundTrip -> nowNanos - roundTrip.endNanos() < MAX_ROUND_TRIP_AGE_NANOS)
                .mapToLong(RoundTrip::durationNanos)
                .sorted()
                .skip((peerCount + 1) / 2 - 1)
                .findFirst()
                .ifPresent(majorityNanos -> roundTripMillis = NANOSECONDS.toMillis(majorityNanos));
        setTimeout(timeoutMillis);
    }

    synchronized long getRequestCount() {
        return requestCount;
    }

    /** Until {@link #endRequest}, the calling thread is interrupted if the candidacy in {@code term} becomes obsolete. */
    synchronized void beginRequest(long term) {
        requestCount++;
        termByRequestThread.put(Thread.currentThread(), term);
    }

    synchronized void endRequest() {
        termByRequestThread.remove(Thread.currentThread());
    }

    /** Called for each request for a vote, sent or received, except for pre-votes. */
    synchronized void onElection(long term) {
        interruptRequests(term - 1);
        if (term > undecidedTerm && !hasWon(term)) {
            if (undecidedTerm != NO_TERM) {
                setTimeout(Math.min(2 * timeoutMillis, MAX_TIMEOUT_MILLIS));
            }
            undecidedTerm = term;
            isLeading = false;
        }
    }

    synchronized void onVoteGranted(String peerId, long term) {
        voteTermByPeer.merge(peerId, term, Math::max);
        if (term == undecidedTerm && hasWon(term)) {
            undecidedTerm = NO_TERM;
            isLeading = true;
            setTimeout(timeoutMillis);
        }
    }

    /** Called for each request of another leader. */
    synchronized void onLeader(long term) {
        interruptRequests(term);
        if (term >= undecidedTerm) {
            undecidedTerm = NO_TERM;
            // A leader sends its next request only after the reply, so a short interval shows that the link has
            // recovered.
            long nowNanos = System.nanoTime();
            roundTripMillis = Math.min(roundTripMillis, NANOSECONDS.toMillis(nowNanos - leaderRequestNanos));
            leaderRequestNanos = nowNanos;
            isLeading = false;
            setTimeout(INITIAL_TIMEOUT_MILLIS);
        }
    }

    synchronized boolean hasWon(long term) {
        return 2
                        * voteTermByPeer.values().stream()
                                .filter(voteTerm -> voteTerm == term)
                                .count()
                >= peerCount;
    }

    /** Before a candidate answers as a follower, Ratis waits for its requests, even for those to a dead replica. */
    private void interruptRequests(long maxTerm) {
        termByRequestThread.forEach((thread, term) -> {
            if (term <= maxTerm) {
                thread.interrupt();
            }
        });
    }

    private void setTimeout(long newTimeoutMillis) {
        timeoutMillis = newTimeoutMillis;
        long maxMillis = timeoutMillis + getRoundTripAllowanceMillis();
        // A leader's minimum sets only the interval of its heartbeats.
        long minMillis = MIN_TIMEOUT_MILLIS + (isLeading ? 0 : getRoundTripAllowanceMillis());
        if (division == null
                || (division.properties().maxRpcTimeoutMs() == maxMillis
                        && division.properties().minRpcTimeoutMs() == minMillis)) {
            return;
        }
        TimeDuration min = TimeDuration.valueOf(minMillis, MILLISECONDS);
        // A thread of Ratis may have just read the previous minimum, so the maximum falls below that only at the next
        // call.
        TimeDuration max =
                TimeDuration.valueOf(Math.max(maxMillis, division.properties().minRpcTimeoutMs()), MILLISECONDS);
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(
                division.getRaftServer().getProperties(), max);
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(
                division.getRaftServer().getProperties(), min);
        setProperty(division.properties(), "rpcTimeoutMax", max);
        setProperty(division.properties(), "rpcTimeoutMin", min);
    }

    /** Ratis reads these fields at each use, but has no setter. See journal/bugs/slow-fsync-elections.md. */
    private static void setProperty(DivisionProperties properties, String name, TimeDuration value) {
        try {
            Field field = properties.getClass().getDeclaredField(name);
            field.setAccessible(true);
            field.set(properties, value);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot set %s of this version of Ratis".formatted(name), e);
        }
    }
}
