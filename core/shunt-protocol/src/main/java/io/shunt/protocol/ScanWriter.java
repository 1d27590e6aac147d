package io.shunt.protocol;

import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.wire.Failure;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Stores scans on a write quorum of their replica groups. Only the event loop calls it. */
public interface ScanWriter {
    /**
     * Queues scans of known stations until the next {@link #flush}. The callback runs exactly once and never within
     * this call: with null when every scan is confirmed, with {@code OUTSIDE_RETENTION} or {@code OVERLOADED} if none is
     * stored, and otherwise with {@code OUTCOME_UNKNOWN}, at the latest after {@code timeoutNanos} of retries.
     */
    void write(List<EncodedScan> scans, long timeoutNanos, Consumer<@Nullable Failure> onOutcome);

    /**
     * Like {@link #write}, except that a scan outside the retention does not keep the others from being stored.
     * {@code OUTSIDE_RETENTION} means that all the others are confirmed.
     */
    default void writeWithinRetention(
            List<EncodedScan> scans, long timeoutNanos, Consumer<@Nullable Failure> onOutcome) {
        write(scans, timeoutNanos, onOutcome);
    }

    /**
     * Sends the queued scans of all callers, as one message for each replica, and returns the number of those replicas.
     *
     * @param intervalNanos the interval at which the caller flushes, by which replicas pace their commits
     */
    int flush(long intervalNanos);

    /** Returns the mean utilization, from 0 to 1, that the replicas have reported in their latest replies. */
    default double getReplicaUtilization() {
        return 0;
    }
}
