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
import java.util.function.Predicate;
import java.util.regex.MatchResult;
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

    /**
     * @param undefinedBytes those below C0
     * @param needsAllRuns whether a repair fails as a whole
     */
    private record Page(Map<Character, Byte> bytes, List<Integer> undefinedBytes, boolean needsAllRuns) {}

    /** Windows-1252 is the first. */
    private static final List<Page> CODE_PAGES = Stream.of(
                    "windows-1252", "windows-1250", "windows-1251", "ISO-8859-1", "IBM437", "IBM850", "x-MacRoman")
            .map(name -> createPage(name, /* needsAllRuns= */ false))
            .toList();

    private static final List<Page> FURTHER_CODE_PAGES = Stream.of("""
            ISO-8859-2 ISO-8859-3 ISO-8859-4 ISO-8859-7 ISO-8859-9 ISO-8859-13 ISO-8859-15 ISO-8859-16 windows-1253
            windows-1254 windows-1255 windows-1256 windows-1257 windows-1258 x-IBM737 IBM775 IBM852 IBM857 IBM866
            KOI8-R KOI8-U x-MacCentralEurope x-MacCyrillic
            """.split("\\s"))
            .map(name -> createPage(name, /* needsAllRuns= */ true))
            .toList();

    private static final List<Charset> EXACT_ENCODINGS = Stream.of(
                    "Big5 EUC-JP GBK IBM855 ISO-8859-5 windows-31j x-windows-874 x-windows-949".split(" "))
            .map(Charset::forName)
            .toList();

    private NaiveDecodings() {}

    private static Stream<Page> listPages(int version) {
        return Stream.concat(CODE_PAGES.stream(), FURTHER_CODE_PAGES.stream().filter(_ -> version >= 6));
    }

    /** Returns the unescaped text, and from version 6 also that of the unfolded text. */
    private static Stream<String> listUnescapedTexts(String text, int version) {
        return listSources(text, version).map(NaiveEscapes::unescapeText);
    }

    private static Stream<String> listSources(String text, int version) {
        return Stream.of(text, version >= 6 ? NaiveEscapes.unfoldText(text) : text)
                .distinct();
    }

    static Stream<String> listDecodings(String text, int version) {
        if (!ENCODED.matcher(text).find()) {
            return Stream.of(text);
        }
        Stream<String> decodings = listUnescapedTexts(text, version)
                .flatMap(unescaped -> Stream.of(
                                Stream.of(unescaped),
                                listPages(version).flatMap(page -> listRepairs(page, unescaped)),
                                version >= 6 ? listExactRepairs(unescaped) : Stream.<String>empty())
                        .flatMap(texts -> texts));
        return Stream.concat(listSources(text, version), decodings).distinct();
    }

    private static Stream<String> listExactRepairs(String text) {
        return EXACT_ENCODINGS.stream()
                .filter(charset -> text.chars().anyMatch(unit -> unit >= 0x400)
                        && text.equals(new String(text.getBytes(charset), charset)))
                .map(charset -> new String(text.getBytes(charset), UTF_8))
                .filter(repair -> !repair.contains("\uFFFD"));
    }

    static Stream<String> listDecodingsAndGuesses(String text, int version) {
        if (!ENCODED.matcher(text).find()) {
            return Stream.of(text);
        }
        return Stream.concat(
                        listDecodings(text, version),
                        listPatterns(text, version)
                                .filter(NaiveDecodings::isSmall)
                                .flatMap(NaiveDecodings::combine))
                .distinct();
    }

    /** Returns the patterns that form a lattice. Each is the list of its positions' choices. */
    static Stream<List<List<String>>> listLargePatterns(String text, int version) {
        return ENCODED.matcher(text).find()
                ? listPatterns(text, version).filter(pattern -> !isSmall(pattern))
                : Stream.empty();
    }

    static String removeCutEnd(String field) {
        return CUT_END.matcher(field).replaceFirst("");
    }

    private static Stream<List<List<String>>> listPatterns(String text, int version) {
        return listUnescapedTexts(text, version).flatMap(unescaped -> listUnescapedPatterns(unescaped, version));
    }

    private static Stream<List<List<String>>> listUnescapedPatterns(String unescaped, int version) {
        List<List<String>> original = splitPositions(unescaped);
        Stream<List<List<String>>> repairs = Stream.of(
                        original, replaceLost(unescaped, 1, List.of("\uFFFD"), List.of("\uFFFD")))
                .distinct()
                .flatMap(source -> listPages(version)
                        .flatMap(page -> Stream.of(repairPattern(page, source, true))
                                .filter(repair -> !repair.equals(source))
                                .flatMap(repair -> Stream.of(repair, repairPattern(page, repair, false)))));
        List<String> lostLetters = List.of("a c e i l n o s u z ss".split(" "));
        List<String> wideLetters = version < 6
                ? lostLetters
                : Stream.concat(
                                IntStream.rangeClosed('a', 'z').mapToObj(Character::toString),
                                Stream.of("ae", "oe", "ss", "th"))
                        .toList();
        String marked = MARKS.matcher(unescaped)
                .replaceAll(run ->
                        isLost(unescaped, run) ? "\uFFFD".repeat(run.group().length()) : run.group());
        return Stream.of(
                        repairs,
                        Stream.of(1, 2, 3, 4).map(width -> replaceLost(unescaped, width, lostLetters, wideLetters)),
                        NaiveLostBytes.listPatterns(marked, wideLetters).filter(_ -> version >= 6))
                .flatMap(patterns -> patterns)
                .filter(pattern -> !pattern.equals(original))
                .distinct();
    }

    private static List<List<String>> splitPositions(String text) {
        return text.codePoints().mapToObj(Character::toString).map(List::of).toList();
    }

    /** Returns the texts that only a truncated name is compared with. */
    static Stream<String> listCutTexts(String field, int version) {
        String rest = removeCutEnd(field);
        return listDecodingsAndGuesses(rest, version).map(text -> {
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
        return CODE_PAGES.getFirst().bytes().entrySet().stream()
                .filter(entry -> Byte.toUnsignedInt(entry.getValue()) == value)
                .findFirst()
                .orElseThrow()
                .getKey();
    }

    /** Returns the choices for each position of the text. */
    private static List<List<String>> replaceLost(
            String text, int width, List<String> replacements, List<String> wideReplacements) {
        List<MatchResult> runs = MARKS.matcher(text)
                .results()
                .filter(run -> isLost(text, run) && run.group().length() % width == 0)
                .toList();
        int lostCount =
                runs.stream().mapToInt(run -> run.group().length() / width).sum();
        List<List<String>> pieces = new ArrayList<>();
        int offset = 0;
        for (MatchResult run : runs) {
            int count = run.group().length() / width;
            long keptCount = Stream.of(
                            new StringBuilder(text.substring(0, run.start())).reverse(), text.substring(run.end()))
                    .mapToLong(
                            side -> side.chars().takeWhile(Character::isLetter).count())
                    .sum();
            boolean isWide = keptCount == 0
                    ? count == 1 && lostCount <= 2
                    : count <= 3 && (lostCount <= 8 || keptCount >= 2L * count);
            pieces.addAll(splitPositions(text.substring(offset, run.start())));
            pieces.addAll(Collections.nCopies(count, isWide ? wideReplacements : replacements));
            offset = run.end();
        }
        pieces.addAll(splitPositions(text.substring(offset)));
        return pieces;
    }

    private static boolean isLost(String text, MatchResult run) {
        return run.group().contains("\uFFFD")
                || (run.group().length() <= 2 && !run.group().equals(text))
                || (run.start() > 0 && Character.isLetter(text.codePointBefore(run.start())))
                || (run.end() < text.length() && Character.isLetter(text.codePointAt(run.end())));
    }

    private static boolean isSmall(List<List<String>> pattern) {
        Predicate<List<String>> isWide = choices -> choices.contains("th");
        return pattern.stream().filter(isWide).count() <= 2
                && pattern.stream()
                                .mapToDouble(choices -> isWide.test(choices) ? 11 : choices.size())
                                .reduce(pattern.size(), (left, right) -> left * right)
                        <= 8_192;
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

    private static Stream<String> listRepairs(Page page, String text) {
        return Stream.of(repairFirst(page, text, false), repairFirst(page, text, true))
                .filter(repair -> !repair.equals(text))
                .flatMap(repair -> Stream.of(repair, repairFirst(page, repair, false)));
    }

    private static String repairFirst(Page page, String text, boolean ignoresCase) {
        return repairPattern(page, splitPositions(text), ignoresCase).stream()
                .map(List::getFirst)
                .collect(Collectors.joining());
    }

    private static List<List<String>> repairPattern(Page page, List<List<String>> pattern, boolean ignoresCase) {
        // The test changes no result, and spares most text most code pages.
        if (page.needsAllRuns()
                && pattern.stream()
                        .filter(choices -> !isAscii(choices))
                        .limit(1)
                        .allMatch(choices ->
                                listBytes(page, choices, ignoresCase).stream().allMatch(value -> value < 0xC2))) {
            return pattern;
        }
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
            if (page.needsAllRuns() && letters.isEmpty() && !isAscii(run.getFirst()) && end < pattern.size()) {
                return pattern;
            }
            repaired.addAll(letters.isEmpty() ? run : letters);
        }
        return repaired;
    }

    private static boolean isAscii(List<String> choices) {
        return choices.getFirst().charAt(0) < 0x80;
    }

    private static List<Integer> listBytes(Page page, List<String> choices, boolean ignoresCase) {
        List<Integer> bytes = new ArrayList<>();

        for (String choice : choices) {
            int character = choice.codePointAt(0);
            if (ignoresCase && character == 0xFFFD) {
                bytes.addAll(page.undefinedBytes());
            }
            page.bytes().forEach((original, value) -> {
                if (original == character
                        || (ignoresCase
                                && (Character.toLowerCase(original) == character
                                        || Character.toUpperCase(original) == character))) {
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

    private static Page createPage(String charsetName, boolean needsAllRuns) {
        List<Integer> undefinedBytes = new ArrayList<>();
        Map<Character, Byte> bytes = new HashMap<>();
        for (char value = 0x80; value <= 0xFF; value++) {
            char character = Charset.forName(charsetName)
                    .decode(ByteBuffer.wrap(new byte[] {(byte) value}))
                    .get();
            if (character == '\uFFFD' && value < 0xC0) {
                undefinedBytes.add((int) value);
            }
            if (character != '\uFFFD' || value < 0xA0) {
                bytes.put(character == '\uFFFD' ? value : character, (byte) value);
            }
        }
        return new Page(bytes, undefinedBytes, needsAllRuns);
    }
}
