package io.shunt.rules;

import io.shunt.api.HsNomenclature;
import java.util.List;
import java.util.regex.Pattern;

/** Tells whether an {@code hs_prefix} with spaces or periods is one code or several. */
public final class HsPrefixes {
    /** Each country defines the chapters from this one on. */
    private static final int FIRST_NATIONAL_CHAPTER = 98;

    private static final Pattern SPACES = Pattern.compile("[\\h\\v]+");
    private static final Pattern SPACES_OR_PERIODS = Pattern.compile("[\\h\\v.]+");
    private static final Pattern DIGIT_PAIRS = Pattern.compile("(?:\\d\\d){1,5}");

    /** The usual notation, which is one code even if only an earlier edition has it, like {@code 8517.12}. */
    private static final Pattern DOTTED_SUBHEADING = Pattern.compile("\\h*\\d{4}\\.\\d\\d(?!\\d)");

    private HsPrefixes() {}

    /** Returns whether {@code prefix} is no existing code, while each of its words or each of its groups is one. */
    public static boolean isListOfCodes(String prefix) {
        return !isCode(prefix)
                && (consistsOfCodes(prefix, SPACES)
                        || (consistsOfCodes(prefix, SPACES_OR_PERIODS)
                                && !DOTTED_SUBHEADING.matcher(prefix).lookingAt()));
    }

    /** Returns whether {@code prefix} is an existing code, while one of its words is none, as in {@code 8471 3010}. */
    public static boolean isSingleCode(String prefix) {
        return isCode(prefix) && !prefix.contains("..") && !consistsOfCodes(prefix, SPACES);
    }

    private static boolean consistsOfCodes(String prefix, Pattern separator) {
        List<String> pieces = separator
                .splitAsStream(prefix)
                .filter(piece -> !piece.isEmpty())
                .toList();
        return pieces.size() > 1 && pieces.stream().allMatch(HsPrefixes::isCode);
    }

    private static boolean isCode(String text) {
        String digits = SPACES_OR_PERIODS.matcher(text).replaceAll("");
        if (!DIGIT_PAIRS.matcher(digits).matches()) {
            return false;
        }
        int code = Integer.parseInt(digits, 0, Math.min(6, digits.length()), 10);
        return Integer.parseInt(digits, 0, 2, 10) >= FIRST_NATIONAL_CHAPTER
                || switch (digits.length()) {
                    case 2 -> HsNomenclature.isChapter(code);
                    case 4 -> HsNomenclature.isHeading(code);
                    default -> HsNomenclature.isSubheading(code);
                };
    }
}
