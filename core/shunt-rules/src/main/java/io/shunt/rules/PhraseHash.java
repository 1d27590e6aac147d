package io.shunt.rules;

/**
 * The hash of a run of tokens: their concatenated symbols, folded into eight bytes with XOR. It skips gaps, so every
 * spelling that can match a phrase has that phrase's hash. A symbol is a lower-case ASCII letter or a digit, so the hash
 * of an ASCII token is one or two loads. Any other character stands for three symbols.
 */
final class PhraseHash {
    static final int MAX_SYMBOLS_PER_CHARACTER = 3;

    /**
     * {@link KeyFilter} marks each prefix of a phrase whose length is a multiple of this. A search can then abandon a run of
     * soft gaps, such as Chinese text, long before the length of the longest phrase.
     */
    private static final int BLOCK_LENGTH = 16;

    private long hash;
    private int length;
    private int gapCount;

    /** Returns the hash of two adjacent runs. */
    static long concatenate(long firstHash, int firstLength, long secondHash) {
        return firstHash ^ Long.rotateLeft(secondHash, Byte.SIZE * firstLength);
    }

    static int computeKey(int kind, long hash, int length) {
        return Terms.computeKey(kind, hash + length);
    }

    static PhraseHash of(String phrase) {
        var hash = new PhraseHash();
        for (int index = 0; index < phrase.length(); index++) {
            hash.append(phrase.charAt(index));
        }
        return hash;
    }

    /** Returns the key of a {@link NameScope#TRUNCATED} phrase, which depends only on its first 16 symbols. */
    static int computeTruncatedKey(CharSequence phrases, int start, int end) {
        long hash = 0;
        int symbolCount = 0;
        for (int index = start; index < end; index++) {
            char character = phrases.charAt(index);
            for (int symbols = NormalizedText.isGap(character) ? 0 : getSymbols(character);
                    symbols != 0 && symbolCount < NameScope.MIN_TRUNCATED_LETTER_COUNT;
                    symbols >>>= Byte.SIZE) {
                hash = concatenate(hash, symbolCount++, symbols & 0xFF);
            }
        }
        return computeTruncatedKey(hash);
    }

    /** The negative length sets these keys apart from those of whole phrases. */
    static int computeTruncatedKey(long hash) {
        return computeKey(Terms.PARTY, hash, Integer.MIN_VALUE);
    }

    /** Returns the key of a whole description, which its tokens do not have as a run in a longer one. */
    static int computeDescriptionKey(long hash, int length) {
        return computeKey(Terms.KEYWORD, hash, Integer.MIN_VALUE + length);
    }

    /** Returns whether {@code nextLength} symbols, which must fit in a word, complete a block after {@code length}. */
    static boolean completesBlock(int length, int nextLength) {
        return (length & (BLOCK_LENGTH - 1)) + nextLength >= BLOCK_LENGTH && nextLength <= Long.BYTES;
    }

    /** Returns the key of a run and those of {@code nextSymbols} that complete its block. */
    static int computeBlockKey(int kind, long hash, int length, long nextSymbols) {
        int symbolCount = BLOCK_LENGTH - (length & (BLOCK_LENGTH - 1));
        long symbols = nextSymbols & (-1L >>> (Long.SIZE - Byte.SIZE * symbolCount));
        return computeKey(kind, concatenate(hash, length, symbols), length + symbolCount);
    }

    /** Returns the symbols of a folded token character, with the first in the lowest byte. */
    static int getSymbols(char folded) {
        if (folded < 0x80) {
            return folded;
        }
        return toSymbol(folded) | toSymbol(folded >> 5) << 8 | toSymbol(folded >> 10) << 16;
    }

    private static int toSymbol(int bits) {
        return Character.forDigit(bits & 31, Character.MAX_RADIX);
    }

    /** Appends one character of a phrase. */
    void append(char folded) {
        if (NormalizedText.isGap(folded)) {
            gapCount++;
        } else {
            hash = concatenate(hash, length, getSymbols(folded));
            length += countSymbols(folded);
        }
    }

    void prepend(char folded) {
        if (!NormalizedText.isGap(folded)) {
            hash = concatenate(getSymbols(folded), countSymbols(folded), hash);
            length += countSymbols(folded);
        }
    }

    static int countSymbols(char folded) {
        return folded < 0x80 ? 1 : MAX_SYMBOLS_PER_CHARACTER;
    }

    /** Returns the number of symbols. */
    int getLength() {
        return length;
    }

    /** Returns the number of prefixes that {@link KeyFilter} marks for the appended characters. */
    int countPrefixes() {
        return gapCount + length / BLOCK_LENGTH;
    }

    int getKey(int kind) {
        return computeKey(kind, hash, length);
    }

    /** Returns the key of the appended characters as a phrase of {@code scope}. */
    int getPhraseKey(int kind, NameScope scope) {
        return scope.isWholeDescription(kind) ? computeDescriptionKey(hash, length) : getKey(kind);
    }

    /** Like {@link #computeBlockKey}, for this run and its next character. */
    int getBlockKey(int kind, char next) {
        return computeBlockKey(kind, hash, length, getSymbols(next));
    }

    /** Returns the key of this run followed by {@code next}. */
    int getKey(int kind, PhraseHash next) {
        return computeKey(kind, concatenate(hash, length, next.hash), length + next.length);
    }
}
