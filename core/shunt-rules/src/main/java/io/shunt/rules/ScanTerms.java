package io.shunt.rules;

import static io.shunt.protocol.wire.ScanRecord.CONSIGNEE_FIELD_NUMBER;
import static io.shunt.protocol.wire.ScanRecord.DESCRIPTION_FIELD_NUMBER;
import static io.shunt.protocol.wire.ScanRecord.DESTINATION_FIELD_NUMBER;
import static io.shunt.protocol.wire.ScanRecord.HS_CODE_FIELD_NUMBER;
import static io.shunt.protocol.wire.ScanRecord.ORIGIN_FIELD_NUMBER;
import static io.shunt.protocol.wire.ScanRecord.SCANNER_FIELD_NUMBER;
import static io.shunt.protocol.wire.ScanRecord.SHIPPER_FIELD_NUMBER;
import static io.shunt.protocol.wire.ScanRecord.UN_NUMBER_FIELD_NUMBER;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.shunt.api.CountryCodes;
import io.shunt.api.HsNomenclature;
import io.shunt.protocol.StepCounter;
import io.shunt.protocol.codec.ScanFields;
import java.util.Map;
import java.util.Set;

/**
 * Extracts the {@link Terms} of a scan. It reads a field with one ASCII code from the encoded bytes, and leaves any other
 * to {@link UnNumbers} and {@link HsCodes}.
 */
final class ScanTerms {
    private static final int MAX_UN_NUMBER = 9_999;
    private static final int SUBHEADING_LENGTH = 6;
    private static final int TEXT_FIELD_MASK = 1 << SCANNER_FIELD_NUMBER
            | 1 << SHIPPER_FIELD_NUMBER
            | 1 << CONSIGNEE_FIELD_NUMBER
            | 1 << DESCRIPTION_FIELD_NUMBER;

    /** For the value of each code, that of another code whose territory includes it, or 0. */
    private static final short[] ENCLOSING_COUNTRIES = new short[Terms.getCountryValue('Z', 'Z') + 1];

    static {
        Map.of(
                        "ES",
                        "EA IC XC XL",
                        "FR",
                        "CP",
                        "GB",
                        "XI XU",
                        "GG",
                        "CQ",
                        "IO",
                        "DG",
                        "RS",
                        "XS",
                        "SH",
                        "AC TA",
                        "XS",
                        "RS")
                .forEach((country, territories) -> {
                    for (String territory : territories.split(" ", -1)) {
                        ENCLOSING_COUNTRIES[Terms.getCountryValue(territory)] = (short) Terms.getCountryValue(country);
                    }
                });
    }

    private ScanTerms() {}

    /**
     * Adds the terms of {@code scan} to {@code terms}, in order of kind.
     *
     * @param missingFieldMask a bit for each of {@link Terms#OPTIONAL_FIELDS} whose absence a rule tests
     */
    static void extract(
            ScanFields scan, int missingFieldMask, MatchingVersion version, LongList terms, StepCounter steps) {
        // Each call returns its field's bit if the field has no content.
        int absenceMask = ~scan.getPresenceMask()
                | addUnNumbers(scan, version, terms, steps)
                | addHsPrefixes(scan, version, terms, steps)
                | addCountries(Terms.ORIGIN, scan, ORIGIN_FIELD_NUMBER, terms)
                | addCountries(Terms.DESTINATION, scan, DESTINATION_FIELD_NUMBER, terms);
        int testedTextMask = (missingFieldMask << SCANNER_FIELD_NUMBER) & TEXT_FIELD_MASK;
        for (int mask = testedTextMask; mask != 0; mask &= mask - 1) {
            absenceMask |= getBlankBit(scan, Integer.numberOfTrailingZeros(mask));
        }
        for (int mask = (absenceMask >>> SCANNER_FIELD_NUMBER) & missingFieldMask; mask != 0; mask &= mask - 1) {
            terms.add(Terms.create(Terms.MISSING, Integer.numberOfTrailingZeros(mask)));
        }
    }

    private static int addUnNumbers(ScanFields scan, MatchingVersion version, LongList terms, StepCounter steps) {
        if (!scan.has(UN_NUMBER_FIELD_NUMBER)) {
            return 0;
        }
        int start = scan.getStart(UN_NUMBER_FIELD_NUMBER);
        int end = scan.getEnd(UN_NUMBER_FIELD_NUMBER);
        // Fewer digits may be a hazard class or a packing instruction.
        boolean mayBeDetail = version.isAtLeast(MatchingVersion.V6)
                && (end - start < WrittenCodes.CODE_LENGTH
                        || !Terms.isDigit(scan.getBytes()[end - WrittenCodes.CODE_LENGTH]));
        if (!mayBeDetail && tryAddUnNumber(scan.getBytes(), start, end, terms)) {
            return 0;
        }
        String field = scan.getText(UN_NUMBER_FIELD_NUMBER);
        Set<String> codes = UnNumbers.findCodes(field, version, steps);
        codes.forEach(code -> tryAddUnNumber(code.getBytes(US_ASCII), 0, code.length(), terms));
        return codes.isEmpty() || UnNumbers.hasOnlyDetails(field, version, steps) ? 1 << UN_NUMBER_FIELD_NUMBER : 0;
    }

