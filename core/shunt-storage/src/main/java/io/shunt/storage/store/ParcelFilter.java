package io.shunt.storage.store;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A Bloom filter of the {@linkplain ParcelHash parcel hashes} in one segment. All bits of a hash are in one word. */
final class ParcelFilter {
    /** A full segment has about 10,000 parcels, which gives 0.5% of false positives. */
    private static final int WORD_COUNT = 1 << 11;

    private static final int BITS_PER_HASH = 6;

    /** Until they would take more memory than the filter, the hashes themselves. */
    private int[] hashes = {};

    private int hashCount;
    private long @Nullable [] words;

    void add(int hash) {
        if (words != null) {
            words[hash & (WORD_COUNT - 1)] |= computeBits(hash);
        } else if (hashCount == 2 * WORD_COUNT) {
            convertToWords();
            add(hash);
        } else {
            if (hashCount == hashes.length) {
                hashes = Arrays.copyOf(hashes, Math.max(16, 2 * hashCount));
            }
            hashes[hashCount++] = hash;
        }
    }

    void addAll(ParcelFilter other) {
        for (int index = 0; index < other.hashCount; index++) {
            add(other.hashes[index]);
        }
        if (other.words != null) {
            long[] ownWords = words != null ? words : convertToWords();
            for (int index = 0; index < WORD_COUNT; index++) {
                ownWords[index] |= other.words[index];
            }
        }
    }

    boolean mayContain(int hash) {
        if (words != null) {
            return (~words[hash & (WORD_COUNT - 1)] & computeBits(hash)) == 0;
        }
        for (int index = 0; index < hashCount; index++) {
            if (hashes[index] == hash) {
                return true;
            }
        }
        return false;
    }

    private long[] convertToWords() {
        long[] newWords = new long[WORD_COUNT];
        words = newWords;
        for (int index = 0; index < hashCount; index++) {
            add(hashes[index]);
        }
        hashes = new int[0];
        hashCount = 0;
        return newWords;
    }

    private static long computeBits(int hash) {
        long indexes = hash * 0x9E37_79B9_7F4A_7C15L;
        long bits = 0;
        for (int count = 1; count <= BITS_PER_HASH; count++) {
            bits |= 1L << (indexes >>> (Long.SIZE - 6 * count));
        }
        return bits;
    }
}
