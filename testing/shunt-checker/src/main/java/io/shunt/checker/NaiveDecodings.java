package io.shunt.checker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Lists the decodings and guesses of a text, as docs/matching-specification.md defines them. */
final class NaiveDecodings {
    private static final Pattern ENCODED = Pattern.compile("[&%<=?_\\\\\\P{ASCII}]");
    private static final Pattern MARKS = Pattern.compile("[?\\x{FFFD}]+");
    private static final Pattern CUT_END =
            Pattern.compile("(?i)(?:&#?[0-9A-Z]{0,8}|(?:[%=\\\\][UX]?|_X[0-9A-F]?)[0-9A-F]{0,3})?[ .…]*\\z");

    /** Windows-1252 is the first. */
    private static final List<Map<Character, Byte>> CODE_PAGES = Stream.of(
                    "windows-1252", "windows-1250", "windows-1251", "ISO-8859-1", "IBM437", "IBM850", "x-MacRoman")
            .map(NaiveDecodings::mapBytesByCharacter)
            .toList();

    private NaiveDecodings() {}

    static Stream<String> listDecodings(String text) {
        if (!ENCODED.matcher(text).find()) {
            return Stream.of(text);
        }
        String unescaped = NaiveEscapes.unescapeText(text);
        return Stream.concat(
                        Stream.of(text, unescaped), CODE_PAGES.stream().flatMap(page -> listRepairs(page, unescaped)))
                .distinct();
    }

    static Stream<String> listDecodingsAndGuesses(String text) {
        if (!ENCODED.matcher(text).find()) {
            return Stream.of(text);
        }
        return Stream.concat(
                        listDecodings(text),
                        listPatterns(text).filter(NaiveDecodings::isSmall).flatMap(NaiveDecodings::combine))
                .distinct();
    }

    /** Returns the patterns that form a lattice. Each is the list of its positions' choices. */
    static Stream<List<List<String>>> listLargePatterns(String text) {
        return ENCODED.matcher(text).find() ? listPatterns(text).filter(pattern -> !isSmall(pattern)) : Stream.empty();
    }

    static String removeCutEnd(String field) {
        return CUT_END.matcher(field).replaceFirst("");
    }

    private static Stream<List<List<String>>> listPatterns(String text) {
        String unescaped = NaiveEscapes.unescapeText(text);
        List<List<String>> original = splitPositions(unescaped);
        Stream<List<List<String>>> repairs = Stream.of(original, replaceLost(unescaped, 1, List.of("\uFFFD")))
                .distinct()
                .flatMap(source -> CODE_PAGES.stream()
                        .flatMap(page -> Stream.of(repairPattern(page, source, true))
                                .filter(repair -> !repair.equals(source))
                                .flatMap(repair -> Stream.of(repair, repairPattern(page, repair, false)))));
        List<String> lostLetters = List.of("a c e i l n o s u z ss".split(" "));
        return Stream.concat(repairs, Stream.of(1, 2, 3, 4).map(width -> replaceLost(unescaped, width, lostLetters)))
                .filter(pattern -> !pattern.equals(original))
                .distinct();
    }

    private static List<List<String>> splitPositions(String text) {
        return text.codePoints().mapToObj(Character::toString).map(List::of).toList();
    }

    /** Returns the texts that only a truncated name is compared with. */
    static Stream<String> listCutTexts(String field) {
        String rest = removeCutEnd(field);
        return listDecodingsAndGuesses(rest).map(text -> {
            int[] codePoints = text.codePoints().toArray();
            int runStart = codePoints.length;
            while (runStart > 0 && codePoints[runStart - 1] >= 0x80) {
                runStart--;
            }
            int longRunEnd = text.equals(rest) ? codePoints.length : codePoints.length - 1;
            return new String(codePoints, 0, codePoints.length - runStart <= 2 ? runStart : longRunEnd);
        });
    }

    /** Returns the character of a byte from 0x80 in Windows-1252. */
    static char decodeByte(int value) {
        return CODE_PAGES.getFirst().entrySet().stream()
                .filter(entry -> Byte.toUnsignedInt(entry.getValue()) == value)
                .findFirst()
                .orElseThrow()
                .getKey();
    }

    /** Returns the choices for each position of the text. */
    private static List<List<String>> replaceLost(String text, int width, List<String> replacements) {
        List<List<String>> pieces = new ArrayList<>();
        int offset = 0;
        for (String piece : MARKS.splitWithDelimiters(text, -1)) {
            int end = offset + piece.length();
            boolean isLost = MARKS.matcher(piece).matches()
                    && (piece.contains("\uFFFD")
                            || (piece.length() <= 2 && !piece.equals(text))
                            || (offset > 0 && Character.isLetter(text.codePointBefore(offset)))
                            || (end < text.length() && Character.isLetter(text.codePointAt(end))));
            pieces.addAll(
                    isLost && piece.length() % width == 0
                            ? Collections.nCopies(piece.length() / width, replacements)
                            : splitPositions(piece));
            offset = end;
        }
        return pieces;
    }

