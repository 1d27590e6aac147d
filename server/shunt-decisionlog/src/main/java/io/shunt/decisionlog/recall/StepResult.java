package io.shunt.decisionlog.recall;

import com.google.protobuf.ByteString;
import io.shunt.protocol.wire.RecallSlice;
import java.util.List;

/**
 * The outcome of one step.
 *
 * @param unreadSlices empty after the group's last step
 * @param rowPages the encoded rows that it lists
 */
record StepResult(
        int groupId,
        List<RecallSlice> unreadSlices,
        long rowCount,
        List<List<ByteString>> rowPages,
        List<List<ByteString>> failedRowPages,
        long listedBytes) {
    long countListedRows() {
        return rowPages.stream().mapToLong(List::size).sum()
                + failedRowPages.stream().mapToLong(List::size).sum();
    }
}
