package io.shunt.decisionlog;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Records of one query, with consecutive ids. {@code lines} has an array, and no checksums. */
record Frame(DecisionId firstId, int recordCount, long atMillis, ByteBuffer lines) {
    DecisionId getLastId() {
        return firstId.plus(recordCount - 1);
    }

    /** Returns the records that follow {@code id}, which are all if that is null or of another run. */
    Frame skipThrough(@Nullable DecisionId id) {
        if (id == null || id.runId() != firstId.runId() || id.sequenceNumber() < firstId.sequenceNumber()) {
            return this;
        }
        int skippedCount = (int) Math.min(recordCount, id.sequenceNumber() - firstId.sequenceNumber() + 1);
        ByteBuffer rest = lines.duplicate();
        for (int count = 0; count < skippedCount; ) {
            count += rest.get() == '\n' ? 1 : 0;
        }
        return new Frame(firstId.plus(skippedCount), recordCount - skippedCount, atMillis, rest);
    }
}
