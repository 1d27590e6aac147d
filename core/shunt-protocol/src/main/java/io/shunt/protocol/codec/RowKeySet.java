package io.shunt.protocol.codec;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A set of row keys without an object for each. Not thread-safe. */
public final class RowKeySet {
    private static final int MAX_PENDING_WORD_COUNT = 2_048;

    /** The halves of each key, in order of insertion. */
    private long[] keys = new long[256];

    /** An open-addressing table of indexes into {@link #keys}, plus 1. It is at most a quarter full. */
    private int[] slots = new int[2 * keys.length];

    private int wordCount;

    /** The keys from this index are pending: they are not in the table, and may be duplicates. */
    private int indexedWordCount;

    /** Returns whether the key is new. */
    public boolean add(long keyHigh, long keyLow) {
        int previousSize = size();
        append(keyHigh, keyLow);
        return size() > previousSize;
    }

    /** Like {@link #add}, but it probes the table for many keys in one loop, in which their cache misses overlap. */
    public void append(long keyHigh, long keyLow) {
        if (wordCount == keys.length) {
            keys = Arrays.copyOf(keys, 2 * wordCount);
            slots = new int[2 * keys.length];
            indexedWordCount = 0;
        }
        keys[wordCount++] = keyHigh;
        keys[wordCount++] = keyLow;
        if (wordCount - indexedWordCount >= MAX_PENDING_WORD_COUNT) {
            indexPendingKeys();
        }
    }

    private void indexPendingKeys() {
        int end = indexedWordCount;
        for (int index = end; index < wordCount; index += 2) {
            long keyHigh = keys[index];
            long keyLow = keys[index + 1];
            int slot = findSlot(keyHigh, keyLow);
            if (slots[slot] == 0) {
                slots[slot] = end + 1;
                keys[end++] = keyHigh;
                keys[end++] = keyLow;
            }
        }
        wordCount = end;
        indexedWordCount = end;
    }

    private int findSlot(long keyHigh, long keyLow) {
        int slot = (int) keyHigh & (slots.length - 1);
        while (slots[slot] != 0 && (keys[slots[slot] - 1] != keyHigh || keys[slots[slot]] != keyLow)) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }

    /** Adds the keys that {@link RowKeyList#encode} returned. */
    public void addAll(ByteString encodedKeys) {
        for (ByteBuffer buffer = encodedKeys.asReadOnlyByteBuffer(); buffer.hasRemaining(); ) {
            append(buffer.getLong(), buffer.getLong());
        }
    }

    public int size() {
        indexPendingKeys();
        return wordCount / 2;
    }

    public void clear() {
        Arrays.fill(slots, 0);
        wordCount = 0;
        indexedWordCount = 0;
    }
}
