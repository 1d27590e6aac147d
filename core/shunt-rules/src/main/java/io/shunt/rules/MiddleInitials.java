package io.shunt.rules;

import java.util.regex.Pattern;

/** Removes the initials between two words of a {@code shipper} or {@code consignee}, as "Initials" in docs/matching-specification.md defines. */
final class MiddleInitials {
    /** A damaged word has marks and symbols in place of its letters. The first test spares most positions the lookbehind. */
    private static final Pattern INITIALS = Pattern.compile(
            "(?=\\h)(?<=WORD{2}|WORD'WORD|WORD{2}')\\h++(?:[\\p{Lu}\\p{Ll}](?:\\.\\h*+|\\h++)){1,2}(?=(?:WORD['`-])?WORD{2})"
                    .replace("WORD", "[a-zA-Z?[\\P{ASCII}&&\\H]]"));

    private MiddleInitials() {}

    static String removeInitials(String text) {
        // The test spares most names the pattern.
        int lastPairIndex = findLastWordPair(text);
        for (int index = 3; index < lastPairIndex; index++) {
            if (isSpace(text.charAt(index - 1))
                    && (text.charAt(index + 1) == '.'
                            || isSpace(text.charAt(index + 1))
                            || Character.isSurrogate(text.charAt(index)))
                    && !isPunctuation(text.charAt(index - 2))
                    && !isPunctuation(text.charAt(index))) {
                return INITIALS.matcher(text).replaceAll(" ");
            }
        }
        return text;
    }

    /** Returns the index of the last two adjacent characters that can be in a word, or -1. A legal form such as "S.A." has none. */
    private static int findLastWordPair(String text) {
        int index = text.length() - 2;
        while (index >= 0 && !(mayBeInWord(text.charAt(index)) && mayBeInWord(text.charAt(index + 1)))) {
            index--;
        }
        return index;
    }

    private static boolean mayBeInWord(char character) {
        return character >= 0x80 || character == '?' || Character.isLetter(character);
    }

    private static boolean isSpace(char character) {
        return character == ' ' || character == '\t' || (character >= 0x80 && !Character.isLetter(character));
    }

    private static boolean isPunctuation(char character) {
        return character == '.' || character == ',' || character == '&' || character == '-';
    }
}
