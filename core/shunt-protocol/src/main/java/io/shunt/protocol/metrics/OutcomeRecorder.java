package io.shunt.protocol.metrics;

import io.shunt.protocol.wire.Failure;
import org.jspecify.annotations.Nullable;

/**
 * Counts HTTP queries by what their callers got. The scheduler cannot: it sees neither the upload, nor a query that was
 * refused or timed out before it, nor a result that became late afterwards. Thread-safe.
 */
public interface OutcomeRecorder {
    /** For a server whose queries are not counted. */
    OutcomeRecorder NONE = new OutcomeRecorder() {
        @Override
        public long createQueryId(long randomBits) {
            return Math.max(1, randomBits >>> 1);
        }

        @Override
        public void recordOutcome(long queryId, boolean isSweep, long elapsedNanos, @Nullable Failure failure) {}
    };

    /** Returns the id of a new query, whose outcome counts only through {@link #recordOutcome}. */
    long createQueryId(long randomBits);

    /** Records an answer if {@code failure} is null. */
    void recordOutcome(long queryId, boolean isSweep, long elapsedNanos, @Nullable Failure failure);
}
