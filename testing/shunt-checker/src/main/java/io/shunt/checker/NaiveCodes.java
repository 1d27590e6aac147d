package io.shunt.checker;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UCharacterCategory;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.UnicodeSet;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringTokenizer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads the codes in a scan's fields, as docs/matching-specification.md defines them. */
final class NaiveCodes {
    private static final UnicodeSet HYPHENS = new UnicodeSet("[[:Dash:][:Pc:][:Lm:][:M:]]").freeze();
    private static final Pattern NOT_APPLICABLE = Pattern.compile("N[^A-Z]*[/.][^A-Z]*A");
    private static final Pattern FOUR_DIGITS = Pattern.compile("[0-9]{4}");
    private static final Pattern LABELLED_CODE = Pattern.compile(
            "(?i)(?<![A-Z])UN[\\P{L}&&\\P{Nd}]{0,3}(?:N(?:O|R|UMBER)[\\P{L}&&\\P{Nd}]{0,3})?[0-9](?:[-. ]?[0-9]){0,3}");
    private static final Pattern DETAIL =
            Pattern.compile("(?i)(?<=\\A|\\A\\P{Nd}|[A-Z ,;:/(+]|\\P{Nd}{2}|[0-9]{4}\\P{Nd})(?:"
                    + "[0-9]{1,3}(?:[.,][0-9][0-9]?)? ?(?:%|°|box|boxes|drum|drums|g|gal|kg|kgs|l|lb|lbs|ltr|ml|oz|pcs|wh|x)(?![A-Z])"
                    + "|(?:ERG|PI|SP) ?[0-9]{3}(?![0-9])"
                    + "|[1-9](?:\\.[1-6])?(?:\\p{Pd}[1-9](?:\\.[1-6])?)?(?![ ,][0-9]{3}(?![0-9]))"
                    + "(?=[A-Z ,;/()+]|\\P{Nd}?\\z|\\P{Nd}(?:\\P{Nd}|[0-9]{4})))");
    private static final Map<String, String> COUNTRY_BY_TERRITORY = Stream.of(
                    "XI:GB XU:GB EA:ES IC:ES XC:ES XL:ES AC:SH TA:SH CP:FR CQ:GG DG:IO XS:RS RS:XS".split(" "))
            .collect(Collectors.toMap(pair -> pair.substring(0, 2), pair -> pair.substring(3)));

    private NaiveCodes() {}

    /** Returns the codes without leading zeros. */
    static List<String> parseUnNumbers(String field, int version) {
        return NaiveDecodings.listDecodings(field, version)
                .map(NaiveCodes::removeDetails)
                .flatMap(text -> Stream.of(text, NaiveHsCodes.replaceInnerMarks(text)))
                .distinct()
                .map(NaiveCodes::classifyCharacters)
                .flatMap(NaiveCodes::findUnNumbers)
                .distinct()
                .toList();
    }

