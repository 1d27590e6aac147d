package io.shunt.api;

import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** ISO 3166-1 alpha-2 codes, and the territory codes that customs use beside them. */
public final class CountryCodes {
    private static final int LETTER_COUNT = 26;

    /** From the European Union's geonomenclature, and the territories for which ISO 3166-1 reserves a code. */
    private static final List<String> TERRITORY_CODES =
            List.of("AC CP CQ DG EA EU IC QP QQ QR QS QU QV QW QX QY QZ TA XC XI XK XL XS XU XZ".split(" "));

    /** The Hangul fillers are letters, but invisible. */
    private static final Pattern IGNORED_CHARACTER = Pattern.compile("[^\\p{L}\\p{N}]|[\\u115F\\u1160]");

    private static final Pattern NOT_APPLICABLE = Pattern.compile("(?i)N\\P{L}*[/.]\\P{L}*A");

    /** For each first letter, a bit for each second letter. */
    private static final int[] SECOND_LETTERS = new int[LETTER_COUNT];

    static {
        Locale.getISOCountries(Locale.IsoCountryCode.PART1_ALPHA2).forEach(CountryCodes::addCode);
        TERRITORY_CODES.forEach(CountryCodes::addCode);
    }

    private CountryCodes() {}

    /** Returns whether {@code code} is an assigned code, in any letter case. */
    public static boolean isAssigned(String code) {
        return code.length() == 2 && isAssigned(code.charAt(0), code.charAt(1));
    }

    /** Like {@link #isAssigned(String)}, for the two characters of a code. */
    public static boolean isAssigned(char firstCharacter, char secondCharacter) {
        int first = getLetterIndex(firstCharacter);
        int second = getLetterIndex(secondCharacter);
        return first >= 0 && second >= 0 && (SECOND_LETTERS[first] & (1 << second)) != 0;
    }

    /**
     * Returns the letters and digits of a scan's {@code origin} or {@code destination}, which need not be an assigned code.
     * The result is empty if {@code text} has no code in it, like {@code "."} and {@code "N/A"}. {@code "NA"} is Namibia.
     */
    public static String extractCode(String text) {
        if (text.isEmpty() || isAssigned(text)) {
            return text;
        }
        String normalized = Normalizer.normalize(text, Normalizer.Form.NFKC);
        String code = IGNORED_CHARACTER.matcher(normalized).replaceAll("");
        return code.equalsIgnoreCase("NA") && NOT_APPLICABLE.matcher(normalized).find() ? "" : code;
    }

    private static void addCode(String code) {
        SECOND_LETTERS[code.charAt(0) - 'A'] |= 1 << (code.charAt(1) - 'A');
    }

    /** Returns -1 if {@code character} is not an ASCII letter. */
    private static int getLetterIndex(char character) {
        int index = (character | ('a' - 'A')) - 'a';
        return index >= 0 && index < LETTER_COUNT ? index : -1;
    }
}
