package io.shunt.storage;

import io.shunt.protocol.wire.HandoffStatus;
import io.shunt.protocol.wire.ReplicaGroup;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Lets a replica recover that has no space for the rows that it lacks. W of its peers merge from each other instead, and are then
 * a write quorum of every row that it has acknowledged. An instance has both roles, for one {@link Recovery}. Sets of peers are
 * bit masks of their indexes. See journal/bugs/full-disk-handoff.md.
 */
final class Handoff {
    private final ReplicaGroup group;
    private final HandoffStatus[] statusByPeer;
    /** The highest incarnation in which each peer has asked for a handoff, or 0. */
    private final long[] requestedIncarnations;
    /** The sources of the merges that started after each peer's request. */
    private final int[] mergedPeersByRequester;

    /** The peers whose request preceded the start of the running merge. */
    private int mergeRequesters;

    private long mergedWatermarkSecond;

    Handoff(ReplicaGroup group) {
        this.group = group;
        this.statusByPeer = new HandoffStatus[group.getReplicasCount()];
        this.requestedIncarnations = new long[group.getReplicasCount()];
        this.mergedPeersByRequester = new int[group.getReplicasCount()];
        Arrays.fill(statusByPeer, HandoffStatus.getDefaultInstance());
    }

    void recordStatus(int peerIndex, HandoffStatus status) {
        statusByPeer[peerIndex] = status;
        if (status.getRequestedIncarnation() > requestedIncarnations[peerIndex]) {
            requestedIncarnations[peerIndex] = status.getRequestedIncarnation();
            mergedPeersByRequester[peerIndex] = 0;
            mergeRequesters &= ~(1 << peerIndex);
        }
    }

    /** Returns the requests that this replica has completed. */
    HandoffStatus.Builder createStatus() {
        HandoffStatus.Builder status = HandoffStatus.newBuilder().setWatermarkSecond(mergedWatermarkSecond);
        streamRequesters()
                .filter(this::hasMergedEnough)
                .forEach(index -> status.putCompletedIncarnationByReplicaIndex(index, requestedIncarnations[index]));
        return status;
    }

    /** Returns whether another peer's request needs a merge from {@code peerIndex}. */
    boolean needsMerge(int peerIndex) {
        return streamRequesters()
                .anyMatch(index -> index != peerIndex
                        && statusByPeer[index].getRequestedIncarnation() != 0
                        && !hasMergedEnough(index)
                        && (mergedPeersByRequester[index] & (1 << peerIndex)) == 0);
    }

    /** Only a merge that includes the seconds that are being written counts for a request. */
    void recordMergeStart(boolean includesAllSeconds) {
        mergeRequesters =
                includesAllSeconds ? streamRequesters().map(index -> 1 << index).sum() : 0;
    }

    /** The peer of {@code merge} was ready, and its rows are durable here. Returns whether that has completed a request. */
    boolean recordMerge(Merge merge) {
        boolean hasCompletedRequest = false;
        for (int index = 0; index < mergedPeersByRequester.length; index++) {
            if (index != merge.peerIndex && (mergeRequesters & (1 << index)) != 0 && !hasMergedEnough(index)) {
                mergedPeersByRequester[index] |= 1 << merge.peerIndex;
                mergedWatermarkSecond = Math.max(mergedWatermarkSecond, merge.getPeerWatermarkSecond());
                hasCompletedRequest |= hasMergedEnough(index);
            }
        }
        return hasCompletedRequest;
    }

    /** Returns whether a write quorum of peers has completed this replica's request. */
    boolean isComplete(int ownIndex, long incarnation) {
        return Stream.of(statusByPeer)
                        .filter(status ->
                                status.getCompletedIncarnationByReplicaIndexOrDefault(ownIndex, -1) == incarnation)
                        .count()
                >= group.getWriteQuorum();
    }

    /** Returns the epoch second before which the peers may lack rows of this replica although {@link #isComplete} holds. */
    long getWatermarkSecond() {
        return Stream.of(statusByPeer)
                .mapToLong(HandoffStatus::getWatermarkSecond)
                .max()
                .orElse(0);
    }

    /** Of the requester's N - 1 peers, W - 1 have each of its rows, so this replica and N - W others include one. */
    private boolean hasMergedEnough(int requesterIndex) {
        return Integer.bitCount(mergedPeersByRequester[requesterIndex])
                >= group.getReplicasCount() - group.getWriteQuorum();
    }

    private IntStream streamRequesters() {
        return IntStream.range(0, requestedIncarnations.length).filter(index -> requestedIncarnations[index] != 0);
    }
}
