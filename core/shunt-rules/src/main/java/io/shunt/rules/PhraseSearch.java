package io.shunt.rules;

import io.shunt.api.Limits;
import io.shunt.protocol.codec.ScanFields;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Finds the keys of the phrases that can occur in a scan's text. This is the only work on the text of a scan that has no
 * candidate rule, so it reads eight bytes at a time, avoids data-dependent branches, and decodes only text that is not
 * ASCII or can be read in several ways. It may take a hard gap for a soft one, or split a token with a soft gap,
 * since either only adds keys.
 *
 * <p>An instance holds reusable buffers, and is not thread-safe.
 */
final class PhraseSearch {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long EACH_BYTE = 0x0101010101010101L;
    private static final long HIGH_BITS = EACH_BYTE << 7;
    private static final long AMPERSANDS = '&' * EACH_BYTE;

    /** With these bits set, one comparison finds the four characters that end at {@code ?}, or at {@code _}. */
    private static final long LOW_BITS = 3 * EACH_BYTE;

    /** Digits have this bit too. */
    private static final long LOWER_CASE_BITS = 0x20 * EACH_BYTE;

    /** The bytes that one mask classifies. The mask needs a zero bit after them. */
    private static final int WINDOW_LENGTH = 56;

    private static final int MAX_LATIN_TEXT_BYTES = 2 * Limits.MAX_SCAN_FIELD_LENGTH;

    /** Element {@code i} selects the first {@code i - 8} bytes of a word. */
    private static final long[] BYTE_MASKS = new long[128];

    // A token's descriptor is its length and its link to the previous token of its field.
    private static final int LENGTH_MASK = 0xFF;
    private static final int FOLLOWS_TOKEN_BIT = 8;
    private static final int FOLLOWS_SOFT_GAP_BIT = 9;

    private static final boolean[] IS_TOKEN_BYTE = new boolean[0x80];

    static {
        for (int character = 0; character < IS_TOKEN_BYTE.length; character++) {
            IS_TOKEN_BYTE[character] = findTokenBytes(character) != 0;
        }
        Arrays.setAll(BYTE_MASKS, index -> index >= 16 ? -1L : (1L << (Byte.SIZE * Math.max(0, index - 8))) - 1);
    }

    private final byte[] latinText = new byte[1 + MAX_LATIN_TEXT_BYTES + ScanFields.PADDING_BYTES];

    /** The hash and the descriptor of each token. */
    private long[] tokens = new long[128];

    private int tokenCount;

    /** Whether the current field is long enough to be the start of a longer name. */
    private boolean mayBeTruncated;

    /** Bit {@code i % 64} is set if a phrase can start with token {@code i} and the next. */
    private long runStartMask;

    /** Adds to each field's {@code phraseKeys} the key of each phrase of {@code filter} that occurs, and a few others. */
    void collectKeys(ScanFields scan, FieldText[] fields, KeyFilter filter) {
        tokenCount = 0;
        runStartMask = 0;
        int firstFieldEnd = addField(scan, fields[0], filter);
        int secondFieldEnd = addField(scan, fields[1], filter);
        addField(scan, fields[2], filter);
        tokens[2 * tokenCount + 1] = 0;
        for (long mask = runStartMask; mask != 0; mask &= mask - 1) {
            int start = Long.numberOfTrailingZeros(mask);
            do {
                FieldText field = fields[((firstFieldEnd - 1 - start) >>> 31) + ((secondFieldEnd - 1 - start) >>> 31)];
                field.getSteps().addSteps(probeRuns(field.kind, start, filter, field.phraseKeys));
                start += Long.SIZE;
            } while (start < tokenCount);
        }
    }

    /** Returns the index after the field's last token. */
    private int addField(ScanFields scan, FieldText field, KeyFilter filter) {
        int start = scan.getStart(field.fieldNumber);
        int end = scan.getEnd(field.fieldNumber);
        mayBeTruncated = filter.hasLongName() && field.mayBeTruncated(end - start);
        if (!filter.getTrigrams(field.kind).mayOccur(scan.getBytes(), start, end)) {
            return tokenCount;
        }
        int firstToken = tokenCount;
        boolean isAscii = addAsciiText(field.kind, scan.getBytes(), start, end, filter, field.phraseKeys);
        if (!(isAscii || addLatinText(field.kind, scan.getBytes(), start, end, filter, field.phraseKeys))
                || (field.hasNameSpellings()
                        && (mayHaveInitial(firstToken, isAscii && end - start <= WINDOW_LENGTH)
                                || JoinedForms.mayHaveForm(scan.getBytes(), start, end)))) {
            addReadings(scan, field, filter);
        }
        return tokenCount;
    }

