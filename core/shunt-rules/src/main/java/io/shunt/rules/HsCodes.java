package io.shunt.rules;

import static io.shunt.rules.WrittenCodes.CODE_LENGTH;
import static io.shunt.rules.WrittenCodes.LETTER;
import static io.shunt.rules.WrittenCodes.LIST_SEPARATOR;
import static io.shunt.rules.WrittenCodes.PERIOD;
import static io.shunt.rules.WrittenCodes.WHITESPACE;

import io.shunt.protocol.StepCounter;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds the codes in an {@code hs_code}, as "HS codes" in docs/matching-specification.md defines. An instance reads one segment. Its
 * ranges are indexes of groups, which are runs of digits.
 */
final class HsCodes {
    private static final int SUBHEADING_LENGTH = 6;
    private static final int MAX_LENGTH_IN_LABEL = 12;
    private static final Pattern GROUP = Pattern.compile("\\d+");
    private static final Pattern SCIENTIFIC_NUMBER =
            Pattern.compile("(?<!\\d)\\d[.,]\\d{1,15}[eE]\\+?(?:0?\\d|1[01])(?!\\d)");

    private final Set<String> codes;
    private final boolean followsLetter;
    private final StringBuilder digits = new StringBuilder();

    /** The offset of each group in {@link #digits}, and the end of the last. */
    private final IntList offsets = new IntList();

    /** The simplified text before each group. */
    private final List<String> gaps = new ArrayList<>();

    private HsCodes(String segment, boolean followsLetter, Set<String> codes) {
        this.codes = codes;
        this.followsLetter = followsLetter;
        offsets.add(0);
        Matcher group = GROUP.matcher(segment);
        for (int gapStart = 0; group.find(); gapStart = group.end()) {
            gaps.add(segment.substring(gapStart, group.start()));
            offsets.add(digits.append(segment, group.start(), group.end()).length());
        }
    }

    /** Returns the first {@link Terms#MAX_HS_DIGITS} digits of each reading of each code. */
    static Set<String> findCodes(String field, MatchingVersion version, StepCounter steps) {
        Set<String> codes = new LinkedHashSet<>();
        for (String decoding : Decodings.listDecodings(field, version, steps)) {
            steps.addSteps(WrittenCodes.STEPS_PER_CHARACTER * decoding.length());
            codes.addAll(findWrittenCodes(decoding));
            if (version.isAtLeast(MatchingVersion.V4)) {
                HsCodeSequence.addCodes(WrittenCodes.simplifyField(decoding), codes);
            }
            if (version.isAtLeast(MatchingVersion.V6)) {
                ShortHsCodes.addCodes(WrittenCodes.simplifyField(decoding), codes);
            }
        }
        return codes;
    }

    private static Set<String> findWrittenCodes(String field) {
        Set<String> codes = new LinkedHashSet<>();
        String simplified = WrittenCodes.simplifyField(field);
        addSegments(simplified, codes);
        String joined = SplitHsCodes.joinCodes(simplified);
        if (!joined.equals(simplified)) {
            addSegments(joined, codes);
        }
        String dotted = SplitHsCodes.replaceInnerMarks(field);
        if (!dotted.equals(field)) {
            addSegments(WrittenCodes.simplifyField(dotted), codes);
        }
        for (Matcher number = SCIENTIFIC_NUMBER.matcher(field); number.find(); ) {
            long value = new BigDecimal(number.group().replace(',', '.')).longValue();
            new HsCodes(Long.toString(value), /* followsLetter= */ false, codes).addSegment();
        }
        return codes;
    }

    private static void addSegments(String simplified, Set<String> codes) {
        String[] segments = simplified.split(String.valueOf(LETTER), -1);
        for (int index = 0; index < segments.length; index++) {
            if (!segments[index].isBlank()) {
                new HsCodes(segments[index], index > 0, codes).addSegment();
            }
        }
    }

    /** Returns whether {@code value} can be the year of an edition of the Harmonized System or of a national tariff. */
    static boolean isEditionYear(int value) {
        return value >= 1988 && value <= 2099;
    }

    private void addSegment() {
        int groupCount = gaps.size();
        if (digits.length() < (codes.isEmpty() ? 1 : CODE_LENGTH)) {
            return;
        }
        addCode(0, groupCount);
        int entryStart = 0;
        for (int start = 0, end; start < groupCount; start = end) {
            end = findNextGroup(start, groupCount, group -> hasInGap(group, LIST_SEPARATOR));
            if (countDigits(start, end) >= CODE_LENGTH) {
                addPart(start, end);
                addEntry(entryStart, start);
                entryStart = start;
            }
        }
        addEntry(entryStart, groupCount);
    }

    private void addPart(int partStart, int partEnd) {
        addCode(partStart, partEnd);
        int minLength = countDigits(partStart, partEnd) > Terms.MAX_HS_DIGITS ? CODE_LENGTH : SUBHEADING_LENGTH;
        for (int start = partStart, end; start < partEnd; start = end) {
            end = findNextGroup(start, partEnd, group -> hasInGap(group, WHITESPACE));
            if (countDigits(start, end) >= minLength) {
                addCode(start, end);
            }
        }
    }

