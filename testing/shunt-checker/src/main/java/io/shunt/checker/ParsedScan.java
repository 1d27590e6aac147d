package io.shunt.checker;

import io.shunt.api.Scan;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * A scan with its fields in the form that conditions compare. An absent field is empty.
 *
 * @param unNumbers each maximal run of digits, without leading zeros
 */
record ParsedScan(Scan scan, Text shipper, Text consignee, Text description, String hsCode, List<String> unNumbers) {
    static ParsedScan parse(Scan scan) {
        return new ParsedScan(
                scan,
                Text.parse(Objects.requireNonNullElse(scan.shipper(), "")),
                Text.parse(Objects.requireNonNullElse(scan.consignee(), "")),
                Text.parse(Objects.requireNonNullElse(scan.description(), "")),
                parseHsCode(Objects.requireNonNullElse(scan.hsCode(), "")),
                scan.unNumber() == null ? List.of() : parseUnNumbers(scan.unNumber()));
    }

    static String parseHsCode(String code) {
        StringBuilder digits = new StringBuilder();
        for (int index = 0; index < code.length(); index++) {
            if (code.charAt(index) != '.' && !Text.isWhitespace(code.charAt(index))) {
                digits.append(code.charAt(index));
            }
        }
        return digits.toString();
    }

    static List<String> parseUnNumbers(String text) {
        return Arrays.stream(text.split("[^0-9]+"))
                .filter(digits -> !digits.isEmpty())
                .map(digits -> digits.replaceFirst("^0+(?=.)", ""))
                .toList();
    }
}
