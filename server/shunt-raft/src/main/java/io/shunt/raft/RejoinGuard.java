package io.shunt.raft;

import io.shunt.protocol.wire.LogPosition;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.jspecify.annotations.Nullable;

/**
 * Decides which Raft messages a replica may act on, given that every start may be on an old or empty disk.
 *
 * <p>The replica takes no part until it has a <em>floor</em>: a term and a log position at least as high as anything
 * that it voted for or acknowledged before, and that can still matter. There are two sources:
 *
 * <ul>
 *   <li>a marker: an entry that the other replicas committed without this one, after this start;
 *   <li>the terms and log ends of all other replicas, which needs no leader and so serves a whole-cluster restart and the
 *       first start.
 * </ul>
 *
 * <p>From then on it behaves as if its disk held the floor: it accepts no leader of a lower term, votes only in higher
 * terms, and until it has caught up votes for no log, its own included, that ends below the floor. This is safe while at
 * most a minority of disks is behind. See models/rejoin.pml. Thread-safe.
 */
final class RejoinGuard {
    private static final Comparator<LogPosition> ENTRY_ORDER =
            Comparator.comparingLong(LogPosition::getEntryTerm).thenComparingLong(LogPosition::getEntryIndex);

    /** Not above the end of an empty log. */
    static final LogPosition LOWEST = LogPosition.newBuilder().setEntryIndex(-1).build();

    private final List<String> peerIds;
    private final Map<String, LogPosition> logEndByPeer = new HashMap<>();
    private final boolean trustDisk;
    private @Nullable LogPosition floor;
    private @Nullable LogPosition marker;
    private boolean hasCaughtUp;

    RejoinGuard(List<String> peerIds, boolean trustDisk) {
        this.peerIds = peerIds;
        this.trustDisk = trustDisk;
        floor = trustDisk || peerIds.isEmpty() ? LOWEST : null;
    }

    synchronized void onLogEnd(String peerId, LogPosition logEnd) {
        logEndByPeer.put(peerId, logEnd);
        if (floor == null && logEndByPeer.keySet().containsAll(peerIds)) {
            Collection<LogPosition> logEnds = logEndByPeer.values();
            long term = logEnds.stream()
                    .mapToLong(LogPosition::getCurrentTerm)
                    .max()
                    .orElseThrow();
            floor = Collections.max(logEnds, ENTRY_ORDER).toBuilder()
                    .setCurrentTerm(term)
                    .build();
        }
    }

    synchronized void onMarker(LogPosition position) {
        if (marker == null) {
            marker = position;
        }
        if (floor == null) {
            floor = position;
        }
    }

    /**
     * Peers answer only a replica whose address they accept. The marker waits for enough answers that no majority can
     * still include a machine that this one has replaced.
     */
    synchronized boolean needsMarker() {
        return marker == null && (trustDisk || logEndByPeer.size() >= Math.min(peerIds.size(), peerIds.size() / 2 + 1));
    }

    synchronized boolean hasMarker() {
        return marker != null;
    }

    /** Returns whether this call found the replica caught up for the first time. */
    synchronized boolean onApplied(long appliedIndex) {
        if (hasCaughtUp || marker == null || appliedIndex < marker.getEntryIndex()) {
            return false;
        }
        hasCaughtUp = true;
        return true;
    }

    synchronized boolean acceptsLeader(long leaderTerm) {
        return floor != null && leaderTerm >= floor.getCurrentTerm();
    }

    /** Applies to this replica's own candidacy too. A pre-vote carries the term before the one that it is for. */
    synchronized boolean acceptsCandidate(RequestVoteRequestProto request) {
        long term = request.getCandidateTerm() + (request.getPreVote() ? 1 : 0);
        LogPosition logEnd = LogPosition.newBuilder()
                .setEntryTerm(request.getCandidateLastEntry().getTerm())
                .setEntryIndex(request.getCandidateLastEntry().getIndex())
                .build();
        return floor != null
                && term > floor.getCurrentTerm()
                && (hasCaughtUp || ENTRY_ORDER.compare(logEnd, floor) >= 0);
    }

    synchronized long getFloorTerm() {
        return floor == null ? 0 : floor.getCurrentTerm();
    }

    synchronized @Nullable String getUnreadyReason() {
        if (hasCaughtUp) {
            return null;
        }
        if (floor == null) {
            return ("this disk may be old, and checking it needs a working majority of the other catalog replicas or an"
                            + " answer from all; no answer from %s (override: --trust-catalog-disk)")
                    .formatted(peerIds.stream()
                            .filter(id -> !logEndByPeer.containsKey(id))
                            .toList());
        }
        return marker == null ? "waiting for a catalog leader" : "catching up to log index " + marker.getEntryIndex();
    }
}
