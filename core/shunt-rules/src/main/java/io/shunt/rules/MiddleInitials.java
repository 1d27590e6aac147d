package io.shunt.rules;

import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Removes the initials of a name, and the titles after its comma, as "Initials" in docs/matching-specification.md defines. */
final class MiddleInitials {
    /** The first test spares most positions the lookbehind. */
    private static final Pattern INITIALS = compilePattern("(?=\\h)AFTER\\h++(?:LETTER GAP){1,2}BEFORE");

    private static final Pattern AFFIXES_AFTER_COMMA = compilePattern(",\\h*+(?:(?:LETTER|(?i:%s))GAP){1,3}BEFORE"
            .formatted(Stream.concat(NameAffixes.TITLES.stream(), Addressing.FURTHER_TITLES.stream())
                    .collect(Collectors.joining("|"))));

    private static final Pattern FINAL_INITIALS =
            compilePattern("(?=\\h)AFTER\\h++LETTER(?:GAP LETTER)?\\.?(?=\\h*+(?:,|\\z))");

    private MiddleInitials() {}

    /** A damaged word has marks and symbols in place of its letters. */
    private static Pattern compilePattern(String template) {
        return Pattern.compile(template.replace(" ", "")
                .replace("AFTER", "(?<=WORD{2}|WORD'WORD|WORD{2}')")
                .replace("BEFORE", "(?=(?:WORD['`-])?WORD{2})")
                .replace("LETTER", "[\\p{Lu}\\p{Ll}]")
                .replace("GAP", "(?:\\.\\h*+|\\h++)")
                .replace("WORD", "[a-zA-Z?[\\P{ASCII}&&\\H]]"));
    }

    static String removeInitials(String text) {
        String shortened = removeInnerInitials(text);
        int comma = shortened.indexOf(',');
        if (comma < 0 || !mayHaveAffix(shortened, comma)) {
            return shortened;
        }
        String rest = AFFIXES_AFTER_COMMA.matcher(shortened.substring(comma)).replaceAll(", ");
        return shortened.substring(0, comma) + FINAL_INITIALS.matcher(rest).replaceAll("");
    }

    /** It takes two words after the comma, which spares names such as "Velmatek Co., Ltd." the patterns. */
    private static boolean mayHaveAffix(String text, int comma) {
        for (int index = comma + 2; index + 1 < text.length(); index++) {
            if (text.charAt(index) == '.' || isSpace(text.charAt(index))) {
                return true;
            }
        }
        return false;
    }

    private static String removeInnerInitials(String text) {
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
