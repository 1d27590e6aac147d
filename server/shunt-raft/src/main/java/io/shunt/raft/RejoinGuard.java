package io.shunt.raft;

import io.shunt.catalog.witness.LogPositions;
import io.shunt.protocol.wire.LogPosition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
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
 *       first start. Unless the log is empty, the positions of most witnesses are added, which detects even a majority of old disks;
 *   <li>the position of a majority of witnesses, with the terms of a majority of replicas. This serves while a replica
 *       is dead, unless the log is empty and of an unknown generation.
 * </ul>
 *
 * <p>From then on it behaves as if its disk held the floor: it accepts no leader of a lower term, votes only in higher
 * terms, and until it has caught up votes for no log, its own included, that ends below the floor. This is safe while at
 * most a minority of disks is behind. See models/rejoin.pml. Thread-safe.
 */
final class RejoinGuard {
    private final List<String> peerIds;
    private final boolean isSeeded;
    private final Map<String, LogPosition> logEndByPeer = new HashMap<>();
    private LogPosition ownLogEnd = LogPositions.LOWEST;
    private @Nullable LogPosition surveyedPosition;
    private @Nullable LogPosition witnessPosition;
    private boolean hasCheckTimedOut;
    private @Nullable LogPosition floor;
    private boolean isFloorFinal;
    private @Nullable LogPosition marker;
    private boolean hasCaughtUp;

    RejoinGuard(List<String> peerIds, boolean isSeeded) {
        this.isSeeded = isSeeded;
        this.peerIds = peerIds;
        if (peerIds.isEmpty()) {
            floor = LogPositions.LOWEST;
            isFloorFinal = true;
        }
    }

    /** Called before any answer of another node. */
    synchronized void onOwnLogEnd(LogPosition logEnd) {
        ownLogEnd = logEnd;
    }

    synchronized LogPosition getOwnLogEnd() {
        return ownLogEnd;
    }

    synchronized boolean needsWitnesses() {
        return !isFloorFinal && (isSeeded || ownLogEnd.getEntryIndex() >= 0);
    }

    synchronized void onLogEnd(String peerId, LogPosition logEnd) {
        logEndByPeer.putIfAbsent(peerId, logEnd);
        updateFloor();
    }

    /** A majority that includes empty witnesses cannot prove that the replicas are current, but it can prove that they are old. */
    synchronized void onWitnessSurvey(LogPosition position) {
        surveyedPosition = position;
        updateFloor();
    }

    synchronized void onWitnessPosition(LogPosition position) {
        witnessPosition = position;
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
                .reduce(
                        LogPositions.merge(
                                Objects.requireNonNullElse(witnessPosition, LogPositions.LOWEST),
                                Objects.requireNonNullElse(surveyedPosition, LogPositions.LOWEST)),
                        LogPositions::merge);
        boolean hasAllPeers = logEndByPeer.size() == peerIds.size();
        int logCount = countLogs();
        if (hasAllPeers && logCount > 0 && 2 * logCount <= peerIds.size()) {
            // The lost majority may have deposed a leader that still runs. A new election asks the witnesses.
            highest = highest.toBuilder()
                    .setCurrentTerm(highest.getCurrentTerm() + 1)
                    .build();
        }
        if (witnessPosition == null) {
            floor = hasAllPeers && (surveyedPosition != null || !needsWitnesses()) ? highest : null;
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
                && (hasCaughtUp || LogPositions.coversEntry(getCandidatePosition(request), floor));
    }

    private int countLogs() {
        return getPeerIdsWithLog().size() + (ownLogEnd.getEntryIndex() >= 0 ? 1 : 0);
    }

    /** Two empty replicas would otherwise discard the log of a third, which may still be opening it. */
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

    synchronized @Nullable String getUnreadyReason(Supplier<String> describeWitnessWait) {
        if (hasCaughtUp) {
            return null;
        }
        List<String> silentIds =
                peerIds.stream().filter(id -> !logEndByPeer.containsKey(id)).toList();
        if (floor == null && silentIds.isEmpty()) {
            return describeWitnessWait.get();
        }
        if (floor == null) {
            return ("this disk may be old, and checking it needs a working majority of the other catalog replicas, or an"
                            + " answer from all%s; no answer from %s (if that is impossible: shunt catalog recover)")
                    .formatted(
                            needsWitnesses() ? ", or from half of them and most nodes outside the catalog" : "",
                            silentIds);
        }
        LogPosition longestLogEnd = logEndByPeer.values().stream().reduce(ownLogEnd, LogPositions::merge);
        if (marker == null && !LogPositions.coversEntry(longestLogEnd, floor)) {
            return ("a catalog disk is old: other nodes have seen log index %d, but the replicas that answer end at %d; no"
                            + " answer from %s (without a current disk: shunt catalog recover)")
                    .formatted(floor.getEntryIndex(), longestLogEnd.getEntryIndex(), silentIds);
        }
        if (marker == null
                && ownLogEnd.getEntryIndex() < 0
                && !getPeerIdsWithLog().isEmpty()) {
            return ("waiting for a catalog leader; this disk is empty, so its vote counts only if most nodes outside the"
                            + " catalog confirm the log of one of %s (otherwise, on that replica: shunt catalog recover)")
                    .formatted(getPeerIdsWithLog());
        }
        if (marker == null && longestLogEnd.getEntryIndex() < 0 && !silentIds.isEmpty()) {
            return "the replicas that answer have empty disks; start %s, on an empty disk if its own is lost"
                    .formatted(silentIds);
        }
        return marker == null ? "waiting for a catalog leader" : "catching up to log index " + marker.getEntryIndex();
    }
}