    /** Returns every string of digits with which an {@code hs_prefix} is compared. */
    static List<String> parseHsCodes(String field, int version) {
        return NaiveDecodings.listDecodings(field, version)
                .flatMap(text -> Stream.of(
                        NaiveHsCodes.parseField(text),
                        NaiveHsSequence.parseField(text),
                        version >= 6 ? NaiveShortHsCodes.parseField(text) : List.<String>of()))
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    static boolean hasOnlyDetails(String field, int version) {
        return NaiveDecodings.listDecodings(field, version)
                .filter(text -> !keepDigits(classifyCharacters(text)).isEmpty())
                .anyMatch(text ->
                        keepDigits(classifyCharacters(replaceDetails(text))).isEmpty() || hasOnlyOtherNumbers(text));
    }

    private static boolean hasOnlyOtherNumbers(String field) {
        String text = classifyCharacters(field);
        return text.contains("x")
                && !LABELLED_CODE.matcher(replaceDetails(field)).find()
                && !FOUR_DIGITS.matcher(text).find()
                && Stream.of(splitText(text, "x"), splitText(text, "x,"))
                        .flatMap(List::stream)
                        .noneMatch(piece -> keepDigits(piece).length() == 4);
    }

    private static String removeDetails(String field) {
        String rest = replaceDetails(field);
        return LABELLED_CODE.matcher(rest).find() || FOUR_DIGITS.matcher(rest).find() ? rest : field;
    }

    private static String replaceDetails(String original) {
        String field = original.chars()
                .map(character -> character >= 0xFF01 && character <= 0xFF5E ? character - 0xFEE0 : character)
                .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                .toString();
        var rest = new StringBuilder();
        Matcher labelledCode = LABELLED_CODE.matcher(field).useTransparentBounds(true);
        Matcher detail = DETAIL.matcher(field).useTransparentBounds(true).useAnchoringBounds(false);
        for (int index = 0; index < field.length(); ) {
            if (labelledCode.region(index, field.length()).lookingAt()) {
                rest.append(labelledCode.group());
                index = labelledCode.end();
            } else if (detail.region(index, field.length()).lookingAt()) {
                rest.append(" x ");
                index = detail.end();
            } else {
                rest.append(field.charAt(index++));
            }
        }
        return rest.toString();
    }

    private static Stream<String> findUnNumbers(String text) {
        return Stream.concat(
                        splitText(text, "x, .-").stream(),
                        Stream.of(splitText(text, "x"), splitText(text, "x,"))
                                .flatMap(List::stream)
                                .map(NaiveCodes::keepDigits)
                                .filter(code -> code.length() == 4))
                .map(digits -> digits.replaceFirst("^0+(?=.)", ""));
    }

    /** Returns the code in upper case, and the country whose rules it matches too. */
    static List<String> parseCountries(String field) {
        String text = Normalizer2.getNFKCInstance().normalize(field).toUpperCase(Locale.ROOT);
        String code = keepRange(text, 'A', 'Z');
        if (code.isEmpty() || NOT_APPLICABLE.matcher(text).find()) {
            return List.of();
        }
        String country = COUNTRY_BY_TERRITORY.get(code);
        return country == null ? List.of(code) : List.of(code, country);
    }

    static String keepDigits(String text) {
        return keepRange(text, '0', '9');
    }

    private static String keepRange(String text, char first, char last) {
        var kept = new StringBuilder();
        text.chars()
                .filter(character -> first <= character && character <= last)
                .forEach(kept::appendCodePoint);
        return kept.toString();
    }

    /** Returns ASCII digits, {@code x} between segments, a comma between parts, spaces, periods and hyphens. */
    static String classifyCharacters(String field) {
        var text = new StringBuilder();
        field.codePoints().forEach(codePoint -> {
            String delimiter = UCharacter.getType(codePoint) == UCharacterCategory.OTHER_NUMBER ? "-" : "";
            text.append(delimiter);
            Normalizer2.getNFKDInstance()
                    .normalize(Character.toString(codePoint))
                    .codePoints()
                    .filter(part -> !Reading.INVISIBLE.contains(part))
                    .forEach(part -> text.append(classifyCharacter(part)));
            text.append(delimiter);
        });
        return text.toString();
    }

    private static char classifyCharacter(int codePoint) {
        if (UCharacter.isDigit(codePoint)) {
            return Character.forDigit(UCharacter.digit(codePoint), 10);
        }
        if (HYPHENS.contains(codePoint)) {
            return '-';
        }
        if (UCharacter.isLetter(codePoint)) {
            return 'x';
        }
        if (codePoint == '.') {
            return '.';
        }
        return UCharacter.getType(codePoint) == UCharacterCategory.SPACE_SEPARATOR ? ' ' : ',';
    }

    static List<String> splitText(String text, String separators) {
        return Collections.list(new StringTokenizer(text, separators)).stream()
                .map(String.class::cast)
                .toList();
    }
}
