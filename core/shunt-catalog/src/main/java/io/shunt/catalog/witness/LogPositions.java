package io.shunt.catalog.witness;

import io.shunt.protocol.wire.LogPosition;
import io.shunt.protocol.wire.WitnessReply;
import java.util.Collection;

/** Orders and merges {@link LogPosition}s, each of which is a current term and an entry. */
public final class LogPositions {
    /** Not above the end of an empty log. */
    public static final LogPosition LOWEST = create(0, 0, -1);

    private LogPositions() {}

    public static LogPosition create(long currentTerm, long entryTerm, long entryIndex) {
        return LogPosition.newBuilder()
                .setCurrentTerm(currentTerm)
                .setEntryTerm(entryTerm)
                .setEntryIndex(entryIndex)
                .build();
    }

    /** Returns whether a log that ends at {@code logEnd} is at least as up to date as one that ends at {@code other}. */
    public static boolean coversEntry(LogPosition logEnd, LogPosition other) {
        return logEnd.getEntryTerm() == other.getEntryTerm()
                ? logEnd.getEntryIndex() >= other.getEntryIndex()
                : logEnd.getEntryTerm() > other.getEntryTerm();
    }

    /** Returns the higher current term with the later entry. */
    public static LogPosition merge(LogPosition left, LogPosition right) {
        return (coversEntry(left, right) ? left : right)
                .toBuilder()
                        .setCurrentTerm(Math.max(left.getCurrentTerm(), right.getCurrentTerm()))
                        .build();
    }

    public static LogPosition mergeReplies(Collection<WitnessReply> replies) {
        return replies.stream()
                .map(WitnessReply::getPosition)
                .filter(position -> position.getCurrentTerm() > 0)
                .reduce(LOWEST, LogPositions::merge);
    }
}
