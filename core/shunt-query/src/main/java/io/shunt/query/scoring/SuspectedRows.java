package io.shunt.query.scoring;

import static java.util.concurrent.TimeUnit.HOURS;

import io.shunt.api.RowKey;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The rows that may have ended or stalled a scorer process, and have not been scored since. They run only in isolation. */
public final class SuspectedRows {
    private static final long DURATION_NANOS = HOURS.toNanos(1);
    private static final int MAX_ROW_COUNT = 16_384;

    private final EventLoop loop;

    /** In order of expiry. */
    private final SequencedMap<Key, Entry> entries = new LinkedHashMap<>();

    private record Key(long scorerDigest, RowKey rowKey) {}

    private record Entry(ScorerSet scorers, long expiryNanos) {}

    SuspectedRows(EventLoop loop) {
        this.loop = loop;
    }

    /** Replaces the scorers whose processes the row may harm. */
    void setScorers(long scorerDigest, RowKey rowKey, ScorerSet scorers) {
        var key = new Key(scorerDigest, rowKey);
        if (scorers.isEmpty()) {
            entries.remove(key);
            return;
        }
        entries.putLast(key, new Entry(scorers, loop.nanoTime() + DURATION_NANOS));
        if (entries.size() > MAX_ROW_COUNT) {
            entries.pollFirstEntry();
        }
    }

    /** Returns the scorers whose processes the row may harm. */
    public ScorerSet findScorers(long scorerDigest, RowKey rowKey) {
        Entry entry = isEmpty() ? null : entries.get(new Key(scorerDigest, rowKey));
        return entry == null ? ScorerSet.NONE : entry.scorers();
    }

    public boolean isEmpty() {
        while (!entries.isEmpty() && entries.firstEntry().getValue().expiryNanos() <= loop.nanoTime()) {
            entries.pollFirstEntry();
        }
        return entries.isEmpty();
    }
}
