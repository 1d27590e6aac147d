package io.shunt.rules;

import io.shunt.protocol.StepCounter;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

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
    private static final int PROBES_PER_REPORT = 1_024;

    /** The short runs from a token are worth a lookup if this many tokens fit into the longest. */
    private static final int MIN_DENSE_TOKEN_COUNT = 6;

    private static final int STEPS_PER_WINDOW = 6;

    // The kinds of key, after those of the parts.
    private static final int SHORT_KIND = PART_COUNT;
    private static final int SPLIT_KIND = PART_COUNT + 1;
    private static final int KIND_COUNT = PART_COUNT + 2;

    /**
     * A long phrase has two blocks of this many letters: at its start, and after one more letter. One edit leaves the first
     * intact, or else moves the second by at most one letter.
     */
    private static final int BLOCK_LENGTH = 5;

    private static final int SECOND_BLOCK_OFFSET = BLOCK_LENGTH + 1;

    /** A hash rotates by this much for each letter. It is odd, so that 64 letters in a row have distinct rotations. */
    private static final int ROTATION = 7;

    private static final long LETTER_MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** Element {@code i} is the hash of the first {@code i} letters. */
    private long[] prefixHashes = new long[64];

    /** The number of letters before each token, and then that of all. */
    private final IntList tokenOffsets = new IntList();

    /** The offset of each letter that no fuzzy phrase has. A run can have one, which the edit has added. */
    private final IntList foreignOffsets = new IntList();

    /** The long texts of one field are nearly equal, so their dense windows are probed once. See {@link #isRepeatedWindow}. */
    private @Nullable Set<String> probedWindows;

    private int probeCount;

    /** Passes the keys of the blocks of a marked phrase, if it is long. */
    static void forEachBlockKey(CharSequence phrases, int start, int end, IntConsumer action) {
        if (NormalizedText.countLetters(phrases, start, end) <= MAX_SHORT_LENGTH) {
            return;
        }
        long[] hashes = new long[2];
        for (int index = start, offset = 0; offset < SECOND_BLOCK_OFFSET + BLOCK_LENGTH; index++) {
            char character = phrases.charAt(index);
            if (!NormalizedText.isGap(character)) {
                hashes[offset / SECOND_BLOCK_OFFSET] ^=
                        offset == BLOCK_LENGTH ? 0 : hashLetter(character, offset % SECOND_BLOCK_OFFSET);
                offset++;
            }
        }
        action.accept(computeBlockKey(0, hashes[0]));
        action.accept(computeBlockKey(1, hashes[1]));
    }

    /** Passes {@code phrase} once for each of its keys, whose index follows the marker as a control character. */
    static void forEachEditedPhrase(NameScope scope, String phrase, Consumer<String> action) {
        int length = NormalizedText.countLetters(phrase, 0, phrase.length());
        int keyCount = length <= MAX_SHORT_LENGTH ? length + 1 : PART_COUNT;
        for (char keyIndex = 0; keyIndex < keyCount; keyIndex++) {
            action.accept(scope.markPhrase(keyIndex + phrase));
        }
    }

    /**
     * Returns the {@link NameScope#UNSPACED} form of {@code phrase}, with a key that its unedited letters have. The key of a
     * long phrase omits its last third if {@code omitsEnd}, and else its first, so that names with one legal form have distinct keys.
     */
    static String markUnspacedPhrase(String phrase, boolean omitsEnd) {
        var letters = new StringBuilder();
        phrase.chars()
                .filter(character -> !NormalizedText.isGap((char) character))
                .forEach(letter -> letters.append((char) letter));
        int omittedPart = omitsEnd ? PART_COUNT - 1 : 0;
        char keyIndex = (char) (letters.length() <= MAX_SHORT_LENGTH ? letters.length() : omittedPart);
        return NameScope.UNSPACED.markPhrase(keyIndex + letters.toString());
    }

    /** Returns the key of a phrase, from the index after its marker. */
    static int computeKey(NameScope scope, CharSequence phrases, int start, int end) {
        int length = NormalizedText.countLetters(phrases, start, end);
        if (scope == NameScope.SPLIT || scope == NameScope.WIDELY_SPLIT) {
            return computeSplitKey(phrases.subSequence(start, end).toString());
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

    /** The key has only the two tokens at the phrase's hard gap, as {@link #probeSplitNames} expects. */
    private static int computeSplitKey(String phrase) {
        int gap = phrase.indexOf(NormalizedText.HARD_GAP);
        int start = NameEdits.findLastWordStart(phrase, gap);
        int end = NameEdits.findWordEnd(phrase, gap + 1);
        return computeKey(SPLIT_KIND, hashLetters(phrase, start, end, 0, 0), end - start - 1);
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

    /** Adds to {@code keys} a key of each fuzzy phrase of {@code filter} that occurs in one of {@code readings}, and a few others. */
    void collectKeys(NormalizedText[] readings, KeyFilter filter, IntList keys, StepCounter steps) {
        probedWindows = null;
        for (NormalizedText reading : readings) {
            collectKeys(reading, filter, keys, steps);
        }
        probedWindows = null;
    }

    private void collectKeys(NormalizedText text, KeyFilter filter, IntList keys, StepCounter steps) {
        probeRuns(text, /* gapOffset= */ -1, filter, keys, steps);
        NormalizedText inversion = text.findInversion();
        if (inversion != null) {
            int givenNameLength = inversion.length() - text.findComma(0) - 1;
            probeRuns(
                    inversion,
                    inversion.countLetters(0) - inversion.countLetters(givenNameLength),
                    filter,
                    keys,
                    steps);
        }
    }

    /** Probes the runs of tokens that span the gap after {@code gapOffset} letters, or all runs if that is negative. */
    private void probeRuns(NormalizedText text, int gapOffset, KeyFilter filter, IntList keys, StepCounter steps) {
        steps.addSteps(text.length());
        loadText(text, filter.getFuzzyPhrases());
        int tokenCount = tokenOffsets.size() - 1;
        int foreignIndex = 0;
        probeCount = 0;
        for (int first = 0; first < tokenCount && (gapOffset < 0 || tokenOffsets.get(first) < gapOffset); first++) {
            int start = tokenOffsets.get(first);
            while (foreignOffsets.get(foreignIndex) < start) {
                foreignIndex++;
            }
            int maxEnd = Math.min(foreignOffsets.get(foreignIndex + 1), start + filter.getMaxFuzzyLength() + 1);
            if (maxEnd > gapOffset) {
                boolean mayBeLong = maxEnd - start >= MAX_SHORT_LENGTH && startsLongPhrase(start, maxEnd, filter);
                maxEnd = mayBeLong ? maxEnd : Math.min(maxEnd, start + MAX_SHORT_LENGTH + 1);
                boolean mayBeShort = gapOffset >= 0
                        || !isRepeatedWindow(text, first, Math.min(maxEnd, start + MAX_SHORT_LENGTH + 1));
                for (int next = first + 1;
                        (mayBeShort || mayBeLong) && next <= tokenCount && tokenOffsets.get(next) <= maxEnd;
                        next++) {
                    int end = tokenOffsets.get(next);
                    if (mayBeShort && end > gapOffset) {
                        probeShortRun(start, end, filter, keys);
                    }
                    if (mayBeLong && end > gapOffset) {
                        probeLongRun(start, end, filter, keys);
                    }
                }
            }
            if (foreignOffsets.get(foreignIndex) >= tokenOffsets.get(first + 1)) {
                probeSplitNames(first, filter, keys);
            }
            if (probeCount >= PROBES_PER_REPORT) {
                steps.addSteps(probeCount);
                probeCount = 0;
            }
        }
        steps.addSteps(probeCount);
    }

    private void probeSplitNames(int first, KeyFilter filter, IntList keys) {
        int start = tokenOffsets.get(first);
        int innerStart = tokenOffsets.get(first + 1);
        for (int last = first + 2;
                last <= first + 1 + NameEdits.MAX_INNER_TOKEN_COUNT && last + 1 < tokenOffsets.size();
                last++) {
            int innerEnd = tokenOffsets.get(last);
            int end = tokenOffsets.get(last + 1);
            probeKey(
                    computeKey(
                            SPLIT_KIND, getHash(start, innerStart, innerEnd, end), innerStart - start + end - innerEnd),
                    filter,
                    keys);
        }
    }

    private boolean startsLongPhrase(int start, int maxEnd, KeyFilter filter) {
        boolean hasBlock = hasBlock(0, start, filter);
        for (int shift = -1;
                !hasBlock && shift <= 1 && start + SECOND_BLOCK_OFFSET + shift + BLOCK_LENGTH <= maxEnd;
                shift++) {
            hasBlock = hasBlock(1, start + SECOND_BLOCK_OFFSET + shift, filter);
        }
        return hasBlock;
    }

    private boolean hasBlock(int blockIndex, int start, KeyFilter filter) {
        probeCount++;
        int end = start + BLOCK_LENGTH;
        return filter.hasPrefix(computeBlockKey(blockIndex, getHash(start, end, end, end)));
    }

    /** Returns whether many tokens from {@code first} end by {@code maxEnd}, and this field has had the same ones before. */
    private boolean isRepeatedWindow(NormalizedText text, int first, int maxEnd) {
        int next = first + MIN_DENSE_TOKEN_COUNT;
        if (next >= tokenOffsets.size() || tokenOffsets.get(next) > maxEnd) {
            return false;
        }
        while (next + 1 < tokenOffsets.size() && tokenOffsets.get(next + 1) <= maxEnd) {
            next++;
        }
        probeCount += STEPS_PER_WINDOW;
        if (probedWindows == null) {
            probedWindows = new HashSet<>();
        }
        // One gap character precedes each token but the first.
        return !probedWindows.add(text.getPhrase(tokenOffsets.get(first) + first, tokenOffsets.get(next) + next - 1));
    }

    private void probeShortRun(int start, int end, KeyFilter filter, IntList keys) {
        int runLength = end - start;
        if (runLength >= NameEdits.MIN_WORD_LENGTH - 1 && runLength <= MAX_SHORT_LENGTH + 1) {
            probeKey(computeKey(SHORT_KIND, getHash(start, end, end, end), runLength), filter, keys);
            for (int offset = start; offset < end && runLength >= NameEdits.MIN_WORD_LENGTH; offset++) {
                probeKey(computeKey(SHORT_KIND, getHash(start, offset, offset + 1, end), runLength - 1), filter, keys);
            }
        }
    }

    private void probeLongRun(int start, int end, KeyFilter filter, IntList keys) {
        int runLength = end - start;
        for (int length = Math.max(MAX_SHORT_LENGTH + 1, runLength - 1); length <= runLength + 1; length++) {
            for (int part = 0; part < PART_COUNT && filter.getFuzzyPhrases().hasLength(length); part++) {
                long hash =
                        getHash(start, start + getPrefixLength(length, part), end - getSuffixLength(length, part), end);
                probeKey(computeKey(part, hash, length), filter, keys);
            }
        }
    }

    private void probeKey(int key, KeyFilter filter, IntList keys) {
        probeCount++;
        filter.probeKey(key, keys);
    }

    private void loadText(NormalizedText text, FuzzyFilter phrases) {
        if (prefixHashes.length <= text.length()) {
            prefixHashes = Arrays.copyOf(prefixHashes, 2 * text.length());
        }
        tokenOffsets.clear();
        tokenOffsets.add(0);
        foreignOffsets.clear();
        int offset = 0;
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (NormalizedText.isGap(character)) {
                tokenOffsets.add(offset);
            } else {
                if (!phrases.hasLetter(character)) {
                    foreignOffsets.add(offset);
                }
                prefixHashes[offset + 1] = prefixHashes[offset] ^ hashLetter(character, offset);
                offset++;
            }
        }
        tokenOffsets.add(offset);
        // Two sentinels give each token a next and a second foreign letter.
        foreignOffsets.add(offset);
        foreignOffsets.add(offset);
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

    /** The negative length sets these keys apart from those of whole phrases. */
    private static int computeBlockKey(int blockIndex, long hash) {
        return computeKey(blockIndex, hash, -1);
    }

    private static int computeKey(int kind, long hash, int length) {
        return Terms.computeKey(Terms.PARTY, hash + (long) KIND_COUNT * length + kind);
    }
}
