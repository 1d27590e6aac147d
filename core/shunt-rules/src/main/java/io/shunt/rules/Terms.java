package io.shunt.rules;

import static io.shunt.protocol.wire.ScanRecord.DESTINATION_FIELD_NUMBER;
import static io.shunt.protocol.wire.ScanRecord.HS_CODE_FIELD_NUMBER;
import static io.shunt.protocol.wire.ScanRecord.ORIGIN_FIELD_NUMBER;
import static io.shunt.protocol.wire.ScanRecord.SCANNER_FIELD_NUMBER;
import static io.shunt.protocol.wire.ScanRecord.UN_NUMBER_FIELD_NUMBER;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.shunt.api.CountryCodes;
import io.shunt.protocol.ScanFields;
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

    private static final int KIND_BITS = 3;
    private static final int KIND_MASK = (1 << KIND_BITS) - 1;
    private static final int MAX_HS_DIGITS = 10;
    private static final int MAX_UN_NUMBER = 9_999;
    private static final Pattern UN_NUMBER_PATTERN = Pattern.compile("(?i)\\h*(?:UN[\\h.-]*)?([0-9]{1,4})\\h*");

    /** In order of their field numbers, which are consecutive. */
    private static final List<String> OPTIONAL_FIELDS = List.of(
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

    private static final int OPTIONAL_FIELD_MASK = (1 << OPTIONAL_FIELDS.size()) - 1;

    private Terms() {}

    static long create(int kind, long value) {
        return (value << KIND_BITS) | kind;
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
        // The leading 1 keeps leading zeros significant.
        long value = 1;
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
                    "has an odd number of digits, which suggests a lost leading zero (\"0%s\"); in a spreadsheet, format the column as text"
                            .formatted(item.strip()));
        }
        return create(HS_PREFIX, value);
    }

    static long parseUnNumber(String item) {
        Matcher matcher = UN_NUMBER_PATTERN.matcher(item);
        if (!matcher.matches()) {
            throw RuleField.UN_NUMBER.createError(item, "is invalid, expected 1 to 4 digits, with or without \"UN\"");
        }
        return create(UN_NUMBER, Integer.parseInt(matcher.group(1)));
    }

    static long parseCountry(int kind, String item) {
        if (!CountryCodes.isAssigned(item)) {
            throw (kind == ORIGIN ? RuleField.ORIGIN : RuleField.DESTINATION)
                    .createError(item, "is not an ISO 3166-1 alpha-2 code");
        }
        return createCountry(kind, item.charAt(0), item.charAt(1));
    }

    static long parseMissingField(String item) {
        int fieldIndex = OPTIONAL_FIELDS.indexOf(item.toLowerCase(Locale.ROOT));
        if (fieldIndex < 0) {
            throw RuleField.MISSING.createError(
                    item, "is not an optional scan field, expected one of " + OPTIONAL_FIELDS);
        }
        return create(MISSING, fieldIndex);
    }

    /** Adds the exact terms of {@code scan} to {@code terms}, in order of kind. */
    static void extract(ScanFields scan, LongList terms) {
        byte[] bytes = scan.getBytes();
        extractUnNumbers(bytes, scan.getStart(UN_NUMBER_FIELD_NUMBER), scan.getEnd(UN_NUMBER_FIELD_NUMBER), terms);
        extractHsPrefixes(bytes, scan.getStart(HS_CODE_FIELD_NUMBER), scan.getEnd(HS_CODE_FIELD_NUMBER), terms);
        extractCountry(ORIGIN, scan, ORIGIN_FIELD_NUMBER, terms);
        extractCountry(DESTINATION, scan, DESTINATION_FIELD_NUMBER, terms);
        int missingMask = (~scan.getPresenceMask() >>> SCANNER_FIELD_NUMBER) & OPTIONAL_FIELD_MASK;
        for (; missingMask != 0; missingMask &= missingMask - 1) {
            terms.add(create(MISSING, Integer.numberOfTrailingZeros(missingMask)));
        }
    }

    private static void extractUnNumbers(byte[] bytes, int start, int end, LongList terms) {
        for (int index = start; index < end; index++) {
            int runStart = index;
            int value = 0;
            for (; index < end && isDigit(bytes[index]); index++) {
                value = Math.min(value * 10 + (bytes[index] - '0'), MAX_UN_NUMBER + 1);
            }
            if (index > runStart) {
                terms.add(create(UN_NUMBER, value));
            }
        }
    }

    private static void extractHsPrefixes(byte[] bytes, int start, int end, LongList terms) {
        long value = 1;
        for (int index = start, digitCount = 0; index < end && digitCount < MAX_HS_DIGITS; index++) {
            if (isDigit(bytes[index])) {
                value = value * 10 + (bytes[index] - '0');
                if (++digitCount % 2 == 0) {
                    terms.add(create(HS_PREFIX, value));
                }
            } else if (!isPartOfHsSeparator(bytes, index, end)) {
                break;
            }
        }
    }

    /** A UTF-8 continuation byte counts as part of one, because the caller stops at any other character's first byte. */
    private static boolean isPartOfHsSeparator(byte[] bytes, int index, int end) {
        if (bytes[index] >= 0) {
            return isHsSeparator((char) bytes[index]);
        }
        return (bytes[index] & 0xC0) == 0x80
                || isHsSeparator(new String(bytes, index, Math.min(end - index, 4), UTF_8).charAt(0));
    }

    private static void extractCountry(int kind, ScanFields scan, int fieldNumber, LongList terms) {
        String code = CountryCodes.extractCode(scan.getText(fieldNumber));
        if (!code.isEmpty()) {
            terms.add(createCountry(kind, code.charAt(0), code.charAt(1)));
        }
    }

    private static long createCountry(int kind, int firstLetter, int secondLetter) {
        // The low five bits of an ASCII letter are the same in both cases.
        return create(kind, ((firstLetter & 31) << 5) | (secondLetter & 31));
    }

    private static boolean isDigit(int character) {
        return character >= '0' && character <= '9';
    }

    private static boolean isHsSeparator(char character) {
        return character == '.' || CharacterFolding.isWhitespace(character);
    }
}
