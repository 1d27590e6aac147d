package io.shunt.rules;

import java.util.Arrays;

/**
 * Folded tokens with one gap character between each two. Its {@link #toString} form is called a phrase: {@code "Anglo -
 * Caribbean S. A."} becomes {@code "anglo caribbean s,a"}.
 */
final class NormalizedText {
    /** Whitespace. The other side of a comparison must have a gap here too. */
    static final char HARD_GAP = ' ';

    /** Whitespace between two single characters. It compares like {@link #SOFT_GAP}, but can start a legal form. */
    static final char INITIALS_GAP = ',';

    /** Punctuation, which counts as a gap or as nothing. */
    static final char SOFT_GAP = '-';

    private static final char[] ASCII_FOLDING = new char[128];

    static {
        for (char character = 0; character < ASCII_FOLDING.length; character++) {
            ASCII_FOLDING[character] = CharacterFolding.fold(character).charAt(0);
        }
    }

    private char[] characters;
    private int length;

    NormalizedText(String text) {
        characters = new char[text.length()];
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character < ASCII_FOLDING.length) {
                append(ASCII_FOLDING[character]);
                continue;
            }
            int codePoint = text.codePointAt(index);
            index += Character.charCount(codePoint) - 1;
            String folded = CharacterFolding.fold(codePoint);
            int capacity = length + folded.length() + text.length() - index - 1;
            if (capacity > characters.length) {
                characters = Arrays.copyOf(characters, 2 * capacity);
            }
            for (int foldedIndex = 0; foldedIndex < folded.length(); foldedIndex++) {
                append(folded.charAt(foldedIndex));
            }
        }
        if (length > 0 && isGap(characters[length - 1])) {
            length--;
        }
        markInitials();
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
    boolean isBetweenInitials(int index) {
        int before = index - (Character.isSurrogate(characters[index - 1]) ? 3 : 2);
        int after = index + (Character.isSurrogate(characters[index + 1]) ? 3 : 2);
        return (before < 0 || isGap(characters[before])) && (after == length || isGap(characters[after]));
    }

    /** Returns whether the phrase in a range of {@code phrases} occurs as consecutive whole tokens. */
    boolean contains(CharSequence phrases, int phraseStart, int phraseEnd) {
        char first = phrases.charAt(phraseStart);
        for (int start = 0; start < length; start++) {
            if (characters[start] == first
                    && (start == 0 || isGap(characters[start - 1]))
                    && occursAt(start, phrases, phraseStart, phraseEnd)) {
                return true;
            }
        }
        return false;
    }

    private boolean occursAt(int start, CharSequence phrases, int phraseStart, int phraseEnd) {
        int index = start;
        for (int phraseIndex = phraseStart; phraseIndex < phraseEnd; ) {
            if (index == length) {
                return false;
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
                return false;
            }
        }
        return index == length || isGap(characters[index]);
    }

    private void append(char folded) {
        if (!isGap(folded) || (length > 0 && !isGap(characters[length - 1]))) {
            characters[length++] = folded;
        } else if (length > 0 && folded == HARD_GAP) {
            characters[length - 1] = HARD_GAP;
        }
    }

    private void markInitials() {
        for (int index = 1; index < length; index++) {
            if (characters[index] == HARD_GAP && isBetweenInitials(index)) {
                characters[index] = INITIALS_GAP;
            }
        }
    }

    @Override
    public String toString() {
        return new String(characters, 0, length);
    }
}
