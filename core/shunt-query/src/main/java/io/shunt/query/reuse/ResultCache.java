package io.shunt.query.reuse;

import io.shunt.api.RowKey;
import io.shunt.query.plan.Snapshot;
import io.shunt.rules.DeltaIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The most recently computed results, by row key and scorer digest. New ones go into the newest generation, and the
 * oldest generation is evicted whole, so no operation rehashes rows or maintains an order of use.
 */
final class ResultCache {
    /** An eviction removes this share of the rows, and a miss probes as many filters. */
    private static final int GENERATION_COUNT = 8;

    /** A coordinator with few rows takes little memory. Each further generation is 4 times as long, up to the limit. */
    private static final int FIRST_LENGTH = 1 << 14;

    /** Newest first. */
    private final List<CacheGeneration> generations = new ArrayList<>();

    /** A snapshot for each of the last two scorer digests, newest first. */
    private final List<Snapshot> recentScorers = new ArrayList<>();

    private final int maxLength;
    private final long maxVerdictBytes;

    /** A quarter of {@code maxBytes} is for the distinct verdicts. A key filter adds at most a twentieth to its slots. */
    ResultCache(long maxBytes) {
        maxVerdictBytes = Math.max(1, maxBytes / GENERATION_COUNT / 4);
        maxLength = Math.toIntExact(3 * maxVerdictBytes * 20 / 21 / Integer.BYTES);
    }

    /** Returns the row's result under the scorers of {@code snapshot}. Its verdict may have another rule version. */
    @Nullable
    RowResult findResult(RowKey key, Snapshot snapshot) {
        long keyHigh = combineKey(key, snapshot);
        int scorerCount = snapshot.scorerNames().size();
        for (int index = 0; index < generations.size(); index++) {
            RowResult result = generations.get(index).findResult(keyHigh, key.low(), scorerCount);
            if (result != null) {
                return result;
            }
        }
        return null;
    }

    /** Returns the row's match under the rules of {@code snapshot} and the other scorers that were used last. */
    DeltaIndex.@Nullable CountedMatch findMatchOfOtherScorers(RowKey key, Snapshot snapshot) {
        for (Snapshot other : recentScorers) {
            if (other.scorerDigest() != snapshot.scorerDigest()) {
                RowResult result = findResult(key, other);
                RowResult.VersionedMatch verdict = result == null ? null : result.verdict();
                return verdict != null && verdict.snapshot().hasRulesOf(snapshot) ? verdict.match() : null;
            }
        }
        return null;
    }

    /** Keeps {@code result}, whose scores are from the scorers of {@code snapshot}. */
    void putResult(RowKey key, Snapshot snapshot, RowResult result) {
        if (recentScorers.isEmpty() || recentScorers.getFirst().scorerDigest() != snapshot.scorerDigest()) {
            recentScorers.addFirst(snapshot);
            recentScorers
                    .subList(Math.min(2, recentScorers.size()), recentScorers.size())
                    .clear();
        }
        int scorerCount = result.scores().length;
        if (generations.isEmpty() || !generations.getFirst().hasCapacity(scorerCount)) {
            addGeneration(scorerCount);
        }
        generations.getFirst().putResult(combineKey(key, snapshot), key.low(), result);
    }

    /** A row key is a cryptographic hash, so two combined keys collide as rarely as two row keys. */
    private static long combineKey(RowKey key, Snapshot snapshot) {
        return key.high() ^ snapshot.scorerDigest();
    }

    private void addGeneration(int scorerCount) {
        long grownLength = generations.isEmpty()
                ? FIRST_LENGTH
                : 4L * generations.getFirst().getSlots().length;
        int length = Math.max(CacheGeneration.getMinLength(scorerCount), (int) Math.min(grownLength, maxLength));
        int[] slots = generations.size() == GENERATION_COUNT
                ? generations.removeLast().getSlots()
                : new int[0];
        if (slots.length == length) {
            // A new array would be copied to the old generation, and be garbage there until a full collection.
            Arrays.fill(slots, 0);
        } else {
            slots = new int[length];
        }
        generations.addFirst(new CacheGeneration(slots, scorerCount, maxVerdictBytes));
    }

    boolean isEmpty() {
        return generations.isEmpty();
    }

    /** A row counts once for each generation that has it. */
    long countRows() {
        return generations.stream().mapToLong(CacheGeneration::getRowCount).sum();
    }

    long sumHeapBytes() {
        return generations.stream().mapToLong(CacheGeneration::getHeapBytes).sum();
    }
}
