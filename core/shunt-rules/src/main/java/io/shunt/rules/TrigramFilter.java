package io.shunt.rules;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rules out most ASCII text for a few phrases, such as those of one rule change, faster than {@link PhraseSearch} can
 * tokenize it. However a match treats gaps or inverts a name, each token of its phrase occurs in the text without its gaps.
 * So each phrase requires four trigrams of its tokens, one in each lane of a 64-bit mask.
 *
 * <p>Like {@link KeyFilter}, it only ever accepts more, so a reader needs no lock.
 */
final class TrigramFilter {
    private static final int LANE_COUNT = 4;
    private static final int BUCKET_COUNT = Long.SIZE / LANE_COUNT;

    /** With more phrases in a bucket, most text has one of their trigrams in every lane. */
    private static final int MAX_PHRASE_COUNT = 4 * BUCKET_COUNT;

    private static final int TRIGRAM_LENGTH = 3;
    private static final int TABLE_SIZE = 1 << 11;
    static final int TABLE_BYTES = Long.BYTES * TABLE_SIZE;

    /** Three shifts move a character out of the table's index. */
    private static final int HASH_SHIFT = 4;

    /** For each byte, its hash and, in the high half, its shift. It is 0 for a gap, and negative if it needs normalization. */
    private static final int[] CODES = new int[256];

    static {
        for (int character = 0; character < CODES.length; character++) {
            if (character >= 0x80 || Decodings.ASCII_MARKS.indexOf(character) >= 0) {
                CODES[character] = Integer.MIN_VALUE;
            } else if (Character.isLetterOrDigit(character)) {
                CODES[character] =
                        HASH_SHIFT << Short.SIZE | (Terms.mix(Character.toLowerCase(character)) & (TABLE_SIZE - 1));
            }
        }
    }

    private long @Nullable [] maskByHash;
    private int phraseCount;
    private boolean acceptsAll;

    /** Adds the phrase in a range of {@code phrases}. */
    void addPhrase(CharSequence phrases, int start, int end) {
        if (acceptsAll) {
            return;
        }
        List<Integer> trigramStarts = selectTrigrams(phrases, start, end);
        if (trigramStarts.isEmpty() || phraseCount == MAX_PHRASE_COUNT) {
            acceptsAll = true;
            return;
        }
        long[] masks = maskByHash == null ? new long[TABLE_SIZE] : maskByHash;
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            int trigramStart = trigramStarts.get(lane % trigramStarts.size());
            int hash = 0;
            for (int index = trigramStart; index < trigramStart + TRIGRAM_LENGTH; index++) {
                // ASCII text matches no other character, so any code may stand for it.
                hash = hash << HASH_SHIFT ^ CODES[phrases.charAt(index) & 0x7F];
            }
            masks[hash & (TABLE_SIZE - 1)] |= 1L << (lane * BUCKET_COUNT + phraseCount % BUCKET_COUNT);
        }
        maskByHash = masks;
        phraseCount++;
    }

    /** Returns the start of each token's first trigram, and then that of each token's last. */
    private static List<Integer> selectTrigrams(CharSequence phrases, int start, int end) {
        List<Integer> firstStarts = new ArrayList<>();
        List<Integer> lastStarts = new ArrayList<>();
        for (int index = start, tokenStart = start; index <= end; index++) {
            if (index == end || NormalizedText.isGap(phrases.charAt(index))) {
                if (index - tokenStart >= TRIGRAM_LENGTH) {
                    firstStarts.add(tokenStart);
                    lastStarts.add(index - TRIGRAM_LENGTH);
                }
                tokenStart = index + 1;
            }
        }
        firstStarts.addAll(lastStarts);
        return firstStarts;
    }

    /** Returns false only if no phrase occurs in the UTF-8 text from {@code start} to {@code end}. */
    boolean mayOccur(byte[] bytes, int start, int end) {
        long[] masks = maskByHash;
        if (acceptsAll || masks == null) {
            return acceptsAll;
        }
        int allCodes = 0;
        int hash = 0;
        long found = 0;
        for (int index = start; index < end; index++) {
            int code = CODES[bytes[index] & 0xFF];
            allCodes |= code;
            hash = hash << (code >>> Short.SIZE) ^ code;
            found |= masks[hash & (masks.length - 1)];
        }
        found &= found >>> Integer.SIZE;
        return allCodes < 0 || (found & found >>> BUCKET_COUNT) != 0;
    }
}
