package io.shunt.rules;

import static io.shunt.rules.WrittenCodes.splitText;

import io.shunt.protocol.StepCounter;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the codes in a {@code un_number}, as "UN numbers" in docs/matching-specification.md defines. */
final class UnNumbers {
    private static final Pattern SEPARATORS = Pattern.compile("\\D+");
    private static final String LABEL =
            "(?<![a-z])UN[^\\p{L}\\p{Nd}]{0,3}(?:(?:no|nr|number)[^\\p{L}\\p{Nd}]{0,3})?\\d";
    private static final Pattern CERTAIN_CODE = Pattern.compile("(?i)\\d{4}|" + LABEL);

    private static final String QUANTITY =
            "\\d{1,3}(?:[.,]\\d{1,2})? ?(?:kgs?|g|ml|l|ltr|lbs?|oz|gal|wh|x|pcs|box(?:es)?|drums?|%|°)(?![a-z])";
    private static final String INSTRUCTION = "(?:PI|SP|ERG) ?\\d{3}(?!\\d)";

    /** A mark between two digits may be inside a number such as {@code 120-3}, unless one side is a whole code. */
    private static final String DETAIL_START = "(?<!\\p{Nd})(?:(?<!\\p{Nd}[^ ,;:/(+a-z])|(?<=\\d{4}.))";

    /** A digit before a separator and three digits is the start of a number such as {@code 1,203}. */
    private static final String HAZARD_CLASS = "[1-9](?:\\.[1-6])?(?:\\p{Pd}[1-9](?:\\.[1-6])?)?"
            + "(?!\\p{Nd}|[^ ,;/()+a-z](?!\\d{4})\\p{Nd}|[ ,]\\d{3}(?!\\d))";

    private static final Pattern CODE_OR_DETAIL = Pattern.compile("(?is)(?<code>%s(?:[ .-]?\\d){0,3})|%s(?:%s|%s|%s)"
            .formatted(LABEL, DETAIL_START, QUANTITY, INSTRUCTION, HAZARD_CLASS));

    private static final Pattern FULL_WIDTH_CHARACTER = Pattern.compile("[！-～]");

    private UnNumbers() {}

    /** Returns the digits of each code. */
    static Set<String> findCodes(String field, MatchingVersion version, StepCounter steps) {
        Set<String> codes = new LinkedHashSet<>();
        for (String decoding : Decodings.listDecodings(field, version, steps)) {
            steps.addSteps(WrittenCodes.STEPS_PER_CHARACTER * decoding.length());
            String text = version.isAtLeast(MatchingVersion.V4) ? removeDetails(decoding) : decoding;
            addCodes(WrittenCodes.simplifyField(text), codes);
            String dotted = SplitHsCodes.replaceInnerMarks(text);
            if (!dotted.equals(text)) {
                addCodes(WrittenCodes.simplifyField(dotted), codes);
            }
        }
        return codes;
    }

    /** Returns whether {@code missing} holds for a field with codes, because these may all be hazard classes or quantities. */
    static boolean hasOnlyDetails(String field, MatchingVersion version, StepCounter steps) {
        return version.isAtLeast(MatchingVersion.V6)
                && Decodings.listDecodings(field, version, steps).stream()
                        .anyMatch(decoding -> hasDigit(decoding)
                                && (!hasDigit(replaceDetails(decoding)) || hasOnlyOtherNumbers(decoding)));
    }

    /** A spreadsheet drops the zeros only of a bare number, so a short one beside a word, as in {@code PI-965}, is something else. */
    private static boolean hasOnlyOtherNumbers(String text) {
        String simplified = WrittenCodes.simplifyField(text);
        if (simplified.indexOf(WrittenCodes.LETTER) < 0
                || CERTAIN_CODE.matcher(replaceDetails(text)).find()) {
            return false;
        }
        Set<String> codes = new LinkedHashSet<>();
        addCodes(simplified, codes);
        return codes.stream().allMatch(code -> code.length() < WrittenCodes.CODE_LENGTH);
    }

    private static boolean hasDigit(String text) {
        return WrittenCodes.simplifyField(text).chars().anyMatch(Terms::isDigit);
    }

    /** Removes the hazard classes, quantities and packing instructions of a description that has a certain code. */
    private static String removeDetails(String field) {
        String rest = replaceDetails(field);
        return CERTAIN_CODE.matcher(rest).find() ? rest : field;
    }

    private static String replaceDetails(String field) {
        String narrowed = FULL_WIDTH_CHARACTER
                .matcher(field)
                .replaceAll(match -> Matcher.quoteReplacement(
                        Character.toString(match.group().charAt(0) - '！' + '!')));
        return CODE_OR_DETAIL.matcher(narrowed).replaceAll(match -> match.group("code") == null ? " x " : "$0");
    }

    private static void addCodes(String simplified, Set<String> codes) {
        SEPARATORS.splitAsStream(simplified).filter(run -> !run.isEmpty()).forEach(codes::add);
        splitText(simplified, WrittenCodes.LETTER)
                .flatMap(segment -> Stream.concat(Stream.of(segment), splitText(segment, WrittenCodes.LIST_SEPARATOR)))
                .map(text -> SEPARATORS.matcher(text).replaceAll(""))
                .filter(digits -> digits.length() == WrittenCodes.CODE_LENGTH)
                .forEach(codes::add);
    }
}
