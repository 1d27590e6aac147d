package io.shunt.rules;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the codes in an {@code hs_code} or {@code un_number}, as "Codes in scans" in shunt-rules/README.md defines. */
final class WrittenCodes {
    /** A word with this many digits is an HS code of its own. */
    static final int SUBHEADING_LENGTH = 6;

    /** The length of a UN number and of an HS heading. Fewer digits after a separator belong to the code before it. */
    private static final int CODE_LENGTH = 4;

    // The separators in a simplified field.
    private static final char LETTER = 'x';
    private static final char LIST_SEPARATOR = ',';
    private static final char WHITESPACE = ' ';
    private static final char PUNCTUATION = '-';

    private static final String LIST_SEPARATORS = ",;:|/+&\t\n\u000B\f\r\u0085\u2028\u2029";
    private static final Pattern SEPARATORS = Pattern.compile("\\D+");

    private WrittenCodes() {}

    /** Returns the digits of each code in a result of {@link #simplifyField}. */
    static Set<String> findHsCodes(String simplified) {
        Set<String> codes = new LinkedHashSet<>();
        for (String text : splitIntoSegmentsAndParts(simplified)) {
            String digits = removeSeparators(text);
            if (digits.length() >= (codes.isEmpty() ? 1 : CODE_LENGTH)) {
                codes.add(digits);
            }
            if (text.indexOf(LIST_SEPARATOR) < 0) {
                int minLength = digits.length() > Terms.MAX_HS_DIGITS ? CODE_LENGTH : SUBHEADING_LENGTH;
                splitText(text, WHITESPACE)
                        .map(WrittenCodes::removeSeparators)
                        .filter(word -> word.length() >= minLength)
                        .forEach(codes::add);
            }
        }
        return codes;
    }

    /** Returns the digits of each code in a result of {@link #simplifyField}. */
    static Set<String> findUnNumbers(String simplified) {
        Set<String> codes = new LinkedHashSet<>();
        SEPARATORS.splitAsStream(simplified).filter(run -> !run.isEmpty()).forEach(codes::add);
        splitIntoSegmentsAndParts(simplified).stream()
                .map(WrittenCodes::removeSeparators)
                .filter(digits -> digits.length() == CODE_LENGTH)
                .forEach(codes::add);
        return codes;
    }

    /** Returns each text between letters, followed by its texts between list separators. */
    private static List<String> splitIntoSegmentsAndParts(String simplified) {
        return splitText(simplified, LETTER)
                .flatMap(segment -> Stream.concat(Stream.of(segment), splitText(segment, LIST_SEPARATOR)))
                .distinct()
                .toList();
    }

    private static Stream<String> splitText(String text, char separator) {
        return Stream.of(text.split(String.valueOf(separator), -1));
    }

    private static String removeSeparators(String text) {
        return SEPARATORS.matcher(text).replaceAll("");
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
        // The tatweel and the Japanese prolonged sound mark are modifier letters, and are typed as hyphens.
        if (Character.isLetter(codePoint) && Character.getType(codePoint) != Character.MODIFIER_LETTER) {
            return LETTER;
        }
        if (LIST_SEPARATORS.indexOf(codePoint) >= 0) {
            return LIST_SEPARATOR;
        }
        return CharacterFolding.isWhitespace(codePoint) ? WHITESPACE : PUNCTUATION;
    }
}
