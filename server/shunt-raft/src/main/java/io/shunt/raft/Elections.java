package io.shunt.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.lang.reflect.Field;
import java.util.HashMap;
import java.util.Map;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.TimeDuration;
import org.jspecify.annotations.Nullable;

/**
 * What Ratis's elections lack: a record of the term that this replica won, a way to abandon a candidacy, and a backoff. A
 * vote takes five fsyncs in series, so the maximum timeout doubles with each election that follows a failed one. The
 * winner keeps it, because its commits wait for the same disks. Thread-safe.
 */
final class Elections {
    static final long INITIAL_TIMEOUT_MILLIS = 400;
    static final long MAX_TIMEOUT_MILLIS = 16 * INITIAL_TIMEOUT_MILLIS;

    private static final long NO_TERM = 0;

    private final int peerCount;
    private final Map<String, Long> voteTermByPeer = new HashMap<>();
    private final Map<Thread, Long> termByRequestThread = new HashMap<>();
    private RaftServer.@Nullable Division division;
    private long timeoutMillis = INITIAL_TIMEOUT_MILLIS;
    private long undecidedTerm = NO_TERM;
    private long requestCount;

    Elections(int peerCount) {
        this.peerCount = peerCount;
    }

    synchronized void attach(RaftServer.Division runningDivision) {
        division = runningDivision;
        setTimeout(timeoutMillis);
    }

    synchronized long getTimeoutNanos() {
        return MILLISECONDS.toNanos(timeoutMillis);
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
        }
    }

    synchronized void onVoteGranted(String peerId, long term) {
        voteTermByPeer.merge(peerId, term, Math::max);
        if (term == undecidedTerm && hasWon(term)) {
            undecidedTerm = NO_TERM;
        }
    }

    /** Called for each request of another leader. */
    synchronized void onLeader(long term) {
        interruptRequests(term);
        if (term >= undecidedTerm) {
            undecidedTerm = NO_TERM;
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
        if (division == null || division.properties().maxRpcTimeoutMs() == timeoutMillis) {
            return;
        }
        TimeDuration timeout = TimeDuration.valueOf(timeoutMillis, MILLISECONDS);
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(
                division.getRaftServer().getProperties(), timeout);
        try {
            // Ratis reads this field at each use, but has no setter. See journal/bugs/slow-fsync-elections.md.
            Field field = division.properties().getClass().getDeclaredField("rpcTimeoutMax");
            field.setAccessible(true);
            field.set(division.properties(), timeout);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot set the maximum election timeout of this version of Ratis", e);
        }
    }
}
