package io.shunt.rules;

import java.util.stream.Stream;

/** Compares a field with a misspelled name, as "Fuzzy names" in docs/matching-specification.md defines. */
final class NameEdits {
    static final int MIN_WORD_LENGTH = 5;
    static final int MIN_SHORT_WORD_LENGTH = 3;

    /** The most middle names that a field may add. */
    static final int MAX_INNER_TOKEN_COUNT = 2;

    private NameEdits() {}

    /** Returns whether {@code phrase} has an editable word of {@code minLength} to {@code maxLength} letters. */
    static boolean hasEditableWord(String phrase, int minLength, int maxLength) {
        for (int start = 0; start < phrase.length(); start = findWordEnd(phrase, start) + 1) {
            int end = findWordEnd(phrase, start);
            if (end - start <= maxLength && isEditable(phrase, start, end, minLength)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether {@code phrase} occurs in {@code field} after one edit. */
    static boolean containsEdited(NormalizedText field, String phrase, int minWordLength) {
        for (int start = 0; start < field.length(); start = field.findTokenEnd(start) + 1) {
            if (sharesAnInitial(field, start, phrase)
                    && mayBeEdited(field, start, phrase)
                    && isEdited(field, start, phrase, minWordLength)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether some consecutive tokens of {@code field} are {@code letters}. */
    static boolean containsUnspaced(NormalizedText field, String letters) {
        for (int start = 0; start < field.length(); start = field.findTokenEnd(start) + 1) {
            if (hasRest(field, start, letters, 0)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether {@code field} has the tokens of a phrase, with 1 to {@code maxInnerCount} others at its one hard gap. */
    static boolean containsSplit(
            NormalizedText field, CharSequence phrases, int phraseStart, int phraseEnd, int maxInnerCount) {
        String phrase = phrases.subSequence(phraseStart, phraseEnd).toString();
        int gap = phrase.indexOf(NormalizedText.HARD_GAP);
        for (int start = 0; start < field.length(); start = field.findTokenEnd(start) + 1) {
            if (!hasTokens(field, start, phrase, 0, gap)) {
                continue;
            }
            int end = start + gap;
            for (int count = 0; count < maxInnerCount && end < field.length(); count++) {
                end = field.findTokenEnd(end + 1);
                if (end < field.length() && hasTokens(field, end + 1, phrase, gap + 1, phrase.length())) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns whether the tokens from {@code start} are those of a range of {@code phrase}, with gaps of any kind. */
    private static boolean hasTokens(NormalizedText field, int start, String phrase, int phraseStart, int phraseEnd) {
        int end = start + phraseEnd - phraseStart;
        if (end > field.length() || !field.isTokenEnd(end)) {
            return false;
        }
        for (int index = start; index < end; index++) {
            char expected = phrase.charAt(phraseStart + index - start);
            if (NormalizedText.isGap(expected) ? !field.isTokenEnd(index) : field.charAt(index) != expected) {
                return false;
            }
        }
        return true;
    }

    /** After one edit, one of the first two letters of the phrase is still one of the first two. */
    private static boolean sharesAnInitial(NormalizedText field, int start, String phrase) {
        char first = field.charAt(start);
        char second = field.charAt(Math.min(findNextLetter(field, start), field.length() - 1));
        char phraseFirst = phrase.charAt(0);
        char phraseSecond = phrase.charAt(findNextLetter(phrase, 0));
        return first == phraseFirst || first == phraseSecond || second == phraseFirst || second == phraseSecond;
    }

    /** Ignores the gaps inside the phrase and allocates nothing, because most candidates differ in more letters. */
    private static boolean mayBeEdited(NormalizedText field, int start, String phrase) {
        int index = start;
        int offset = 0;
        // If the last letter was deleted, the field's next token may start with it.
        while (offset + 1 < phrase.length() && index < field.length() && field.charAt(index) == phrase.charAt(offset)) {
            index = findNextLetter(field, index);
            offset = findNextLetter(phrase, offset);
        }
        int nextIndex = findNextLetter(field, index);
        int nextOffset = findNextLetter(phrase, offset);
        return hasRest(field, index, phrase, nextOffset)
                || hasRest(field, nextIndex, phrase, offset)
                || hasRest(field, nextIndex, phrase, nextOffset)
                || hasRest(field, findNextLetter(field, nextIndex), phrase, findNextLetter(phrase, nextOffset));
    }

    /** Returns whether the letters of the phrase from {@code startOffset} are at {@code start}, and end a token. */
    private static boolean hasRest(NormalizedText field, int start, String phrase, int startOffset) {
        int index = start;
        for (int offset = startOffset; offset < phrase.length(); offset = findNextLetter(phrase, offset)) {
            if (index >= field.length() || field.charAt(index) != phrase.charAt(offset)) {
                return false;
            }
            index = findNextLetter(field, index);
        }
        return index >= field.length() || field.isTokenStart(index);
    }

    /** Tries the edits at each offset up to the first letter that differs, with the field's letter at that offset. */
    private static boolean isEdited(NormalizedText field, int start, String phrase, int minWordLength) {
        int index = start;
        for (int wordStart = 0; wordStart < phrase.length(); wordStart = findWordEnd(phrase, wordStart) + 1) {
            int wordEnd = findWordEnd(phrase, wordStart);
            boolean isEditable = isEditable(phrase, wordStart, wordEnd, minWordLength);
            for (int offset = wordStart; offset <= wordEnd; offset++) {
                String letter = index < field.length() ? String.valueOf(field.charAt(index)) : "";
                if (isEditable
                        && listEdits(phrase, offset, wordEnd, letter)
                                .anyMatch(
                                        edit -> field.findMatchEnd(start, edit, 0, edit.length()) <= field.length())) {
                    return true;
                }
                if (offset < wordEnd) {
                    if (letter.isEmpty() || letter.charAt(0) != phrase.charAt(offset)) {
                        return false;
                    }
                    index = findNextLetter(field, index);
                }
            }
        }
        return false;
    }

    /** Returns the insertion of {@code letter} at {@code offset} and, inside the word, the other three edits. */
    private static Stream<String> listEdits(String phrase, int offset, int wordEnd, String letter) {
        String head = phrase.substring(0, offset);
        Stream.Builder<String> edits = Stream.<String>builder().add(head + letter + phrase.substring(offset));
        if (offset < wordEnd) {
            edits.add(head + phrase.substring(offset + 1)).add(head + letter + phrase.substring(offset + 1));
        }
        if (offset + 1 < wordEnd) {
            edits.add(head + phrase.charAt(offset + 1) + phrase.charAt(offset) + phrase.substring(offset + 2));
        }
        return edits.build();
    }

    static boolean isEditable(String phrase, int start, int end, int minLength) {
        for (int index = start; index < end; index++) {
            if (Terms.isDigit(phrase.charAt(index)) || Character.isSurrogate(phrase.charAt(index))) {
                return false;
            }
        }
        return end - start >= minLength;
    }

    static int findLastWordStart(String phrase, int end) {
        int start = end;
        while (start > 0 && !NormalizedText.isGap(phrase.charAt(start - 1))) {
            start--;
        }
        return start;
    }

    static int findWordEnd(String phrase, int start) {
        int end = start;
        while (end < phrase.length() && !NormalizedText.isGap(phrase.charAt(end))) {
            end++;
        }
        return end;
    }

    private static int findNextLetter(NormalizedText field, int index) {
        return index + (index + 1 < field.length() && NormalizedText.isGap(field.charAt(index + 1)) ? 2 : 1);
    }

    private static int findNextLetter(String phrase, int offset) {
        return offset + (offset + 1 < phrase.length() && NormalizedText.isGap(phrase.charAt(offset + 1)) ? 2 : 1);
    }
}
