package io.shunt.rules;

/**
 * The letters and lengths of the fuzzy phrases of a {@link KeyFilter}, by which {@link FuzzySearch} rules out most runs of
 * tokens before it probes their keys. Like that filter, it only ever accepts more, so a reader needs no lock.
 */
final class FuzzyFilter {
    /** Letters and lengths are stored modulo this, which only adds false positives. */
    private static final int BIT_COUNT = 1 << 12;

    static final int TABLE_BYTES = 2 * BIT_COUNT / Byte.SIZE;

    private final long[] letterBits = new long[BIT_COUNT / Long.SIZE];
    private final long[] lengthBits = new long[BIT_COUNT / Long.SIZE];
    private int maxLength;

    /** Adds the phrase in a range of {@code phrases}. */
    void addPhrase(CharSequence phrases, int start, int end) {
        int length = 0;
        for (int index = start; index < end; index++) {
            char character = phrases.charAt(index);
            if (!NormalizedText.isGap(character)) {
                setBit(letterBits, getLetterIndex(character));
                length++;
            }
        }
        setBit(lengthBits, length);
        maxLength = Math.max(maxLength, length);
    }

    boolean hasLetter(char letter) {
        return hasBit(letterBits, getLetterIndex(letter));
    }

    /** Returns whether a phrase may have {@code length} letters. */
    boolean hasLength(int length) {
        return hasBit(lengthBits, length);
    }

    /** Returns the most letters of a phrase, or 0 if there is none. */
    int getMaxLength() {
        return maxLength;
    }

    /** No other letter shares the index of an ASCII one. */
    private static int getLetterIndex(char letter) {
        return letter < 0x80 ? letter : letter | BIT_COUNT / 2;
    }

    private static void setBit(long[] bits, int index) {
        bits[(index & (BIT_COUNT - 1)) / Long.SIZE] |= 1L << index;
    }

    private static boolean hasBit(long[] bits, int index) {
        return (bits[(index & (BIT_COUNT - 1)) / Long.SIZE] & 1L << index) != 0;
    }
}
