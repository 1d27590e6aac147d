package io.shunt.raft;

import io.shunt.catalog.witness.LogPositions;
import io.shunt.protocol.wire.LogPosition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.jspecify.annotations.Nullable;

/**
 * Decides which Raft messages a replica may act on, given that every start may be on an old or empty disk.
 *
 * <p>The replica takes no part until it has a <em>floor</em>: a term and a log position at least as high as anything
 * that it voted for or acknowledged before, and that can still matter. There are three sources:
 *
 * <ul>
 *   <li>a marker: an entry that the other replicas committed without this one, after this start;
 *   <li>the terms and log ends of all other replicas, which needs no leader and so serves a whole-cluster restart and the
 *       first start. The position of each witness that answers in time is added, which detects even a majority of old disks;
 *   <li>the position of a majority of witnesses, with the terms of a majority of replicas. This serves while a replica
 *       is dead, unless the log is empty.
 * </ul>
 *
 * <p>From then on it behaves as if its disk held the floor: it accepts no leader of a lower term, votes only in higher
 * terms, and until it has caught up votes for no log, its own included, that ends below the floor. This is safe while at
 * most a minority of disks is behind. See models/rejoin.pml. Thread-safe.
 */
final class RejoinGuard {
    private final List<String> peerIds;
    private final Map<String, LogPosition> logEndByPeer = new HashMap<>();
    private LogPosition ownLogEnd = LogPositions.LOWEST;
    private LogPosition highestWitnessReply = LogPositions.LOWEST;
    private @Nullable LogPosition witnessPosition;
    private boolean hasCheckTimedOut;
    private boolean hasWitnessTimedOut;
    private @Nullable LogPosition floor;
    private boolean isFloorFinal;
    private boolean isOverridden;
    private @Nullable LogPosition marker;
    private boolean hasCaughtUp;

    RejoinGuard(List<String> peerIds) {
        this.peerIds = peerIds;
        if (peerIds.isEmpty()) {
            override(0);
        }
    }

    /** Accepts the best log that is left, in any term above {@code floorTerm}. */
    synchronized void override(long floorTerm) {
        floor = LogPositions.LOWEST.toBuilder().setCurrentTerm(floorTerm).build();
        isFloorFinal = true;
        isOverridden = true;
    }

    /** Called before any answer of another node. */
    synchronized void onOwnLogEnd(LogPosition logEnd) {
        ownLogEnd = logEnd;
    }

    synchronized LogPosition getOwnLogEnd() {
        return ownLogEnd;
    }

    synchronized boolean needsWitnesses() {
        return !isFloorFinal && ownLogEnd.getEntryIndex() >= 0;
    }

    synchronized void onLogEnd(String peerId, LogPosition logEnd) {
        // Under the override, the operator discards a peer's log by emptying its disk.
        logEndByPeer.merge(peerId, logEnd, (first, latest) -> isOverridden ? latest : first);
        updateFloor();
    }

    /** One witness cannot prove that the replicas are current, but it can prove that they are old. */
    synchronized void onWitnessReply(LogPosition position) {
        highestWitnessReply = LogPositions.merge(highestWitnessReply, position);
        updateFloor();
    }

    synchronized void onWitnessPosition(LogPosition position) {
        witnessPosition = position;
        updateFloor();
    }

    /** From now on the answers of all peers suffice, because the witnesses may be down. */
    synchronized void onWitnessTimeout() {
        hasWitnessTimedOut = true;
        updateFloor();
    }

    /** From now on the witnesses suffice, because the peer with the longest log may have died after its answer. */
    synchronized void onCheckTimeout() {
        hasCheckTimedOut = true;
        updateFloor();
    }

    private void updateFloor() {
        if (isFloorFinal) {
            return;
        }
        LogPosition highest = logEndByPeer.values().stream()
                .reduce(Objects.requireNonNullElse(witnessPosition, highestWitnessReply), LogPositions::merge);
        boolean hasAllPeers = logEndByPeer.size() == peerIds.size();
        int logCount = countLogs();
        if (hasAllPeers && logCount > 0 && 2 * logCount <= peerIds.size()) {
            // The lost majority may have deposed a leader that still runs. A new election asks the witnesses.
            highest = highest.toBuilder()
                    .setCurrentTerm(highest.getCurrentTerm() + 1)
                    .build();
        }
        if (witnessPosition == null) {
            floor = hasAllPeers && (hasWitnessTimedOut || !needsWitnesses()) ? highest : null;
        } else if (hasAllPeers && !hasCheckTimedOut) {
            floor = highest;
        } else if (2 * logEndByPeer.size() >= peerIds.size()) {
            floor = witnessPosition.toBuilder()
                    .setCurrentTerm(highest.getCurrentTerm())
                    .build();
        }
    }

    synchronized void onMarker(LogPosition position) {
        marker = Objects.requireNonNullElse(marker, position);
        floor = Objects.requireNonNullElse(floor, position);
        isFloorFinal = true;
    }

    /**
     * Peers answer only a replica whose address they accept. Without a floor, the marker waits for enough answers that
     * no majority can still include a machine that this one has replaced.
     */
    synchronized boolean needsMarker() {
        return marker == null && (floor != null || logEndByPeer.size() > peerIds.size() / 2);
    }

    synchronized boolean hasMarker() {
        return marker != null;
    }