    /** If {@code hasExactTokens}, the stored tokens from {@code firstToken} are the words that {@link MiddleInitials} sees. */
    private boolean mayHaveInitial(int firstToken, boolean hasExactTokens) {
        for (int token = firstToken; token < tokenCount; token++) {
            if ((tokens[2 * token + 1] & LENGTH_MASK) == 1
                    && (!hasExactTokens
                            || (token > firstToken
                                    && token + 1 < tokenCount
                                    && (tokens[2 * token + 3] & LENGTH_MASK) > 1))) {
                return true;
            }
        }
        return false;
    }

    /** Like {@link #addAsciiText}, but also takes two-byte characters that read as one ASCII character, such as "é". */
    private boolean addLatinText(int kind, byte[] bytes, int start, int end, KeyFilter filter, IntList keys) {
        if (end - start > MAX_LATIN_TEXT_BYTES) {
            return false;
        }
        int asciiEnd = 1;
        for (int index = start; index < end; index++) {
            int character = bytes[index];
            // Two such characters in a row may be misdecoded UTF-8.
            if ((character & 0xE0) == 0xC0 && (index == start || bytes[index - 1] >= 0)) {
                character = CharacterFolding.foldToAscii((character & 0x1F) << 6 | (bytes[++index] & 0x3F));
            }
            if (character < 0) {
                return false;
            }
            latinText[asciiEnd++] = (byte) character;
        }
        return addAsciiText(kind, latinText, 1, asciiEnd, filter, keys);
    }

    private void addReadings(ScanFields scan, FieldText field, KeyFilter filter) {
        for (NormalizedText reading : field.getReadings(scan)) {
            field.getSteps().addSteps(reading.length());
            byte[] symbols = toSymbols(reading);
            addAsciiText(field.kind, symbols, 1, symbols.length - ScanFields.PADDING_BYTES, filter, field.phraseKeys);
            if (field.kind == Terms.PARTY) {
                probeInvertedNames(reading, filter, field);
            }
        }
    }

    /** Probes each prefix of a phrase that follows a comma, continued by the tokens that precede that comma. */
    private static void probeInvertedNames(NormalizedText text, KeyFilter filter, FieldText field) {
        for (int start = 0, comma; (comma = text.findComma(start)) < text.length(); start = comma + 1) {
            var givenName = new PhraseHash();
            int end = text.findComma(comma + 1);
            for (int index = comma + 1; index < end && givenName.getLength() < filter.getMaxPhraseLength(); index++) {
                givenName.append(text.charAt(index));
                if (text.isTokenEnd(index + 1) && filter.hasPrefix(givenName.getKey(Terms.PARTY))) {
                    field.getSteps().addSteps(Math.min(comma - start, filter.getMaxPhraseLength()));
                    probeFamilyNames(givenName, text, start, comma, filter, field.phraseKeys);
                }
            }
        }
    }

    private static void probeFamilyNames(
            PhraseHash givenName, NormalizedText text, int start, int comma, KeyFilter filter, IntList keys) {
        var familyName = new PhraseHash();
        int maxLength = filter.getMaxPhraseLength() - givenName.getLength();
        for (int index = comma - 1; index >= start && familyName.getLength() < maxLength; index--) {
            familyName.prepend(text.charAt(index));
            if (text.isTokenStart(index)) {
                probe(givenName.getKey(Terms.PARTY, familyName), filter, keys);
            }
        }
    }

    /** Returns the symbols and gaps of {@code text}, between one zero byte and the padding. */
    private static byte[] toSymbols(NormalizedText text) {
        byte[] symbols = new byte[1 + PhraseHash.MAX_SYMBOLS_PER_CHARACTER * text.length()];
        int end = 1;
        for (int index = 0; index < text.length(); index++) {
            for (int remaining = PhraseHash.getSymbols(text.charAt(index)); remaining != 0; remaining >>>= Byte.SIZE) {
                symbols[end++] = (byte) remaining;
            }
        }
        return Arrays.copyOf(symbols, end + ScanFields.PADDING_BYTES);
    }

