package io.shunt.rules;

import static io.shunt.rules.WrittenCodes.LETTER;
import static io.shunt.rules.WrittenCodes.LIST_SEPARATOR;
import static io.shunt.rules.WrittenCodes.PERIOD;

import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Rewrites HS codes that have list separators inside, as "HS codes" in docs/matching-specification.md defines. */
final class SplitHsCodes {
    private static final String LINK = "(?:,| , )";
    private static final Pattern SPLIT_CODE =
            Pattern.compile("(?<!\\d\\.?)(?:\\d{3,}+|\\d{1,2}(?=" + LINK + "\\d\\d(?!\\d)))(?:" + LINK + "\\d++)++");
    private static final Pattern LINK_PATTERN = Pattern.compile(LINK);
    private static final Pattern COMPLETE_CODE_OR_NO_DIGIT =
            Pattern.compile("\\D*+(?:\\d{3,4}([-. ])\\d\\d(?:\\1?\\d\\d){0,2}\\D*+)?");

    private static final Pattern MARK_BETWEEN_DIGITS =
            Pattern.compile("(?<=\\p{Nd})[\\p{Po}\\p{Ps}\\p{Pe}\\p{Pi}\\p{Pf}\\p{S}](?=\\p{Nd})");
    private static final String LIST_MARKS = ",;:|/+&、";

    private SplitHsCodes() {}

    /** Returns {@code field} with a period for each mark between two digits that is unusual in a list, as in {@code 93·06}. */
    static String replaceInnerMarks(String field) {
        return MARK_BETWEEN_DIGITS
                .matcher(field)
                .replaceAll(mark -> LIST_MARKS.contains(
                                CharacterFolding.decompose(mark.group().codePointAt(0)))
                        ? "$0"
                        : ".");
    }

    /** Returns a result of {@link WrittenCodes#simplifyField} with a period for each link of its split codes. */
    static String joinCodes(String simplified) {
        return WrittenCodes.splitText(simplified, LETTER)
                .map(segment -> isListOfCompleteCodes(segment) ? segment : joinSegment(segment))
                .collect(Collectors.joining(String.valueOf(LETTER)));
    }

    private static boolean isListOfCompleteCodes(String segment) {
        return WrittenCodes.splitText(segment, LIST_SEPARATOR).allMatch(COMPLETE_CODE_OR_NO_DIGIT.asMatchPredicate());
    }

    private static String joinSegment(String segment) {
        return SPLIT_CODE
                .matcher(segment)
                .replaceAll(code -> LINK_PATTERN.matcher(code.group()).replaceAll(String.valueOf(PERIOD)));
    }
}