    private void addEntry(int start, int end) {
        for (int group = start; countDigits(group, end) >= CODE_LENGTH; group++) {
            if (group == start || (group == start + 1 && isLabel(start, end)) || startsLaterCode(group, start, end)) {
                addCode(group, end);
                addContinuedCode(group, end);
            }
            int groupEnd = offsets.get(group + 1);
            for (int offset = offsets.get(group) + SUBHEADING_LENGTH;
                    offset + SUBHEADING_LENGTH <= groupEnd;
                    offset += 2) {
                if (startsHeading(offset)) {
                    addReading(digits.substring(offset, Math.min(groupEnd, offset + Terms.MAX_HS_DIGITS)));
                }
            }
        }
    }

    /** Returns whether the first group of an entry may be an item number, a code's length or an edition. */
    private boolean isLabel(int group, int end) {
        int length = getLength(group);
        if (length > CODE_LENGTH) {
            return false;
        }
        int value = Integer.parseInt(digits, offsets.get(group), offsets.get(group + 1), 10);
        boolean isDetached = getLength(group + 1) > 2
                || (group + 2 < end && !gaps.get(group + 1).equals(gaps.get(group + 2)));
        if (length == CODE_LENGTH) {
            boolean isHeading = value >= 2001 && value <= 2009;
            return isHeading
                    ? followsLetter && isDetached
                    : isEditionYear(value) && (followsLetter || !followsPeriod(group + 1));
        }
        return isDetached
                || (length == 1 && getLength(group + 1) > 1)
                || (followsLetter
                        && gaps.get(group).isEmpty()
                        && !followsPeriod(group + 1)
                        && value >= Terms.MAX_HS_DIGITS
                        && value <= MAX_LENGTH_IN_LABEL);
    }

    private boolean startsLaterCode(int group, int start, int end) {
        if (!startsHeading(offsets.get(group)) && getLength(group) % 2 == 0) {
            return false;
        }
        boolean isOverlong = countDigits(start, end) > Terms.MAX_HS_DIGITS;
        int dottedLength =
                followsPeriod(group) ? 0 : countDigits(group, findNextGroup(group, end, next -> !followsPeriod(next)));
        if (getLength(group) > 2) {
            boolean completesFirstCode = group == start + 1
                    && (followsPeriod(group) || !isOverlong)
                    && getLength(start) <= CODE_LENGTH
                    && getLength(group) == SUBHEADING_LENGTH;
            return !completesFirstCode && (isOverlong || dottedLength + getLength(group) % 2 > CODE_LENGTH);
        }
        boolean startsPairs = group + 2 < end && getLength(group + 1) == 2 && getLength(group + 2) == 2;
        boolean followsDottedRun = group > start + 1 && followsPeriod(group - 1);
        return (dottedLength >= CODE_LENGTH && (isOverlong || followsDottedRun))
                || (isOverlong && startsPairs && countDigits(start, group) > CODE_LENGTH);
    }

    /** No heading ends in 00, but the national digits of a long code often do. */
    private boolean startsHeading(int offset) {
        return digits.charAt(offset + 2) != '0' || digits.charAt(offset + 3) != '0';
    }

    /** Adds a code as it is written, and with the zeros that it loses in a conversion to a number. */
    private void addCode(int start, int end) {
        String code = digits.substring(offsets.get(start), offsets.get(end));
        int firstLength = getLength(start);
        addReading(code);
        if (code.length() % 2 == 1 || firstLength % 2 == 1) {
            addReading("0" + code);
        }
        if (firstLength > 2
                && start + 1 < end
                && getLength(start + 1) % 2 == 1
                && (followsPeriod(start + 1) || gaps.get(start + 1).equals(String.valueOf(LIST_SEPARATOR)))) {
            addReading("0".repeat(firstLength % 2) + code.substring(0, countDigits(start, start + 2)) + "0");
        }
    }

    /** A code without national digits may continue in the next entry, as in {@code 9306 / 3010}. */
    private void addContinuedCode(int start, int end) {
        if (countDigits(start, end) <= SUBHEADING_LENGTH) {
            int offset = offsets.get(start);
            addReading("0".repeat(getLength(start) % 2)
                    + digits.substring(offset, Math.min(digits.length(), offset + Terms.MAX_HS_DIGITS)));
        }
    }

    private void addReading(String reading) {
        codes.add(reading.substring(0, Math.min(reading.length(), Terms.MAX_HS_DIGITS)));
    }

    /** Returns the first group after {@code start} that satisfies {@code isBoundary}, or else {@code end}. */
    private static int findNextGroup(int start, int end, IntPredicate isBoundary) {
        int group = start + 1;
        while (group < end && !isBoundary.test(group)) {
            group++;
        }
        return group;
    }

    private boolean hasInGap(int group, char separator) {
        return gaps.get(group).indexOf(separator) >= 0;
    }

    private boolean followsPeriod(int group) {
        return gaps.get(group).equals(String.valueOf(PERIOD));
    }

    private int getLength(int group) {
        return countDigits(group, group + 1);
    }

    private int countDigits(int start, int end) {
        return offsets.get(end) - offsets.get(start);
    }
}
