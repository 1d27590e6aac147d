package io.shunt.rules;

import io.shunt.rules.CharacterFolding.Folded;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Folded tokens with one gap character between each two. Its {@link #toString} form is called a phrase: {@code "Anglo -
 * Caribbean S. A."} becomes {@code "anglo caribbean s+a"}.
 */
final class NormalizedText {
    /** Whitespace. The other side of a comparison must have a gap here too. */
    static final char HARD_GAP = ' ';

    /**
     * Whitespace between two single characters, or a delimiter. It compares like {@link #SOFT_GAP}, but is never inside an
     * acronym.
     */
    static final char INITIALS_GAP = '+';

    /** Punctuation, which counts as a gap or as nothing. */
    static final char SOFT_GAP = '-';

    /** No text contains it, because folding removes upper case. */
    static final String UNMATCHABLE_PHRASE = "X";

    /** Exceeds every index. */
    private static final int NO_MATCH = Integer.MAX_VALUE;

    private static final Pattern AND_TOKEN = Pattern.compile("(?<![^ +-])and(?![^ +-])");
    private static final char[] ASCII_FOLDING = new char[128];

    static {
        for (char character = 0; character < ASCII_FOLDING.length; character++) {
            ASCII_FOLDING[character] = CharacterFolding.fold(character).plain().charAt(0);
        }
    }

    private char[] characters;
    private int length;

    /** The indexes of the gaps that have a comma, or null if there is none. */
    private @Nullable BitSet commaIndexes;

    /** The length of the text before each {@code &}, or null if there is none. */
    private @Nullable BitSet ampersandIndexes;

    /** Computed on first use. */
    private @Nullable NormalizedText inversion;

    /** Computed on first use. */
    private @Nullable List<NormalizedText> addressees;

    private boolean readingsDiffer;
    private boolean hasCaselessLetter;

    /** Whether a gap follows a token that may be one code point. */
    private boolean hasShortToken;

    private NormalizedText(String text, boolean isVisual, boolean isSpaced) {
        characters = new char[text.length()];
        // The previous code point that was not dropped, if it is a caseless letter, and otherwise 0.
        int caselessLetter = 0;
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character < ASCII_FOLDING.length && character != '&' && caselessLetter == 0) {
                append(ASCII_FOLDING[character]);
                continue;
            }
            int codePoint = text.codePointAt(index);
            index += Character.charCount(codePoint) - 1;
            Folded folded = CharacterFolding.fold(caselessLetter, codePoint);
            if (!folded.plain().isEmpty()) {
                boolean isCaseless = CharacterFolding.isCaseless(codePoint);
                appendReading(folded, isVisual, isCaseless != (caselessLetter != 0), text.length() - index - 1);
                caselessLetter = isCaseless ? codePoint : 0;
                hasCaselessLetter |= isCaseless;
            }
        }
        if (length > 0 && isGap(characters[length - 1])) {
            length--;
        }
        if (hasShortToken) {
            markInitials(isSpaced);
        }
    }

    private NormalizedText(String folded) {
        characters = new char[folded.length()];
        for (int index = 0; index < folded.length(); index++) {
            append(folded.charAt(index));
        }
    }

    /** Returns the tokens of a range, whose gaps keep their kinds. */
    NormalizedText copyRange(int start, int end) {
        var copy = new NormalizedText("");
        copy.characters = Arrays.copyOfRange(characters, start, end);
        copy.length = end - start;
        copy.commaIndexes = commaIndexes == null ? null : commaIndexes.get(start, end);
        if (ampersandIndexes != null
                && !ampersandIndexes.get(Math.max(0, start - 1), end).isEmpty()) {
            copy.ampersandIndexes = ampersandIndexes.get(start, end);
            copy.ampersandIndexes.set(0, ampersandIndexes.get(start) || ampersandIndexes.get(Math.max(0, start - 1)));
        }
        return copy;
    }

    /** Returns {@code phrases} with a hard gap and a comma between each two. */
    static NormalizedText joinSections(List<String> phrases) {
        return new NormalizedText(String.join(", ", phrases));
    }

    /** Returns the plain reading of {@code text} and, if it differs, the visual one. See {@link Folded}. */
    static NormalizedText[] createReadings(String text) {
        return createReadings(text, /* isSpaced= */ false);
    }

    /** Returns the {@code readings} of {@code text}, and those in which the space of a name such as {@code Ra'd O'Brien} is a hard gap. */
    static NormalizedText[] addSpacedReadings(String text, NormalizedText[] readings) {
        return Stream.of(readings).noneMatch(reading -> reading.toString().indexOf(INITIALS_GAP) >= 0)
                ? readings
                : Stream.of(readings, createReadings(text, /* isSpaced= */ true))
                        .flatMap(Stream::of)
                        .distinct()
                        .toArray(NormalizedText[]::new);
    }

    private static NormalizedText[] createReadings(String text, boolean isSpaced) {
        var plain = new NormalizedText(text, /* isVisual= */ false, isSpaced);
        String separated = plain.hasCaselessLetter ? HangulForms.separateForms(text) : text;
        if (separated.length() > text.length()) {
            plain = new NormalizedText(separated, /* isVisual= */ false, isSpaced);
        }
        return plain.readingsDiffer
                ? new NormalizedText[] {plain, new NormalizedText(separated, /* isVisual= */ true, isSpaced)}
                : new NormalizedText[] {plain};
    }

    static boolean isGap(char character) {
        return character <= SOFT_GAP;
    }

    int length() {
        return length;
    }

    char charAt(int index) {
        return characters[index];
    }

    /** Returns whether the gap at {@code index} is between two single-character tokens. */
    private boolean isBetweenInitials(int index) {
        int before = index - (Character.isSurrogate(characters[index - 1]) ? 3 : 2);
        int after = index + (Character.isSurrogate(characters[index + 1]) ? 3 : 2);
        return (before < 0 || isGap(characters[before])) && (after == length || isGap(characters[after]));
    }

    /** Returns whether the gap at {@code gapIndex} is like those of {@code U.S.A.}, at which no affix is split off. */
    boolean isInsideAcronym(int gapIndex) {
        return characters[gapIndex] == SOFT_GAP
                && isBetweenInitials(gapIndex)
                && !CharacterFolding.isUnspaced(Character.codePointBefore(characters, gapIndex))
                && !CharacterFolding.isUnspaced(Character.codePointAt(characters, gapIndex + 1));
    }

    /** Returns the index of the first gap with a comma from {@code start}, or else the length. */
    int findComma(int start) {
        int index = commaIndexes == null ? -1 : commaIndexes.nextSetBit(start);
        return index < 0 ? length : index;
    }

    int countCommas() {
        return commaIndexes == null ? 0 : commaIndexes.cardinality();
    }

    /** Returns the length of the text before the first {@code &} or token {@code and}. */
    int findConjunction() {
        Matcher and = AND_TOKEN.matcher(toString());
        return Math.min(
                ampersandIndexes == null ? length : ampersandIndexes.nextSetBit(0), and.find() ? and.start() : length);
    }

    /** Returns whether the phrase in a range of {@code phrases} occurs as consecutive whole tokens. */
    boolean contains(CharSequence phrases, int phraseStart, int phraseEnd) {
        char first = phrases.charAt(phraseStart);
        for (int start = 0; start < length; start++) {
            if (characters[start] == first && findMatchEnd(start, phrases, phraseStart, phraseEnd) <= length) {
                return true;
            }
        }
        return false;
    }

    /** Like {@link #contains}, for the phrase {@code Given Family} written as {@code Family, Given}. */
    boolean containsInverted(CharSequence phrases, int phraseStart, int phraseEnd) {
        for (int segmentStart = 0, comma; (comma = findComma(segmentStart)) < length; segmentStart = comma + 1) {
            for (int gap = phraseStart; gap < phraseEnd; gap++) {
                if (!isGap(phrases.charAt(gap))
                        || findMatchEnd(comma + 1, phrases, phraseStart, gap) > findComma(comma + 1)) {
                    continue;
                }
                for (int start = segmentStart; start < comma; start++) {
                    if (findMatchEnd(start, phrases, gap + 1, phraseEnd) == comma) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    boolean isTokenStart(int index) {
        return index == 0 || isGap(characters[index - 1]);
    }

    boolean isTokenEnd(int index) {
        return index == length || isGap(characters[index]);
    }

    /** Returns the end of the whole tokens from {@code start} that equal the phrase, or else {@link #NO_MATCH}. */
    int findMatchEnd(int start, CharSequence phrases, int phraseStart, int phraseEnd) {
        return comparePhrase(start, phrases, phraseStart, phraseEnd, /* resultAtTextEnd= */ NO_MATCH);
    }

    /** Returns whether the phrase starts with the text from {@code start}, which may end inside one of its tokens. */
    boolean isPrefixOf(int start, CharSequence phrases, int phraseStart, int phraseEnd) {
        return comparePhrase(start, phrases, phraseStart, phraseEnd, /* resultAtTextEnd= */ length) == length;
    }

    /** Returns whether {@link #isPrefixOf} holds from any token. */
    boolean containsStartOf(CharSequence phrases, int phraseStart, int phraseEnd) {
        for (int start = 0; start < length; start = findTokenEnd(start) + 1) {
            if (isPrefixOf(start, phrases, phraseStart, phraseEnd)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the number of token characters from {@code start}. */
    int countLetters(int start) {
        int count = 0;
        for (int index = start; index < length; index++) {
            count += isGap(characters[index]) ? 0 : 1;
        }
        return count;
    }

    static int countLetters(CharSequence phrases, int start, int end) {
        int count = 0;
        for (int index = start; index < end; index++) {
            count += isGap(phrases.charAt(index)) ? 0 : 1;
        }
        return count;
    }

    /** Returns the index of the first gap from {@code start}, or else the length. */
    int findTokenEnd(int start) {
        int index = start;
        while (!isTokenEnd(index)) {
            index++;
        }
        return index;
    }

    /** Returns {@code Given Family} for a range that has {@code Family, Given}. */
    String invertName(int start, int end) {
        int comma = findComma(start);
        return getPhrase(comma + 1, Math.min(end, findComma(comma + 1))) + HARD_GAP + getPhrase(start, comma);
    }

    /** Returns the inversion of this text at its first comma, or null if it has none. */
    @Nullable
    NormalizedText findInversion() {
        if (inversion == null && commaIndexes != null && findComma(0) < length) {
            inversion = new NormalizedText(invertName(0, length));
        }
        return inversion;
    }

    List<NormalizedText> getAddressees() {
        if (addressees == null) {
            addressees = Addressing.listAddressees(this);
        }
        return addressees;
    }

    private int comparePhrase(int start, CharSequence phrases, int phraseStart, int phraseEnd, int resultAtTextEnd) {
        if (!isTokenStart(start)) {
            return NO_MATCH;
        }
        int index = start;
        for (int phraseIndex = phraseStart; phraseIndex < phraseEnd; ) {
            if (index == length) {
                return resultAtTextEnd;
            }
            char actual = characters[index];
            char expected = phrases.charAt(phraseIndex);
            if (actual == expected || (isGap(actual) && isGap(expected))) {
                index++;
                phraseIndex++;
            } else if (isGap(actual) && actual != HARD_GAP) {
                index++;
            } else if (isGap(expected) && expected != HARD_GAP) {
                phraseIndex++;
            } else {
                return NO_MATCH;
            }
        }
        return isTokenEnd(index) ? index : NO_MATCH;
    }

    /** Keeps capacity for {@code remainingCount} further characters. */
    private void appendReading(Folded folded, boolean isVisual, boolean startsToken, int remainingCount) {
        if (!folded.plain().equals(folded.visual())) {
            readingsDiffer = true;
            if (folded.visual().equals(CharacterFolding.AMPERSAND.visual())) {
                ampersandIndexes = Objects.requireNonNullElseGet(ampersandIndexes, BitSet::new);
                ampersandIndexes.set(length);
            }
        }
        String reading = isVisual ? folded.visual() : folded.plain();
        int capacity = length + 1 + reading.length() + remainingCount;
        if (capacity > characters.length) {
            characters = Arrays.copyOf(characters, 2 * capacity);
        }
        if (startsToken) {
            append(SOFT_GAP);
        }
        for (int index = 0; index < reading.length(); index++) {
            append(reading.charAt(index));
        }
    }

    private void append(char folded) {
        if (!isGap(folded)) {
            characters[length++] = folded;
        } else if (length > 0) {
            extendGap(folded);
        }
    }

    private void extendGap(char separator) {
        if (!isGap(characters[length - 1])) {
            hasShortToken |= length < 3 || isGap(characters[length - 2]) || isGap(characters[length - 3]);
            characters[length++] = SOFT_GAP;
        }
        if (separator == HARD_GAP) {
            characters[length - 1] = HARD_GAP;
        } else if (separator != SOFT_GAP && characters[length - 1] == SOFT_GAP) {
            characters[length - 1] = INITIALS_GAP;
        }
        if (separator == ',') {
            if (commaIndexes == null) {
                commaIndexes = new BitSet();
            }
            commaIndexes.set(length - 1);
        }
    }

    private void markInitials(boolean isSpaced) {
        for (int index = 1; index < length; index++) {
            if (characters[index] == HARD_GAP
                    && isBetweenInitials(index)
                    && !(isSpaced && (hasLongToken(index, -1) || hasLongToken(index, 1)))) {
                characters[index] = INITIALS_GAP;
            }
        }
    }

    /** Returns whether a token of several code points precedes the next hard gap from {@code gapIndex} in the direction of {@code step}. */
    private boolean hasLongToken(int gapIndex, int step) {
        int codePointCount = 0;
        for (int index = gapIndex + step;
                codePointCount < 2 && index >= 0 && index < length && characters[index] != HARD_GAP;
                index += step) {
            if (!Character.isLowSurrogate(characters[index])) {
                codePointCount = isGap(characters[index]) ? 0 : codePointCount + 1;
            }
        }
        return codePointCount == 2;
    }

    String getPhrase(int start, int end) {
        return new String(characters, start, end - start);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof NormalizedText text
                && Arrays.equals(characters, 0, length, text.characters, 0, text.length)
                && Objects.equals(commaIndexes, text.commaIndexes)
                && Objects.equals(ampersandIndexes, text.ampersandIndexes);
    }

    @Override
    public int hashCode() {
        return toString().hashCode();
    }

    @Override
    public String toString() {
        return getPhrase(0, length);
    }
}
