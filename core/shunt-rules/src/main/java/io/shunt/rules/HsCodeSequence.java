package io.shunt.rules;

import static io.shunt.rules.WrittenCodes.CODE_LENGTH;

import io.shunt.api.HsNomenclature;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Reads a segment of an {@code hs_code} as consecutive existing codes, as "Sequences of HS codes" in docs/matching-specification.md defines. */
final class HsCodeSequence {
    private static final int SUBHEADING_LENGTH = 6;
    private static final String PERIOD = String.valueOf(WrittenCodes.PERIOD);
    private static final Pattern GROUP = Pattern.compile("\\G(\\D*+)(\\d++)");

    private final List<Group> groups;

    private record Group(String gap, String digits) {}

    private HsCodeSequence(String segment) {
        groups = GROUP.matcher(segment)
                .results()
                .map(group -> new Group(group.group(1), group.group(2)))
                .toList();
    }

    /** Adds the codes in a result of {@link WrittenCodes#simplifyField} to {@code codes}. */
    static void addCodes(String simplified, Set<String> codes) {
        WrittenCodes.splitText(simplified, WrittenCodes.LETTER)
                .forEach(segment -> new HsCodeSequence(segment).addSegmentCodes(codes));
    }

    private void addSegmentCodes(Set<String> codes) {
        for (int start = 0; start < groups.size(); ) {
            String code = readCode(start);
            if (getLength(start) > 1
                    && code.length() >= CODE_LENGTH
                    && HsNomenclature.isHeading(Integer.parseInt(code, 0, CODE_LENGTH, 10))) {
                codes.add(code);
                start = findCodeEnd(
                        start,
                        code.length() >= SUBHEADING_LENGTH
                                && HsNomenclature.isSubheading(Integer.parseInt(code, 0, SUBHEADING_LENGTH, 10)));
            } else {
                start++;
            }
        }
    }

    /** Restores the leading zero of a first group of odd length. */
    private String readCode(int start) {
        var code = new StringBuilder("0".repeat(getLength(start) % 2));
        for (int index = start; index < groups.size() && code.length() < Terms.MAX_HS_DIGITS; index++) {
            code.append(groups.get(index).digits());
        }
        return code.substring(0, Math.min(code.length(), Terms.MAX_HS_DIGITS));
    }

    private int findCodeEnd(int start, boolean hasSubheading) {
        int length = getLength(start) + getLength(start) % 2;
        int end = start + 1;
        while (end < groups.size()
                && (hasSubheading
                        ? length < SUBHEADING_LENGTH || isNationalGroup(start, end, length)
                        : length < CODE_LENGTH)) {
            length += getLength(end++);
        }
        return end;
    }

    /** The last group of {@code 8507.60.9306} continues its code, but that of {@code 8507.60 9306} may be a heading. */
    private boolean isNationalGroup(int start, int index, int precedingLength) {
        boolean hasNewGap = index == start + 1
                || !groups.get(index).gap().equals(groups.get(index - 1).gap());
        boolean mayBeHeading = getLength(index) > 2
                || (index + 1 < groups.size() && groups.get(index + 1).gap().equals(PERIOD));
        return precedingLength + getLength(index) <= Terms.MAX_HS_DIGITS && !(hasNewGap && mayBeHeading);
    }

    private int getLength(int index) {
        return groups.get(index).digits().length();
    }
}
