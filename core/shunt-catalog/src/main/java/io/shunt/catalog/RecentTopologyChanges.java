package io.shunt.catalog;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.wire.TopologyChangeRecord;
import java.util.List;
import java.util.stream.Stream;

/**
 * The newest changes of members and tokens, oldest first. They make a repeated request take effect once, and keep a
 * delayed request from undoing a later one.
 */
record RecentTopologyChanges(List<TopologyChangeRecord> records) {
    static final int MAX_RECORD_COUNT = 256;

    private static final long RECOVERY_REQUEST_ID = 0;

    /** A recovery takes its topology from the witnesses, so its log does not tell which changes that has. */
    static RecentTopologyChanges createAfterRecovery(long epoch) {
        return new RecentTopologyChanges(List.of(TopologyChangeRecord.newBuilder()
                .setRequestId(RECOVERY_REQUEST_ID)
                .setEpoch(epoch)
                .build()));
    }

    RecentTopologyChanges append(TopologyChangeRecord change) {
        return new RecentTopologyChanges(Stream.concat(records.stream(), Stream.of(change))
                .skip(records.size() < MAX_RECORD_COUNT ? 0 : 1)
                .toList());
    }

    boolean containsRequest(long requestId) {
        return records.stream().anyMatch(change -> change.getRequestId() == requestId);
    }

    /** Throws {@link ShuntException} if an epoch after {@code baseEpoch} has, or may have, changed {@code subject}. */
    void checkUnchangedSince(long baseEpoch, String subject) {
        for (TopologyChangeRecord change : records.reversed()) {
            if (change.getEpoch() <= baseEpoch) {
                return;
            }
            if (change.getRequestId() == RECOVERY_REQUEST_ID) {
                throw new ShuntException(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "base_epoch=%d precedes the recovery of the catalog in epoch %d; check %s, and repeat the request if necessary"
                                .formatted(baseEpoch, change.getEpoch(), subject));
            }
            if (change.getSubjectsList().contains(subject)) {
                throw new ShuntException(
                        ErrorCode.VERSION_CONFLICT,
                        "base_epoch=%d, but %s changed in epoch %d".formatted(baseEpoch, subject, change.getEpoch()));
            }
        }
        if (records.size() == MAX_RECORD_COUNT && records.getFirst().getEpoch() > baseEpoch + 1) {
            throw new ShuntException(
                    ErrorCode.VERSION_CONFLICT,
                    "base_epoch=%d, expected at least %d"
                            .formatted(baseEpoch, records.getFirst().getEpoch() - 1));
        }
    }
}