    /**
     * Returns false, and adds no token, if the text is not ASCII, has one of {@link Decodings#ASCII_MARKS}, or is a name with a comma. It reads one
     * byte before the text, and the padding after it.
     */
    private boolean addAsciiText(int kind, byte[] bytes, int start, int end, KeyFilter filter, IntList keys) {
        int firstToken = tokenCount;
        long commas = kind == Terms.PARTY ? ',' * EACH_BYTE : AMPERSANDS;
        for (int window = start; window < end; window += WINDOW_LENGTH) {
            int length = Math.min(WINDOW_LENGTH, end - window);
            long allBits = 0;
            long tokenMask = 0;
            // A counted loop would be compiled to three, each with a mispredicted exit.
            int offset = 0;
            do {
                long word = (long) WORDS.get(bytes, window + offset) & getByteMask(length - offset);
                // Subtracting 1 sets the high bit of a zero byte.
                allBits |= word
                        | ((word ^ AMPERSANDS) - EACH_BYTE)
                        | ((word ^ commas) - EACH_BYTE)
                        | ((word ^ ('%' * EACH_BYTE)) - EACH_BYTE)
                        | (((word | LOW_BITS) ^ ('?' * EACH_BYTE)) - EACH_BYTE)
                        | (((word | LOW_BITS) ^ ('_' * EACH_BYTE)) - EACH_BYTE);
                tokenMask |= findTokenBytes(word) << offset;
                offset += Long.BYTES;
            } while ((1L << offset >>> length) == 0);
            if ((allBits & HIGH_BITS) != 0) {
                tokenCount = firstToken;
                return false;
            }
            addTokens(kind, bytes, window, tokenMask, tokenCount > firstToken ? 1 : 0, filter, keys);
        }
        if (mayBeTruncated && tokenCount > firstToken) {
            // The end of a window may have cut the first token.
            boolean mayHaveAffix = end - start > WINDOW_LENGTH
                    || LegalForms.WITH_FURTHER_TITLES.mayStartWith(PhraseHash.computeKey(
                            Terms.PARTY, tokens[2 * firstToken], (int) tokens[2 * firstToken + 1] & LENGTH_MASK));
            probeTruncatedNames(bytes, start, end, mayHaveAffix, filter, keys);
        }
        if (kind == Terms.KEYWORD && filter.hasWholeDescription()) {
            probeWholeDescription(firstToken, filter, keys);
        }
        return true;
    }

    private void probeWholeDescription(int firstToken, KeyFilter filter, IntList keys) {
        long hash = 0;
        int length = 0;
        for (int token = firstToken; token < tokenCount; token++) {
            hash = PhraseHash.concatenate(hash, length, tokens[2 * token]);
            length += (int) tokens[2 * token + 1] & LENGTH_MASK;
        }
        probe(PhraseHash.computeDescriptionKey(hash, length), filter, keys);
    }

    /**
     * Probes the 16 symbols from the start of the first token and, if a legal form or title may precede the name, of each other.
     * It reads backwards, and keeps them in two words.
     */
    private static void probeTruncatedNames(
            byte[] bytes, int start, int end, boolean mayHaveAffix, KeyFilter filter, IntList keys) {
        long firstWord = 0;
        long secondWord = 0;
        for (int index = end - 1; index >= start; index--) {
            int tokenEnd = index;
            for (; index >= start && IS_TOKEN_BYTE[bytes[index] & 0x7F]; index--) {
                secondWord = secondWord << Byte.SIZE | firstWord >>> (Long.SIZE - Byte.SIZE);
                firstWord = firstWord << Byte.SIZE | bytes[index] | 0x20;
            }
            if (mayHaveAffix && index < tokenEnd) {
                probeTruncatedName(firstWord, secondWord, filter, keys);
            }
        }
        if (!mayHaveAffix) {
            probeTruncatedName(firstWord, secondWord, filter, keys);
        }
    }

    private static void probeTruncatedName(long firstWord, long secondWord, KeyFilter filter, IntList keys) {
        if (secondWord >>> (Long.SIZE - Byte.SIZE) != 0) {
            probe(PhraseHash.computeTruncatedKey(firstWord ^ secondWord), filter, keys);
        }
    }