    /** Returns whether this call found the replica caught up for the first time. */
    synchronized boolean onApplied(long appliedTerm, long appliedIndex) {
        if (hasCaughtUp
                || marker == null
                || appliedTerm < marker.getEntryTerm()
                || appliedIndex < marker.getEntryIndex()) {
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
        return floor != null
                && term > floor.getCurrentTerm()
                && (request.hasCandidateLastEntry() || acceptsEmptyLog())
                && (hasCaughtUp || acceptsLog(getCandidatePosition(request), floor));
    }

    private boolean acceptsLog(LogPosition logEnd, LogPosition minLogEnd) {
        return isOverridden
                ? findPeerIdsAhead(logEnd).isEmpty() && !mayPrecedeSilentPeer(logEnd)
                : LogPositions.coversEntry(logEnd, minLogEnd);
    }

    private List<String> findPeerIdsAhead(LogPosition logEnd) {
        return getPeerIdsWithLog().stream()
                .filter(id -> !LogPositions.coversEntry(logEnd, logEndByPeer.getOrDefault(id, LogPositions.LOWEST)))
                .toList();
    }

    /** Empty replicas vote for any log, so they must not elect an old one while a current survivor may still be starting. */
    private boolean mayPrecedeSilentPeer(LogPosition logEnd) {
        boolean mayBeOld = (witnessPosition == null && !hasCheckTimedOut)
                || !LogPositions.coversEntry(logEnd, highestWitnessReply);
        return mayBeOld && logEndByPeer.size() < peerIds.size() && 2 * countLogs() <= peerIds.size();
    }

    private int countLogs() {
        return getPeerIdsWithLog().size() + (ownLogEnd.getEntryIndex() >= 0 ? 1 : 0);
    }

    /** Under the override, two empty replicas would otherwise discard the log of a third, which may still be opening it. */
    private boolean acceptsEmptyLog() {
        return logEndByPeer.size() == peerIds.size() && getPeerIdsWithLog().isEmpty();
    }

    private List<String> getPeerIdsWithLog() {
        return peerIds.stream()
                .filter(id -> logEndByPeer.getOrDefault(id, LogPositions.LOWEST).getEntryIndex() >= 0)
                .toList();
    }

    /** The rejection raises the candidate's term to the floor if it is lower. */
    RequestVoteReplyProto rejectCandidate(RequestVoteRequestProto request) {
        return RequestVoteReplyProto.newBuilder()
                .setServerReply(RaftRpcReplyProto.newBuilder()
                        .setReplyId(request.getServerRequest().getReplyId()))
                .setTerm(getFloorTerm())
                .build();
    }

    /** The rejection makes a leader of a term below the floor step down into that term. */
    AppendEntriesReplyProto rejectLeader() {
        return AppendEntriesReplyProto.newBuilder()
                .setResult(AppendEntriesReplyProto.AppendResult.NOT_LEADER)
                .setTerm(getFloorTerm())
                .build();
    }

    static LogPosition getCandidatePosition(RequestVoteRequestProto request) {
        TermIndexProto lastEntry = request.getCandidateLastEntry();
        return LogPositions.create(request.getCandidateTerm(), lastEntry.getTerm(), lastEntry.getIndex());
    }

    synchronized long getFloorTerm() {
        return floor == null ? 0 : floor.getCurrentTerm();
    }

    synchronized @Nullable String getUnreadyReason() {
        if (hasCaughtUp) {
            return null;
        }
        List<String> silentIds =
                peerIds.stream().filter(id -> !logEndByPeer.containsKey(id)).toList();
        if (floor == null && silentIds.isEmpty()) {
            return "this disk may be old; waiting for most nodes outside the catalog, or for 5 s after a coordinator's first request";
        }
        if (floor == null) {
            return ("this disk may be old, and checking it needs a working majority of the other catalog replicas, or an"
                            + " answer from all%s; no answer from %s (override: --trust-catalog-disk)")
                    .formatted(
                            needsWitnesses() ? ", or from half of them and most nodes outside the catalog" : "",
                            silentIds);
        }
        LogPosition longestLogEnd = logEndByPeer.values().stream().reduce(ownLogEnd, LogPositions::merge);
        if (marker == null && !LogPositions.coversEntry(longestLogEnd, floor)) {
            return ("a catalog disk is old: other nodes have seen log index %d, but the replicas that answer end at %d; no"
                            + " answer from %s (override: --trust-catalog-disk)")
                    .formatted(floor.getEntryIndex(), longestLogEnd.getEntryIndex(), silentIds);
        }
        if (marker == null
                && ownLogEnd.getEntryIndex() < 0
                && !getPeerIdsWithLog().isEmpty()) {
            return ("waiting for a catalog leader; this disk is empty, so its vote counts only if most nodes outside the"
                            + " catalog confirm the log of one of %s (override on that replica: --trust-catalog-disk)")
                    .formatted(getPeerIdsWithLog());
        }
        if (marker == null && longestLogEnd.getEntryIndex() < 0 && !silentIds.isEmpty()) {
            return "the replicas that answer have empty disks; start %s, on an empty disk if its own is lost"
                    .formatted(silentIds);
        }
        if (marker == null && isOverridden && !findPeerIdsAhead(ownLogEnd).isEmpty()) {
            return "waiting for one of %s to lead, whose log is newer; start it with --trust-catalog-disk, or on an empty disk to discard that log"
                    .formatted(findPeerIdsAhead(ownLogEnd));
        }
        if (marker == null && isOverridden && mayPrecedeSilentPeer(ownLogEnd)) {
            return "this disk may be older than those of %s; start them, on empty disks if their own are lost"
                    .formatted(silentIds);
        }
        return marker == null ? "waiting for a catalog leader" : "catching up to log index " + marker.getEntryIndex();
    }
}
