package io.shunt.rules;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the codes in an {@code hs_code} or {@code un_number}, as "Codes in scans" in docs/rules.md defines. */
final class WrittenCodes {
    /** A word with this many digits is an HS code of its own. */
    static final int SUBHEADING_LENGTH = 6;

    /** The length of a UN number and of an HS heading. Fewer digits after a separator belong to the code before it. */
    private static final int CODE_LENGTH = 4;

    // The separators in a simplified field.
    private static final String LETTER = "x";
    private static final String LIST_SEPARATOR = ",";
    private static final String WHITESPACE = " ";
    private static final String PUNCTUATION = "-";

    private static final String LIST_SEPARATORS = ",;:|/+&\t\n\u000B\f\r\u0085\u2028\u2029";
    private static final Pattern SEPARATORS = Pattern.compile("\\D+");

    private WrittenCodes() {}

    /** Returns the ASCII digits of each code. */
    static Set<String> findHsCodes(String field) {
        Set<String> codes = new LinkedHashSet<>();
        for (String text : splitIntoPiecesAndParts(simplifyField(field))) {
            String digits = removeSeparators(text);
            if (digits.length() >= (codes.isEmpty() ? 1 : CODE_LENGTH)) {
                codes.add(digits);
            }
            if (!text.contains(LIST_SEPARATOR)) {
                int minLength = digits.length() > Terms.MAX_HS_DIGITS ? CODE_LENGTH : SUBHEADING_LENGTH;
                splitText(text, WHITESPACE)
                        .map(WrittenCodes::removeSeparators)
                        .filter(word -> word.length() >= minLength)
                        .forEach(codes::add);
            }
        }
        return codes;
    }

    /** Returns the ASCII digits of each code. */
    static Set<String> findUnNumbers(String field) {
        String simplified = simplifyField(field);
        Set<String> codes = new LinkedHashSet<>();
        SEPARATORS.splitAsStream(simplified).filter(run -> !run.isEmpty()).forEach(codes::add);
        splitIntoPiecesAndParts(simplified).stream()
                .map(WrittenCodes::removeSeparators)
                .filter(digits -> digits.length() == CODE_LENGTH)
                .forEach(codes::add);
        return codes;
    }

    /** Returns each text between letters, followed by its texts between list separators. */
    private static List<String> splitIntoPiecesAndParts(String simplified) {
        return splitText(simplified, LETTER)
                .flatMap(piece -> Stream.concat(Stream.of(piece), splitText(piece, LIST_SEPARATOR)))
                .distinct()
                .toList();
    }

    private static Stream<String> splitText(String text, String separator) {
        return Stream.of(text.split(separator, -1));
    }

    private static String removeSeparators(String text) {
        return SEPARATORS.matcher(text).replaceAll("");
    }

    /** Returns only ASCII digits and this class's separators. */
    private static String simplifyField(String field) {
        var simplified = new StringBuilder(field.length());
        field.codePoints()
                .filter(codePoint -> !CharacterFolding.isInvisible(codePoint))
                .forEach(codePoint -> {
                    // A superscript can be a digit of the code or a footnote mark after it.
                    String boundary = Character.getType(codePoint) == Character.OTHER_NUMBER ? PUNCTUATION : "";
                    simplified.append(boundary);
                    CharacterFolding.decompose(codePoint)
                            .codePoints()
                            .forEach(part -> simplified.append(simplifyPart(part)));
                    simplified.append(boundary);
                });
        return simplified.toString();
    }

    private static String simplifyPart(int codePoint) {
        if (Character.isDigit(codePoint)) {
            return Integer.toString(Character.digit(codePoint, 10));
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