    private static boolean isSmall(List<List<String>> pattern) {
        return pattern.stream().mapToDouble(List::size).reduce(pattern.size(), (left, right) -> left * right) <= 8_192;
    }

    /** The digits of a combination's number select the choices. */
    private static Stream<String> combine(List<List<String>> pieces) {
        int count = pieces.stream().mapToInt(List::size).reduce(1, Math::multiplyExact);
        return IntStream.range(0, count).mapToObj(number -> {
            var text = new StringBuilder();
            int rest = number;
            for (List<String> choices : pieces) {
                text.append(choices.get(rest % choices.size()));
                rest /= choices.size();
            }
            return text.toString();
        });
    }

    private static Stream<String> listRepairs(Map<Character, Byte> page, String text) {
        return Stream.of(repairFirst(page, text, false), repairFirst(page, text, true))
                .filter(repair -> !repair.equals(text))
                .flatMap(repair -> Stream.of(repair, repairFirst(page, repair, false)));
    }

    private static String repairFirst(Map<Character, Byte> page, String text, boolean ignoresCase) {
        return repairPattern(page, splitPositions(text), ignoresCase).stream()
                .map(List::getFirst)
                .collect(Collectors.joining());
    }

    private static List<List<String>> repairPattern(
            Map<Character, Byte> page, List<List<String>> pattern, boolean ignoresCase) {
        List<List<String>> repaired = new ArrayList<>();
        for (int start = 0, end = 1; start < pattern.size(); start = end++) {
            while (end < pattern.size() && !isAscii(pattern.get(start)) && !isAscii(pattern.get(end))) {
                end++;
            }
            List<List<String>> run = pattern.subList(start, end);
            List<List<String>> letters = run.size() > 1
                    ? repairRun(
                            run.stream()
                                    .map(choices -> listBytes(page, choices, ignoresCase))
                                    .toList(),
                            end == pattern.size())
                    : List.of();
            repaired.addAll(letters.isEmpty() ? run : letters);
        }
        return repaired;
    }

    private static boolean isAscii(List<String> choices) {
        return choices.getFirst().charAt(0) < 0x80;
    }

    private static List<Integer> listBytes(Map<Character, Byte> page, List<String> choices, boolean ignoresCase) {
        List<Integer> bytes = new ArrayList<>();
        // ISO 8859-1 defines the control characters, which are the undefined bytes of the other code pages.
        boolean definesControls = page.containsKey('\u0080');
        for (String choice : choices) {
            int character = choice.codePointAt(0);
            page.forEach((original, value) -> {
                if (original == character
                        || (ignoresCase
                                && (Character.toLowerCase(original) == character
                                        || Character.toUpperCase(original) == character
                                        || (character == 0xFFFD && original < 0xA0 && !definesControls)))) {
                    bytes.add(Byte.toUnsignedInt(value));
                }
            });
        }
        return bytes.stream().sorted().toList();
    }

    private static List<List<String>> repairRun(List<List<Integer>> run, boolean endsText) {
        List<List<String>> letters = new ArrayList<>();
        for (List<List<Integer>> rest = run; !rest.isEmpty(); ) {
            int length = Math.min(4, rest.size());
            while (length > 1 && decodeLetter(rest.subList(0, length)).isEmpty()) {
                length--;
            }
            if (length == 1) {
                boolean isCutLetter = endsText
                        && rest.size() <= 4
                        && rest.getFirst().stream().anyMatch(value -> value >= 0xC2)
                        && rest.stream()
                                .skip(1)
                                .allMatch(bytes -> bytes.stream().anyMatch(value -> value < 0xC0));
                return isCutLetter ? letters : List.of();
            }
            letters.add(decodeLetter(rest.subList(0, length)));
            rest = rest.subList(length, rest.size());
        }
        return letters;
    }

    private static List<String> decodeLetter(List<List<Integer>> choices) {
        Stream<BigInteger> sequences = Stream.of(BigInteger.ONE);
        for (List<Integer> bytes : choices) {
            sequences = sequences.flatMap(
                    start -> bytes.stream().map(value -> start.shiftLeft(8).add(BigInteger.valueOf(value))));
        }
        return sequences
                .map(sequence -> new String(sequence.toByteArray(), 1, choices.size(), UTF_8))
                .filter(letter -> letter.codePoints().count() == 1 && !letter.equals("\uFFFD"))
                .toList();
    }

    private static Map<Character, Byte> mapBytesByCharacter(String charsetName) {
        Map<Character, Byte> bytes = new HashMap<>();
        for (char value = 0x80; value <= 0xFF; value++) {
            char character = Charset.forName(charsetName)
                    .decode(ByteBuffer.wrap(new byte[] {(byte) value}))
                    .get();
            bytes.put(character == '\uFFFD' ? value : character, (byte) value);
        }
        return bytes;
    }
}
