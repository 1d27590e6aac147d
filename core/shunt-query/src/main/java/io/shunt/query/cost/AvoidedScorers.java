package io.shunt.query.cost;

import io.shunt.protocol.ScorerSet;
import java.util.HashMap;
import java.util.Map;

/** The scorers that rows avoid on one node for a while. Each version has its own processes, so it says nothing about another. */
final class AvoidedScorers {
    private final long durationNanos;
    private final Map<Long, Entry> entryByDigest = new HashMap<>();
    private long lastEndNanos = Long.MIN_VALUE;

    private record Entry(ScorerSet scorers, long endNanos) {}

    AvoidedScorers(long durationNanos) {
        this.durationNanos = durationNanos;
    }

    void addScorers(long digest, ScorerSet scorers, long nowNanos) {
        entryByDigest.values().removeIf(entry -> entry.endNanos() <= nowNanos);
        lastEndNanos = nowNanos + durationNanos;
        entryByDigest.merge(
                digest,
                new Entry(scorers, lastEndNanos),
                (previous, _) -> new Entry(previous.scorers().plus(scorers), lastEndNanos));
    }

    boolean hasEntries(long nowNanos) {
        return nowNanos < lastEndNanos;
    }

    boolean containsAny(long digest, ScorerSet scorers, long nowNanos) {
        Entry entry = hasEntries(nowNanos) ? entryByDigest.get(digest) : null;
        return entry != null && nowNanos < entry.endNanos() && entry.scorers().containsAny(scorers);
    }
}
