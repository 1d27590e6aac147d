package io.shunt.query.scoring;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.RowKey;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.runtime.EventLoop;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rows whose calls have lately outlasted their timeout, and the workers on which those calls still run. A request to such a
 * worker waits for that call, so a costly row keeps its progress and starts no further calls, however many queries hold it.
 */
public final class OverdueRows {
    private static final long DURATION_NANOS = SECONDS.toNanos(1);

    /** The rows of a query that has more of them move in batches. */
    private static final int MAX_ROW_COUNT = 64;

    private final EventLoop loop;

    /** In order of expiry. */
    private final SequencedMap<Key, Entry> entries = new LinkedHashMap<>();

    private record Key(long scorerDigest, RowKey rowKey) {}

    private record Entry(int scorerIndex, Set<String> workerIds, long expiryNanos) {}

    OverdueRows(EventLoop loop) {
        this.loop = loop;
    }

    /** Records that the worker {@code workerId} runs the overdue row, or has been asked to. */
    public void addCall(long scorerDigest, RowKey rowKey, int scorerIndex, String workerId) {
        Entry previous = findEntry(scorerDigest, rowKey);
        Set<String> workerIds =
                previous != null && previous.scorerIndex() == scorerIndex ? previous.workerIds() : new HashSet<>();
        workerIds.add(workerId);
        entries.putLast(
                new Key(scorerDigest, rowKey), new Entry(scorerIndex, workerIds, loop.nanoTime() + DURATION_NANOS));
        if (entries.size() > MAX_ROW_COUNT) {
            entries.pollFirstEntry();
        }
    }

    void removeRow(long scorerDigest, RowKey rowKey) {
        entries.remove(new Key(scorerDigest, rowKey));
    }

    /** Returns the scorer in which the row is overdue, if there is one. */
    public ScorerSet findScorers(long scorerDigest, RowKey rowKey) {
        Entry entry = findEntry(scorerDigest, rowKey);
        return entry == null ? ScorerSet.NONE : ScorerSet.of(entry.scorerIndex());
    }

    Set<String> listWorkerIds(long scorerDigest, RowKey rowKey) {
        Entry entry = findEntry(scorerDigest, rowKey);
        return entry == null ? Set.of() : entry.workerIds();
    }

    private @Nullable Entry findEntry(long scorerDigest, RowKey rowKey) {
        while (!entries.isEmpty() && entries.firstEntry().getValue().expiryNanos() <= loop.nanoTime()) {
            entries.pollFirstEntry();
        }
        return entries.isEmpty() ? null : entries.get(new Key(scorerDigest, rowKey));
    }
}
