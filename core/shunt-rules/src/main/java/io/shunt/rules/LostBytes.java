package io.shunt.rules;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.shunt.protocol.StepCounter;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Guesses UTF-8 in which the decoder of a multi-byte encoding has replaced bytes, as "Lost bytes" in docs/matching-specification.md defines. */
final class LostBytes {
    private static final char MARK = '\uFFFD';
    private static final List<String> UNKNOWN_LETTER = List.of(String.valueOf(MARK));
    private static final int MAX_MARKS_PER_LETTER = 2;
    private static final int STEPS_PER_CHOICE = 4;

    /** It reads a string with a character for each byte. A gap is marks between the start of a code point and the end of one. */
    private static final Pattern CODE_POINT_OR_GAP = Pattern.compile("""
            (?x) (?<whole> [\\x00-\\x7F] | [\\xC2-\\xDF]C | [\\xE0-\\xEF]C{2} | [\\xF0-\\xF4]C{3} )
            | (?<head> [\\xC2-\\xDF] | [\\xE0-\\xEF]C? | [\\xF0-\\xF4]C{0,2} )? (?<marks> \\x{fffd}++ ) (?<tail> C{0,3} )
            """.replaceAll("(?<!x)C", "[\\\\x80-\\\\xBF]"));

    private LostBytes() {}

    /** {@code text} has U+FFFD for each character of a lost run. */
    static void addPatterns(String text, Set<Alternatives> patterns, StepCounter steps) {
        if (text.indexOf(MARK) < 0 || !ExactEncodings.mayBeMisdecoded(text.replace(MARK, ' '))) {
            return;
        }
        for (Charset charset : ExactEncodings.MULTI_BYTE_CHARSETS) {
            steps.addSteps(STEPS_PER_CHOICE * text.length());
            String bytes = encodeText(text, charset);
            for (int markCount = 1; bytes != null && markCount <= MAX_MARKS_PER_LETTER; markCount++) {
                Alternatives pattern = parseBytes(bytes, markCount, steps);
                if (pattern != null) {
                    patterns.add(pattern);
                }
            }
        }
    }

    /** Returns a character for each byte and each mark, or null if {@code charset} lacks a character. */
    private static @Nullable String encodeText(String text, Charset charset) {
        List<String> pieces = new ArrayList<>();
        for (String piece : text.split(String.valueOf(MARK), -1)) {
            byte[] bytes = piece.getBytes(charset);
            if (!new String(bytes, charset).equals(piece)) {
                return null;
            }
            pieces.add(new String(bytes, ISO_8859_1));
        }
        return String.join(String.valueOf(MARK), pieces);
    }

    private static @Nullable Alternatives parseBytes(String bytes, int markCount, StepCounter steps) {
        List<List<String>> positions = new ArrayList<>();
        Matcher unit = CODE_POINT_OR_GAP.matcher(bytes);
        for (int start = 0; start < bytes.length(); start = unit.end()) {
            if (!unit.region(start, bytes.length()).lookingAt()) {
                return null;
            }
            if (unit.group("whole") != null) {
                positions.add(List.of(decodeBytes(unit.group())));
            } else {
                addGap(bytes, unit, markCount, positions);
            }
            steps.addSteps(STEPS_PER_CHOICE * positions.getLast().size());
        }
        return new Alternatives(positions);
    }

    private static void addGap(String bytes, Matcher gap, int markCount, List<List<String>> positions) {
        String head = gap.group("head");
        String tail = gap.group("tail");
        if (head != null) {
            positions.add(listLetters(head, 0x80, 0xBF, isInsideCodePoint(head, tail) ? tail : ""));
        }
        if (head == null && tail.isEmpty()) {
            // Foreign text would match every word of its length if each of its letters could be any Latin one.
            int letterCount = Math.ceilDiv(gap.group("marks").length(), markCount);
            boolean isInLatinWord = letterCount <= Decodings.MAX_WIDE_RUN_LENGTH
                    && (isAsciiLetter(bytes, gap.start() - 1) || isAsciiLetter(bytes, gap.end()));
            positions.addAll(
                    isInLatinWord
                            ? Collections.nCopies(letterCount, Alternatives.ALL_LETTERS)
                            : List.of(UNKNOWN_LETTER));
        } else if (!tail.isEmpty() && !isInsideCodePoint(head, tail)) {
            positions.add(listLetters("", 0xC2, 0xF4, tail));
        }
    }

    private static boolean isAsciiLetter(String bytes, int index) {
        return index >= 0
                && index < bytes.length()
                && bytes.charAt(index) < 0x80
                && Character.isLetter(bytes.charAt(index));
    }

    /** Returns whether the gap is the second byte of three. */
    private static boolean isInsideCodePoint(@Nullable String head, String tail) {
        return head != null && head.length() == 1 && head.charAt(0) >= 0xE0 && tail.length() == 1;
    }

    /** Returns the letters whose UTF-8 has one byte from {@code minByte} to {@code maxByte} between {@code before} and {@code after}. */
    private static List<String> listLetters(String before, int minByte, int maxByte, String after) {
        List<String> letters = IntStream.rangeClosed(minByte, maxByte)
                .mapToObj(value -> decodeBytes(before + (char) value + after))
                .filter(text -> text.codePointCount(0, text.length()) == 1 && Character.isLetter(text.codePointAt(0)))
                .toList();
        return letters.isEmpty() ? UNKNOWN_LETTER : letters;
    }

    private static String decodeBytes(String bytes) {
        return new String(bytes.getBytes(ISO_8859_1), UTF_8);
    }
}
