package io.shunt.protocol.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shunt.protocol.wire.ScanDigest;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Row keys, of which few are repeated. It finds the repeats with two bitmaps that stay in a core's cache, where a {@link RowKeySet}
 * would miss it for each key. Not thread-safe.
 */
public final class RowKeyList {
    private static final int BITS_PER_KEY = 64;

    /** The halves of each key. */
    private long[] keys = new long[256];

    private int wordCount;
    /** For each hash, a bit in an even word if a key has it, and in the following word if several have. */
    private long[] bitmaps = {};

    private final RowKeySet collidingKeys = new RowKeySet();

    public void append(long keyHigh, long keyLow) {
        reserveKeys(1);
        keys[wordCount++] = keyHigh;
        keys[wordCount++] = keyLow;
    }

    /** Appends the keys of {@code columns} at the first {@code count} of {@code rowIndexes}. */
    public void appendRows(ScanColumns columns, int[] rowIndexes, int count) {
        reserveKeys(count);
        for (int index = 0; index < count; index++) {
            keys[wordCount + 2 * index] = columns.getKeyHigh(rowIndexes[index]);
            keys[wordCount + 2 * index + 1] = columns.getKeyLow(rowIndexes[index]);
        }
        wordCount += 2 * count;
    }

    /** A log can have one row very many times, so the repeats are removed before the array grows. */
    private void reserveKeys(int count) {
        if (wordCount + 2 * count > keys.length) {
            removeRepeats();
            int length = 2 * (wordCount + 2 * count);
            keys = length > keys.length ? Arrays.copyOf(keys, length) : keys;
        }
    }

    /** Keeps the first copy of each key. */
    public void removeRepeats() {
        int pairCount = Integer.highestOneBit(wordCount / 2 * BITS_PER_KEY / Long.SIZE + 1);
        if (bitmaps.length < 2 * pairCount) {
            bitmaps = new long[2 * pairCount];
        }
        Arrays.fill(bitmaps, 0, 2 * pairCount, 0);
        markHashes(pairCount);
        collidingKeys.clear();
        int end = 0;
        for (int index = 0; index < wordCount; index += 2) {
            long keyHigh = keys[index];
            long keyLow = keys[index + 1];
            if ((bitmaps[getPairOffset(keyHigh, pairCount) + 1] & 1L << keyHigh) == 0
                    || collidingKeys.add(keyHigh, keyLow)) {
                keys[end++] = keyHigh;
                keys[end++] = keyLow;
            }
        }
        wordCount = end;
    }

    private void markHashes(int pairCount) {
        for (int index = 0; index < wordCount; index += 2) {
            int offset = getPairOffset(keys[index], pairCount);
            long bit = 1L << keys[index];
            bitmaps[offset + 1] |= bitmaps[offset] & bit;
            bitmaps[offset] |= bit;
        }
    }

    /** A shift by the key takes its lowest 6 bits. */
    private static int getPairOffset(long keyHigh, int pairCount) {
        return 2 * ((int) (keyHigh >>> 6) & (pairCount - 1));
    }

    /** Counts the repeats too, until they are removed. */
    public int size() {
        return wordCount / 2;
    }

    /** Returns the keys for {@link RowKeySet#addAll}. */
    public ByteString encode() {
        ByteBuffer buffer = ByteBuffer.allocate(wordCount * Long.BYTES);
        buffer.asLongBuffer().put(keys, 0, wordCount);
        return UnsafeByteOperations.unsafeWrap(buffer.array());
    }

    /** The digest has no sum of the low halves, which the index of a scan store lacks. */
    public ScanDigest computeDigest() {
        long keyHighSum = 0;
        for (int index = 0; index < wordCount; index += 2) {
            keyHighSum += keys[index];
        }
        return ScanDigest.newBuilder()
                .setRowCount(size())
                .setKeyHighSum(keyHighSum)
                .build();
    }

    public void clear() {
        wordCount = 0;
    }
}
