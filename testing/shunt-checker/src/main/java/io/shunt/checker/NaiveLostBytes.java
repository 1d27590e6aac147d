package io.shunt.checker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Lists the patterns that "Lost bytes" in docs/matching-specification.md defines. */
final class NaiveLostBytes {
    private static final int MARK = 0xFFFD;
    private static final List<Charset> ENCODINGS = Stream.of("Big5 EUC-JP GBK windows-31j x-windows-949".split(" "))
            .map(Charset::forName)
            .toList();

    private NaiveLostBytes() {}

    /** {@code text} has U+FFFD for each character of a lost run. */
    static Stream<List<List<String>>> listPatterns(String text, List<String> wideLetters) {
        String kept = text.replace("\uFFFD", "");
        return ENCODINGS.stream()
                .filter(charset -> kept.length() < text.length()
                        && kept.chars().anyMatch(unit -> unit >= 0x400)
                        && kept.equals(new String(kept.getBytes(charset), charset)))
                .map(charset -> text.codePoints()
                        .flatMap(codePoint -> encodeCodePoint(codePoint, charset))
                        .toArray())
                .flatMap(units -> Stream.of(1, 2).flatMap(width -> parseUnits(units, width, wideLetters).stream()));
    }

    private static IntStream encodeCodePoint(int codePoint, Charset charset) {
        byte[] bytes = Character.toString(codePoint).getBytes(charset);
        return codePoint == MARK
                ? IntStream.of(MARK)
                : IntStream.range(0, bytes.length).map(index -> Byte.toUnsignedInt(bytes[index]));
    }

    private static Optional<List<List<String>>> parseUnits(int[] units, int width, List<String> wideLetters) {
        List<List<String>> positions = new ArrayList<>();
        for (int start = 0, end; start < units.length; start = end) {
            int length = getSequenceLength(units[start]);
            end = length == 0 ? start : skipContinuations(units, start + 1, length - 1);
            int[] head = Arrays.copyOfRange(units, start, end);
            if (length > 0 && head.length == length) {
                positions.add(List.of(decodeBytes(IntStream.of(head))));
                continue;
            }
            int markCount = (int) Arrays.stream(units, end, units.length)
                    .takeWhile(unit -> unit == MARK)
                    .count();
            if (markCount == 0) {
                return Optional.empty();
            }
            int tailStart = end + markCount;
            end = skipContinuations(units, tailStart, 3);
            int[] tail = Arrays.copyOfRange(units, tailStart, end);
            if (length >= 3 && head.length == 1 && tail.length == 1) {
                positions.add(listLetters(head, tail));
            } else if (head.length + tail.length == 0) {
                int count = (markCount + width - 1) / width;
                boolean isWide = count <= 3
                        && IntStream.of(start - 1, end)
                                .filter(index -> index >= 0 && index < units.length)
                                .anyMatch(index ->
                                        Character.toString(units[index]).matches("[A-Za-z]"));
                positions.addAll(isWide ? Collections.nCopies(count, wideLetters) : List.of(List.of("\uFFFD")));
            } else {
                positions.addAll(head.length > 0 ? List.of(listLetters(head, new int[0])) : List.of());
                positions.addAll(tail.length > 0 ? List.of(listLetters(new int[0], tail)) : List.of());
            }
        }
        return Optional.of(positions);
    }

    /** Returns 0 if {@code unit} starts no sequence of UTF-8. */
    private static int getSequenceLength(int unit) {
        return unit < 0x80 ? 1 : unit < 0xC2 || unit > 0xF4 ? 0 : unit < 0xE0 ? 2 : unit < 0xF0 ? 3 : 4;
    }

    private static int skipContinuations(int[] units, int start, int maxCount) {
        return start
                + (int) Arrays.stream(units, start, units.length)
                        .limit(maxCount)
                        .takeWhile(unit -> unit >= 0x80 && unit < 0xC0)
                        .count();
    }

    private static List<String> listLetters(int[] before, int[] after) {
        List<String> letters = IntStream.range(0x80, 0x100)
                .mapToObj(value -> decodeBytes(IntStream.concat(
                        IntStream.concat(IntStream.of(before), IntStream.of(value)), IntStream.of(after))))
                .filter(text -> text.matches("\\p{L}"))
                .toList();
        return letters.isEmpty() ? List.of("\uFFFD") : letters;
    }

    private static String decodeBytes(IntStream values) {
        var bytes = new ByteArrayOutputStream();
        values.forEach(bytes::write);
        return bytes.toString(UTF_8);
    }
}
