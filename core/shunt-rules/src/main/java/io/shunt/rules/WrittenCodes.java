package io.shunt.rules;

import com.ibm.icu.text.UnicodeSet;
import java.util.stream.Stream;

/** Classifies the characters of a code field, as "Code fields" in docs/matching-specification.md defines. */
final class WrittenCodes {
    /** The length of a UN number and of an HS heading. Fewer digits after a separator belong to the code before it. */
    static final int CODE_LENGTH = 4;

    /** The work of finding the codes in one decoding. */
    static final int STEPS_PER_CHARACTER = 32;

    // The separators in a simplified field.
    static final char LETTER = 'x';
    static final char LIST_SEPARATOR = ',';
    static final char WHITESPACE = ' ';
    static final char PERIOD = '.';
    private static final char PUNCTUATION = '-';

    /** The tatweel and the Japanese prolonged sound mark are modifier letters (Lm), and are typed as hyphens. */
    private static final UnicodeSet JOINERS = new UnicodeSet("[[:Dash:][:Pc:][:Lm:][:M:]]").freeze();

    private WrittenCodes() {}

    static Stream<String> splitText(String text, char separator) {
        return Stream.of(text.split(String.valueOf(separator), -1));
    }

    /** Returns only ASCII digits and this class's separators. */
    static String simplifyField(String field) {
        var simplified = new StringBuilder(field.length());
        for (int index = 0, codePoint; index < field.length(); index += Character.charCount(codePoint)) {
            codePoint = field.codePointAt(index);
            if (codePoint < 0x80 || Character.isDigit(codePoint)) {
                simplified.append(simplifyPart(codePoint));
            } else if (Character.getType(codePoint) == Character.OTHER_NUMBER) {
                // A superscript can be a digit of the code or a footnote mark after it.
                appendParts(codePoint, simplified.append(PUNCTUATION));
                simplified.append(PUNCTUATION);
            } else if (!CharacterFolding.isInvisible(codePoint)) {
                appendParts(codePoint, simplified);
            }
        }
        return simplified.toString();
    }

    private static void appendParts(int codePoint, StringBuilder simplified) {
        CharacterFolding.decompose(codePoint).codePoints().forEach(part -> simplified.append(simplifyPart(part)));
    }

    private static char simplifyPart(int codePoint) {
        if (Character.isDigit(codePoint)) {
            return Character.forDigit(Character.digit(codePoint, 10), 10);
        }
        if (JOINERS.contains(codePoint)) {
            return PUNCTUATION;
        }
        if (Character.isLetter(codePoint)) {
            return LETTER;
        }
        if (codePoint == PERIOD) {
            return PERIOD;
        }
        return Character.getType(codePoint) == Character.SPACE_SEPARATOR ? WHITESPACE : LIST_SEPARATOR;
    }
}
