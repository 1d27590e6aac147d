package io.shunt.coordinator.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.protocol.runtime.RateLimiter;
import io.shunt.protocol.wire.QueryRecord;
import io.shunt.protocol.wire.TracesRequest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The most recent traces of one kind of query, bounded in count and bytes. It admits them at a limited rate, because
 * building a trace for every query of an overload would add to that overload. Only the event loop calls it.
 */
final class TraceBuffer {
    static final int MAX_RECORD_COUNT = 300;
    static final int BURST_SIZE = 20;
    private static final int MAX_BYTES = 4 << 20;
    private static final long ADMISSION_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

    private final Deque<QueryRecord> newestFirst = new ArrayDeque<>();
    private final RateLimiter admissions = new RateLimiter(ADMISSION_INTERVAL_NANOS, BURST_SIZE);
    private long byteCount;

    /** Returns whether the rate limit allows one more {@link #addRecord}. */
    boolean tryAdmit(long nowNanos) {
        return admissions.tryAcquire(nowNanos);
    }

    void addRecord(QueryRecord record) {
        newestFirst.addFirst(record);
        byteCount += record.getSerializedSize();
        while (newestFirst.size() > MAX_RECORD_COUNT || byteCount > MAX_BYTES) {
            byteCount -= newestFirst.removeLast().getSerializedSize();
        }
    }

    /** Returns the requested query with its trace, or else the newest {@code limit} queries without their traces. */
    List<QueryRecord> findRecords(TracesRequest request, int limit) {
        if (request.hasQueryId()) {
            return newestFirst.stream()
                    .filter(record -> record.getQueryId() == request.getQueryId())
                    .toList();
        }
        return newestFirst.stream()
                .limit(limit)
                .map(record -> record.toBuilder().clearTrace().build())
                .toList();
    }
}