    /** Returns false, and adds nothing, unless the text is ASCII, has no escape and ends with its only run of digits. */
    private static boolean tryAddUnNumber(byte[] bytes, int start, int end, LongList terms) {
        int value = -1;
        for (int index = start; index < end; index++) {
            if (Terms.isDigit(bytes[index])) {
                value = Math.min(Math.max(value, 0) * 10 + (bytes[index] - '0'), MAX_UN_NUMBER + 1);
            } else if (value >= 0 || !isLabelByte(bytes[index])) {
                return false;
            }
        }
        if (value >= 0) {
            terms.add(Terms.create(Terms.UN_NUMBER, value));
        }
        return value >= 0;
    }

    private static int addHsPrefixes(ScanFields scan, MatchingVersion version, LongList terms, StepCounter steps) {
        int previousSize = terms.size();
        if (!tryAddHsCode(
                scan.getBytes(),
                scan.getStart(HS_CODE_FIELD_NUMBER),
                scan.getEnd(HS_CODE_FIELD_NUMBER),
                version,
                terms)) {
            for (String code : HsCodeCache.findCodes(scan.getText(HS_CODE_FIELD_NUMBER), version, steps)) {
                addEvenPrefixes(/* leadingZeroCount= */ 0, code.getBytes(US_ASCII), 0, code.length(), terms);
            }
        }
        return terms.size() == previousSize ? 1 << HS_CODE_FIELD_NUMBER : 0;
    }

    /** Returns false, and adds nothing, unless the text is one code in ASCII. */
    static boolean tryAddHsCode(byte[] bytes, int start, int end, MatchingVersion version, LongList terms) {
        int codeStart = start;
        while (codeStart < end && isLabelByte(bytes[codeStart])) {
            codeStart++;
        }
        boolean hasShortCodes = version.isAtLeast(MatchingVersion.V6);
        if (!isRegularHsCode(bytes, codeStart, end) || (hasShortCodes && mayHaveShortCode(bytes, codeStart, end))) {
            return false;
        }
        if (addEvenPrefixes(/* leadingZeroCount= */ 0, bytes, codeStart, end, terms) % 2 == 1) {
            addEvenPrefixes(/* leadingZeroCount= */ 1, bytes, codeStart, end, terms);
        }
        if (hasShortCodes) {
            addTrailingZeros(bytes, codeStart, end, terms);
        }
        return true;
    }

    /** Returns whether a group of a regular code may be a code of {@link ShortHsCodes}. */
    private static boolean mayHaveShortCode(byte[] bytes, int start, int end) {
        for (int groupStart = start, groupEnd; groupStart < end; groupStart = groupEnd + 1) {
            int value = 0;
            for (groupEnd = groupStart; groupEnd < end && Terms.isDigit(bytes[groupEnd]); groupEnd++) {
                value = value * 10 + (bytes[groupEnd] - '0');
            }
            int length = groupEnd - groupStart;
            if (length > 2
                    && length <= WrittenCodes.CODE_LENGTH
                    && (groupStart == start ? ShortHsCodes.isSoleSubheading(value) : ShortHsCodes.isLaterCode(value))) {
                return true;
            }
        }
        return false;
    }

    /** Continues the last of {@code terms} with zeros, if its regular code is a number such as {@code 8471.41}. */
    private static void addTrailingZeros(byte[] bytes, int start, int end, LongList terms) {
        int digitCount = end - start - 1;
        if (digitCount <= WrittenCodes.CODE_LENGTH
                || bytes[start + WrittenCodes.CODE_LENGTH] != '.'
                || bytes[end - 1] == '0') {
            return;
        }
        // A second period would make the count odd, and a third comes with 10 digits.
        if (digitCount == SUBHEADING_LENGTH || digitCount == SUBHEADING_LENGTH + 2) {
            long subheading =
                    Terms.getValue(terms.get(terms.size() - 1 - (digitCount - SUBHEADING_LENGTH) / 2)) % 1_000_000;
            for (; digitCount < Terms.MAX_HS_DIGITS && HsNomenclature.isSubheading((int) subheading); digitCount += 2) {
                terms.add(Terms.create(Terms.HS_PREFIX, 100 * Terms.getValue(terms.get(terms.size() - 1))));
            }
        }
    }

