package io.shunt.rules;

import io.shunt.api.CountryCodes;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A term is one list item of a rule, or one fact about a scan, as a {@code long}: its kind in the low bits and its value
 * above them. A condition holds if the scan has an equal term. The text kinds have no terms, only index keys.
 */
final class Terms {
    // Kinds, from the most selective to the least.
    static final int PARTY = 0;
    static final int KEYWORD = 1;
    static final int UN_NUMBER = 2;
    static final int HS_PREFIX = 3;
    static final int ORIGIN = 4;
    static final int DESTINATION = 5;
    static final int MISSING = 6;
    static final int KIND_COUNT = 7;

    static final int MAX_HS_DIGITS = 10;

    /** An HS prefix's digits are appended to this value, which keeps leading zeros significant. */
    static final long EMPTY_HS_VALUE = 1;

    private static final int KIND_BITS = 3;
    private static final int KIND_MASK = (1 << KIND_BITS) - 1;
    private static final Pattern UN_NUMBER_PATTERN =
            Pattern.compile("(?i)\\h*(?:(?:UN|NA|ID)[\\h.-]*)?([0-9]{1,4})\\h*");

    /** In order of their field numbers, which are consecutive. */
    static final List<String> OPTIONAL_FIELDS = List.of(
            "scanner",
            "shipper",
            "consignee",
            "origin",
            "destination",
            "hs_code",
            "un_number",
            "description",
            "weight_g",
            "value_cents",
            "cost_factor");

    private Terms() {}

    static long create(int kind, long value) {
        return (value << KIND_BITS) | kind;
    }

    static long getValue(long term) {
        return term >>> KIND_BITS;
    }

    /** Returns the kind of a term or of an index key. */
    static int getKind(long termOrKey) {
        return (int) termOrKey & KIND_MASK;
    }

    /** Returns the index key of a term: a hash that keeps the kind. */
    static int computeKey(long term) {
        return computeKey(getKind(term), term);
    }

    static int computeKey(int kind, long value) {
        return ((int) ((value * 0x9E3779B97F4A7C15L) >>> Integer.SIZE) & ~KIND_MASK) | kind;
    }

    static int mix(long value) {
        long hash = value * 0x9E3779B97F4A7C15L;
        return (int) (((hash ^ (hash >>> 32)) * 0xD6E8FEB86659FD93L) >>> 32);
    }

    static long parseHsPrefix(String item) {
        long value = EMPTY_HS_VALUE;
        int digitCount = 0;
        for (int index = 0; index < item.length(); index++) {
            char character = item.charAt(index);
            if (isDigit(character) && digitCount < MAX_HS_DIGITS) {
                value = value * 10 + (character - '0');
                digitCount++;
            } else if (!isHsSeparator(character)) {
                digitCount = 0;
                break;
            }
        }
        if (digitCount == 0) {
            throw RuleField.HS_PREFIX.createError(item, "is invalid, expected 2, 4, 6, 8 or 10 digits");
        }
        if (digitCount % 2 != 0) {
            throw RuleField.HS_PREFIX.createError(
                    item,
                    "has an odd number of digits, which suggests a lost %s; in a spreadsheet, format the column as text"
                            .formatted(describeLostDigit(item.strip())));
        }
        return create(HS_PREFIX, value);
    }

    /** A number loses zeros before its integer part and after its fraction. */
    private static String describeLostDigit(String prefix) {
        if (prefix.chars().takeWhile(Terms::isDigit).count() % 2 == 1) {
            return "leading zero (\"0%s\")".formatted(prefix);
        }
        return prefix.matches("\\d+\\.\\d+") ? "trailing zero (\"%s0\")".formatted(prefix) : "digit";
    }

    static long parseUnNumber(String item) {
        Matcher matcher = UN_NUMBER_PATTERN.matcher(item);
        if (!matcher.matches()) {
            throw RuleField.UN_NUMBER.createError(
                    item, "is invalid, expected 1 to 4 digits, with or without \"UN\", \"NA\" or \"ID\"");
        }
        return create(UN_NUMBER, Integer.parseInt(matcher.group(1)));
    }

    static long parseCountry(int kind, String item) {
        if (!CountryCodes.isAssigned(item)) {
            throw (kind == ORIGIN ? RuleField.ORIGIN : RuleField.DESTINATION)
                    .createError(item, "is not an ISO 3166-1 alpha-2 code or a customs territory code");
        }
        return create(kind, getCountryValue(item));
    }

    static long parseMissingField(String item) {
        int fieldIndex = OPTIONAL_FIELDS.indexOf(item.toLowerCase(Locale.ROOT));
        if (fieldIndex < 0) {
            throw RuleField.MISSING.createError(
                    item, "is not an optional scan field, expected one of " + OPTIONAL_FIELDS);
        }
        return create(MISSING, fieldIndex);
    }

    /** Returns the value of a country's term, which is positive. */
    static int getCountryValue(String code) {
        return getCountryValue(code.charAt(0), code.charAt(1));
    }

    static int getCountryValue(int firstLetter, int secondLetter) {
        // The low five bits of an ASCII letter are the same in both cases.
        return ((firstLetter & 31) << 5) | (secondLetter & 31);
    }

    static boolean isDigit(int character) {
        return character >= '0' && character <= '9';
    }

    private static boolean isHsSeparator(char character) {
        return character == '.' || CharacterFolding.isWhitespace(character);
    }
}
