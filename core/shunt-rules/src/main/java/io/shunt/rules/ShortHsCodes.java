package io.shunt.rules;

import io.shunt.api.HsNomenclature;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the codes that have lost trailing zeros or look like national digits, as "Short HS codes" in docs/matching-specification.md defines. */
final class ShortHsCodes {
    private static final int SUBHEADING_LENGTH = 6;

    /** A number has lost the zeros at the end of its fraction, and no further group continues it. */
    private static final Pattern NUMBER =
            Pattern.compile("(?<!\\d|\\d\\.)(\\d{1,4}+)(?:\\.(\\d{0,5}[1-9]|0))?(?!\\.?\\d|[ -]\\d\\d(?!\\d))");

    private static final Pattern NUMBER_WITH_COMMA = Pattern.compile("\\d+,\\d+");

    private static final Pattern LATER_GROUP = Pattern.compile("(?<=\\d[ -])\\d{4}(?!\\d)");

    private ShortHsCodes() {}

    /** Adds the codes in a result of {@link WrittenCodes#simplifyField} to {@code codes}. */
    static void addCodes(String simplified, Set<String> codes) {
        addNumbers(simplified, codes);
        if (NUMBER_WITH_COMMA.matcher(simplified).matches()) {
            addNumbers(simplified.replace(',', '.'), codes);
        }
        for (Matcher group = LATER_GROUP.matcher(simplified); group.find(); ) {
            if (isLaterHeading(Integer.parseInt(group.group()))) {
                codes.add(group.group());
            }
        }
    }

    private static void addNumbers(String simplified, Set<String> codes) {
        for (Matcher number = NUMBER.matcher(simplified); number.find(); ) {
            String integerPart = "0".repeat(number.group(1).length() % 2) + number.group(1);
            String digits = integerPart + (number.group(2) == null ? "" : number.group(2));
            String code = digits + "0".repeat(Terms.MAX_HS_DIGITS - digits.length());
            if (integerPart.length() == WrittenCodes.CODE_LENGTH) {
                if (HsNomenclature.isSubheading(Integer.parseInt(code, 0, SUBHEADING_LENGTH, 10))) {
                    codes.add(code);
                }
            } else if (digits.length() == WrittenCodes.CODE_LENGTH - 1
                    && HsNomenclature.isHeading(10 * Integer.parseInt(digits))) {
                codes.add(digits + "0");
            }
        }
    }

    /** Returns whether four digits after a space or hyphen add a code. */
    static boolean isLaterCode(int value) {
        return isLaterHeading(value) || isSoleSubheading(value);
    }

    /** Returns whether the four digits of a heading are a subheading without its zeros. */
    static boolean isSoleSubheading(int heading) {
        return HsNomenclature.isSubheading(100 * heading);
    }

    /** Most national digits end in 0, and would match unrelated headings. */
    private static boolean isLaterHeading(int value) {
        return value % 10 != 0 && HsNomenclature.isHeading(value);
    }
}
