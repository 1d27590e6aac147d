package io.shunt.worker.scoring;

import static java.util.concurrent.TimeUnit.HOURS;

import com.google.protobuf.ByteString;
import io.shunt.protocol.wire.RowSuspicion;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The rows that any coordinator suspects of ending or stalling the process of one scorer. */
final class SuspectedPayloads {
    private static final long DURATION_NANOS = HOURS.toNanos(1);
    private static final int MAX_ROW_COUNT = 16_384;

    /** In order of expiry. */
    private final SequencedMap<Integer, Long> expiryNanosByHash = new LinkedHashMap<>();

    void recordSuspicion(RowSuspicion suspicion, long nowNanos) {
        if (!suspicion.getIsSuspected()) {
            expiryNanosByHash.remove(suspicion.getPayloadHash());
            return;
        }
        expiryNanosByHash.putLast(suspicion.getPayloadHash(), nowNanos + DURATION_NANOS);
        if (expiryNanosByHash.size() > MAX_ROW_COUNT) {
            expiryNanosByHash.pollFirstEntry();
        }
    }

    void removeExpiredRows(long nowNanos) {
        while (!expiryNanosByHash.isEmpty() && expiryNanosByHash.firstEntry().getValue() <= nowNanos) {
            expiryNanosByHash.pollFirstEntry();
        }
    }

    boolean containsPayload(ByteString payload) {
        return !expiryNanosByHash.isEmpty() && expiryNanosByHash.containsKey(payload.hashCode());
    }
}
