package io.shunt.storage;

import io.shunt.protocol.wire.HandoffStatus;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.storage.retention.Watermark;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Lets a replica recover that has no space for the rows that it lacks. W of its peers merge from each other instead, and are then
 * a write quorum of every row that it has acknowledged. An instance has both roles, for one {@link Recovery}. It does nothing
 * during a change, when the members need not have the rows of earlier epochs. See journal/bugs/full-disk-handoff.md.
 */
final class Handoff {
    /** A peer's request in its highest incarnation. */
    private static final class Request {
        final String requesterId;
        final long incarnation;
        /** The peers of the merges that started after the request. */
        final Set<String> mergedPeerIds = new HashSet<>();

        boolean precedesRunningMerge;

        Request(String requesterId, long incarnation) {
            this.requesterId = requesterId;
            this.incarnation = incarnation;
        }
    }

    private final ReplicaGroup group;
    private final Map<String, HandoffStatus> statusByPeerId = new HashMap<>();
    private final Map<String, Request> requestByPeerId = new TreeMap<>();
    private Watermark mergedWatermark = Watermark.ZERO;

    Handoff(ReplicaGroup group) {
        this.group = group;
    }

    void recordStatus(String peerId, HandoffStatus status) {
        if (group.hasChange()) {
            return;
        }
        statusByPeerId.put(peerId, status);
        Request request = requestByPeerId.get(peerId);
        if (status.getRequestedIncarnation() > (request == null ? 0 : request.incarnation)) {
            requestByPeerId.put(peerId, new Request(peerId, status.getRequestedIncarnation()));
        }
    }

    /** Returns the requests that this replica has completed. */
    HandoffStatus.Builder createStatus() {
        HandoffStatus.Builder status = HandoffStatus.newBuilder()
                .setWatermarkSecond(mergedWatermark.getSecond())
                .setWatermarkHistory(mergedWatermark.getHistory());
        requestByPeerId.values().stream()
                .filter(this::hasMergedEnough)
                .forEach(request -> status.putCompletedIncarnationByNodeId(request.requesterId, request.incarnation));
        return status;
    }

    /** Returns whether another peer's request needs a merge from {@code peerId}. */
    boolean needsMerge(String peerId) {
        return requestByPeerId.values().stream()
                .anyMatch(request -> lacksMerge(request, peerId)
                        && statusByPeerId
                                        .getOrDefault(request.requesterId, HandoffStatus.getDefaultInstance())
                                        .getRequestedIncarnation()
                                != 0);
    }

    private boolean lacksMerge(Request request, String peerId) {
        return !request.requesterId.equals(peerId)
                && !hasMergedEnough(request)
                && !request.mergedPeerIds.contains(peerId);
    }

    /** Only a merge that includes the seconds that are being written counts for a request. */
    void recordMergeStart(boolean includesAllSeconds) {
        requestByPeerId.values().forEach(request -> request.precedesRunningMerge = includesAllSeconds);
    }

    /** {@code peerId} was ready, and its rows are durable here. Returns whether that has completed a request. */
    boolean recordMerge(String peerId, Watermark peerWatermark) {
        boolean hasCompletedRequest = false;
        for (Request request : requestByPeerId.values()) {
            if (request.precedesRunningMerge && lacksMerge(request, peerId)) {
                request.mergedPeerIds.add(peerId);
                mergedWatermark = mergedWatermark.unite(peerWatermark);
                hasCompletedRequest |= hasMergedEnough(request);
            }
        }
        return hasCompletedRequest;
    }

    /** Returns whether a write quorum of peers has completed this replica's request. */
    boolean isComplete(String ownId, long incarnation) {
        return statusByPeerId.values().stream()
                        .filter(status -> status.getCompletedIncarnationByNodeIdOrDefault(ownId, -1) == incarnation)
                        .count()
                >= group.getWriteQuorum();
    }

    /** Returns the seconds in which the peers may lack rows of this replica although {@link #isComplete} holds. */
    Watermark getWatermark() {
        return statusByPeerId.values().stream()
                .map(status -> Watermark.decode(status.getWatermarkSecond(), status.getWatermarkHistory()))
                .reduce(Watermark.ZERO, Watermark::unite);
    }

    /** Of the requester's N - 1 peers, W - 1 have each of its rows, so this replica and N - W others include one. */
    private boolean hasMergedEnough(Request request) {
        return request.mergedPeerIds.size() >= group.getReplicasCount() - group.getWriteQuorum();
    }
}
