package io.shunt.checker;

import static io.shunt.checker.NaiveCodes.keepDigits;
import static io.shunt.checker.NaiveCodes.splitText;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.UnicodeSet;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Reads an {@code hs_code} field as docs/matching-specification.md defines it. Segments, parts, entries and codes are substrings of
 * the result of {@link NaiveCodes#classifyCharacters}.
 */
final class NaiveHsCodes {
    private static final int MAX_CODE_LENGTH = 10;
    private static final Pattern SEGMENT = Pattern.compile("[^x]+");
    private static final Pattern GROUP = Pattern.compile("(\\D*)(\\d+)");
    private static final Pattern LINK = Pattern.compile("(?: , |,)");
    private static final Pattern SPLIT_CODE =
            Pattern.compile("(?<!\\d|\\d\\.)(?:\\d{3,}|\\d{1,2}(?=" + LINK + "\\d{2}(?!\\d)))(?:" + LINK + "\\d+)+");
    private static final Pattern COMPLETE_PART =
            Pattern.compile("\\D*\\d{3,4}([-. ])(?:\\d\\d)+(?:\\1(?:\\d\\d)+)*\\D*");
    private static final UnicodeSet MARKS = new UnicodeSet("[[[:S:][:P:]]-[[:Pd:][:Pc:]]]").freeze();
    private static final List<String> LIST_MARKS = List.of(",", ";", ":", "|", "/", "+", "&", "、");
    private static final Pattern SCIENTIFIC_NUMBER =
            Pattern.compile("(?<!\\d)\\d[.,]\\d{1,15}[Ee]\\+?(?:0?\\d|1[01])(?!\\d)");

    private NaiveHsCodes() {}

    /** Returns the digits of each written code, also with the zeros that it may have lost. */
    static List<String> parseField(String field) {
        String text = NaiveCodes.classifyCharacters(field);
        String dottedText = SEGMENT.matcher(text).replaceAll(segment -> replaceLinks(segment.group()));
        String unmarkedText = NaiveCodes.classifyCharacters(replaceInnerMarks(field));
        Stream<String> numbers = SCIENTIFIC_NUMBER
                .matcher(field)
                .results()
                .map(number -> new BigDecimal(number.group().replace(',', '.'))
                        .toBigInteger()
                        .toString());
        return Stream.concat(
                        Stream.of(text, dottedText, unmarkedText).distinct().flatMap(NaiveHsCodes::parseText),
                        expandCodes(numbers))
                .distinct()
                .toList();
    }

    /** Returns {@code field} with a period instead of each inner mark. */
    static String replaceInnerMarks(String field) {
        int[] codePoints = field.codePoints().toArray();
        var replaced = new StringBuilder();
        for (int index = 0; index < codePoints.length; index++) {
            boolean isInnerMark = index > 0
                    && index < codePoints.length - 1
                    && UCharacter.isDigit(codePoints[index - 1])
                    && UCharacter.isDigit(codePoints[index + 1])
                    && MARKS.contains(codePoints[index])
                    && !LIST_MARKS.contains(
                            Normalizer2.getNFKDInstance().normalize(Character.toString(codePoints[index])));
            replaced.appendCodePoint(isInnerMark ? '.' : codePoints[index]);
        }
        return replaced.toString();
    }

    /** Returns {@code segment} with a period instead of each link of a split code. */
    private static String replaceLinks(String segment) {
        if (splitText(segment, ",").stream().allMatch(part -> countDigits(part) == 0 || isCompletePart(part))) {
            return segment;
        }
        return SPLIT_CODE
                .matcher(segment)
                .replaceAll(code -> LINK.matcher(code.group()).replaceAll("."));
    }

    private static boolean isCompletePart(String part) {
        return countDigits(part) <= MAX_CODE_LENGTH
                && COMPLETE_PART.matcher(part).matches();
    }

    private static Stream<String> parseText(String text) {
        List<MatchResult> segments = SEGMENT.matcher(text)
                .results()
                .filter(segment -> countDigits(segment.group()) > 0)
                .toList();
        return Stream.concat(
                segments.stream().limit(1).flatMap(segment -> expandCode(segment.group()).stream()),
                segments.stream().flatMap(segment -> parseSegment(segment.group(), segment.start() > 0)));
    }

    private static Stream<String> parseSegment(String segment, boolean followsLetter) {
        List<String> codes = new ArrayList<>(List.of(segment));
        for (String part : splitText(segment, ",")) {
            codes.add(part);
            splitText(part, " ").stream()
                    .filter(word -> countDigits(word) >= 6 || countDigits(part) > MAX_CODE_LENGTH)
                    .forEach(codes::add);
        }
        boolean touchesLetter = followsLetter && Character.isDigit(segment.charAt(0));
        List<String> extendedCodes = new ArrayList<>();
        String laterDigits = keepDigits(segment);
        for (String entry : splitEntries(segment)) {
            laterDigits = laterDigits.substring(countDigits(entry));
            List<String> entryCodes = new ArrayList<>(List.of(entry));
            List<Group> groups = splitGroups(entry);
            for (int index = 1; index < groups.size(); index++) {
                if ((index == 1 && startsWithLabel(groups, followsLetter, touchesLetter))
                        || startsCode(groups, index)) {
                    entryCodes.add(entry.substring(groups.get(index).offset()));
                }
            }
            for (String code : entryCodes) {
                if (countDigits(code) >= 4 && countDigits(code) <= 6) {
                    String zero = splitGroups(code).getFirst().hasOddLength() ? "0" : "";
                    extendedCodes.add(zero + keepDigits(code) + laterDigits);
                }
            }
            codes.addAll(entryCodes);
            touchesLetter = false;
        }
        return Stream.concat(expandCodes(codes.stream()), extendedCodes.stream());
    }

    private static Stream<String> expandCodes(Stream<String> codes) {
        return codes.filter(code -> countDigits(code) >= 4).distinct().flatMap(code -> expandCode(code).stream());
    }

    private static List<String> splitEntries(String segment) {
        var marked = new StringBuilder();
        for (String part : segment.split(",", -1)) {
            marked.append(countDigits(part) >= 4 ? 'x' : ',').append(part);
        }
        return splitText(marked.toString(), "x");
    }

    private static boolean startsWithLabel(List<Group> groups, boolean followsLetter, boolean touchesLetter) {
        Group first = groups.getFirst();
        Group second = groups.get(1);
        boolean isDetached = second.getLength() >= 3
                || (groups.size() > 2 && !second.gap().equals(groups.get(2).gap()));
        return switch (first.getLength()) {
            case 1 -> isDetached || second.getLength() == 2;
            case 2, 3 -> isDetached || (touchesLetter && first.isWithin(10, 12) && !second.continuesDottedRun());
            case 4 ->
                first.isWithin(2001, 2009)
                        ? isDetached && followsLetter
                        : first.isWithin(1988, 2099) && (followsLetter || !second.continuesDottedRun());
            default -> false;
        };
    }

    private static boolean startsCode(List<Group> groups, int index) {
        Group group = groups.get(index);
        List<Group> following = groups.subList(index + 1, groups.size());
        if (!group.hasOddLength()
                && following.stream()
                        .map(Group::digits)
                        .reduce(group.digits(), String::concat)
                        .startsWith("00", 2)) {
            return false;
        }
        boolean isOverlong = sumLengths(groups.stream()) > MAX_CODE_LENGTH;
        int startedRunLength = group.continuesDottedRun()
                ? 0
                : group.getLength() + sumLengths(following.stream().takeWhile(Group::continuesDottedRun));
        if (group.getLength() >= 3) {
            boolean continuesHeading = index == 1
                    && group.getLength() == 6
                    && (group.continuesDottedRun() || !isOverlong)
                    && groups.getFirst().getLength() <= 4;
            return !continuesHeading && (isOverlong || startedRunLength >= (group.getLength() == 3 ? 4 : 5));
        }
        boolean precedesTwoPairs = following.stream()
                        .limit(2)
                        .filter(next -> next.getLength() == 2)
                        .count()
                == 2;
        if (startedRunLength >= 4 && index > 1 && groups.get(index - 1).continuesDottedRun()) {
            return true;
        }
        return isOverlong
                && (startedRunLength >= 4 || (sumLengths(groups.stream().limit(index)) >= 5 && precedesTwoPairs));
    }

    /** Returns the digits of {@code code}, also with lost zeros restored, and the codes concatenated in its groups. */
    private static List<String> expandCode(String code) {
        String digits = keepDigits(code);
        List<Group> groups = splitGroups(code);
        Group first = groups.getFirst();
        List<String> expansions = new ArrayList<>(List.of(digits));
        if (digits.length() % 2 == 1 || first.hasOddLength()) {
            expansions.add("0" + digits);
        }
        if (groups.size() > 1 && first.getLength() >= 3) {
            Group second = groups.get(1);
            if (second.hasOddLength() && List.of(".", ",").contains(second.gap())) {
                expansions.add((first.hasOddLength() ? "0" : "") + first.digits() + second.digits() + "0");
            }
        }
        for (Group group : groups) {
            for (int offset = 6; offset + 6 <= group.getLength(); offset += 2) {
                if (!group.digits().startsWith("00", offset + 2)) {
                    expansions.add(group.digits().substring(offset));
                }
            }
        }
        return expansions;
    }

    private static List<Group> splitGroups(String text) {
        return GROUP.matcher(text)
                .results()
                .map(match -> new Group(match.group(1), match.group(2), match.start(2)))
                .toList();
    }

    private static int countDigits(String text) {
        return keepDigits(text).length();
    }

    private static int sumLengths(Stream<Group> groups) {
        return groups.mapToInt(Group::getLength).sum();
    }

    private record Group(String gap, String digits, int offset) {
        int getLength() {
            return digits.length();
        }

        boolean hasOddLength() {
            return digits.length() % 2 == 1;
        }

        boolean continuesDottedRun() {
            return gap.equals(".");
        }

        boolean isWithin(int min, int max) {
            int value = Integer.parseInt(digits);
            return min <= value && value <= max;
        }
    }
}
