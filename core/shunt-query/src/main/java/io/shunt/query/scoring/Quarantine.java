package io.shunt.query.scoring;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.RowKey;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.ScoreFailure;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The rows on which scorers have lately failed, so that later queries get that failure without running them again. */
final class Quarantine {
    static final long DURATION_NANOS = SECONDS.toNanos(60);

    private static final int MAX_ENTRY_COUNT = 16_384;

    private record Key(long scorerDigest, RowKey rowKey) {}

    private record Entry(ScoreFailure failure, LongPredicate failsWithin, long expiryNanos) {}

    private final EventLoop loop;

    /** In order of expiry. */
    private final SequencedMap<Key, Entry> entries = new LinkedHashMap<>();

    Quarantine(EventLoop loop) {
        this.loop = loop;
    }

    /** {@code failsWithin} tells whether the evidence holds for a query with a given timeout. Any other gets an attempt. */
    void addRow(UnscoredRow row, ScoreFailure failure, LongPredicate failsWithin) {
        entries.putLast(
                new Key(row.stage().scorerDigest(), row.key()),
                new Entry(failure, failsWithin, loop.nanoTime() + DURATION_NANOS));
        if (entries.size() > MAX_ENTRY_COUNT) {
            entries.pollFirstEntry();
        }
    }

    @Nullable
    ScoreFailure findFailure(long scorerDigest, RowKey rowKey, long timeoutNanos) {
        Entry entry = countRows() == 0 ? null : entries.get(new Key(scorerDigest, rowKey));
        return entry != null && entry.failsWithin().test(timeoutNanos) ? entry.failure() : null;
    }

    int countRows() {
        while (!entries.isEmpty() && entries.firstEntry().getValue().expiryNanos() <= loop.nanoTime()) {
            entries.pollFirstEntry();
        }
        return entries.size();
    }
}
