package io.shunt.query.reuse;

import io.shunt.query.reuse.RowResult.VersionedMatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An open-addressing table of results, which never grows or removes a row. Its rows are in one primitive array, and equal
 * verdicts share an object, so a collection has almost nothing to trace.
 */
final class CacheGeneration {
    // A slot has the key in 4 ints, a verdict reference, and then the scores.
    private static final int VERDICT_OFFSET = 4;
    private static final int SCORES_OFFSET = 5;

    // A greater verdict reference is an index into verdicts, plus FIRST_VERDICT.
    private static final int FREE = 0;
    private static final int NO_VERDICT = 1;
    private static final int FIRST_VERDICT = 2;

    private static final int VERDICT_OVERHEAD_BYTES = 160;
    private static final int RULE_ID_OVERHEAD_BYTES = 48;

    private final int[] slots;
    /** A Bloom filter of the keys, with a byte for each slot. It stays in the processor's cache, which the slots do not. */
    private final long[] keyFilter;

    private final int slotLength;
    private final int slotCount;
    private final long maxVerdictBytes;
    private final List<VersionedMatch> verdicts = new ArrayList<>();
    private final Map<VersionedMatch, Integer> referenceByVerdict = new HashMap<>();
    private int lastReference = FREE;
    private int rowCount;
    private long verdictBytes;

    /** {@code slots} must be all zeros, and have room for two rows. */
    CacheGeneration(int[] slots, int scorerCount, long maxVerdictBytes) {
        this.slots = slots;
        this.slotLength = SCORES_OFFSET + scorerCount;
        this.slotCount = slots.length / slotLength;
        this.keyFilter = new long[Math.ceilDiv(slotCount, Long.BYTES)];
        this.maxVerdictBytes = maxVerdictBytes;
    }

    /** Returns the least length of the array for rows with {@code scorerCount} scores. */
    static int getMinLength(int scorerCount) {
        return 2 * (SCORES_OFFSET + scorerCount);
    }

    /** Returns whether a further row with {@code scorerCount} scores fits. 30% of the slots stay free. */
    boolean hasCapacity(int scorerCount) {
        return 10L * (rowCount + 1) <= 7L * slotCount
                && verdictBytes < maxVerdictBytes
                && SCORES_OFFSET + scorerCount <= slotLength;
    }

    @Nullable
    RowResult findResult(long keyHigh, long keyLow, int scorerCount) {
        if ((~keyFilter[getFilterIndex(keyLow)] & getFilterBits(keyLow)) != 0) {
            return null;
        }
        int offset = findSlot(keyHigh, keyLow);
        int reference = slots[offset + VERDICT_OFFSET];
        return reference == FREE
                ? null
                : new RowResult(
                        Arrays.copyOfRange(slots, offset + SCORES_OFFSET, offset + SCORES_OFFSET + scorerCount),
                        reference == NO_VERDICT ? null : verdicts.get(reference - FIRST_VERDICT));
    }

    /** Replaces the row's result, unless the present one has a verdict of a newer version. Requires {@link #hasCapacity}. */
    void putResult(long keyHigh, long keyLow, RowResult result) {
        int offset = findSlot(keyHigh, keyLow);
        int reference = slots[offset + VERDICT_OFFSET];
        if (reference >= FIRST_VERDICT
                && getRuleVersion(verdicts.get(reference - FIRST_VERDICT)) > getRuleVersion(result.verdict())) {
            return;
        }
        rowCount += reference == FREE ? 1 : 0;
        keyFilter[getFilterIndex(keyLow)] |= getFilterBits(keyLow);
        slots[offset] = (int) keyHigh;
        slots[offset + 1] = (int) (keyHigh >>> Integer.SIZE);
        slots[offset + 2] = (int) keyLow;
        slots[offset + 3] = (int) (keyLow >>> Integer.SIZE);
        slots[offset + VERDICT_OFFSET] = result.verdict() == null ? NO_VERDICT : internVerdict(result.verdict());
        System.arraycopy(result.scores(), 0, slots, offset + SCORES_OFFSET, result.scores().length);
    }

    private int getFilterIndex(long keyLow) {
        return (int) Math.unsignedMultiplyHigh(keyLow, keyFilter.length);
    }

    /** Each shift uses six of the low bits of {@code keyLow}, and the index uses its high bits. */
    private static long getFilterBits(long keyLow) {
        return 1L << keyLow | 1L << (keyLow >>> 6) | 1L << (keyLow >>> 12);
    }

    private static long getRuleVersion(@Nullable VersionedMatch verdict) {
        return verdict == null ? 0 : verdict.snapshot().ruleVersion();
    }

    /** Returns the offset of the key's slot, or of the free one that it would take. */
    private int findSlot(long keyHigh, long keyLow) {
        int offset = (int) Math.unsignedMultiplyHigh(keyLow, slotCount) * slotLength;
        while (slots[offset + VERDICT_OFFSET] != FREE
                && (slots[offset] != (int) keyHigh
                        || slots[offset + 1] != (int) (keyHigh >>> Integer.SIZE)
                        || slots[offset + 2] != (int) keyLow
                        || slots[offset + 3] != (int) (keyLow >>> Integer.SIZE))) {
            offset += slotLength;
            offset = offset == slotCount * slotLength ? 0 : offset;
        }
        return offset;
    }

    /** Most rows are clear, so a comparison with the previous verdict usually spares the hash of its snapshot. */
    private int internVerdict(VersionedMatch verdict) {
        if (lastReference == FREE
                || !verdicts.get(lastReference - FIRST_VERDICT).equals(verdict)) {
            lastReference = findOrAddVerdict(verdict);
        }
        return lastReference;
    }

    private int findOrAddVerdict(VersionedMatch verdict) {
        Integer reference = referenceByVerdict.get(verdict);
        if (reference != null) {
            return reference;
        }
        verdictBytes += VERDICT_OVERHEAD_BYTES;
        verdictBytes += estimateHeapBytes(verdict.match().match().ruleIds());
        verdictBytes += estimateHeapBytes(verdict.match().match().shadowRuleIds());
        int newReference = FIRST_VERDICT + verdicts.size();
        verdicts.add(verdict);
        referenceByVerdict.put(verdict, newReference);
        return newReference;
    }

    private static long estimateHeapBytes(List<String> ruleIds) {
        return ruleIds.stream()
                .mapToLong(ruleId -> RULE_ID_OVERHEAD_BYTES + (long) Character.BYTES * ruleId.length())
                .sum();
    }

    int[] getSlots() {
        return slots;
    }

    int getRowCount() {
        return rowCount;
    }

    long getHeapBytes() {
        return (long) Integer.BYTES * slots.length + (long) Long.BYTES * keyFilter.length + verdictBytes;
    }
}
