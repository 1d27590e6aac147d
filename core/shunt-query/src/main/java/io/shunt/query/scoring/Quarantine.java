package io.shunt.query.scoring;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.RowKey;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.ScoreFailure;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The rows on which scorers have lately failed, so that later queries get that failure without running them again. */
final class Quarantine {
    static final long DURATION_NANOS = SECONDS.toNanos(60);

    private static final int MAX_ENTRY_COUNT = 16_384;

    /** An overdue row gets another attempt from a query that can wait this many times longer. */
    private static final int RETRY_TIMEOUT_MULTIPLE = 2;

    private record Key(long scorerDigest, RowKey rowKey) {}

    private record Entry(ScoreFailure failure, long timeoutNanos, long expiryNanos) {}

    private final EventLoop loop;

    /** In order of expiry. */
    private final SequencedMap<Key, Entry> entries = new LinkedHashMap<>();

    Quarantine(EventLoop loop) {
        this.loop = loop;
    }

    /** {@code timeoutNanos} is how long the row's query could wait. */
    void addRow(UnscoredRow row, ScoreFailure failure, long timeoutNanos) {
        entries.putLast(
                new Key(row.stage().scorerDigest(), row.key()),
                new Entry(failure, timeoutNanos, loop.nanoTime() + DURATION_NANOS));
        if (entries.size() > MAX_ENTRY_COUNT) {
            entries.pollFirstEntry();
        }
    }

    @Nullable
    ScoreFailure findFailure(long scorerDigest, RowKey rowKey, long timeoutNanos) {
        Entry entry = countRows() == 0 ? null : entries.get(new Key(scorerDigest, rowKey));
        if (entry == null) {
            return null;
        }
        boolean mayFinish = entry.failure().getCause() == ScoreFailure.Cause.OVERDUE
                && timeoutNanos > RETRY_TIMEOUT_MULTIPLE * entry.timeoutNanos();
        return mayFinish ? null : entry.failure();
    }

    int countRows() {
        while (!entries.isEmpty() && entries.firstEntry().getValue().expiryNanos() <= loop.nanoTime()) {
            entries.pollFirstEntry();
        }
        return entries.size();
    }
}
