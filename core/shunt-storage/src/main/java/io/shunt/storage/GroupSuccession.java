package io.shunt.storage;

import io.shunt.protocol.GroupChanges;
import io.shunt.protocol.wire.ReplicaGroup;

/** Decides whether a node's rows of one configuration of a group are valid in another. */
final class GroupSuccession {
    private GroupSuccession() {}

    /** Returns false if the catalog has lost {@code knownEpoch}. A joining member copies every row, whatever it has served. */
    static boolean followsEpoch(ReplicaGroup next, long knownEpoch, String ownId) {
        return next.getEpoch() == knownEpoch
                || (next.getEpoch() > knownEpoch
                        && (!next.hasChange()
                                || next.getChange().getPreviousEpoch() >= knownEpoch
                                || GroupChanges.isJoining(next, ownId)));
    }

    /** Returns false if {@code next} redefines {@code group}, or removes the node or adds it again. */
    static boolean canContinue(ReplicaGroup group, ReplicaGroup next, String ownId) {
        boolean isCompletion = group.hasChange() && next.equals(GroupChanges.completeChange(group));
        boolean hasStayed = GroupChanges.isJoining(next, ownId)
                ? group.getReplicasList().contains(ownId) && next.getChange().getPreviousEpoch() == group.getEpoch()
                : GroupChanges.listParticipants(next).contains(ownId);
        return hasStayed
                && next.getStationsList().equals(group.getStationsList())
                && (isCompletion
                        || (next.getEpoch() > group.getEpoch() && followsEpoch(next, group.getEpoch(), ownId)));
    }

    /** Returns whether a change that preceded {@code next} is unknown to a node that has {@code group}. */
    static boolean skipsConfiguration(ReplicaGroup group, ReplicaGroup next) {
        return next.getEpoch() != group.getEpoch()
                && !(next.hasChange() && next.getChange().getPreviousEpoch() == group.getEpoch());
    }
}