    /** Returns whether a byte is ASCII, and neither a digit nor the start of an escape. */
    private static boolean isLabelByte(byte character) {
        return character >= 0 && !Terms.isDigit(character) && Decodings.ASCII_MARKS.indexOf(character) < 0;
    }

    /**
     * Accepts up to 10 digits: one run, or a heading and groups of 2 or 4 digits that all follow the same separator. With 8 or
     * more digits, such groups must start with an existing subheading, or have the form {@code 1234.56.00}: no heading ends in 00.
     */
    private static boolean isRegularHsCode(byte[] bytes, int start, int end) {
        int firstEnd = start;
        int firstValue = 0;
        for (; firstEnd < end && Terms.isDigit(bytes[firstEnd]); firstEnd++) {
            firstValue = firstValue * 10 + (bytes[firstEnd] - '0');
        }
        int digitCount = firstEnd - start;
        if (firstEnd == end) {
            return digitCount <= Terms.MAX_HS_DIGITS;
        }
        byte separator = bytes[firstEnd];
        if (digitCount != WrittenCodes.CODE_LENGTH
                || HsCodes.isEditionYear(firstValue)
                || (separator != '.' && separator != ' ' && separator != '-')) {
            return false;
        }
        for (int gap = firstEnd, length; gap < end; gap += 1 + length) {
            length = 0;
            while (gap + 1 + length < end && Terms.isDigit(bytes[gap + 1 + length])) {
                length++;
            }
            if (bytes[gap] != separator || (length != 2 && length != 4)) {
                return false;
            }
            digitCount += length;
        }
        int subheading = 100 * firstValue + 10 * (bytes[firstEnd + 1] - '0') + (bytes[firstEnd + 2] - '0');
        boolean endsWithZeroPair = digitCount == 2 * WrittenCodes.CODE_LENGTH
                && bytes[end - 3] == separator
                && bytes[end - 2] == '0'
                && bytes[end - 1] == '0';
        return digitCount <= Terms.MAX_HS_DIGITS
                && (digitCount < 2 * WrittenCodes.CODE_LENGTH
                        || endsWithZeroPair
                        || HsNomenclature.isSubheading(subheading));
    }

    /** Adds the prefixes of the digits of one code, and returns the number of digits. */
    private static int addEvenPrefixes(int leadingZeroCount, byte[] bytes, int start, int end, LongList terms) {
        long value = leadingZeroCount == 0 ? Terms.EMPTY_HS_VALUE : 10 * Terms.EMPTY_HS_VALUE;
        int digitCount = leadingZeroCount;
        for (int index = start; index < end; index++) {
            if (Terms.isDigit(bytes[index])) {
                value = value * 10 + (bytes[index] - '0');
                if (++digitCount % 2 == 0 && digitCount <= Terms.MAX_HS_DIGITS) {
                    terms.add(Terms.create(Terms.HS_PREFIX, value));
                }
            }
        }
        return digitCount;
    }

    private static int addCountries(int kind, ScanFields scan, int fieldNumber, LongList terms) {
        int country = readCountry(scan, fieldNumber);
        if (country == 0) {
            return 1 << fieldNumber;
        }
        terms.add(Terms.create(kind, country));
        if (ENCLOSING_COUNTRIES[country] != 0) {
            terms.add(Terms.create(kind, ENCLOSING_COUNTRIES[country]));
        }
        return 0;
    }

    /** Returns 0 if the field has no code. */
    private static int readCountry(ScanFields scan, int fieldNumber) {
        byte[] bytes = scan.getBytes();
        int start = scan.getStart(fieldNumber);
        if (scan.getEnd(fieldNumber) == start + 2
                && CountryCodes.isAssigned((char) bytes[start], (char) bytes[start + 1])) {
            return Terms.getCountryValue(bytes[start], bytes[start + 1]);
        }
        String code = CountryCodes.extractCode(scan.getText(fieldNumber));
        return CountryCodes.isAssigned(code) ? Terms.getCountryValue(code) : 0;
    }

    private static int getBlankBit(ScanFields scan, int fieldNumber) {
        boolean mayBeBlank = scan.getBytes()[scan.getStart(fieldNumber)] <= ' ' && scan.has(fieldNumber);
        return mayBeBlank && isBlank(scan.getText(fieldNumber)) ? 1 << fieldNumber : 0;
    }

    private static boolean isBlank(String text) {
        return text.codePoints()
                .allMatch(codePoint ->
                        CharacterFolding.isWhitespace(codePoint) || CharacterFolding.isInvisible(codePoint));
    }
}
