package io.shunt.checker;

import static io.shunt.checker.NaiveCodes.splitText;

import io.shunt.api.HsNomenclature;
import java.util.ArrayList;
import java.util.List;

/** Reads an {@code hs_code} as sequences of existing codes, as docs/matching-specification.md defines them. */
final class NaiveHsSequence {
    private NaiveHsSequence() {}

    static List<String> parseField(String field) {
        List<String> codes = new ArrayList<>();
        for (String segment : splitText(NaiveCodes.classifyCharacters(field), "x")) {
            List<String> groups = splitText(segment, ", .-");
            List<String> gaps = List.of(segment.split("\\d+", -1));
            String code = "";
            int start = 0;
            int length = 0;
            for (int index = 0; index < groups.size(); index++) {
                int groupLength = groups.get(index).length();
                boolean isSetApart = index > 0
                        && (index == start + 1 || !gaps.get(index).equals(gaps.get(index - 1)))
                        && (groupLength >= 3
                                || (index + 1 < groups.size()
                                        && gaps.get(index + 1).equals(".")));
                boolean continuesCode = startsWithSubheading(code)
                        ? length < 6 || (length + groupLength <= 10 && !isSetApart)
                        : !code.isEmpty() && length < 4;
                if (continuesCode) {
                    length += groupLength;
                    continue;
                }
                String digits = "0".repeat(groupLength % 2) + String.join("", groups.subList(index, groups.size()));
                boolean isCode = groupLength > 1
                        && digits.length() >= 4
                        && HsNomenclature.isHeading(Integer.parseInt(digits.substring(0, 4)));
                code = isCode ? digits : "";
                start = index;
                length = groupLength + groupLength % 2;
                if (isCode) {
                    codes.add(digits);
                }
            }
        }
        return codes;
    }

    private static boolean startsWithSubheading(String code) {
        return code.length() >= 6 && HsNomenclature.isSubheading(Integer.parseInt(code.substring(0, 6)));
    }
}
