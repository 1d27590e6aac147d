package io.shunt.api;

import java.util.Locale;

/** ISO 3166-1 alpha-2 codes. */
public final class CountryCodes {
    private static final int LETTER_COUNT = 26;

    /** For each first letter, a bit for each second letter. */
    private static final int[] SECOND_LETTERS = new int[LETTER_COUNT];

    static {
        for (String code : Locale.getISOCountries(Locale.IsoCountryCode.PART1_ALPHA2)) {
            SECOND_LETTERS[code.charAt(0) - 'A'] |= 1 << (code.charAt(1) - 'A');
        }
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

    /** Returns -1 if {@code character} is not an ASCII letter. */
    private static int getLetterIndex(char character) {
        int index = (character | ('a' - 'A')) - 'a';
        return index >= 0 && index < LETTER_COUNT ? index : -1;
    }
}
