package io.shunt.rules;

import java.util.Arrays;

/**
 * Finds the keys of the fuzzy phrases that can occur in a name. One edit leaves the first or the second half of a phrase's
 * letters intact, and changes their number by at most one. So a phrase has a key for each half, and each run of tokens
 * takes six probes. See journal/decisions/fuzzy-names.md.
 *
 * <p>An instance holds reusable buffers, and is not thread-safe.
 */
final class FuzzySearch {
    /** A hash rotates by this much for each letter. It is odd, so that 64 letters in a row have distinct rotations. */
    private static final int ROTATION = 7;

    private static final long LETTER_MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** Element {@code i} is the hash of the first {@code i} letters. */
    private long[] prefixHashes = new long[64];

    /** The number of letters before each token, and then that of all. */
    private final IntList tokenOffsets = new IntList();

    /** Returns the key of an unmarked phrase with one of the fuzzy scopes. */
    static int computeKey(NameScope scope, CharSequence phrases, int start, int end) {
        int length = NormalizedText.countLetters(phrases, start, end);
        int hashedCount = scope == NameScope.SPLIT ? length : getHalfLength(length);
        int firstOffset = scope == NameScope.EDITED_START ? length - hashedCount : 0;
        long hash = 0;
        for (int index = start, offset = 0; offset < firstOffset + hashedCount; index++) {
            if (!NormalizedText.isGap(phrases.charAt(index))) {
                hash ^= offset < firstOffset ? 0 : hashLetter(phrases.charAt(index), offset - firstOffset);
                offset++;
            }
        }
        return computeKey(scope, hash, length);
    }

    /** Adds to {@code keys} the key of each fuzzy phrase of {@code filter} that occurs in {@code text}, and a few others. */
    void collectKeys(NormalizedText text, KeyFilter filter, IntList keys) {
        hashLetters(text);
        int tokenCount = tokenOffsets.size() - 1;
        int maxLength = filter.getMaxFuzzyLength();
        for (int first = 0; first < tokenCount; first++) {
            int start = tokenOffsets.get(first);
            for (int next = first + 1; next <= tokenCount && tokenOffsets.get(next) - start <= maxLength + 1; next++) {
                int end = tokenOffsets.get(next);
                for (int length = Math.max(NameEdits.MIN_WORD_LENGTH, end - start - 1);
                        length <= end - start + 1;
                        length++) {
                    int halfLength = getHalfLength(length);
                    filter.probeKey(computeKey(NameScope.EDITED_END, getHash(start, start + halfLength), length), keys);
                    filter.probeKey(computeKey(NameScope.EDITED_START, getHash(end - halfLength, end), length), keys);
                }
            }
            if (first + 2 < tokenCount) {
                int firstLength = tokenOffsets.get(first + 1) - start;
                int lastStart = tokenOffsets.get(first + 2);
                int lastEnd = tokenOffsets.get(first + 3);
                long hash = getHash(start, start + firstLength)
                        ^ Long.rotateLeft(getHash(lastStart, lastEnd), ROTATION * firstLength);
                filter.probeKey(computeKey(NameScope.SPLIT, hash, firstLength + lastEnd - lastStart), keys);
            }
        }
    }

    private void hashLetters(NormalizedText text) {
        if (prefixHashes.length <= text.length()) {
            prefixHashes = Arrays.copyOf(prefixHashes, 2 * text.length());
        }
        tokenOffsets.clear();
        tokenOffsets.add(0);
        int offset = 0;
        for (int index = 0; index < text.length(); index++) {
            if (NormalizedText.isGap(text.charAt(index))) {
                tokenOffsets.add(offset);
            } else {
                prefixHashes[offset + 1] = prefixHashes[offset] ^ hashLetter(text.charAt(index), offset);
                offset++;
            }
        }
        tokenOffsets.add(offset);
    }

    /** Returns the hash of a range of the letters, as if they were the first. */
    private long getHash(int start, int end) {
        return Long.rotateRight(prefixHashes[start] ^ prefixHashes[end], ROTATION * start);
    }

    private static long hashLetter(char letter, int offset) {
        return Long.rotateLeft(letter * LETTER_MULTIPLIER, ROTATION * offset);
    }

    /** A letter lies between the halves, so that no transposition changes both. */
    private static int getHalfLength(int length) {
        return (length - 1) / 2;
    }

    private static int computeKey(NameScope scope, long hash, int length) {
        int scopeIndex = scope == NameScope.EDITED_END ? 1 : scope == NameScope.EDITED_START ? 2 : 3;
        return Terms.computeKey(Terms.PARTY, hash + 4L * length + scopeIndex);
    }
}
