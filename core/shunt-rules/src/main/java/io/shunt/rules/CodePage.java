package io.shunt.rules;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A single-byte encoding in which another system may have decoded UTF-8, so that {@code ö} became {@code Ã¶}. */
enum CodePage {
    WINDOWS_1252("windows-1252"),
    WINDOWS_1250("windows-1250"),
    WINDOWS_1251("windows-1251"),
    ISO_8859_1("ISO-8859-1"),
    IBM_437("IBM437"),
    IBM_850("IBM850"),
    MAC_ROMAN("x-MacRoman");

    private static final int ASCII_END = 0x80;
    private static final int MIN_LEAD_BYTE = 0xC2;
    private static final int MAX_SEQUENCE_LENGTH = 4;

    /** The character of each byte from {@link #ASCII_END}. An undefined byte has the control character of its value. */
    private final String characters;

    /** The byte of each character, as a string of ISO 8859-1. */
    @SuppressWarnings("ImmutableEnumChecker") // Only the constructor writes it.
    private final Map<Character, String> exactBytes = new HashMap<>();

    /** The bytes, in ascending order, that each character may have been before a change of letter case or a replacement by U+FFFD. */
    @SuppressWarnings("ImmutableEnumChecker") // Only the constructor writes it.
    private final Map<Character, String> caselessBytes = new HashMap<>();

    CodePage(String charsetName) {
        var decoded = new StringBuilder();
        for (char value = ASCII_END; value <= 0xFF; value++) {
            char mapped = new String(new byte[] {(byte) value}, Charset.forName(charsetName)).charAt(0);
            char character = mapped == '\uFFFD' ? value : mapped;
            decoded.append(character);
            exactBytes.put(character, String.valueOf(value));
            for (char variant : new HashSet<>(
                    List.of(mapped, character, Character.toLowerCase(character), Character.toUpperCase(character)))) {
                caselessBytes.merge(variant, String.valueOf(value), String::concat);
            }
        }
        characters = decoded.toString();
    }

    /** {@code value} is from 0x80 to 0xFF. */
    char decodeByte(int value) {
        return characters.charAt(value - ASCII_END);
    }

    static boolean mayBeMisdecoded(String text) {
        for (int index = 1; index < text.length(); index++) {
            if (text.charAt(index) >= ASCII_END && text.charAt(index - 1) >= ASCII_END) {
                return true;
            }
        }
        return false;
    }

    /** Decodes each run of non-ASCII characters whose bytes in this code page are valid UTF-8. */
    String repairText(String text) {
        Alternatives repairs = hasSequence(text, exactBytes) ? repairExactly(Alternatives.of(text)) : null;
        return repairs == null ? text : repairs.getFirst();
    }

    /** Like {@link #repairText} for all choices of {@code pattern}. Returns null if it repairs nothing. */
    @Nullable
    Alternatives repairExactly(Alternatives pattern) {
        return repairRuns(pattern.positions(), exactBytes);
    }

    /** Like {@link #repairText} for a text whose letter case may have changed since. Returns null if it repairs nothing. */
    @Nullable
    Alternatives repairIgnoringCase(String text) {
        return hasSequence(text, caselessBytes)
                ? repairRuns(Alternatives.of(text).positions(), caselessBytes)
                : null;
    }

    /** Spares most text the allocation of its positions. */
    private static boolean hasSequence(String text, Map<Character, String> bytesByCharacter) {
        for (int index = 1; index < text.length(); index++) {
            if (text.charAt(index) >= ASCII_END
                    && isContinuation(bytesByCharacter.getOrDefault(text.charAt(index), ""))
                    && isLead(bytesByCharacter.getOrDefault(text.charAt(index - 1), ""))) {
                return true;
            }
        }
        return false;
    }

    private static @Nullable Alternatives repairRuns(
            List<List<String>> positions, Map<Character, String> bytesByCharacter) {
        List<List<String>> repairs = new ArrayList<>();
        int copiedEnd = 0;
        for (int start = 0, end; start < positions.size(); start = end + 1) {
            List<String> run = new ArrayList<>();
            for (end = start;
                    end < positions.size() && positions.get(end).getFirst().charAt(0) >= ASCII_END;
                    end++) {
                run.add(findBytes(positions.get(end), bytesByCharacter));
            }
            List<List<String>> letters = decodeRun(run, end == positions.size());
            if (!letters.isEmpty()) {
                repairs.addAll(positions.subList(copiedEnd, start));
                repairs.addAll(letters);
                copiedEnd = end;
            }
        }
        if (copiedEnd == 0) {
            return null;
        }
        repairs.addAll(positions.subList(copiedEnd, positions.size()));
        return new Alternatives(repairs);
    }

    /** Returns the bytes of all {@code choices}, in ascending order. */
    private static String findBytes(List<String> choices, Map<Character, String> bytesByCharacter) {
        if (choices.size() == 1) {
            return bytesByCharacter.getOrDefault(choices.getFirst().charAt(0), "");
        }
        var bytes = new StringBuilder();
        choices.stream()
                .flatMapToInt(choice ->
                        bytesByCharacter.getOrDefault(choice.charAt(0), "").chars())
                .sorted()
                .forEach(bytes::appendCodePoint);
        return bytes.toString();
    }

    /** Returns the choices of each code point, or an empty list if the bytes of {@code run} are not UTF-8. */
    private static List<List<String>> decodeRun(List<String> run, boolean endsText) {
        List<List<String>> letters = new ArrayList<>();
        for (int index = 0; index < run.size(); ) {
            if (!isLead(run.get(index))) {
                return List.of();
            }
            int length = 1;
            while (length < Math.min(MAX_SEQUENCE_LENGTH, run.size() - index)
                    && isContinuation(run.get(index + length))) {
                length++;
            }
            boolean mayBeCut = endsText && index + length == run.size();
            List<String> choices = length > 1 ? decodeSequence(run.subList(index, index + length)) : List.of();
            while (choices.isEmpty() && length > 2) {
                choices = decodeSequence(run.subList(index, index + --length));
            }
            if (choices.isEmpty()) {
                return mayBeCut ? letters : List.of();
            }
            letters.add(choices);
            index += length;
        }
        return letters;
    }

    private static boolean isLead(String bytes) {
        return !bytes.isEmpty() && bytes.charAt(bytes.length() - 1) >= MIN_LEAD_BYTE;
    }

    private static boolean isContinuation(String bytes) {
        return !bytes.isEmpty() && bytes.charAt(0) < 0xC0;
    }

    /** Returns each code point other than U+FFFD whose UTF-8 has one byte of each element of {@code sequence}. */
    private static List<String> decodeSequence(List<String> sequence) {
        Stream<String> encodings = Stream.of("");
        for (String bytes : sequence) {
            encodings = encodings.flatMap(prefix -> bytes.chars().mapToObj(value -> prefix + (char) value));
        }
        return encodings
                .map(bytes -> new String(bytes.getBytes(StandardCharsets.ISO_8859_1), UTF_8))
                .filter(decoded -> decoded.indexOf('\uFFFD') < 0 && decoded.codePointCount(0, decoded.length()) == 1)
                .toList();
    }
}