    /** Returns a bit for each byte of an ASCII {@code word}, which is set for a letter or digit. */
    private static long findTokenBytes(long word) {
        long lowerCase = word | LOWER_CASE_BITS;
        long letters = (lowerCase + (0x80 - 'a') * EACH_BYTE) & ~(lowerCase + (0x7F - 'z') * EACH_BYTE);
        long digits = (word + (0x80 - '0') * EACH_BYTE) & ~(word + (0x7F - '9') * EACH_BYTE);
        return (((letters | digits) & HIGH_BITS) * 0x0002040810204081L) >>> 56;
    }

    /** Stores and probes the tokens of a window. {@code continuesField} is 1 if the field has earlier tokens. */
    private void addTokens(
            int kind, byte[] bytes, int window, long tokenMask, int continuesField, KeyFilter filter, IntList keys) {
        if (2 * tokenCount + WINDOW_LENGTH + 2 > tokens.length) {
            tokens = Arrays.copyOf(tokens, 2 * tokens.length);
        }
        // Each flag is 0 or 1. The first token of a window counts as following a soft gap.
        int followsToken = continuesField;
        int followsPrefix = 0;
        int previousLength = -WINDOW_LENGTH;
        for (long mask = tokenMask; mask != 0; mask &= mask - 1) {
            int start = window + Long.numberOfTrailingZeros(mask);
            // The carry clears the token's bits, and sets the bit after them.
            mask += mask & -mask;
            int length = window + Long.numberOfTrailingZeros(mask) - start;
            long hash = loadSymbols(bytes, start, length) ^ loadSymbols(bytes, start + 8, length - 8);
            for (int offset = 16; offset < length; offset += Long.BYTES) {
                hash ^= loadSymbols(bytes, start + offset, length - offset);
            }
            // A gap is soft if it does not end with a space, or is between initials.
            int followsSoftGap =
                    followsToken & ((-((bytes[start - 1] ^ ' ') & 0xFF) | (length + previousLength - 3)) >>> 31);
            tokens[2 * tokenCount] = hash;
            tokens[2 * tokenCount + 1] =
                    length | (followsToken << FOLLOWS_TOKEN_BIT) | (followsSoftGap << FOLLOWS_SOFT_GAP_BIT);
            runStartMask |= (long) (followsSoftGap | followsPrefix) << (tokenCount - 1);
            tokenCount++;
            followsToken = 1;
            followsPrefix = probe(PhraseHash.computeKey(kind, hash, length), filter, keys);
            previousLength = length;
        }
    }

    private static long loadSymbols(byte[] bytes, int offset, int length) {
        return ((long) WORDS.get(bytes, offset) | LOWER_CASE_BITS) & getByteMask(length);
    }

    private static long getByteMask(int byteCount) {
        return BYTE_MASKS[(byteCount + 8) & (BYTE_MASKS.length - 1)];
    }

    /** Probes the longer runs from a token, which continue across a soft gap or after a prefix of a phrase. Returns the number of their tokens. */
    private int probeRuns(int kind, int start, KeyFilter filter, IntList keys) {
        long hash = tokens[2 * start];
        int length = (int) tokens[2 * start + 1] & LENGTH_MASK;
        int isPrefix = 1;
        int next = start + 1;
        for (; length < filter.getMaxPhraseLength(); next++) {
            int descriptor = (int) tokens[2 * next + 1];
            if ((((descriptor >> FOLLOWS_TOKEN_BIT) & isPrefix) | (descriptor >> FOLLOWS_SOFT_GAP_BIT)) == 0) {
                break;
            }
            if (PhraseHash.completesBlock(length, descriptor & LENGTH_MASK)
                    && !filter.hasPrefix(PhraseHash.computeBlockKey(kind, hash, length, tokens[2 * next]))) {
                break;
            }
            hash = PhraseHash.concatenate(hash, length, tokens[2 * next]);
            length += descriptor & LENGTH_MASK;
            isPrefix = probe(PhraseHash.computeKey(kind, hash, length), filter, keys);
        }
        return next - start;
    }

    /** Adds {@code key} to {@code keys} if it may be a phrase. Returns 1 if it may be a prefix of one, and otherwise 0. */
    private static int probe(int key, KeyFilter filter, IntList keys) {
        long word = filter.getWord(key);
        if (KeyFilter.hasKey(word, key)) {
            keys.add(key);
        }
        return KeyFilter.getPrefixFlag(word, key);
    }
}
