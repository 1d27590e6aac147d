package io.shunt.rules;

import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Finds the keys of the fuzzy phrases that can occur in a name. A phrase has several keys, of which one edit leaves at least
 * one intact. A short phrase has a key for its letters and for each deletion of one. A long phrase has a key for its length
 * and each two of its thirds. See journal/decisions/fuzzy-names.md.
 *
 * <p>An instance holds reusable buffers, and is not thread-safe.
 */
final class FuzzySearch {
    /** Two thirds of a shorter phrase would be common letters. */
    private static final int MAX_SHORT_LENGTH = 11;

    private static final int PART_COUNT = 3;

    // The kinds of key, after those of the parts.
    private static final int SHORT_KIND = PART_COUNT;
    private static final int SPLIT_KIND = PART_COUNT + 1;
    private static final int KIND_COUNT = PART_COUNT + 2;

    /** A hash rotates by this much for each letter. It is odd, so that 64 letters in a row have distinct rotations. */
    private static final int ROTATION = 7;

    private static final long LETTER_MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** Element {@code i} is the hash of the first {@code i} letters. */
    private long[] prefixHashes = new long[64];

    /** The number of letters before each token, and then that of all. */
    private final IntList tokenOffsets = new IntList();

    /** Passes {@code phrase} once for each of its keys, whose index follows the marker as a control character. */
    static void forEachEditedPhrase(String phrase, Consumer<String> action) {
        int length = NormalizedText.countLetters(phrase, 0, phrase.length());
        int keyCount = length <= MAX_SHORT_LENGTH ? length + 1 : PART_COUNT;
        for (char keyIndex = 0; keyIndex < keyCount; keyIndex++) {
            action.accept(NameScope.EDITED.markPhrase(keyIndex + phrase));
        }
    }

    /** Returns the key of a phrase, from the index after its marker. */
    static int computeKey(NameScope scope, CharSequence phrases, int start, int end) {
        int length = NormalizedText.countLetters(phrases, start, end);
        if (scope == NameScope.SPLIT) {
            return computeKey(SPLIT_KIND, hashLetters(phrases, start, end, 0, 0), length);
        }
        int keyIndex = phrases.charAt(start);
        if (length <= MAX_SHORT_LENGTH) {
            long hash = hashLetters(phrases, start, end, keyIndex, keyIndex + 1);
            return computeKey(SHORT_KIND, hash, keyIndex < length ? length - 1 : length);
        }
        long hash = hashLetters(
                phrases, start, end, getPrefixLength(length, keyIndex), length - getSuffixLength(length, keyIndex));
        return computeKey(keyIndex, hash, length);
    }

    /** Returns the hash of a phrase's letters without those from {@code omittedStart} to {@code omittedEnd}. */
    private static long hashLetters(CharSequence phrases, int start, int end, int omittedStart, int omittedEnd) {
        long hash = 0;
        int offset = 0;
        int hashedCount = 0;
        for (int index = start; index < end; index++) {
            char character = phrases.charAt(index);
            if (!NormalizedText.isGap(character)) {
                if (offset < omittedStart || offset >= omittedEnd) {
                    hash ^= hashLetter(character, hashedCount++);
                }
                offset++;
            }
        }
        return hash;
    }

    /** Adds to {@code keys} a key of each fuzzy phrase of {@code filter} that occurs in {@code text}, and a few others. */
    void collectKeys(NormalizedText text, KeyFilter filter, IntList keys) {
        probeRuns(text, /* gapOffset= */ -1, filter, keys);
        NormalizedText inversion = text.findInversion();
        if (inversion != null) {
            int givenNameLength = inversion.length() - text.findComma(0) - 1;
            probeRuns(inversion, inversion.countLetters(0) - inversion.countLetters(givenNameLength), filter, keys);
        }
    }

    /** Probes the runs of tokens that span the gap after {@code gapOffset} letters, or all runs if that is negative. */
    private void probeRuns(NormalizedText text, int gapOffset, KeyFilter filter, IntList keys) {
        loadText(text);
        int tokenCount = tokenOffsets.size() - 1;
        int maxLength = filter.getMaxFuzzyLength() + 1;
        for (int first = 0; first < tokenCount && (gapOffset < 0 || tokenOffsets.get(first) < gapOffset); first++) {
            int start = tokenOffsets.get(first);
            for (int next = first + 1; next <= tokenCount && tokenOffsets.get(next) - start <= maxLength; next++) {
                if (tokenOffsets.get(next) > gapOffset) {
                    probeRun(start, tokenOffsets.get(next), filter, keys);
                }
            }
            if (first + 2 < tokenCount) {
                int middleStart = tokenOffsets.get(first + 1);
                int middleEnd = tokenOffsets.get(first + 2);
                int end = tokenOffsets.get(first + 3);
                int length = middleStart - start + end - middleEnd;
                filter.probeKey(computeKey(SPLIT_KIND, getHash(start, middleStart, middleEnd, end), length), keys);
            }
        }
    }

    private void probeRun(int start, int end, KeyFilter filter, IntList keys) {
        int runLength = end - start;
        if (runLength >= NameEdits.MIN_WORD_LENGTH - 1 && runLength <= MAX_SHORT_LENGTH + 1) {
            filter.probeKey(computeKey(SHORT_KIND, getHash(start, end, end, end), runLength), keys);
            for (int offset = start; offset < end && runLength >= NameEdits.MIN_WORD_LENGTH; offset++) {
                filter.probeKey(computeKey(SHORT_KIND, getHash(start, offset, offset + 1, end), runLength - 1), keys);
            }
        }
        for (int length = Math.max(MAX_SHORT_LENGTH + 1, runLength - 1); length <= runLength + 1; length++) {
            for (int part = 0; part < PART_COUNT; part++) {
                long hash =
                        getHash(start, start + getPrefixLength(length, part), end - getSuffixLength(length, part), end);
                filter.probeKey(computeKey(part, hash, length), keys);
            }
        }
    }

    private void loadText(NormalizedText text) {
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

    /** Returns the hash of a range of the text's letters without those from {@code omittedStart} to {@code omittedEnd}. */
    private long getHash(int start, int omittedStart, int omittedEnd, int end) {
        long suffix =
                Long.rotateRight(prefixHashes[omittedEnd] ^ prefixHashes[end], ROTATION * (omittedEnd - omittedStart));
        return Long.rotateRight(prefixHashes[start] ^ prefixHashes[omittedStart] ^ suffix, ROTATION * start);
    }

    private static long hashLetter(char letter, int offset) {
        return Long.rotateLeft(letter * LETTER_MULTIPLIER, ROTATION * offset);
    }

    /** Returns the number of letters before a part. */
    private static int getPrefixLength(int length, int part) {
        return part * length / PART_COUNT;
    }

    /** Returns the number of letters after a part and the next letter, which a transposition may change too. */
    private static int getSuffixLength(int length, int part) {
        return Math.max(0, length - getPrefixLength(length, part + 1) - 1);
    }

    private static int computeKey(int kind, long hash, int length) {
        return Terms.computeKey(Terms.PARTY, hash + (long) KIND_COUNT * length + kind);
    }
}
